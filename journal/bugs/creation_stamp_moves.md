# A takeover just after a creation moved `created_at`, and `as_of` refused the first state

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `the_first_states_are_kept_though_their_owner_dies_before_the_head_says_that_they_exist` in `testing/simulation/tests/scenarios/undo.rs`

## How it showed

Seed 9000000000000100742 branched as of a query's stamp, well within the retention, and was told that it was too early.

## Cause

A first write is acknowledged before the head says that the namespace exists. A successor that replayed several entries then took the last one's stamp for the creation's,
and saved a head that claimed to know nothing earlier. A follower that caught up over several entries made the first mistake too.
We first blamed the stamp in the owner's own swap, which was right all along.

## Fix

Whoever appends entries gives the first stamp and the last. The head that records a creation is as of the first.
