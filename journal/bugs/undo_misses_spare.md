# `as_of` and `undelete` gave a 500, though a spare key still held the entry

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `undelete_reads_an_entry_beside_a_seal_that_only_its_spare_key_still_holds` in `testing/simulation/tests/scenarios/backups.rs`

## How it showed

No fixed seed caught the planted `no-spare` any more, and only one in 2,000 ever had. We had put that down to rarity. But the fault that puts an entry beside a seal also held back the successor's repair,
so it nearly always gave up before it lost the entry's key. Once that was mended, one seed in 150 failed with no bug planted.

## Cause

A copy of a past state read a slot's two keys, and not the third. [Backups](backup_misses_spare.md) had made the same mistake, and fixing them should have led us here.

## Fix

It reads as the indexer does. A planted bug that takes over a thousand seeds to catch is a reason to read its fault's log.
