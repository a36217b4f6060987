# After indexers have kept dying every few minutes, a long job may wait for minutes

- **Status:** open
- **Harm:** lost service
- **Workaround:** Wait.
- **Test:** `a_long_job_is_tried_within_a_minute_once_indexers_stop_dying_every_few_minutes` in `crates/namespace/src/owner/index/losses/tests.rs`, which is expected to fail
- **Left:** If indexers keep dying of something else after living for 45 s or more, and none lives to finish some job, that job can stay paused for up to about twice the longest of those lives once the deaths have ended. Nothing is lost.

## How it showed

In a test of the rule alone. After 20 to 40 deaths at random intervals of up to ten minutes, a job that no indexer had finished waited for up to 423 s. Before the fix of [two_deadly_jobs](two_deadly_jobs.md) it waited for up to 640 s.
With intervals of up to a minute, 9 of 300 stories waited for over 55 s, and the longest for 108 s. Before that fix 38 did, and the longest for 80 s. The promise is 60 s.

A later measurement had 1,000 stories of the rule alone for each row, with one indexer. Each cell gives how many waited for over 60 s, and the longest wait. None was run on processes.

| Lives | `f357e41` | Now | With the trial below |
|---|---|---|---|
| 4-45 s | 31, 80 s | 8, 82 s | 0, 48 s |
| 4-60 s | 101, 80 s | 23, 94 s | 1, 74 s |
| 20-60 s | 173, 80 s | 81, 126 s | 13, 93 s |
| 40-60 s | 250, 80 s | 223, 106 s | 166, 106 s |
| 4-120 s | 223, 160 s | 195, 185 s | 62, 142 s |
| 60-120 s | 354, 160 s | 501, 222 s | 501, 222 s |
| 4-600 s | 469, 640 s | 810, 1,432 s | 769, 1,432 s |

So this is partly a regression: the longest waits are longer, and where indexers live for minutes, long waits are more common too. The new rule is kept because the old one let two deadly jobs kill over 300 indexers in every hour.

## Cause

A job that was on the indexer at each of many deaths looks deadly. Any rule that ever pauses a job for over a minute must first do so on the evidence of shorter pauses, and unrelated deaths can give the same evidence by chance.

## What failed

In a trial, once a lone indexer had died within 40 s of its start without the job, the job's next four losses brought no pause of over 40 s. But another deadly job brings such deaths too.
In the simulation, three deadly jobs then killed seven indexers in their second five minutes, where they kill four or five and their test allows six. Doubting only two losses, or three, still let them kill seven. It was dropped.

Eleven more variants were tried on the rule alone. They asked for two or three like runs in a row before a pause grows, or cut the pause after a run of unusual length. All gave shorter waits, and all sheltered deadly jobs whose time to kill varies.
None kept every wait under a minute. The waits are of 1,000 stories, and the deaths are those of the fifth hour, on average over ten:

| Rule | Waits of over 60 s, after lives of 4-600 s | Deaths by one job that kills after 5-60 s | After 10-300 s |
|---|--:|--:|--:|
| As it is | 794 | 1 | 2 |
| Cut the pause after a run that is unusual, and longer than the pause and 45 s | 33 | 1 | 17 |
| That, and two like runs in a row if they last over 40 s | 5 | 1 | 21 |
| Three like runs in a row, and cut the pause after a longer one | 5 | 46 | 20 |

The last passes this bug's test, but only by the luck of its hundred seeds. A job that kills an indexer every three minutes for ever is the worse harm, so the rule was left alone.

## What was considered

Stricter evidence left several deadly jobs killing an indexer every minute for ever, which is worse. An indexer that ran such a job in a process of its own would know the cause of death, but that was not built.
