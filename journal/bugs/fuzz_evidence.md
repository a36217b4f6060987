# A failure of the fuzz tests left neither its seed nor its output behind

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `test_a_run_prints_the_seed_that_repeats_it`, `test_the_output_of_a_failed_part_outlives_the_next_run` in `tests/clients/fuzz/test_evidence.py`

## How it showed
One run of `scripts/test fuzz` failed, and later runs passed. Nobody could say what had failed, or repeat it.

## Cause
Schemathesis drew a new seed for each run of `test_openapi.py`, and nothing printed it. The next run of `scripts/test` then overwrote the log.

## Fix
The tests now draw that seed themselves, and print it at the start and at the end of a run. `FRESHET_FUZZ_SEED` sets it.
The fuzz tests of the parser print their seed too. `scripts/test` copies the log of any part that fails into `target/test-logs/failed`, where later runs leave it alone.
The workload is the same: the generated requests still get a new seed in each run, and the mutations the seed 0.

**The lost failure itself stays unexplained,** and cannot be repeated. A seed fixes what is generated, but not the cluster's timing.

## Cost
None for the product.
