# `as_of` said that a namespace had been deleted, at a time when it had been brought back

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_forgotten_time_after_an_undelete_is_too_early_and_not_one_of_absence` in `testing/simulation/tests/scenarios/undo.rs`

## How it showed

With no retention, a tester deleted a namespace, undeleted it, queried it and wrote to it. A branch as of that query's stamp got a 404, and not the 400 that names the earliest time.

## Cause

The end of an absence was inferred from the next `created_at` that was known. An undelete keeps the old one, and a namespace that keeps no past leaves none.

## Fix

The restore point of a deletion records when its name came into use again.
