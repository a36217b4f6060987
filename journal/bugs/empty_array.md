# An empty array became null if it was the first value of its attribute

- **Status:** fixed
- **Harm:** security
- **Test:** `test_an_empty_array_is_kept_before_its_type_is_known` in `tests/clients/conformance/test_nothing_lost.py`

## How it showed

A review wrote `readers: []` in a first row. A filter for rows that have no list of readers, and so are public, then returned it.

## Cause

An attribute entered the schema only with a type, and an empty array gives none. So the cell was left out.

## Fix

The attribute enters the schema as `[]unknown`, and its first element settles the type. See [the options](../nothing-lost.md). Arrays that were lost before cannot be told from nulls.
