# A query gave a stamp from before acknowledged writes

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `an_answer_beside_an_entry_in_doubt_names_no_commit_stamp` in `testing/simulation/tests/scenarios/followers.rs`

## How it showed

An independent tester of the known bugs paused a follower, and then the owner. The follower's reply named a state from
before two acknowledged writes, and a branch as of that stamp lacked both.

## Cause

A follower that answers beside entries in doubt gave the stamp of its confirmed state, though some of those entries may
have been acknowledged.

## Fix

Such a reply, and its record in the audit log, have no stamp. The simulation no longer excuses a stamp that goes back.

## Cost

`last_included_write_at` can be missing during a failover.
