# Across an old and a new namespace, a count of a `datetime` path differed from its rows

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the fixes to times, pages and failures
- **Test:** `a_path_compares_its_times_alike_after_an_export` in `crates/freshet/tests/cluster/times.rs`

## How it showed

A filter on the path found one row, and its `Count` was 0. An export of the old namespace also came back with a path that kept nanoseconds, in which that filter found nothing.

## Cause

New paths [kept nanoseconds](../fine-times.md). For an aggregate, an old path was read from its `json` again, with every digit, and so compared in another way than for rows. And no declaration could give a path the old precision. No release had this.

## Fix

Undone: a path cuts its times, as it always has. To mend it, a path needs a precision in its declaration and in exports, and an old one must be widened from its cut values, even in rows that are older than it.

## Cost

[That bug](times_are_cut.md) remains for paths.
