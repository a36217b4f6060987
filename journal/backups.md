# Backups

## The problem

A review found that a backup needed every process stopped, for a deployment of 26 TB. The only online way was to export each namespace, which lost its legal hold.

## Finding one instant

The options were weighed by arithmetic, and only the last was built.

| Option | Why not |
|---|---|
| Have the owner keep a restore point, as [was planned](restore-points.md#for-backups) | It needs a running cluster, a key, and a swap for each busy namespace. A slow backup would hold up purges |
| Copy the bucket's objects as they are | Heads, floors and seals belong to one history, so no single namespace could go into a live cluster |
| **Read the head, list the log, and read the head again** | Chosen. An object may be collected before it is copied, so the namespace is tried again with what has been copied. That fails if a namespace is rewritten faster than the link carries it |

Every object's name says what it holds, and an image is named by its hash. So one listing of the archive serves for an incremental backup, for going on after a kill, and for mending a lost object. No state is kept.
An image is written before its objects, so that pruning need read only the folders that have an image which no catalog names.

Sharing segments between namespaces would store a hold for nothing. It was rejected, since erasing one matter would then depend on another.

## Restoring

| Option | Why not |
|---|---|
| Nodes read the archive | A folder is out of their reach, and they would need its credentials |
| Upload under a spare name, and have the owner copy that | Twice the bytes, and each spare name stays in the bucket for ever |
| **The command swaps a released head itself** | Chosen. To nodes it is an owner that came and went, so no rule of ownership changes |

A first plan protected the upload only by the head's tag. The census would then have taken any upload of over half an hour for orphans. So a restore point reserves the epoch, and the log is folded into a segment, which belongs to no slot.
An owner that is asked to release a deleted name replies with its head. Otherwise a client that kept asking could have it claimed again first.

## What the simulation found

Seeds from 9,000,000,000,000,000,000 have an operator whose commands are often killed. Of the first 28:

- One damaged an entry that had only one key. A successor ends the epoch there, but the backup counted the entry, and failed. Slots whose keys differ are now read.
- One held up the swap that records a creation, and the backup had a namespace that a later listing lacked.
- One showed that the check was wrong. A backup has entries that are stored and not yet shown, since the bucket cannot tell those from acknowledged ones.

After that 700 seeds passed. The first hundred made 568 restores.

## Measured

Two emulators with round trips of 100-200 ms and listings of 1-2 s, on one machine of 32 cores with a load of 70 to 160. One run each.

| | Seconds |
|---|--:|
| 60,000 small namespaces, the first time | 265 |
| The same, unchanged | 76 |
| 3.3 GB in ten namespaces, when each object was read in parts and then joined | 24 |
| The same, with each part appended as it comes, and with listings side by side | 16.7 |
| The same ten, unchanged | 10.0 |

Those ten seconds are round trips and listings that wait for each other. So the data moved at about 490 MB/s, or 200 MB/s over the whole command. Appending cut the time in the kernel from 22 s to 4 s. A restore was not timed.
