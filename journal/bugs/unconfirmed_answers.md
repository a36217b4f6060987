# Four kinds of answer acknowledged a change that had not been confirmed

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_change_that_finds_itself_made_is_not_acknowledged_ahead_of_the_floor`, `the_resend_of_a_copy_is_not_acknowledged_ahead_of_the_floor`, `the_floor_mentions_an_inherited_entry_before_its_resend_is_acknowledged`, `a_deposed_owner_acknowledges_no_deletion_although_its_head_is_put_back`, `a_deposed_owner_acknowledges_no_resend_although_its_head_is_put_back`, `a_write_that_changes_nothing_is_refused_as_soon_as_the_bucket_counts_as_unreachable` in `testing/simulation/tests/scenarios/damage/acknowledgments.rs`

## How it showed

They were found by reading the fixes of [lost_last_entry](lost_last_entry.md) and [lost_seal](lost_seal.md), and each was then staged in the simulation. Each needs the bucket to lose or put back an object too.

1. `read_only` was set while the floor could not be raised, which gave a 503. The same request again, with no key, got a 200, and the floor still did not mention the change.
2. So did the resend of a copy under its key.
3. An owner stored a delete, and died before it had raised the floor. Its successor answered the resend with a 200. The bucket then lost that entry and the seal after it, and the row was back with no error.
4. A replaced owner's head was put back. It swapped that, and acknowledged the deletion of a namespace that its successor had opened.

## Cause

The first two were answered after a proof alone, since they change nothing. In the third, a new owner's floor said only what the head and the earlier floor said, and left out the entries that it had replayed.
In the fourth, a swap of the head was taken to show that there is no successor.

## Fix

An answer that reports success, or that there is nothing to delete, waits for the floor and the pulse even if it changes nothing. A new owner's floor includes the log that it inherited.
A change of the head waits for a read of the roster, as an entry does. All this only withholds acknowledgments, so the models of ownership are unchanged.

## Cost

A change that changes nothing takes a GET of the pulse and a read of the roster, and so a round trip with a lease too. It gets a 503 while the floor is behind and cannot be raised.
A deletion, a copy or a change of settings reads the roster beside the swap of its floor. If its owner is evicted just then, its outcome is unknown.

## Attempts to break it

Someone else broke it by combining the second and the fourth case, in the simulation. With a lease, the deposed owner's first attempt waited for the roster in vain. But the resend found the change made,
and was acknowledged on the lease alone, while the successor went on without it. An answer that changes nothing now waits for a read of the roster too, whatever the lease.

The two functions that gave such answers are now one. The one for writes had held them for 10 s in an outage, and now refuses as soon as the bucket counts as unreachable.
These were only read, and showed nothing: a repeat that shares an entry with new writes, receipts of a namespace that does not exist, a creation, and the lifting of a damaged namespace's hold.

A query could still show a deletion before the floor mentioned it. So could a 404 that a node gave from the head alone, without claiming the namespace. Both were staged, and are [fixed](shown_ahead_of_the_floor.md).
