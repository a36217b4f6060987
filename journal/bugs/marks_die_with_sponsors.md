# An entry's loss goes unreported if its owner and sponsors die in the second after it

- **Status:** open
- **Harm:** lost data
- **Found by:** the author of [marks](../marks.md)
- **Test:** Expected to fail: `it_is_reported_though_the_owner_and_all_its_sponsors_have_died` in `testing/simulation/tests/scenarios/damage/marks.rs`
- **Left:** All of it. With `--sponsors 0`, each write waits for its floor instead.

## How it showed

The bucket lost both keys of an acknowledged entry, and every process was killed within a second. The write was gone with no report, in 4 runs of 4. `78f40ed8` reported it.

## Cause

Until the floor has followed, only the owner and its sponsors know of the entry, in memory.

## Fix

None is built. [A prototype](../prototypes/witness.patch) records the entry elsewhere in the same round trip. Waiting for the floor also works, and doubles a write's time.
