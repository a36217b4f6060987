# A purge never ended while its namespace changed owner more often than every 40 s

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester who checked records against the promises
- **Test:** `a_purge_ends_though_its_owner_keeps_being_restarted` in `testing/simulation/tests/scenarios/erasure.rs`

## How it showed

With a restart every 25 s, a purge that used to take 5 s was still running after 130. In two fault runs, 26 of 44 were unfinished after 200 s.

## Cause

Each new owner began [the wait for late PUTs](purge_done_before_late_put.md) again.

## Fix

Under `format-7` the head says when the purge was asked for, and an owner that begins 40 s after that waits only for its own PUTs. So a PUT of a process that is lost later in a long purge is not waited for. It costs one field.
