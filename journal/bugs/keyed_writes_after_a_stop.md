# An orderly stop failed about a second's worth of keyed writes

- **Status:** fixed
- **Harm:** lost service
- **Test:** `writes_at_the_reference_rate_are_held_while_a_new_owner_reads_its_receipts` in `testing/simulation/tests/scenarios/keys.rs`

## How it showed

At 4,000 keyed writes a second, each change of owner held writes for over 3 s, and 1,800 to 3,700 got a 429. The case now passes: none of 80,756 failed, and the slowest took 2.8 s.

## Cause

The new owner's first write waits while 1.2 million receipts are read and put in a table. The queue of waiting writes had room for two seconds.

## Fix

The queue has room for eight seconds at that rate. The table has one index in place of two, and is filled off the async threads.

## Cost

Writes still wait for those receipts, so they take seconds after such a handover. Loading them while the heir warms would spare that, and was not built.

## Attempts to break it

The case was run twice on a release build, on a machine with five times as much work as cores, and passed neither time. In the first run no write got a 429, but the handover held writes for 6 s, and 4,011 connections were closed unanswered.
The likely cause is that a node of 4 GiB has 8,192 places for connections, which is two seconds at this rate, and a full port closes those that have been silent for a second.
The second run, with twice the places, failed writes before the stop and so showed nothing. On cores of its own, `2ccaaba` passed: none of 81,204 writes failed, and the slowest took 3.3 s.

Writes have since come to take two or three round trips, so more are in flight. The default of `--max-connections` was therefore [doubled](flood_closes_tenants.md) for nodes of under 8 GiB.
A node of 4 GiB again has the 16,384 places of `2dae3d4`. On one of 1 GiB, a key that is not an admin's has 2,048, which is too few to send 4,000 writes a second through that node alone.

The case was then run with the stop after 30 s, on a release build of `1c6e50c` and a machine with four to six times as much work as cores. With nodes of 4 GiB none of 83,555 writes failed, and the slowest took 4.1 s.
With nodes of 2 GiB it did not pass. In one run writes failed before the stop. In the other their median was 2.5 s, and 10,180 connections were closed unanswered. Before the doubling, one such run had a median of 0.5 s and lost 11.
A hold of 3 s at this rate needs 12,000 connections, so a port of 8,192 fills, and closes those on which a lagging client has sent nothing for a second. That has since been [confirmed and fixed](small_port_fails_handover.md).

At `69a4e38` the case that first showed it failed in another way: two connections were closed unanswered. That is listed as [small_port_fails_handover](small_port_fails_handover.md).
