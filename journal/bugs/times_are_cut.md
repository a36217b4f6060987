# Times were cut in filters, so a delete took a row outside its bound

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `times_in_one_millisecond_are_told_apart` in `crates/freshet/tests/cluster/times.rs`, and `an_attribute_from_before_finer_times_goes_on_cutting_them_beside_a_new_one` in `testing/simulation/tests/scenarios/conditions.rs`
- **Left:** A path, or an attribute that was declared before `format-9`, goes on cutting times to milliseconds, so "write if newer" can skip a version that is under 1 ms newer.

## How it showed

An independent tester of the known issues deleted from 0.9 ms on, and lost a row at 0 ms. A version that was 0.9 ms newer was skipped with a 200.

## Cause

An operand was read as a stored value is, and so cut to milliseconds.

## Fix

Under `format-9`, a new `datetime` attribute [keeps nanoseconds](../fine-times.md). An older one has rows that were cut, so it goes on cutting its operands.

## Cost

A change of format. A time takes nine bytes in a row instead of six, and 20 more bits in a column. An aggregate across namespaces of both precisions reads the older ones' rows.

## The earlier fix, a refusal

What was cut from a stored time is unknown, so a row in the same millisecond as a finer operand may be on either side of it.
A write's filter or condition with such an operand is bound twice: for what surely matches, and for what possibly does. A row between the two gets the write a 400. Every other write goes ahead.

Queries still cut their operands, as the manual has always said. Stored times are still whole milliseconds. To keep finer ones is a change of format, which was not attempted.

## What failed

The first fix compared orderings exactly against the stored value, and refused `Eq` and `$ref_new` with any finer time.
It broke the Python SDK's own test, which looks a row up by the time that it wrote. It refused every versioned upsert made from a clock.
And it made `delete_by_filter` with `Lt` of a row's own time remove that row, as [an earlier report](datetime_in_filter.md) had warned. An independent tester of clients lost 99 fresh rows that way (`sweep_deletes_rows_just_written`).

## What the refusal cost

A write by filter with a finer time searches once more. A conditional write that is replayed with its own finer version gets a 400, where it was skipped.

A time of whole milliseconds is also refused on a tie if another time in its list or its column is finer. An independent tester of the fixes reported that as `whole_time_is_refused_beside_fine_one`. It was left so.

## Why that fix was deleted

Python's clock gives microseconds. So the usual "upsert if newer", run twice, got a 400 for its whole batch, new rows included: every replayed row ties with itself.
The refusal guarded against two versions of one row in one millisecond, which is rare, by refusing a replay, which is ordinary.

A `datetime` is a count of milliseconds, and an operand is a value of that type. So a write now cuts its operands as a query does, and two times in one millisecond are equal.
A version that is 0.9 ms newer is skipped, as an equal one is, and the manual says so. Whoever needs finer versions can keep them in an `int`. That deleted 60 lines.
