# Writes were refused for up to an hour after the indexers had recovered

- **Status:** fixed
- **Harm:** lost service
- **Test:** `indexing_resumes_soon_after_indexers_have_long_kept_dying_of_something_else`, `indexing_resumes_soon_after_an_indexer_has_long_kept_losing_the_bucket` and `a_job_that_kills_each_indexer_is_tried_ever_more_seldom` in `testing/simulation/tests/scenarios/containment.rs`

## How it showed

The only indexer was killed again and again for two minutes, or kept losing the bucket. Beside a healthy one, the full backlog then refused writes for 62-79 s more. The case now passes.

## Cause

Every job that got no reply was taken to have killed its indexer, and each such loss doubled the pause, up to an hour.

## Fix

A job whose indexer was evicted before its link broke is not counted. A pause grows beyond 20 s only on [evidence](../../crates/namespace/src/owner/index/losses/mod.rs): an indexer that could have had the job is gone, and none that came after it
has left while the job was held back. If one leaves, the pause ends. [That rule has since been refined](two_deadly_jobs.md), because two deadly jobs acquitted each other.

## Cost

A job that freezes its indexer's whole machine is not set aside. A namespace whose jobs are paused looks at the roster once a second, which costs no request.

## What failed

A plain limit of 20 s was considered. A deadly job would then kill an indexer that often for ever, which supervisors answer with ever longer waits, and no long merge of any tenant would finish.

## Attempts to break it

Its script passes on a release build. Nothing else was tried.
