# A canary under a disabled version of a key shut the key's newer namespaces for good

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of keys
- **Test:** `a_canary_under_a_disabled_version_does_not_shut_a_newer_namespace_for_good` in `crates/freshet/tests/cluster/refused_keys.rs`

## How it showed

A key was rotated, a namespace was written wholly under version 2, and version 1 was disabled. The namespace still got
a 424 after 75 s.

## Cause

The canary stayed under version 1. A write to a shut namespace failed before it would have rewritten the canary.

## Fix

Once a canary has been refused for 30 s, each check tries once to write it afresh. If it can then be read, the namespaces
are opened again, and each is judged by its own objects.

It is not rewritten at once, because other nodes would then miss the refusal, and keep their idle caches of what is under
the disabled version.

## Cost

A sound namespace is still shut for about 40 s. A revoked key costs each node one more refused write every 10 s.

A node that was down for those 30 s finds a readable canary, as it already did after any first write or backup. It then
notices the disabled version [by the namespace's objects](canary_has_another_key_version.md), up to 40 s after its next use.
