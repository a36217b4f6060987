# An export, or an import, could never finish over a slow link

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_download_may_outlast_the_timeout_unless_it_stalls` in `crates/tools/src/remote.rs`, `an_import_sends_one_batch_at_a_time_over_a_slow_link` in `crates/freshet/tests/cluster/slow_link.rs`

## How it showed

An independent tester of the operator's tools exported 100 rows of 200 KB over a steady 250 KB a second. Each attempt was cut off after a minute, and the export gave up with no row.
An import had a like fault: eight batches that share such a link each fall below the 64 KiB a second that a node asks of a body.

## Cause

The client's timeout covered the whole of a reply. An import kept `--concurrency` batches in flight, whatever the link could carry.

## Fix

The tools give up a download only when it has stalled for a minute. An import keeps in flight what the link carried in 15 s, as measured by the last batch, and at least one batch.
A batch too large for a minute gets up to three, unless an earlier attempt is in doubt, since their key could be forgotten meanwhile. That allowance has no test.

The tester's export now ends in 83 s. An import of 22 MB over the same link takes 92 s, with no resend; without the fix it gave up after its first batch.

## Cost

An import has fewer batches in flight just after one that was slow or very small.
A node still needs 64 KiB a second.

## Attempts to break it

An independent tester finished exports at 90 and 250 KB a second, and imports at 75 to 500. But [an import could overestimate its link](import_window_overestimated.md).
