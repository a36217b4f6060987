# A deletion just after `format-6` was turned on could not be undone

- **Status:** withdrawn
- **Harm:** lost data
- **Test:** None, since a cluster now [runs one format](../one-format.md).

## How it showed

An independent tester of upgrades and repairs deleted a namespace as soon as `features --enable format-6` had printed
`on`. `undelete` got a 404.

## Cause

The command returns once the roster is swapped, and the owner went by the roster that it had last read.

## Fix

While an owner believes the feature to be off, each deletion first reads the roster, and waits until the owner knows
what that says. It costs one GET for each deletion until the feature is on.
