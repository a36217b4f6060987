# A canary under a disabled version of a key shuts the key's newer namespaces

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of keys
- **Test:** `a_disabled_version_does_not_shut_a_namespace_that_has_nothing_under_it` in `crates/freshet/tests/cluster/refused_keys.rs`

## How it showed

A key was rotated, a namespace was written wholly under version 2, and version 1 was disabled. The namespace still got
a 424 after 75 s.

## Cause

The canary stayed under version 1. A write to a shut namespace failed before it would have rewritten the canary.

## Fix

Each namespace is judged by its own objects alone, under [a lease](../key-leases.md).

## What failed

A canary that had been refused for 30 s was written afresh, and each namespace was then judged by its own objects. That passed the test.
But a node that was down for those 30 s would find a readable canary, and keep its caches. By reading, it would serve rows of the disabled version for up to 40 s,
until it [tried the namespace's objects](canary_has_another_key_version.md). A revocation must fail closed, so the fix was undone.
