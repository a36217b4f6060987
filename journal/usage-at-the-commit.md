# Usage is counted at the commit, and each row's size is stored

## The problems

One script showed both. Replies billed 3,012 bytes that the usage lacked, and a query was billed 5.9 MB for 0.2 MB of live rows.

- The node that a client called counted the bytes in each reply. A write can be applied with no attempt answered, or with two.
- A segment had only the total of its rows' sizes, so a deleted row was taken to be of the mean size. Quotas read the hidden rows to *weigh* them, for up to 5 s a write.

## Who counts

| Option | Verdict |
|---|---|
| The router counts repeats too | Counts twice whenever both attempts are answered |
| The owner's handler counts when its write returns | A hang-up drops that future after the write has been sequenced. It is the same bug, one hop later |
| The payer is stored in the log entry, and whoever applies it counts | Followers, replays and indexers all apply entries, so they would need to agree on who counts. It also puts keys' names in the log |
| **The owner's commit loop charges each batch of an entry that it has applied** | Chosen. It runs once for each write, in a task that no client can cancel |

A call carries a `Payer`. The sequencer keeps it only for a batch that it admits, so a repeat or a refusal is never charged. A copy is charged by the task that swaps the head, so copies in the background are now counted too.
Requests are still counted where they arrive. A query does no more than before.

An upgrade needs no feature. A new router names the key, and an owner that has charged says so in its reply. If either is old, the router counts as it did.

It errs only downwards: an entry that lands just as its owner is replaced is applied by the successor, and nobody counts it. A crash loses up to a minute of counts anyway.

## Where the sizes are

| Option | Verdict |
|---|---|
| Weigh before each bill | A cold query read 77.5 MB in place of 0.7 ([the bug](bugs/deleted_rows_still_fill_quota.md)) |
| Blocks of sizes, read when a row is hidden | They could leave memory. But a commit that hides a row, and an opening from a checkpoint, would wait for one more read. Not built |
| The hidden bytes in the checkpoint | A commit must still learn the size of the row that it hides |
| **In the directory, packed** | Chosen. No read is added anywhere |

Each size is stored as its excess over the segment's least, in as many bits as the greatest needs. Rows of one size take nothing, sizes within 256 bytes take one byte a row, and sizes within 64 KiB take two.
That much is held for each open segment, outside the cache's budget: 100 to 200 MB for 100 million rows. If that comes to matter, blocks are the next step.

A snapshot keeps the sum of each segment's hidden rows as it hides them, so its size still takes constant time. Old builds skip the field, so it needs no feature.
The script's query is now billed 209,880 bytes, which is just what it returns. In an old segment a hidden row is of the mean size, now for quotas too, until the purge rewrites it.
