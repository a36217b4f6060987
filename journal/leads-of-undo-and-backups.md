# Leads about undoing, purges and backups

Independent testers of `f7ab0146` left notes that they had not reproduced. This is what came of each. A verdict that names no bug and no run is by reading.

## The seed 9000000000083100340

On `f7ab0146` it said that a restored segment held an old version of a row. **The check was wrong.** The row was the last of its block, and the check decodes cells until one makes no sense.
The next block's length and checksum happened to pass for two more cells, of which one held a number. The first had no value at all, so the check now stops at such a cell. With that change alone, the seed passes on `f7ab0146`.

## Undoing and purges

| Lead | What came of it |
|---|---|
| A sound hold is logged as damaged | [Fixed](bugs/sound_hold_is_called_damaged.md). |
| A branch can drop its source's key | [Fixed](bugs/branch_leaves_its_key.md). |
| `erase --prefix acme-` takes `acme-labs-` | [Fixed](bugs/erase_takes_inner_tenant.md). |
| `copy_lost_in_upgrade` | [Fixed](bugs/copy_lost_in_upgrade.md). |
| `overdue_purge_ends_undelete` | Fixed: `an_overdue_purge_does_not_shorten_the_time_to_undelete`. |
| `set_period` leaves `is_by_default`, and reaches another life's past | Both are fixed. See `a_retention_of_zero_spares_the_past_of_an_earlier_namespace_of_the_name`. |
| Removal by hand destroys a hold | [Fixed](bugs/removal_by_hand_destroys_hold.md). |
| `/async` takes one key for two bodies | A real node now answers 422. |
| A purge after a deletion had not ended in 200 s | On a real node it took 305 s after a write that returned ids under a key that could be guessed, and 4.5 s otherwise. The manual says so. |
| A failover can lose a copy of the past whose retention has just ended | It gets a 400, and was never acknowledged. |
| All of `erase`'s jobs can wait for holds that it has yet to purge | [Fixed](bugs/erase_waits_for_itself.md). |
| A copy can keep a deleted id for 3.5 hours where its source had an hour | [Fixed](bugs/copy_keeps_deleted_id.md). |
| A namespace that had only a log, and was deleted unloaded, gets a wrong `created_at` | [Fixed](bugs/unloaded_log_loses_its_date.md). |
| `purge_misses_deadline`, `sweeps_fall_behind` | [Open](bugs/purges_take_longer.md). No deadline covers any amount of work. |
| `restarts_stop_sweeps` | [Open](bugs/restarts_stop_sweeps.md). |
| `purge_is_blind` | [Partly fixed](bugs/purge_is_blind.md). |
| `erase` believes a listing | It now asks each name's owner. |

## Backups

| Lead | What came of it |
|---|---|
| `--at` takes an older backup | [Fixed](bugs/at_falls_back_to_spared_backup.md). |
| `--to s3:/bucket` makes a folder | [Fixed](bugs/mistyped_url_is_a_folder.md). |
| A clock that is ahead misleads `--at` and `--keep` | [Fixed](bugs/wrong_clock_misdates_backup.md). |
| `--keep` removes what a restore reads; a late PUT or rename undoes an erasure | Fixed by readers' notes and conditional writes. [No clock](bugs/clock_expires_readers_note.md) ends a note too soon. |
| A failed raise of the floor restores twice | [Fixed](bugs/one_restore_undoes_a_deletion.md). |
| `--keep` skips a folder that the store does not list | Such names have [other folders](bugs/unlisted_name_is_not_erased.md) now. |
| Each failed pass slows the rest | That code has gone. |
| A drill's written copy passes for a recovery | [Fixed](bugs/drill_lets_keep_destroy_backup.md) for backups. [Fixed](bugs/restore_passes_over_changed_copy.md) for restores. |
| A rival restore leaves orphans | [Fixed](bugs/rival_restore_leaves_other_key.md) where they are under another key. The visit that its reminder brings deletes the rest within the hour, and the census any later ones. |
| `verify --backup` fails on a backup of no namespaces | [Fixed](bugs/verify_fails_on_empty_backup.md). |
| A sweep aborts a running restore's uploads | [Fixed](bugs/sweep_aborts_restore.md). |
| An upload that outlasts its reminder is purged late | [Fixed](bugs/slow_restore_is_purged_late.md). |
| A backup prunes what it copied for a namespace that failed | No bug. No backup names those files, the command exits with 1, and the next copies them again. Only a killed command is promised to keep its files. Kept for ever, they would hold deleted rows beyond `--keep`. |
| An object that lands after its image has gone stays | Only a placeholder of 20 bytes can land under an empty key. |
| Backups judge a log's end apart from `verify` | [Fixed](bugs/backup_believes_false_seal.md). |
| A restore's fold is charged by stored bytes | [Fixed](bugs/restore_overruns_memory.md). |
| A folder's lock on NFS | [Fixed](bugs/folder_lock_on_nfs.md), but not run there. |
| A whole upload is sent again | [Fixed](bugs/slow_link_stops_restore.md) where a slow link made that endless. Otherwise it costs only time. |

The leads about the chart, `adopt`, the doctor and older nodes' answers are of other kinds, and are not covered here.
