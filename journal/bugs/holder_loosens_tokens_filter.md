# A token's holder could loosen its filter with `unknown_attributes`

- **Status:** fixed
- **Harm:** security
- **Test:** `test_the_holder_of_a_token_cannot_make_its_unknown_attribute_null` in `tests/clients/conformance/test_metadata.py`

## How it showed

A token whose filter had `NotContains` on a misspelt attribute got a 400. With `"unknown_attributes": "null"` in the query, it got every row.

## Cause

The token's filter is joined to the query's, so the option held for both.

## Fix

At first a query with a token was refused if it had that option. Now the token's filter is [bound apart](../envelopes.md),
and the option holds only for the holder's own.

## Cost

None.
