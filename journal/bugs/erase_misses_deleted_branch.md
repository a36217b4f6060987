# `freshet erase` did not name a deleted branch that still had the rows

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `erasing_names_a_deleted_branch_until_that_is_purged` in `crates/freshet/tests/cluster/erasure.rs`

## How it showed

An independent tester branched a namespace to a name outside its prefix, deleted the branch, and erased the prefix. The report did not mention the branch, but `undelete` brought its rows back.
Under a retention, that could last for months.

## Cause

`erase` looked for branches only among the namespaces that exist.

## Fix

The list call gives a deleted name's `branching` while a restore point has it, and `erase` names those too. Like any branch outside the prefix, they are left for the operator to purge.
