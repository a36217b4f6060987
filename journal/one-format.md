# One format at run time

## The problem

At `78f40ed8` a node could run with any prefix of five features on, beside members of four older builds. That took 48 checks in 32 files, and
some whole paths: commits with one key, schemas that settle at once, restores without a life, a wait for copies before a deletion, three kinds of
rotation, and an indexer that refused an older owner's merges. One seed in eight ran some of them. No test in CI ran a real older build, and six
of the journal's bugs were in those paths alone.

## What was chosen

A process turns on everything through `format-7` before it joins, and no code asks about those again. Readers of older objects stay. The mechanism
stays for `format-8`, so a release still rolls forward from the last one, and back.

| The cluster that a new process finds | What happens |
|---|---|
| `78f40ed8` with everything on | It joins. |
| `78f40ed8` that never enabled `format-7`, or less | Every member has the features, so one swap turns them on, as `freshet features --enable` would have. Nobody is evicted. It can be rolled back to `78f40ed8`, and no further. |
| An older build, of which a member answers | It refuses to start, names the members, and changes nothing. |
| An older build, whose members are silent or have left | It evicts them and turns the features on, in one swap. |

Three rules were weighed for the last two rows.

- **Always evict,** as was done for `corrections-1`. An operator who skips a release and restarts one node would lose all the others for good, with no way back.
- **Always refuse,** as the review proposed. A cluster that was killed keeps its members in the roster, and only the older build could then take them out. Its data
  would not open "after a full stop".
- **Ping them first.** It costs at most 2 s, once. A wrong "silent" costs what the first rule always did, and loses nothing, since eviction is safe.

## What stays, and why

- `Work::draws_twice` and `knows_readings` are still sent, and are always true. An indexer of `78f40ed8` would otherwise build an older kind of segment, or refuse
  a merge. They can go with the next release.
- A restore checks the roster once, since the tool may be run against a cluster that no new process has joined.
- A backup's image used to require every feature that its writer had. With `format-8` in that list, the last release could not have restored a backup that was taken
  before the rollback. It now requires only those through `format-7`, and the upgrade test restores one with the older build.

## Tests

Several tests used a cluster without `format-6` only to get a log with one key in each slot. No build writes one now, but every build must read it. So they strip the
mirrors from a stored bucket, which is also nearer to what happens: a new build opens what an old one left. Three tests turned compression off to
get large entries, and now write text that does not compress. [The list](retired-tests/format.md) has each.

The upgrade test was also run with the real program of `78f40ed8` as the older build. It was upgraded, rolled back and upgraded again under load, and no request failed or was resent: once as a new
cluster, with 1,826 writes read back, and once as a cluster that `f7ab0146` had founded, where `format-7` was off, with 2,831.

The real programs of `f7ab0146` and `78f40ed8` each wrote a bucket and two backups, which are kept with the answers that they gave. They have every type of value and index, a log over two epochs, holds, branches,
copies, a restore, restore points, a customer's key, digests and records of requests. They lack checkpoints, which need 100,000 rows and which an open can do without. The first recording was thrown away: a function of the tests had restarted the
indexer too, so nothing was left in the log. The test now asserts that.
