# A busy minute lost usage

- **Status:** fixed
- **Harm:** lost data
- **Test:** `no_request_is_forgotten_however_many_tables_are_unsaved` in `crates/server/src/records/usage.rs`

## How it showed

An independent tester of keys and the audit log found it. Of 200,000 queries over many pairs of key and namespace, as
few as 164,544 were counted.

## Cause

Beyond nine unsaved tables the oldest was dropped, and tables were saved only once a minute.

## Fix

A table is saved as soon as it is closed. With nine unsaved, the last counts on by key alone, so nothing is dropped.

It was tested [without the fix](../tests-without-their-fixes.md) too.

## Cost

In a long outage, requests lose their namespace and their hour.
