# Two jobs that killed indexers were never set aside for long

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `two_jobs_that_each_kill_indexers_are_tried_ever_more_seldom` and `any_number_of_jobs_that_each_kill_indexers_are_tried_ever_more_seldom` in `crates/namespace/src/owner/index/losses/tests.rs`; `several_jobs_that_kill_each_indexer_are_tried_ever_more_seldom_and_others_are_done` in `testing/simulation/tests/scenarios/containment.rs`

## How it showed

By reading, and then in a test of the rule alone, where two such jobs killed 371 indexers in an hour. It has not been seen on processes, since no deadly job is known. It broke L1 and L15.

## Cause

A job's pause grew beyond 20 s only while indexers lived without it, because [indexing must resume soon](set_aside_outlasts_fault.md) after they have died of something else.
To each namespace, the other's job was something else.

## Fix

A job that is set aside is [tried](../../crates/namespace/src/owner/index/losses/mod.rs) only once some indexer has lived as long as its pause, or five minutes. A death without the job no longer ends the pause, but cuts it to 1.25 times
what the indexers then live. So an outage keeps pauses short, while deadly jobs leave each indexer alive for longer than the last. A pause doubles only if the death came at once twice running, or after the job's usual time.
Long pauses are stretched at random, which parts a sound job from a deadly one that it was lost beside.

In the rule's test, two jobs now kill about 24 indexers in the first hour and ten kill about 65. Hours later, each kills about one an hour. The three tests fail with the old rule and pass with this one. In the simulation, the old rule let three jobs kill 103 indexers in ten minutes.
On real processes, both cases of [set_aside_outlasts_fault](set_aside_outlasts_fault.md) still pass: writes were accepted 4 and 7 s after the fault.

## Cost

While every indexer dies within 20 s of its start, a job that has been lost seven times running is tried only once an hour, where it was every 20 s. It is tried 20 s after the deaths end.
One restart of an indexer no longer ends a long pause, unless it raises the memory that a merge may take. Two within a short time do.

## What failed

Halving the pause after a death at an unusual time let ten slow deadly jobs take turns for ever. Comparing a run with the last one, and not the longest, let a slow crash loop raise a pause to an hour.
Some such loops [still raise it too far](slow_crash_loop_pauses_jobs.md).

## Attempts to break it

By its author, on the rule alone: up to 25 jobs on one or three indexers, which killed after 1, 7, 30 or 120 s. A sound job that was due at the same moment as a deadly one, and took 3 s, was done after 4 minutes at the median
and 13 at worst. One of a minute, beside a job that killed after 30 s, took 25 minutes and at worst two hours. With the old rule neither was done in five hours.

By someone else, also on the rule alone: one to five jobs on one or three indexers, whose time to kill was drawn anew for each try from ranges between 1-5 s and 10-300 s, with 20 seeds each. In the fifth hour each job killed about one indexer,
or up to four on average where the range was 10-300 s. A lone job of 5-60 s killed 27 in its first hour, where the old rule let it kill 14. Crash loops with random lives showed [longer waits](slow_crash_loop_pauses_jobs.md) than had been recorded.
