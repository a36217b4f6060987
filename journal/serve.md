# One process, and a release

## The problem

A newcomer needed Rust and 35 minutes of CPU, and then got `freshet dev`: five processes and an emulated S3, which nobody would keep data in. From `pip install`, LanceDB
reached a first query in 35 s.

## A node and an indexer as two members

| Option | Why it lost, or won |
|---|---|
| The node runs indexing jobs itself | A second path for jobs, and a member of a third kind once the cluster grows |
| `freshet dev` with one node | It needs the emulator, which the image does not link, and supervises three processes |
| **Both join as ordinary members, over loopback** | No rule of the cluster changes. The node is [its own sponsor](one-proof.md#a-lone-process), so a warm query reads no store |

They end together, which is the case that needs evidence of an end. The lock of a cache folder was such evidence already, and holds after a reboot and in a new container.
So each locks a folder under `--data`, and nothing is promised about names.

The first version started the indexer before the node was answering. The indexer's first contact with the node then waited for its timeout, and every start took 2.5 s, where it now takes 0.3.

## The folder store

Backups had a store in a folder, with syncs and with conditional writes under `flock`. Reading it as a cluster's store showed four gaps:

| Gap | Fix |
|---|---|
| A reader could see a file between its rename and its folder's sync. A successor could then serve an entry that a loss of power removes | A file has the mode 700 until that sync, and a reader that sees this syncs first |
| Listings showed files that were still being written | They are hidden, and a listing removes those whose writer's lock is gone |
| `Cases` and `cases` are two namespaces, and on macOS one folder | Such a name is followed by its checksum, which also keeps the order of listings |
| A full disk was "never applied", though it may be the last sync that failed | For a cluster its outcome is unknown, as for any failed PUT |

For the first, syncing on every read would force a commit of ext4's journal ten times a second for the roster alone. A lock held until the sync would end with a killed writer.

Partial files were nearly moved to a folder of their own. That would have been wrong: a partial file is what keeps its folder from being removed and made anew, and two
writers could then lock different folders of one name.

The roster records its location, so a moved folder passed for a copy and was refused. `serve` now adopts its own folder, by the same code as `freshet adopt`.

`kill -9` leaves the page cache, so it shows nothing about syncs. [`scripts/cut-power`](../scripts/cut-power) shuts an ext4 on a loop device down without flushing its journal,
under eight writers and four readers. After each of 12 cuts, every row that had been acknowledged or seen was there, 71,160 in the end, and `verify` found all namespaces sound.
A file that was not synced survived none. That tests the file system's promises and our use of them, and not a drive's cache. It needs root, so CI does not run it.

## The wheel

Binding the server into Python would need a build for each version, and would put its allocator and signal handlers in the user's process. So `freshet_db.serve()` starts the
program, and holds a pipe to its input. The server stops when that closes, which also covers a Python that is killed.

## Figures

On ext4, in a debug build on four busy cores, a write by itself took 45 ms, which is the pace of log entries, and a warm query 1.1 ms from Python. Idle, it used 0.02 cores.
It is ready in 0.3 s. After `kill -9` it answered a query in 0.7 s, and took a write in 4.6 s, since evidence of an end counts only after 4 s.

From an empty folder to the manual's hybrid query took 15 s, once: 3 s for the environment, 10 s for `pip install` of the wheel and the SDK from a nearby cache, and 2 s for the program.

That was repeated with a plain release build of `02939273`, whose wheel has 34 MB. Each run had a new folder outside the checkout, a new environment and no cache of pip's own.
It had one core of a machine with a load of 80-95, and the example ran with only that environment on its `PATH`. The SDK came from a nearby cache, so a slow link would add to the install.

| Seconds | `python -m venv` | `pip install` of the wheel and the SDK | Start, write and hybrid query | In all |
|---|--:|--:|--:|--:|
| First run | 4.8 | 13.1 | 1.1 | 19.0 |
| Second | 4.5 | 12.3 | 1.4 | 18.2 |
| Third | 5.3 | 9.8 | 1.3 | 16.5 |

The target was 60 s. Somebody must still build the wheel first, since none is published.

## A full drive, and a lost cache

A tester filled the drive through the API, and could not empty it again, since a deletion begins with a write. Refusing log entries in the store was the first idea.
But an owner gives its namespace up when an entry cannot be stored, and the next must write a seal. So the node refuses writes that add rows while the last twentieth is left, where it checks quotas.
The store keeps half of that from large objects, so that a merge cannot take the room of a head. Deleting rows may still not free their space, since that takes a rewrite. Deleting a namespace does.

The locks that show a process's end lay in the cache folder, which may be lost at any time. They now lie in `--data`.
Both have a test on real processes, under `unshare`. Neither was run without its fix.

## The console's page for a namespace

A newcomer clicked a namespace and saw nothing happen, since the rows appeared below the window. Scrolling there would have mended that alone. A page of its own also has room for the schema and the slow queries, and its address can be sent to a colleague.

Idle namespaces come from the list call with `include=usage`, which opens none. Putting them in the status would have listed the bucket each second for each open browser.
Slow queries are kept by the node that the client called, which already has their stages for the audit log. Keeping them at the owner would have missed the time of the hop and of refusals.
