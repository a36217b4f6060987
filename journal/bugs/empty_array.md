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

## Attempts to break it

An independent tester wrote first empty arrays by every kind of patch, copied, exported and imported them, and settled them by elements and by declarations, in the tail and in segments. All were kept.
In 24 namespaces, eight writes of four types raced through three nodes. One type won each time, and every acknowledged row was right, also after a node was killed. `freshet import` still refuses an empty array that has no type.
