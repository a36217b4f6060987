# Tests that changed with exact pages and the cheaper search

A ranking now names its `Effort` in place of `exact`. Every test that builds one was changed to say so. Those of pages use `Effort::Page`,
as a request with `after` or `offset` does. The vector crate's fixture searches at the highest target, which is what every search used to get.

| Test | Change | Why it is as strict, or what withdrew it |
|---|---|---|
| `a_page_is_the_same_once_its_rows_are_indexed`, `a_page_with_a_limit_for_each_group_is_the_same_however_the_segments_are_divided`, `a_row_that_one_page_misses_follows_its_cursor` | no longer expected to fail | the bugs are fixed |
| `the_answer_for_fewer_rows_is_the_start_of_that_for_more_however_the_sieve_errs` | now `a_page_of_any_size_is_the_start_of_the_true_ranking` | compares with `kNN`, not with a deeper search, and adds short vectors |
| `an_answer_is_the_same_whichever_blocks_are_in_memory_however_the_sieve_errs`, `an_answer_is_the_same_whether_or_not_its_sieve_is_in_memory` | now `a_page_is_the_same_whichever_blocks_are_in_memory` | the promise was about pages. They no longer rest on floors, so no sieve is forced to err |
| `an_unlucky_sieve_does_change_answers` | retired | it only checked the forcing that those used |
| `the_floors_of_a_sieve_leave_the_highest_recall_target_met` | now `each_target_is_met_and_a_lower_one_costs_less` | the same check, and two more targets |
| `pages_fit_together_whichever_refinements_are_in_memory_however_they_err` | now `pages_are_exact_whichever_refinements_are_in_memory` | compares with `kNN` |
| `pages_by_offset_keep_their_recall_though_the_rows_are_indexed_between_them` | now `pages_by_offset_miss_no_row_though_...` | allows no miss, not ten |
| `a_cursor_walks_through_all_rows_in_order_and_repeats_none`, `a_deep_page_holds_its_recall_and_does_not_measure_all_the_rows_before_it` | allow no miss, not 1% | stricter |
| `pages_neither_repeat_nor_skip_a_row` | checks all 50 rows, not 25 | stricter |
| `a_vector_search_finds_the_same_rows_on_several_threads_which_share_its_bound` | searches pages | only a page is promised to be the same on any threads |
| `a_namespace_reports_its_true_recall_and_holds_each_target` | a target of 0.9 must give 0.9, and the default 0.98; both had to give 0.99 | decision 6: a search's strictness follows its target |
