# The loss of an unacknowledged entry that had a seal beside it made its namespace answer 500

- **Status:** fixed
- **Harm:** lost service
- **Test:** `no_harm_to_one_object_loses_an_unacknowledged_entry_that_has_a_seal_beside_it` in `testing/simulation/tests/scenarios/damage/mirrors.rs`

## How it showed

A replaced owner's entry and its successor's seal can each get one of a slot's [two keys](../two-keys.md). Nobody acknowledges that entry, but it counts, and the successor shows it.
Until it was indexed it had one copy, whose loss was reported as damage. The model excused just this case.

## Fix

Before it seals the next slot, the successor copies such an entry to a third key, `log/spare/`. That is read only where a loss would otherwise be reported, so it has no say in where an epoch ends.
The model now asserts that after one loss no replay gives up, and finds `BUG_NO_SPARE`. The seeds lose that entry too.

| Option | Why not |
|---|---|
| Let the seal win | A slow seal can land in the lost key of an acknowledged entry: `BUG_SEAL_BEATS_ENTRY`. |
| Overwrite the seal | The old owner then reads its own bytes under both keys, and only the roll call stops it: `BUG_REPAIR_OVER_A_SEAL`. |
| Fold it before serving | A takeover would wait for an indexer. |

## Cost

Such a takeover takes three more round trips. Collecting an inherited slot deletes three keys, not two.
