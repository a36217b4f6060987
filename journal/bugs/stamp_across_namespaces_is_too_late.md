# A branch as of a query across namespaces had rows that the query never saw

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_query_across_namespaces_gives_the_stamp_of_each` in `testing/simulation/tests/scenarios/stamps.rs`

## How it showed

An independent tester searched six namespaces together while they were written, and branched each as of the reply's
`last_included_write_at`.

## Cause

The reply gave the latest stamp of any of its namespaces. A write to another can have an earlier stamp, and still be
under way.

## Fix

The reply and its record in the audit log have `last_included_writes` instead, with a time for each namespace.

## Cost

About 35 bytes and the name for each namespace, in both.
