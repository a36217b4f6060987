# After indexers have kept dying every few minutes, a long job may wait for minutes

- **Status:** open
- **Harm:** lost service
- **Test:** `a_long_job_is_tried_within_a_minute_once_indexers_stop_dying_every_few_minutes` in `crates/namespace/src/index/losses/tests.rs`
- **Left:** If indexers keep dying of something else after living for about a minute or more, and none lives to finish some job, that job can stay paused for about as long as they lived once the deaths have ended. Nothing is lost.

## How it showed

In a test of the rule alone. After 20 to 40 deaths at random intervals of up to ten minutes, a job that no indexer had finished waited for up to 423 s. Before the fix of [two_deadly_jobs](two_deadly_jobs.md) it waited for up to 640 s.
With intervals of up to a minute, 9 of 300 stories waited for over 55 s, and the longest for 108 s. Before that fix 38 did, and the longest for 80 s. The promise is 60 s.

## Cause

A job that was on the indexer at each of many deaths looks deadly. Any rule that ever pauses a job for over a minute must first do so on the evidence of shorter pauses, and unrelated deaths can give the same evidence by chance.

## What was considered

Stricter evidence left several deadly jobs killing an indexer every minute for ever, which is worse. An indexer that ran such a job in a process of its own would know the cause of death, but that was not built.
