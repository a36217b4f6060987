# A rival restore left rows outside the customer's key

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of backups, as a lead
- **Test:** `a_restore_that_loses_to_a_rival_leaves_nothing_under_its_own_key` in `crates/freshet/tests/cluster/customer_keys.rs`, and `a_restore_deletes_what_a_later_rival_had_uploaded_when_it_was_killed` in `testing/simulation/tests/scenarios/backup_stores.rs`

## How it showed

Two restores with different `--rekey` raced for one name. The loser's segments stayed under its key until a sweep.

## Cause

Only a run that had joined an earlier reservation, and then won, deleted leftovers.

## Fix

A winner does so if anybody else has touched the head meanwhile, and a loser if the namespace has another key than its own.
A loser that uploads after the winner has ended, and is then killed, still leaves that to a sweep.

## Cost

One listing in those cases.
