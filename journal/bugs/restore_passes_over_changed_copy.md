# A restore over a changed copy restored nothing, and exited with 0

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** a developer, by reading
- **Test:** `a_restore_fails_for_a_drills_copy_that_has_changed_since` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

A drill restored a namespace, and 40 of its 50 rows were deleted. The real restore then said that it "had been restored already".

## Cause

It asked only whether the head had been filled from the same image, and not by which restore, or what had happened since.

## Fix

What another restore brought back counts only while it has no later write, and has the image's settings and key. A killed restore that is run again still passes over its own work.

## What it costs

A script that repeats a finished restore gets a status of 1 once clients have written.
