# Replication into a copy made its node join the original cluster, and take its writes

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_node_on_a_copy_never_joins_the_original_whose_roster_is_replicated_to_it` in `testing/simulation/tests/scenarios/other_stores.rs`

## How it showed

A standby started on a replica of the bucket while the original was down. The original returned, and replication delivered its newer roster. The standby then had one of
the original's members admit it, and half of the writes that the original acknowledged went to the replica.

## Cause

A process checked that it shared a store only with the members of the first roster that it read. Later ones were taken to have been admitted by a write to the same store.

## Fix

No member gets a call until it is known to share the store. It is asked to look for the caller's pulse, which lasts as long as the process, and need not look if its roster shows
the caller. The case that first showed the bug passes.

## Cost

One more call between peers for each new member, unless another has vouched for it. A new message.

## Attempts to break it

The original script passes on a release build.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). No standby joined, and no write was lost, even when every object was replicated.
