# A slow upload outlasted the five minutes of its key, and was applied a second time

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_change_that_could_outlast_the_receipt_of_its_resend_is_refused` in `crates/server/src/net/body.rs`; `a_write_in_doubt_is_not_resent_once_its_key_may_be_forgotten` in `crates/tools/src/remote.rs`; `a_resend_renews_the_receipt_even_if_its_lower_counts_were_just_refused` in `crates/namespace/src/receipts/duplicates.rs`

## How it showed

A body of 24 MB took 315 s on a direct connection. Its resend was applied meanwhile and the row deleted, and the first attempt then brought it back. It now gets a 408, and the case passes.

## Cause

A body could take two hours, and a receipt lasts five minutes.

## Fix

A change gets a 408 unless its body is complete four minutes after its connection was accepted or last answered. Two other ways for an attempt to outlast a receipt are gone too.
A resend now always renews its receipt, and the tools stop resending four minutes after an attempt that may have been applied, whatever `--patience` says.
A request that a proxy holds for longer cannot be seen.

## Cost

The largest bodies need 2 to 4 MB/s. A write that is repeated byte for byte more often than every five minutes goes on needing as many retries as its last resend had.

## Attempts to break it

The case that showed it passes on a release build. The two unit tests of the time limits were read, and not run without their fixes.
By reading, a client whose timeouts add up to over five minutes outlasts a receipt too. The guarantees now say so.
