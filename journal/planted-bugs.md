# Where planted bugs live

The product's code had about 140 switches in 60 files, each of which dropped one rule so that the simulation could show that it notices.
They stood in just the functions that a reader most needs to trust. `Fence::before_reply` had a branch that skipped the proof, many variables were mutable only for a switch,
and `Rounds` kept a field up to date, in every build, that only a planted bug read.

| Option | For | Against |
|---|---|---|
| Leave them in place | They move with their code | The above |
| One patch for each bug, with no switch | The plainest patches | A build for each of 120 bugs, at two minutes each |
| **One patch that adds every switch** | One build, as before, and the same seeds catch the same bugs | It must be mended when the lines beside a switch change |

We took the switches out with a script and by hand, and the patch is the reverse of that change. So the patched code is the old code, but for the switches' full path, which keeps most lines of imports out of the patch.
It is applied to a copy, with as little as one line of context. CI fails if it does not apply, if a listed bug has no switch, or if one is not caught.

## A control

A seed now counts only if it passes without the bug. The first hunt with that rule showed why: a seed that seemed to catch a backup which stops at a seal had found [a real bug](bugs/backup_has_write_that_is_lost.md) instead.
Several hundred other seeds did not catch the planted one, so it was taken out again. Under `format-6` a head records where an epoch ended before anything is written after it, so a backup never has to cross a bare seal.
