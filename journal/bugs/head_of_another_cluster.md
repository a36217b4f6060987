# The head of a namespace of the same name in another cluster was believed, and passed `verify`

- **Status:** fixed
- **Harm:** lost data
- **Test:** `the_head_of_a_namespace_of_the_same_name_in_another_cluster_is_damage` in `testing/simulation/tests/scenarios/damage/heads.rs`, with `a_later_head_from_a_restored_copy_is_damage` and `a_head_that_was_claimed_very_often_in_a_restored_copy_is_damage`; `an_entry_of_a_namespace_of_the_same_name_in_another_cluster_is_damage`, `another_clusters_entry_is_not_folded_while_the_owner_lives` and `another_clusters_seal_in_place_of_the_last_entry_is_damage` in `testing/simulation/tests/scenarios/damage/log.rs`

## How it showed

A head was replaced by that of a deleted namespace of the same name, as a repair from the wrong prefix would do. It had the right name and a higher revision than the floor, and `verify` found nothing.
An owner takes every segment that its head lacks for garbage.

## Cause

A head said whose it was only by name.

## Fix

A head has a random `origin`, set by the first claim that names it, and its floor repeats that. If they differ, the head is damaged, and the error names both objects.

That left another cluster's log entry, and a later head from a restored copy of this cluster, which has the same origin. So each claim now has a random *stamp*, and a head remembers its last 32 claims,
each with the end of the log that it inherited. An entry repeats its claim's stamp, and replays, followers, indexers and `verify` check it. So does a floor. A head is damaged if it has another claim at the floor's revision,
if it closed an epoch before the floor's position in it, or if it remembers no claim as early as the floor but says that the floor was raised since.

Seals and checkpoints need no stamp. A checkpoint holds its own random id. A seal means the same whoever wrote it, unless it takes the place of an entry, and the floor shows that loss.

## Cost

An entry and a floor are each about 11 bytes larger for the stamp, and a head up to about 600. A floor that goes back by over 32 claims now fails requests until it is deleted.
The origin adds 16 bytes to a head and a floor. Another cluster's floor now fails requests until it is deleted, since nothing says which of the two is the stranger.

## Attempts to break it

The origin was only read. The stamps were attacked in the simulation, and held: a follower that probes answers nothing from another cluster's entry, and both repairs work for such an entry beside a lost floor.
A follower's check of an entry that it reads in order to catch up was only read. A head that comes with its own floor is a case of [wrong_head](wrong_head.md). A floor with no origin accepts any head, so a namespace of an earlier build is not taken for damaged, nor is it protected until its next claim.
