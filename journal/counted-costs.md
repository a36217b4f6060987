# Counting costs instead of timing them

## The problem
Between `db8f05e` and `998813d` a query became a quarter dearer, in steps of a few percent. Nobody saw any of them: on a shared machine two runs of
one build differ by 10 to 20%, and the whole headline was timed only at the end.

## Options
| Option | Verdict |
|---|---|
| Time a benchmark in CI | The noise is larger than the steps. Tests must also pass on a busy machine with two cores. |
| Count instructions with the processor's counters | Virtual machines often have none, and the count depends on the instruction set and the build. |
| Count instructions under Valgrind | It is exact, but needs a release build and an outside tool, and cannot run AVX-512. |
| Count within the simulation | Its faults and delays allocate, and every change of a random draw moves everything. |
| **Real nodes on a paused clock, with a bucket, disk and network that take no time** | Built, as [`testing/costs`](../testing/costs/README.md). |

Only the last was built. While a query runs the clock stands still, so no periodic task falls within it, and the count is the query's alone. Each case
has a new cluster on a new thread, so no case depends on those before it.

## What it shows
The whole takes about 8 s, and its output is the same to the last digit with `FRESHET_SIMD` set to `avx512`, `avx2` and `portable`, and on a machine with every core busy.
`--hunt` plants six regressions: a copy of each returned row, a search on another thread, a search run twice, one more message before forwarding, one more read of the disk,
and one more GET for each log entry. Each raises its count.

The first version was not that steady. The AVX-512 kernels reserved more room than the others, which moved the allocated bytes by up to 15%, and now all reserve alike.
And the tail seeds its map of ids at random, which moved a write's bytes by 1.5% from run to run, so the harness fixes that seed.

The tolerance works in both directions. With a limit only on rises, a gain of 20% could later be lost again in silence.

## What it cannot see
A loop that does more work on memory that it already has, such as a slower filter, and anything that depends on how threads sleep. The scorecard is for those.
