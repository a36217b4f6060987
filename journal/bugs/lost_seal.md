# After the bucket lost a seal, the replaced owner acknowledged a write that its successor never read

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_deposed_owner_acknowledges_nothing_although_the_seal_is_lost`, `a_frozen_and_deposed_owner_acknowledges_nothing_after_a_lost_seal` in `testing/simulation/tests/scenarios/damage/log.rs`; `a_recent_roster_does_not_make_up_for_a_lost_seal` in `testing/simulation/tests/scenarios/damage/acknowledgments.rs`

## How it showed

In the simulation, an owner was cut off with an entry on its way, and was replaced. The bucket lost the seal, the entry then landed, and its writer got a 200.
A write that came only after the owner had been cut off from the roster for three seconds was not acknowledged even before the fix, unless the clock had stood still.

## Cause

The seal was the only thing that stopped a replaced owner's writes.

## Fix

An owner applies and acknowledges an entry only after a read of the roster has shown it, which was sent after that entry and all before it were stored. A successor reads the log only after the
owner's eviction, so it then finds the entry, whatever becomes of its seal. No clock is involved. Each entry waits in its own task, and holds no lock.
This only withholds acknowledgments, so the models of ownership are unchanged.

A lease does not spare the read. A successor seals the log at once, and waits for the lease to run out only afterwards. So an owner whose lease is still valid can write through a lost seal.

## Cost

A round trip for each write, which it [shares with the floor](lost_last_entry.md#cost). While writes wait, a node reads the roster up to 100 times a second, with a lease too.
An owner that cannot read the roster acknowledges no write. One that is evicted just after it has stored an entry answers that the outcome is unknown, where it used to answer 200.

## What failed

The first fix asked for a proof only if the last one was over two seconds old. That left those two seconds open, and any time for which the owner's clock stood still.

## Attempts to break it

A deletion by a replaced owner [was still acknowledged](unconfirmed_answers.md) if its head was put back. The story with a valid lease was also run on, through a restart of every process. In three variants the namespace
was served. In the fourth, the successor had written and nothing was indexed, and the lost seal was reported as damage, which it is.
