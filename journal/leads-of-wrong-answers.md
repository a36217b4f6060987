# Leads of wrong answers, and what came of them

Testers left these without a script. *Read* means that the code was read, and nothing was run.

| Lead | Outcome |
|---|---|
| `23:59:60Z` counts as before `23:59:59.5` | [Fixed](bugs/leap_second_comes_too_early.md) |
| A write ignores its query string | [Fixed](bugs/write_ignores_query_string.md) |
| Hits with and without a standing are mixed across namespaces, and a follower in doubt has a third order | [Fixed](bugs/spread_pages_follow_the_cache.md), but for [`limit.per` and selective filters](bugs/offset_pages_shift.md) |
| Across namespaces, either metric gets a 400 | [Fixed](bugs/across_refuses_both_metrics.md) |
| A cursor lacked 20 rows near 1e18 | [Fixed earlier](bugs/zero_query_ends_after_one_page.md) |
| Two fused queries compute one name | Read: `check_fused_names` refuses that |
| An export that met a changed type fails at each resumption | Read: `Export::can_resume` begins it again |
| An SDK sends `Eq NaN` as null in a delete or a patch | A node cannot tell it from `Eq null`, which the recipes need: the bytes are the same. The SDK also stores a NaN as null, so the filter does take the rows that were written with one |
| A write by filter misses rows that are written while it runs | Read: it cannot. The sequencer resolves it against the snapshot and all pending entries. The simulation's model has always taken it as one step. The manual now promises that |
| A word is within `max_token_length` only when composed | Read: `is_too_long` counts the composed form |
| `["Or", [tokens, ["Not", tokens]]]` highlights a sentence with no match | As documented: a fragment is scored as a document |
| An `And` with a filter on another attribute marks nothing | As documented: only the parts that search the text count |
| The CSV cell `{t,f}` becomes `[]string` | No value is changed. `--schema` gives another type |
| Scores of integers from 2^53 up | A tester found 850 of 850 rankings exact |
| `legal` sentences against an exact model | Not tried |
| An overflow under a curve | [Fixed](bugs/curve_hides_overflow.md) |
| `VectorDist` across namespaces with different metrics | A tester got the right answer or a 400 |
| Under `legal`, a row that `BM25` finds through spaced letters can have no highlight | Not followed. The manual promises those fragments only for filters |
| A partition whose value is the text `__HIVE_DEFAULT_PARTITION__` becomes null | Not followed |
| A follower in doubt searches all of a spread namespace. A part's snapshot expires. A warm search is cut off at 12 s | Not followed: they cost time or a 503, and no wrong row |
| DuckDB's CSV list of strings becomes floats | [Fixed](bugs/csv_list_of_codes_becomes_floats.md) |
| DuckDB's Parquet v2 with a `uint32` of 2^32 - 1 is refused | It is, with status 1. pyarrow cannot read that file either |
