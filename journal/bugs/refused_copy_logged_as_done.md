# The audit log showed a refused copy in the background as done

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `the_log_says_how_a_copy_in_the_background_ended` in `crates/freshet/tests/cluster/audit_log.rs`

## How it showed

An independent tester asked for a writable copy of a legal hold through `/async`, with a key that may not have one. The copy ended in a 403, but the log had only a 200, at any level.
So a denial was not logged, and a hold that failed looked like one that was placed.

## Cause

Records were made only of requests. The one that starts such a copy always gets a token, and a poll gets a 200 with the error inside.

## Fix

The node that starts the copy records its end too. Recording it at the poll would have missed a client that never polls.
