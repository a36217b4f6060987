# An import took a gateway's JSON for a namespace's metadata, and then cut times without a word

- **Status:** fixed
- **Harm:** lost data
- **Test:** `an_import_takes_no_json_of_a_gateway_for_a_namespaces_metadata` in `crates/freshet/tests/cluster/import_refusals.rs`

## How it showed

An independent tester of [the fix for a balancer's pages](import_takes_a_page_for_success.md) found it, in 3 of 3 runs. A gateway answered the request for metadata with `{"status":"OK"}`, or with a 404 that had an `error`.
The import then did not know that an attribute was a `datetime`, and let microseconds be cut without `--lossy`. No row was lost.

## Cause

Any JSON with a 200 passed for metadata, and any 404 with an `error` for a node's.

## Fix

Metadata must have a `schema` and an `approx_row_count`, and a 404 must have a node's `"status":"error"`. Anything else ends the import, or the export. The test failed without the fix.
A gateway whose 404 has exactly the form of a node's still cannot be told from one.

## Cost

None.

## Attempts to break it

Another tester reran the case, which passed in 3 of 3. An empty namespace still exports and imports.
