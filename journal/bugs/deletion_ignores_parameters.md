# A DELETE that named one row in its query string deleted the whole namespace

- **Status:** fixed
- **Harm:** lost data
- **Test:** `test_a_deletion_with_a_parameter_is_refused_and_deletes_nothing` in `tests/clients/conformance/test_transport.py`

## How it showed

In a review of requests that lose part of themselves. `DELETE /v2/namespaces/cases?id=1` deletes one row in many other APIs.

## Cause

Only the listing of namespaces read a query string.

## Fix

A deletion with any query string gets a 400, before it can be deferred. Other requests still ignore theirs, since the SDKs add one to some.
