# A `json` value of `-0` came back as `0`

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `test_a_bare_minus_zero_stays_in_json_and_is_zero_in_any_other_type` in `tests/clients/conformance/test_metadata.py`

## How it showed

Only by itself, or in a flat array of mixed types. Inside an object it was kept.

## Cause

It was read as an integer before its attribute's type was known.

## Fix

A row's `-0` keeps its sign until then. Every other type still takes it for 0.
