# A bucket whose delay varied was taken for a narrow link

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_bucket_whose_delay_varies_widely_costs_no_cold_query` in `testing/simulation/tests/scenarios/links.rs`; `neither_a_stall_nor_a_slow_bucket_cuts_reads_off` and `a_limit_does_not_outlast_the_narrow_link_because_the_bucket_has_become_slow` in `crates/bucket/src/transfers.rs`

## How it showed

The fix of [narrow_link_ends_lease](narrow_link_ends_lease.md) brought it in, and it was never released. A test of that fix passed or failed by chance: with three requests in ten delayed, reads were cut off about ten times in 30 s.
On a real node with no limit on its link, each phase below lasted 12 s, with 20 cold queries a second:

| | `f357e41` | With the bug | Now |
|---|---|---|---|
| Queries refused while the bucket takes 100-900 ms | 0 | 103 | 0 |
| The same at 600-900 ms | 0 | 68 | 0 |
| The same while the node is stopped for 0.6 s in every 0.9 s | 0 | 59 | 0 |
| A takeover of five backlogs at 100-900 ms | 5.3 s | 24.3 s | 6.0 s |

## Cause

Three late reads of the roster in a row, and any bytes at all, were taken for a full link. Without a lease a busy node makes a hundred such reads a second, so three in a row is common, and one stall makes a dozen late at once.
A slow bucket still sends bytes.

## Fix

The late reads must have been sent over 350 ms, with no prompt answer between them. And some body must be trickling in: its bytes still come 250 ms after its first. A slow bucket delays only the first.
Once nothing has trickled for 8 s, a limit is raised however slow the roster's reads are.

Without the fix, the three cases of the simulation's test answered 186, 37 and 33-93 of 240 queries (the last on six other seeds). They now answer all. The two tests of the rule alone were later run with each of its three parts taken out in turn. `neither_a_stall_nor_a_slow_bucket_cuts_reads_off` failed without the 350 ms, and again
with any bytes counting as a trickle. `a_limit_does_not_outlast_the_narrow_link_because_the_bucket_has_become_slow` failed without the 8 s: 3 reads ran, and not 30. Both pass with all three.

## Cost

A narrow link is noticed up to 350 ms later. At 2 MB/s the real node answered 111 queries in 15 s, against 107 before this fix and 53 at `f357e41`.

## Attempts to break it

By its author, with the runs above and those in [narrow_link_ends_lease](narrow_link_ends_lease.md). By reading, a body that is large enough to take 250 ms also counts as trickling, so a bucket that turns slow meanwhile can still bring a needless cut.

Someone else read the fix, and found no way for a limit to hold reads back for good. They ran nothing on a narrow or an erratic link.

Someone else simulated links of 2 to 50 MB/s together with four kinds of delay, with and without a lease, and compared each with a build that never cuts reads off. No member was lost in either.
From 10 MB/s up, the cuts cost up to 21% of the answers, and at most gained 13%. So needless cuts do happen when a busy link meets a slow bucket. At 2 MB/s, only the build with cuts answered at all.
