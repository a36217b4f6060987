# The manual's removal by hand destroyed a legal hold

- **Status:** fixed
- **Harm:** lost data
- **Test:** `the_report_of_a_damaged_namespace_names_the_holds_that_read_its_files` in `crates/freshet/tests/cluster/verify.rs`

## How it showed

An independent tester of upgrades and repairs lost a source's head while its hold still borrowed its segments, and
followed the manual. The hold's rows were gone.

## Cause

Neither the procedure nor `verify` knew of loans.

## Fix

`verify` names each borrower in a damaged namespace's report, and the procedure waits until there is none. Finding them
reads every head once, and only if something is damaged.
