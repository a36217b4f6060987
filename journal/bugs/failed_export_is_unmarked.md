# An export that never reached a node left a file that an import accepted

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `the_file_of_an_export_that_never_reached_a_node_is_refused` in `crates/freshet/tests/cluster/import_refusals.rs`

## How it showed

An independent tester of the operator's tools found it on `ae91e24a`. With its node down, an export failed with an empty file. An import of that file reported 0 rows and success, so an empty backup passed for a whole one.

## Cause

The line that marks a failed export was written only for failures after connecting.

## Fix

Every failure after the flags have been parsed writes it. The test failed without the fix.

## Cost

None.

## Attempts to break it

The tester's script now ends with a refused import. Another tester failed exports in other ways, and every file was marked.
