# What a bulk load is judged by

A load must not undo a write, or fill a name that was deleted or purged while it ran. Its first design kept that condition in the owner's memory, with one number, `since`, that a client carried from attempt to attempt.
Testers broke it three ways: [by a takeover](bugs/failover_hides_deletion_from_import.md), [by a rerun](bugs/rerun_of_replacement_undoes_a_write.md) and [by a resend](bugs/resent_deletion_ends_load.md).
In each, whoever saw the change was not whoever was later asked.

## Options

| Option | Takeover | Rerun | Rerun after a takeover | Why not |
|---|---|---|---|---|
| Give a purge a commit stamp, and let `since` be the later of the two | yes | no | no | The last release's tool takes its `since` from the metadata, and would be refused after any purge until the next write |
| Return a second mark beside `since` | yes | no | no | Only loaders that are changed to send it gain |
| Keep an ended load's label in the owner's memory | no | yes | no | A rolling restart, or ten idle minutes, forgets it |
| A file of notes beside the tool's input | yes | yes | yes | Not for a pod that is replaced, or for a loader of one's own |
| **A note in the head for each unfinished load** | yes | yes | yes | It costs a swap at each beginning |

The first four were weighed by reading, and not built. The note needs no feature, since the last release carries a head's unknown fields. While such a node owns the name it counts no purge, as before.

## Who has heard a refusal

A rerun must be refused once, and not for ever. The first idea was to drop the note when any step is refused. But the parts that a killed import left on their way are refused too, and nobody hears that.
So only a refused *beginning* counts, and the note keeps its idempotency key. Otherwise one lost reply and a resend would begin the load after all. A client that heard a step's refusal says so by aborting.

An abort therefore forgets the condition. The tool used to abort before each new attempt, and no longer does when its load was merely lost.

The note does not say when its load was last used, since that would take a swap now and then. It lasts a day from the beginning, which is longer than the ten minutes for which a load can be taken up. A rerun in between is refused once if the namespace has changed, which errs on the side of the write.
