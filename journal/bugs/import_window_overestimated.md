# An import that took its link for faster than it was gave up

- **Status:** fixed
- **Harm:** lost service
- **Test:** `an_import_resends_the_batches_that_a_link_was_too_narrow_for` in `crates/freshet/tests/cluster/slow_link.rs`

## How it showed

An independent tester of [the fix for slow links](export_never_ends_on_a_slow_link.md) found it. At a steady 200 KB a second, a file whose first batch repeated its ids sent eight batches at once. All got 408s until the import gave up, in 3 of 3 runs.
A link that allowed one burst did the same.

## Cause

The link was measured by bytes that included rows which were replaced and never sent. And the batches that had been too slow side by side were resent side by side.

## Fix

Only the bytes that are sent count, and batches that got a 408 are resent one at a time. The test of the second failed without it. The first has no test of its own.

## Cost

A 408 is now taken to mean that the batch was not applied, as HTTP says, so it does not raise the retry count.

## Attempts to break it

The tester's file with repeated ids now imports in 92 s, with no resend. The link that allows a burst was not tried again.

Another tester finished 3 of 3 imports over slow links. A gateway that sends a 408 after it has passed a batch on was not tried.
