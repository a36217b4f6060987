# An import took a load balancer's own 200 for a saved batch

- **Status:** fixed
- **Harm:** lost data
- **Test:** `an_import_takes_no_page_of_a_load_balancer_for_a_nodes_answer` in `crates/freshet/tests/cluster/import_refusals.rs`

## How it showed

An independent tester of the operator's tools found it on `ae91e24a`. While a balancer served a maintenance page with status 200, `freshet import` dropped 1,000 of 5,000 rows and reported success, in 3 of 3 runs.

## Cause

The import looked only at a reply's status. It also took any 404 for a missing namespace, and would then infer the types without the existing schema.

## Fix

A 200 counts only if it has a node's `rows_affected`. Otherwise the batch is in doubt, and is sent again under the same key. A 404 counts only with a node's error. The test failed without the fix.

## Cost

One more parse of each short reply, which was not timed.

## Attempts to break it

The tester's script now ends with all 5,000 rows. Another tester forged replies to 24 imports, and none claimed a false success, but a gateway's JSON could still pass for a schema.
