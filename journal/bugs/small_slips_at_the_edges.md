# Headers could pass their limit, a star allowed no gzip, and `freshet key` could panic

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `headers_just_over_the_limit_are_refused_though_they_arrive_at_once` in `crates/freshet/tests/cluster/serving.rs`; `a_weight_of_zero_declines_gzip` in `crates/server/src/gzip.rs`; `a_key_that_cannot_be_printed_is_an_error_and_no_panic` in `crates/freshet/tests/cluster/access.rs`

## How it showed

In [the checks by hand](../promise-checks.md#checked-by-hand). Headers of 100,000 bytes were accepted, where the limit is 64 KiB (K7). A client that sent `Accept-Encoding: *` got no gzip (W18).
`freshet key` panicked if it could not print the key.

## Cause

The only limit on headers was the size of the connection's buffer, which one read can pass. Only the word `gzip` was looked for. And `println!` panics on any error.

## Fix

Headers have a limit of their own. The star counts unless `gzip` is named. The command fails with an error, which says to remove the entry of the key that nobody saw.

## Cost

Requests with headers of between 64 and about 128 KiB, which could succeed by chance, now always fail.

## Attempts to break it

The tests of the headers and of the key fail on a release build of `3ac7efde`. That of the star fails once the star is no longer looked for.

Someone else sent headers to a real node, whole, in pieces, and with a large body behind them. Those of 65,536 bytes were served, and those of 65,537 got a 431. Seven forms of `Accept-Encoding`, five of them with a star, each got the right coding
from both nodes of a cluster. The change to `freshet key` was only read.
