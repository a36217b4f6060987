# A log entry or receipts that an earlier build wrote are believed in another namespace

- **Status:** partly fixed
- **Harm:** wrong answer
- **Workaround:** Let indexing finish before you upgrade.
- **Test:** `an_older_builds_entry_that_has_been_read_once_is_never_taken_from_another_namespace`, `an_older_builds_receipts_in_another_namespace_are_damage` in `crates/freshet/tests/cluster/older_bucket.rs`. Expected to fail: `an_older_builds_entry_in_another_namespace_is_damage` in `crates/freshet/tests/cluster/older_bucket.rs`
- **Left:** Log entries that builds up to `2dae3d4` wrote do not say whose they are. If the bucket puts one in the place of another before a newer build has first opened the namespace, it is believed. To have no such entries, let indexing finish before the upgrade.

## How it showed

[Every kind of damage](../first-cases.md#variations) was done to a bucket that `2dae3d4` had written. Of 366 cases, 11 went wrong, each with another namespace's entry or receipts.
The wrong entry replaces an acknowledged write. The wrong receipts let a resend be applied twice. This is what is left of [wrong_head](wrong_head.md) and [other_receipts](other_receipts.md) for old objects.

## Cause

Such an entry holds its epoch and slot, and such receipts hold no id at all. The checksum covers only the object's own bytes, and no head of those builds records a checksum of either.

## Fix

**Receipts.** Those builds' heads do record the age at which the last receipt of each object was issued, to the nanosecond. An object without an id must now agree with that, or it is damage.

**Entries.** The first owner that reads such entries [records their checksums](../../crates/storage/src/head/old_entries.rs) in the head, before it answers anything. Later owners, followers, folds, copies and
`freshet verify` hold each entry against them. The record goes once the entries are indexed. An entry in an epoch that this build claimed [must carry that claim's stamp](head_of_another_cluster.md) instead.

## Why the rest stays

Take two buckets that `2dae3d4` wrote. In the first, namespace A was sent the write *x*, and its entry was then replaced by B's entry of the same slot, which holds *y*. In the second, A was sent *y*, at the time at which B was,
and nothing was harmed. An unindexed entry is mentioned by no other object but for its position, so the two buckets can be the same, byte for byte. The second is sound and must be served, so the first is served too.
Refusing all such entries would lose the unindexed writes of every upgrade.

## Cost

One more swap of the head, when a namespace with such entries is first opened, and about 10 bytes there for each. Heads and jobs have a new optional field, which `f357e41` ignores.
An entry that was misplaced *before* that first reading is the one that is recorded, so putting the right one back afterwards gives errors, until the namespace is deleted and loaded again.

## Attempts to break it

Its tests run real processes on a bucket of `2dae3d4`, and cover a takeover, `verify` and the repair.

Someone else attacked it on a release build, and found nothing. Once a namespace of `2dae3d4` had been opened, another's entry was put among its own. No fold was published, a copy got a 500, no follower became ready, and
200 queries were right. Each next owner answered 500, and all was served and indexed once the entry was put back. With no damage, five namespaces with unindexed entries of two epochs raised no false alarm
through followers, a copy, indexing, and rolling restarts to `f357e41` and back. Their old receipts were still read.
