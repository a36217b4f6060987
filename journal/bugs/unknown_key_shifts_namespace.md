# An unknown sort key moved `$namespace` behind the next key

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of answers
- **Test:** `an_unknown_sort_key_leaves_the_namespace_in_its_place_among_the_others` in `testing/simulation/tests/scenarios/across.rs`

## How it showed

A sort by `pinned`, `$namespace` and `page`, where no row had had `pinned`, came sorted by page first.

## Cause

The place of `$namespace` was noted before the unknown keys were removed.

## Fix

The coordinator works the place out again once it has the joint schema. No part has searched by then, since only that schema can tell that a key is unknown. To keep the key as a null one would have needed every part's build to do the same.

## Cost

None.
