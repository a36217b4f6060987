# One lost reply let an official SDK's resend bring a deleted row back

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_resend_does_not_undo_what_followed_its_applied_attempt`, `a_resend_neither_deletes_the_next_namespace_nor_lifts_the_next_hold`, `a_resend_does_not_report_that_a_condition_failed_if_it_may_have_held` in `testing/simulation/tests/scenarios/resends.rs`; `test_a_row_deleted_after_a_lost_reply_stays_deleted` in `tests/clients/resends/test_late_attempts.py`

## How it showed

An upsert was applied and its reply lost. Another client read the row and deleted it, and the SDK's resend wrote it again. A resend could lift a later legal hold in the same way. Both cases that showed it now pass.

## Cause

A first attempt left no receipt, so nothing tied its resend to it.

## Fix

Every applied attempt with a retry count leaves a receipt. A higher count of the same request is then either its resend or a new call, and is never applied. It is resolved and compared with the stored rows.
If it would change nothing, and its answer is the one that the first got, it gets a 200. Otherwise it gets a 503 with `x-should-retry: false`, which leaves no receipt, so the application can write the same bytes again at once.
A loop of partial by-filter writes repeats its bytes by design, so such a write [waits for room](resend_after_anothers_429.md) and needs no resend.
The simulation now checks a whole SDK call as one operation.

## Cost

- Every SDK write is hashed, and takes about 72 bytes of memory for five and a half minutes. A namespace has room for 11,000 such writes a second, and beyond that answers 429. That memory [counts against `--memory`](receipts_fill_memory.md), so a small node has room for fewer.
- Each fold stores an object of receipts, whose expiry takes a swap of the head and a DELETE. A new owner reads those objects before its first SDK write, and a lost one fails SDK writes as it did keyed ones.
- After a lost reply, a copy, a delete by filter or a conditional write usually ends in "outcome unknown", where it used to give a misleading 400 or count.
- A write whose bytes were applied in the last five minutes is "outcome unknown" if its first attempt fails, even with a 429, and it would change something.
- If a resend and its earlier attempt were both answered, a new call of the same bytes that would change something is "outcome unknown" for up to five minutes, which is [an open bug](repeat_told_unknown.md). A key avoids all of this.

## What failed

Letting a resend through when its lower counts had just been refused would spare that last cost. But the refused attempt may be another call's late one, so it is a guess, and was left out.
Comparing only the number of rows affected was not enough: the simulation found a mixed batch whose resend patched as many more rows as it no longer deleted.

## Attempts to break it

Both cases that showed it pass on a release build, and the Python SDK's test fails on the build from before the fix.
With that SDK a reply was lost, before and after indexing, and the row was meanwhile left alone or changed slightly: a scaled vector, a last digit, an extra attribute, an array's order, a null for an empty array.
The first got a 200 and the others "outcome unknown". Only -0.0 counts as the same as 0.0. Five rounds of the same upsert and delete, with no failure, all succeeded.
Three attempts did break it: [another call's 429](resend_after_anothers_429.md), [a flood of receipts](receipts_fill_memory.md) and [a repeat after a lost reply](repeat_told_unknown.md).
