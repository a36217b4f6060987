# A profile had no `collapse` beside a fusion

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `test_a_profile_has_the_collapse_of_a_fusion` in `tests/clients/conformance/test_examples.py`

## How it showed

With `limit.distinct` beside `rerank_by`, no step accounted for the rows that were left out.

## Cause

A fusion is done as the reply is written, when the profile is closed.

## Fix

The reply adds that step itself.
