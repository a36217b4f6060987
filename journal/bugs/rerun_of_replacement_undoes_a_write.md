# A killed `import --replace` that was run again undid a write made meanwhile

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of loads and imports
- **Test:** `a_run_that_goes_on_after_a_write_is_refused_whoever_owns_the_name_and_the_next_is_not` and `a_load_that_was_committed_or_given_up_refuses_no_later_one_with_its_label` in `testing/simulation/tests/scenarios/load_conditions.rs`

## How it showed

The import was killed while it staged. A client upserted one row and deleted another. The same command then exited with 0, the new row was gone, and the deleted one was back.

## Cause

Each run read a new `since`, and a load that was overtaken forgot its label.

## Fix

The [head's note](../load-conditions.md) has the label, and outlasts the load and its owner. The next beginning under that label gets the refusal, and so does each resend of that beginning. The one after it is a new load.

A run that is killed after its commit has landed leaves no note, so its rerun is a new import. It replaces what was written since, as any deliberate second run does.

## Cost

A loader that uses a label, is refused, and does not abort gets one more 409 at its next beginning. The changelog says so.
