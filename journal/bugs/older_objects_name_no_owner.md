# A log entry or receipts that an earlier build wrote are believed in another namespace

- **Status:** open
- **Harm:** wrong answer
- **Test:** `an_older_builds_entry_in_another_namespace_is_damage`, `an_older_builds_receipts_in_another_namespace_are_damage` in `crates/freshet/tests/cluster/older_bucket.rs`
- **Left:** Log entries and receipts that builds up to `2dae3d4` wrote do not say whose they are. If the bucket puts one in the place of another before that is indexed or expires, it is believed. `an_older_builds_entry_in_another_namespace_is_damage` and `an_older_builds_receipts_in_another_namespace_are_damage` are expected to fail.

## How it showed

[Every kind of damage](../first-cases.md#variations) was done to a bucket that `2dae3d4` had written. Of 366 cases, 11 went wrong, each with another namespace's entry or receipts.
The wrong entry replaces an acknowledged write. The wrong receipts let a resend be applied twice. This is what is left of [wrong_head](wrong_head.md) and [other_receipts](other_receipts.md) for old objects.

## Cause

Such an entry holds its epoch and slot, and such receipts hold no id at all. The checksum covers only the object's own bytes, and no head of those builds records a checksum of either.

## Why no fix is complete

A bucket with the misplaced object can be just what `2dae3d4` would have left had it been sent that other write. In that case the object is sound and must be read. Refusing all such objects would lose the unindexed writes of every upgrade.

The first owner after the upgrade could record their checksums, and so notice a later swap. That was not built: it changes the head's format, misses any earlier swap, and guards only until the next fold.

## What limits it

An entry in an epoch that this build claimed [must carry that claim's stamp](head_of_another_cluster.md), so an old one is refused there. An old entry matters only until it is indexed, and old receipts for five minutes of ownership.
To have no such entries, let indexing finish before the upgrade.
