# A damaged image let a new cluster's `--keep` remove the sound backups

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_damaged_image_does_not_let_a_new_cluster_remove_the_sound_backups`, `only_the_original_cluster_deletes_or_replaces_what_an_earlier_build_backed_up` in `crates/freshet/tests/cluster/backup_succession.rs`, and `no_backup_expires_while_the_store_does_not_show_whose_a_name_is` in `testing/simulation/tests/scenarios/backup_stores.rs`, and `keep_spares_the_last_sound_backup_of_a_namespace_whose_carried_one_is_damaged` in `testing/simulation/tests/scenarios/following.rs`

## How it showed

A cluster was lost, and one bit of a namespace's newest image was flipped. Its restore failed, a client created the name anew, and the scheduled backup removed the older, sound backups.

An outage did the same, and so did a backup that left the name out. With an archive of f7ab0146 it took no damage: a new cluster whose client created and deleted the name passed for the original.

## Cause

The fix of [keep_destroys_another_clusters_backup](keep_destroys_another_clusters_backup.md) suspended `--keep` only once it had shown the cluster to be another. And for a line without an origin it believed any deletion.

## Fix

- `--keep` works only once every selected name of the previous backup is shown to succeed it. If only the log is damaged, the head's origin shows that, so one damaged namespace [does not keep every tenant's rows](full_folder_stops_keep.md).
- No backup is removed while a carried line's image cannot be read, and an expired backup has another.
- For a line without an origin, a deletion or a replacement counts only if the cluster still has the namespace of such a line, with the same `created_at` and not from a restore (`succession::is_original`).

## What it costs

Old backups stay while a backed-up namespace's head cannot be read. The first backup after an upgrade fails for the deleted and replaced namespaces if no other is left to vouch for the cluster, until `backups erase` gives them up.

## Segments and entries

At first only the carried image was read, so damage to its segments or entries still let the last sound backup go.
To read the whole namespace before each expiry would have had backups by `--prefix` read the whole archive in every run. To do so only before the last other image goes would have missed damage that all the later ones share.

Now the oldest image that stays is read, but only in the files that an expiring image does without. If those are sound, it is as good as any that goes. Each file comes to that once. If they are not, the carried image is tried, and else nothing expires.
A following backup does the same for the namespaces that keep failing. Files under a revoked key count as sound, or one customer could keep everyone's deleted rows.
