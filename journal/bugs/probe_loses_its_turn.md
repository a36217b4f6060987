# A follower lost its place in the queue for probes

- **Status:** fixed
- **Harm:** lost service
- **Found by:** a developer, by restoring a limit that had been raised
- **Test:** `the_followers_of_a_silent_owner_share_one_budget_of_probes_and_all_answer` in `testing/simulation/tests/scenarios/late_owners.rs`

## How it showed

Without a lease, a query in that story took 1.505 s, where 1.5 s were allowed.

## Cause

The wait for a turn was begun afresh whenever one of that namespace's earlier probes ended, which sent it to the back of the queue.

## Fix

The wait outlasts the end of a probe. The longest query takes 1.40-1.41 s on each of eight seeds, with sponsors and without. It costs nothing.
