# A backup called a namespace damaged, though a spare key still held its entry

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_backup_has_an_entry_beside_a_seal_that_only_its_spare_key_still_holds` in `testing/simulation/tests/scenarios/backups.rs`

## How it showed

By reading. An entry with a seal beside it gets its second copy under a third key. If the first copy was then lost, the cluster went on, but a backup failed until the entry was indexed.

## Cause

A backup would copy from that key, but did not look at it when it decided where the log ended. It also took the size of a slot's larger object for the entry's, even if that was the damaged one.

## Fix

It checks all three keys of an uneven slot, and takes the size of a sound one.
