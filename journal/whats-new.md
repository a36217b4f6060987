# What is new: stamps on rows, and notes of changed names

## The problem

A legal search application needed alerts. Polling by its own timestamps missed 1 of 200 rows, since a write can be stamped before a poll and committed after it. To find the matters that had changed took a GET for each.
A backup had the same trouble: with nothing changed, 60,000 namespaces took 76 s.

The roofline is that a write learns nothing new. Its entry has a commit stamp already, and its owner knows its name. So neither should need a request, and a poll should read only what has changed.

The options below were weighed by reading the code, and only the chosen ones were built.

## `$written_at`

| Question | Option | Verdict |
|---|---|---|
| Where is it? | A hidden attribute in each schema | Every size and bill would need the schema to leave it out, its number would differ between namespaces, and an older namespace would lack it |
| | **Attribute 65,535, under every schema** | Columns, ordering, aggregates and queries across namespaces work unchanged. About 15 places that indexed the schema's list now ask the schema |
| When is it given? | As the log is read, from the entry's stamp | It saves 11 bytes a row. But before `format-8` the tail would have stamps that a fold must drop, and four readers would each need the rule |
| | **As the entry is made** | One line, off the async threads. Batches that are not yet in an entry have none, so a write may not filter by it: null is below every time, and `delete_by_filter` by age would take the newest rows |
| A copy's rows? | Keep their stamps | Whoever polls a name that is deleted and filled again, which is how undoing works, misses every row |
| | A least stamp for the namespace | It cannot serve a load that adds segments to existing ones |
| | **A stamp for each segment, in the head** | A filter on it is a constant, and the next merge writes it into the rows, as for [a derived attribute](ordinary-metadata.md). The stamp is known only at the swap, so the copy's segments are opened again there, from the cache |
| Older rows? | **Null** | They are older than any poll. Without `format-8` a filter by it is refused, since it would silently find nothing |

After a restore, every row is new to an alert. That is noisy, but a restore can bring back older versions, which a mirror must see.

## `changed_since`

| Option | Why it lost |
|---|---|
| The heads' times in a listing | A write does not touch the head, and the listing follows the namespaces |
| A key for each name and minute, stored before the write | One more PUT for every write to a quiet namespace, which most are |
| Batches of names, stored before the write | Up to 40 objects a second from each node, all of which a poll must read |
| The markers alone | They go when the work is done, and reminders stay for days |
| Names stored afterwards, and everything after a crash | Simple and safe, but each lost node would cost a whole backup |
| **Names stored afterwards, with the markers standing in for a silent node** | Chosen |

A marker is stored before any change is acknowledged, so it is a write-ahead record that is paid for already. Two rules make use of it.
A marker stays until its name is in a note, and a sweep notes the names of those that it finds. And a node acknowledges nothing more than 30 s after its last *open* note, so a reader can tell from the bucket alone whom to distrust, and for which times.
No rule of ownership changes, and nothing asks whether a node is dead.

A first plan had a flag for each node, and a janitor to remove those of dead ones. With the limit of 30 s, a stale note simply stops mattering. A second had idle nodes write every five seconds, so that a backup could say how far it goes. Closing the note does that for nothing.

The time is the bucket's, to within about three seconds. So `next_changed_since` lies eight seconds back, and a name is often listed twice. A cursor with a place for each node would be exact, but a client could not make the first one from its own clock.

## What it costs

The counted costs, with other changes of the same day beside these:

| | Before | After |
|---|--:|--:|
| PUTs for each write of a burst | 0.07 | 0.08 |
| A first write on an idle node: PUTs; allocations | 4; 493 | 5; 535 |
| A cold query of wide rows: allocations | 1,789 | 1,998 |

The last was not traced, and may be another change's. Every other count stayed within its tolerance. The further PUT goes beside the entry's. A busy node makes one in five seconds whatever its rate, which is 0.01% of the headline's PUTs.

A stamp takes about 11 bytes in the log and in a row, and has a column of its own. To see what that takes, the release before was given one more integer that is equal throughout each batch, which it must also parse.
With 120,000 rows of 128 dimensions and five attributes, in three alternating runs on a busy machine:

| For each row | Without | With |
|---|---|---|
| The node's CPU, µs | 26.5; 30.2; 30.2 | 27.9; 26.9; 29.9 |
| The indexer's, µs | 11.3; 15.3; 15.7 | 13.7; 11.3; 13.8 |
| Stored bytes | 717 | 730 |

So it is 2% of the bytes, and its CPU is lost in noise of about 15%. The headline itself was not run.

With a development build and a bucket that has no delay, a poll for 10 new rows took a median of 0.39 ms among 2,000 rows, and 0.77 ms among 200,000. `changed_since` took 2.6 and 3.1 ms there, with one and two namespaces.

## After a lost node

A page took [5-8 s](promises-with-loads.md#finds). It listed and read the notes, found a silent node, listed the markers, and then listed and read the notes again. A listing takes 1-2 s, and the markers must come before the notes.

| Option | Verdict |
|---|---|
| Always list the markers first | Every poll would pay for all the reminders |
| Store a closing note for the silent node | It would serve every reader, but polls would write |
| Later pages reuse the first one's answer | The cursor is only a name, and does not say which first page it follows |
| **Each reader remembers the latest silence** | Chosen |

A reader that knows of a silence begins with the markers. Once it has listed them after the silent node's 30 s, that list stays true, and it lists them no more. The poll that finds the silence reads again only each process's last note.
It also remembers where to cut the listing of the markers. These are counts from unit tests, and the time on real processes was not measured again.

| One after another | Before | The first poll | Others in the first 40 s | Later ones |
|---|--:|--:|--:|--:|
| Listings | 3 | 3 | 2 | 1 |
| Reads, for nine notes | 18 | 10 | 9 | 9 |

## What the tests found

- The poller's first seed found [a race in the list call](bugs/listing_misses_name_being_deleted.md), which erasure uses too.
- A resend is compared with the stored rows, and those from the tail had their stamps. So a harmless one was told that its outcome is unknown.
- A restore knew its own segments by comparing their records, which had gained a stamp.
- The poller of rows at first sent a request that was always refused, and passed. Its missing counter showed that.
- Markers were first listed one page after another, [which a drill showed](following-backups.md#the-drill) to be too slow.

## What is left

- For 40 s after a node is lost, a poll lists the reminders too, so its cost then follows the namespaces that were written in the last day.
- A poll reads the notes of every tenant, and each page reads them again.
- Lost and late notes, wrong clocks and killed restores were left too, and [have been dealt with since](notes-by-numbers.md).
- Ordering by `$written_at` reads the matching rows of a copied segment until that is merged.
