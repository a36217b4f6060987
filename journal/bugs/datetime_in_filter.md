# A time in a filter is cut to milliseconds, so `Lt` of `00:00:00.0005` leaves out a row at `00:00:00`

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `times_in_one_millisecond_are_told_apart` in `crates/freshet/tests/cluster/times.rs`, and for attributes that cut, `a_time_in_a_filter_is_cut_as_it_is_in_a_row` in `crates/api/tests/wire/values.rs`

## How it showed

Every attribute did so.

## Cause

An operand is a value of its attribute's type, and docs/api/README.md defines a `datetime` as cut to milliseconds. The two times are therefore equal.

## Fix

New attributes [keep finer times](times_are_cut.md). Those that have cut their rows' times go on cutting operands. Rows written at `.0000` and at `.0007` are stored alike, so no comparison with `.0005` can suit both. Cutting both sides is the one rule
under which a row equals the time that it was written with. If the operand were exact, a client that writes `now()` in microseconds would miss its own row under `Eq` and `Gte`, and delete it under `Lt`.

## Attempts to break it

For an attribute that cuts, it was judged again, and stands. An exact operand would make `delete_by_filter` with `Lt` of a row's own time remove that row, and a refusal would turn away every filter that is made from a clock.
