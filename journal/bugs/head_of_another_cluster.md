# The head of a namespace of the same name in another cluster was believed, and passed `verify`

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `the_head_of_a_namespace_of_the_same_name_in_another_cluster_is_damage` in `testing/simulation/tests/scenarios/damage/heads.rs`
- **Left:** A log entry from the same slot of a namespace of the same name in another cluster is still believed, and so is a later head from a restored copy of this cluster: `an_entry_of_a_namespace_of_the_same_name_in_another_cluster_is_damage`.

## How it showed

A head was replaced by that of a deleted namespace of the same name, as a repair from the wrong prefix would do. It had the right name and a higher revision than the floor, and `verify` found nothing.
An owner takes every segment that its head lacks for garbage.

## Cause

A head said whose it was only by name.

## Fix

A head has a random `origin`, set by the first claim that names it, and its floor repeats that. If they differ, the head is damaged, and the error names both objects.

## Cost

A head and a floor are each 16 bytes larger. Another cluster's floor now fails requests until it is deleted, since nothing says which of the two is the stranger.

## Attempts to break it

This was only read, and nothing was found beyond what is left above. A floor with no origin accepts any head, so a namespace of an earlier build is not taken for damaged, nor is it protected until its next claim.
