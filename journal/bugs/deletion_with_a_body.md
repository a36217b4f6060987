# A DELETE that named some rows deleted the whole namespace

- **Status:** fixed
- **Harm:** lost data
- **Test:** `test_a_deletion_that_names_rows_does_not_take_the_namespace` in `tests/clients/conformance/test_nothing_lost.py`

## How it showed

By looking for [parts of requests that are lost](../nothing-lost.md). `DELETE /v2/namespaces/NAME` with `{"deletes": [1]}` got a 200, and every row was gone.

## Cause

The body was never read.

## Fix

Any body but `{}` or `null` gets a 400. My first version refused `null` too, which three scenarios of the simulation caught: a client that encodes every body sends it.
