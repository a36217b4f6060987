# Bugs

One file for each bug that was known at `2dae3d4`, or found since. [Earlier bugs](../bugs.md) have a line each.
