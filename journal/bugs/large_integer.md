# A float attribute rounded large integers

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `test_an_integer_that_a_float_would_round_is_refused` in `tests/clients/conformance/test_nothing_lost.py`

## How it showed

One fraction in a first write made its attribute a `float`. 2^53 + 1 was then stored as 2^53, and a filter for either found both.

## Cause

Any integer was cast to a float, in rows, patches, arrays and operands.

## Fix

An integer is taken for a float only if it is [that float's exact or shortest spelling](../nothing-lost.md).

## Attempts to break it

An independent tester tried arrays, columns, both kinds of patch, `In`, `$ref_new`, and integers beyond 64 bits. None was rounded.
