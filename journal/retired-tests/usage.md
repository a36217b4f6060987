# Tests changed with times, usage, customers' keys and backups

| Test | Change | Why |
|---|---|---|
| `a_write_is_refused_only_if_it_depends_on_what_was_cut_from_a_time` | Now `a_time_in_a_write_is_cut_as_it_is_in_a_row`. Its nine refusals expect an exact count of rows, and a replay is added | [A write's times are cut](../bugs/times_are_cut.md), and that 400 is withdrawn. No case is dropped |
| `only_a_fine_time_is_too_close_to_tell` | Now `a_batch_with_fine_times_can_be_written_if_newer_again`. Its refusal expects a 200, and a replay is added | The same |
