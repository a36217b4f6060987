# Ten thousand rows a second into one namespace

## The problem

[On 20 machines](where-time-goes.md), a namespace that was offered 10,000 rows a second of 768 dimensions with text took 3,400 to 8,300, and its writes took 5 s.
The report said that its folds ran one at a time, at 15-20 s each, and that they should run side by side.

**That was a wrong guess: they already did,** up to 14 at once. The arithmetic shows what else it takes. At 4 KB a row the default backlog of 256 MiB is 6.4 s of writes.
A row spends about 2 s in it: 0.4 until its fold is full, and then four round trips and a build. Folds are published in order, so **any one wait of over 4 s refuses writes,** however many folds run.
Reading the code found six such waits. The run's logs were gone, so which of them it met is not known. The first would look just as it was reported.

| The wait | Now |
|---|---|
| At 32 unmerged segments, folding stopped until a merge ended. That is 13 s of this load, and a merge may queue for two minutes | Full folds go on up to 160, or 320 if all are being merged. Small ones still wait |
| One fold on a slow indexer held up all later ones, for its time limit of 45 s | Indexers take turns. A fold that has taken twice as long as a later one is also sent to another indexer, if that can start at once |
| A fold that failed cancelled all later ones, finished or not | It leaves a gap, which is folded again. The others are published after it |
| One request that failed for 5 s ended its job. So did the time limit, however far the job had come | The request is repeated, up to six times. The owner asks when the job last made a step, and counts the limit from then |
| On the owner, a fold's segment was downloaded after the whole of any merged one that had come first | New segments are ranked by size |
| Folds had an eighth of an indexer's memory, which at 4 GiB is four of them | Rather than wait, they borrow from the half that is for large merges, while half of what they leave is free |

## Decisions

- **The evidence for a second attempt is a later fold, and not a timer.** While the store or all the indexers are slow, no fold overtakes another, so nothing more is asked of them.
- **A job repeats a request only once another has succeeded.** Until then it has nothing to lose, and its indexer may be the one that is cut off.
- **The owner asks, in place of a longer limit.** A limit eight times as long would also be how long a lost message or a hung indexer held a namespace up. An indexer of the last release cannot read the question, and its job ends as before.
- **Only the oldest fold's loss counts towards [setting jobs aside](../crates/namespace/src/owner/index/losses/mod.rs).** One death now fails several folds at different moments, and five would have paused the namespace. A deadly fold becomes the oldest in the end.
- **The limit on segments stays.** Every query and write visits each. So merges that are too slow for good still push back, a minute or two later.
- **The backlog was not made larger.** Every query scans it.

## What each change gains

These are stories in the simulation, with a backlog of eight seconds of writes. All must pass with no write refused, or with nothing read twice.

| The fault | The story's name begins |
|---|---|
| No merge ends for 160 s | `writes_go_on_while_no_merge_ends` |
| One of two indexers never finishes an upload | `writes_go_on_while_one_of_two` |
| One of three is stalled and then killed, four times | `writes_go_on_while_indexers_are_killed` |
| One entry cannot be read for 22 s, and then the upload hangs for 22 | `a_fold_that_outlasts` |
| One entry cannot be read for 100 s | `the_folds_after_one_that_keeps_failing` |

They were not run on the old code. The order of downloads and the borrowing of memory have no measurement of their own, and the full load has not been run on real processes.
Seeds 1,799,573,300,000 and the next 999 pass. In them a second attempt won 23 folds, and 504 requests were repeated in place of their jobs.
