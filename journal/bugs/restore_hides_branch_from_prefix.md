# Before `format-7`, a restore made a written branch pass for a hold

- **Status:** withdrawn
- **Harm:** wrong answer
- **Found by:** an independent tester of upgrades
- **Test:** None, since a cluster now [runs one format](../one-format.md).

## How it showed

A branch was written, locked, backed up and restored in an upgraded cluster. A query by prefix then left it out.

## Cause

Without `format-7`, a restore gave it equal times of creation and last change, which is the sign of an unwritten branch.

## Fix

They are equal only if the backup has the rows of a hold. A branch that was restored so before needs one write.
