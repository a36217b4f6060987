# Tiny changes of a wide schema made a log that no node could replay

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `small_changes_of_a_wide_schema_fill_the_backlog_before_and_after_a_takeover` in `testing/simulation/tests/scenarios/regressions.rs`; `news_of_tiny_entries_is_bounded_though_each_carries_a_wide_schema` in `crates/namespace/src/feed.rs`

## How it showed

In [a search for deadly requests](../deadly-requests.md), with no indexer, 2,791 writes of 200 bytes each changed one option in a schema of 4,000 long names. The next owner, with 1 GiB, reached 1,022 MiB in their replay,
set the namespace aside, and was killed when it tried again. With 1,630 such entries an indexer's fold took 872 MiB. And tiny writes to many followed namespaces with wide schemas took a node to 730 MiB.

## Cause

An entry that changes the schema holds all of it, and so does every entry that is fed to a follower. Neither the backlog nor the feed counted it.

## Fix

A schema counts for 128 bytes for each attribute, with its name and its options for text, less 4 KiB. A change of it adds that to the backlog, by which folds are divided too. Each fed entry adds it to the owner's queue,
and to what a follower keeps until it is confirmed.

Both tests fail without the fix. On a development build, the first case now gets a 429 after 277 changes. Their replay took 105 MiB, and their fold 69 MiB. In the second case no process passed 284 MiB.
That run had far more work than cores, and the bystander once waited 11 s.

## Cost

Schemas of up to about 30 attributes count for nothing, as before. With a `--backlog-limit` that is smaller than a schema, a change of that schema gets a 413.
A follower that falls behind in a namespace with a wide schema reads entries from the bucket sooner.

## Attempts to break it

Someone else ran three real nodes with a schema of 900 long names, 12 writers that kept changing it, a follower that was paused, and deletions of a second wide namespace. No write got a 413 or a 429, each was read back at once, and the backlog's memory returned to 0. A copy, a branch and an import of it succeeded.
By reading, an entry never counts for more than was reserved: it holds its group's last schema, for which the batch that made it took room.
