# An import split a batch that had already been applied, and a deleted row came back

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_batch_is_split_only_if_no_attempt_at_it_may_have_been_applied` in `crates/freshet/tests/cluster/import_refusals.rs`

## How it showed

An independent tester of deletion found it on `ae91e24a`, in 3 of 3 runs. A node of 8 GiB applied a batch of 30 MiB, and the reply was lost. Another client deleted one of its rows.
The resend reached a node of 200 MiB, which answered 413. The import sent both halves, the row came back, and the import reported success.

## Cause

The import took any 413 to mean that nothing had been applied. That is true only of the one attempt. Each half has a new key, so no receipt stopped it.

## Fix

A batch is split only if every earlier attempt got a 429. Otherwise a 413 ends the import, which says where to go on and advises a smaller `--batch-bytes`. The test failed without the fix.

## Cost

An import stops if a batch is too large and an earlier attempt at it failed, even one that in fact applied nothing.

## Attempts to break it

Another tester reran the case, which passed in 3 of 3, and finished 36 imports whose batches had to be split.
