# A purge is said to be done beside copies that Freshet cannot see

- **Status:** partly fixed
- **Harm:** security
- **Found by:** an independent reader of the documents
- **Test:** `no_restart_lets_an_erasure_be_certified_once_old_versions_have_been_seen`, `no_erasure_is_certified_beside_versions_that_no_purge_has_met`, `no_erasure_is_certified_beside_versions_that_were_kept_while_nobody_wrote`, `no_erasure_is_certified_beside_versions_that_google_has_not_named` and `azure_keeps_versions_once_it_says_that_a_deletion_was_not_permanent` in `crates/freshet/tests/cluster/other_stores.rs`
- **Left:** A purge is called done beside a stopped node's disk, versioning that no node saw, or a wrong `--soft-delete-is-off`. `freshet erase` finds no plain copy, no earlier past of a reused name, and no branch of a lost branch.

## How it showed

`erase` failed on a bucket with versioning, as it should. After versioning was turned off and the node restarted, it certified the name, though no old version had been deleted.

## Cause

Only the running process remembered that the bucket had kept versions.

## Fix

A node that meets them leaves the empty object `kept-versions`, at once, and in any case before its next write. No purge is done until the operator has deleted that.

Azure's soft delete counts too, since the reply to a deletion tells of it. That was tested against a forged reply, and not against Azure.

Google's replies show neither. Its versioning would take a read after each swap to notice. Its soft delete takes the right to list deleted objects or to read the bucket's settings, which the documented policy does not give, and which the client library has no call for.

So on Google no purge is called done unless the nodes have `--soft-delete-is-off`. Soft delete is on there by default, so the old default certified what was usually false.
The flag is the nodes' and not the store's, since a store that is said to keep versions gets the lasting note, which would outlive the flag.

What no request can show stays an assumption in the manual: a stopped node's disk, versioning that no node met, and copies outside the prefix.

## What it costs

One more GET for a request to purge, for the status of one that is done, and for a listing with `include=deleted`.
Where replies name versions, up to three writes of each process wait for one more GET, and each node makes one in the background. If that fails, it is repeated, in the end once a minute.
A node that has run on a bucket with versioning leaves the note even if nothing was ever written. On Azure with soft delete, no purge or erasure is certified any more.

## An attempt to break it

An independent tester had versioning on only while a node collected a deleted namespace's files, and then restarted it. `erase` certified the name (collection_under_versioning_is_not_noted).
A node learnt of versions from the replies to its pulse, but left the note only before a write or at a purge. Now a task of each node leaves it as soon as a reply has shown them.
Asking before each deletion instead would have missed the uploads of a restore, and Azure's soft delete, which shows only afterwards.
