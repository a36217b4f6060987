# Every brief namespace left an object under `digests/` for a day

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** [the soak](../soak.md)
- **Test:** `brief_namespaces_share_one_object_in_which_each_finds_just_its_own_changes` in `testing/simulation/tests/scenarios/digests.rs`

## How it showed

With a constant amount of live data, the bucket gained about 4,000 objects an hour. Most had under 100 bytes.

## Cause

It came from [a fix](upload_outlasts_receipts.md). Each digest was an object, and stayed for a day even once it was merged.

## Fix

A node appends its small digests to one object, for an hour or until that has 256 KiB.

Keeping them in the head was weighed. A deleted namespace's head would then have kept hashes of its requests for good.

## Cost

Each addition sends the whole object again, and hashes stay for up to an hour longer. If the bucket loses such an object,
resends to all its namespaces get a 503 for up to a day, and not only those to one. So does a new key that comes with no retry count, as a tester showed (lost_bundle_refuses_new_keys).
On a store that takes one write a second for each key, a sweep waits that long for a digest.
