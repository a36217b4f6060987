# The last of three processes took writes only after 6.5 s

- **Status:** fixed
- **Harm:** lost service
- **Test:** `whichever_of_only_three_processes_is_left_takes_writes_within_five_seconds` in `testing/simulation/tests/scenarios/fencing.rs`

## How it showed

Two of three nodes were paused, with no indexer. Sponsors were blamed, since a run without them had taken 3.5 s. In fact it took 3.5 s if the survivor had joined first, and 6.5 s otherwise.

## Cause

With no witness, a process evicts a silent peer after 2 s, or 3 s if that joined before it. But after 2 s its pings ran out, and counted as slow ones. Its peers' last words had been that theirs were quick,
so it took its own network for ailing, and held back until it stopped believing those words, after 5 s.

## Fix

A lost ping is a symptom only if that peer has answered another since it was sent. If the network only stalls, the late replies still show that.
On real processes, writes are now back in 3.6-4.6 s.
