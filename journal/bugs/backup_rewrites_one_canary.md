# A backup rewrote one object for each namespace

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of other stores and file systems
- **Test:** `a_command_tries_each_key_once` in `crates/backup/src/store_tests.rs`

## How it showed

Under Google's limit of one write a second to an object, 300 tiny namespaces took 313 s.

## Cause

Each namespace wrote its key's canary.

## Fix

A backup or a restore tries each key once.

It was tested [without the fix](../tests-without-their-fixes.md) too.
