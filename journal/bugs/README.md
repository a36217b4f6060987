# Bugs

One file for each bug that was known at `2dae3d4`, or found since: how it showed, its cause, its fix, its test and what the fix cost. [Earlier bugs](../bugs.md) have a line each.
`scripts/list-bugs` writes this list from the first lines of those files. The open ones come first.

<!-- bugs -->
<!-- end of bugs -->
