# A keyed start of a copy that was resent after five minutes made the copy again

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of clients' records
- **Test:** `a_start_that_is_resent_late_does_not_make_its_copy_again`

## How it showed

A copy was made, and its destination was deleted, filled by another copy and deleted again. The first start was resent with its key after 335 s, and the deleted rows were back.

## Cause

The start was rightly answered from its digest. But the router took any 200 for a new start, and issued a token with a fresh date, which could begin a copy whose own receipt had expired.

## Fix

The start's receipt has its time, and the token of a repeated start is dated from that. If only a digest knows the start, the token is old at once. It can then finish a copy that is running, but begins none.

With that alone the script still failed: a poll called the copy a failure once another had filled the name. So an old token also looks for its success in the digests.

## Cost

That look-up, for an old token whose copy is not running.
