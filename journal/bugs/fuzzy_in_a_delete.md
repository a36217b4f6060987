# A delete of all but a short fuzzy text deleted everything

- **Status:** fixed
- **Harm:** lost data
- **Test:** `test_a_fuzzy_text_that_is_too_short_selects_no_other_rows` in `tests/clients/conformance/test_nothing_lost.py`

## How it showed

A review deleted the rows whose client is not like `Acme`, with a `min_query_chars` of 6. The row of `Acme` went too.

## Cause

A text that reaches no `min_query_chars` matches nothing, not even itself.

## Fix

Such a filter gets a 400 in any filter or condition of a write, and under `Not` in a query. Elsewhere it still matches nothing, as a search box needs.

## Attempts to break it

An independent tester put the short text under nested `Not`, in a ranking, in a computed attribute and in a condition. Each got a 400. Token filters had the same fault: [not_of_no_tokens](not_of_no_tokens.md).
