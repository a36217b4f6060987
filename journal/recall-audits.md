# Recall that each namespace measures and holds

The machine was very busy throughout (a load of 50 to 160 on 32 cores), so trust recall and counts over times. `audits` is
`benchmarks/recall_audits.py PROGRAM [ROWS QUESTIONS WORDS]`. "Generated" is its own data, 150,000 passages of a topic and six words; "passages" are 100,000
real ones; "chunks" are 1.08 million overlapping pieces of those. "Easy" queries are questions, and "hard" ones are single rare words.

## The problem
Two stopping rules were fitted to our data, and [each failed on the next](search-effort.md). No constant can be right for both kinds of query: on the chunks, rare
words need seven times the rows that questions do. turbopuffer samples live queries and has people watch the result. DARTH trains a model for each index.
We have neither staff nor a model, so the loop has to close by itself.

## What was built (`crates/namespace/src/effort`)
- **An audit is a black box.** It repeats a real query at full effort, and then from the least effort up until the answer is whole. Noting inside one search
  where each true neighbour would have been found is cheaper, but ties audits to the index. The index changed twice while this was built, and audits did not.
- **Evidence is a loss at every step**, so one body of it serves all ten targets, and a query's own target moves nobody's effort.
- **A poor answer counts as a loss of 6.** Among copies an answer is all or nothing, and a mean of 0.95 would allow five useless answers in a hundred.
- **A CUSUM test** discards old evidence after a run of bad audits. With a memory of 256 audits alone, a class would need about 30 bad ones to move at all.
- **A lottery with a price** picks the queries. It is the only scheduler: it shares the allowance by use, keeps a reserve for urgent classes, and needs no queue and no timer.
- **The hint** is the controller itself, about 130 bytes for each audited class. With efforts alone, the first unlucky audit after a restart would throw them off.

## What we got wrong first
| First design | What happened | Now |
|---|---|---|
| Each class starts from a table, and learns alone. | Rare words fall in the same classes as questions, so no start is both safe and cheap. The safe one costs about ten times the usual effort on a million rows, and a small namespace would need hundreds of audits to leave it. | Audits are pooled across classes. Six take a whole attribute to about the usual effort. |
| Six audits are enough at any depth. | At top 1, six audits all succeed four times in ten when recall is 0.86. After a change to rare words on the chunks, the next 1,000 queries had 0.89, 0.87 and 0.86. | An audit of top 1 counts as a third. |
| Routine audits will notice a change. | One client sends 100 queries in 0.15 s, which is one or two audits of a million rows. Noticing in time would take a whole core. | The answers' distances are watched, which is nearly free. A drift brings back the starting effort until a few audits are in. |
| A drift is a shift of 0.7 standard deviations within a class. | Rare words lie just 0.7 further than questions, and part of that shows as a move to other classes. | 0.45, over all of an attribute's queries. |
| An audit costs its elapsed time. | On a busy machine an audit of 5 ms was charged 30 to 50, so learning was slowest when it mattered most. | It is charged its thread's processor time. |
| Audits stop under overload. | The starting effort may be the cause of the overload. | Offers are divided by 32, which only urgent ones survive. |
| The reported recall is the mean of the audited answers. | It was 0.01 too high on average and 0.03 at worst, since audits are frequent while the effort is high. | A class's first 24 audits count for less. |
| Then each audit counted for the queries that it stood for. | A miss makes its class eager, so it outweighed all that followed. A true 0.994 was reported as 0.883. | The weights do not depend on what audits find. |

The pool's step from a table of usual efforts was first 2 for top 10 and top 100. Ordinary data had 0.96 to 0.99 at the floor, so it is now 1 and 0.

Two things were considered and not built. Reporting the evidence's recall at the effort in force would be steadier, but that effort was chosen from the same evidence, so the figure
could never be under the target. Running audits in the fair query queue would charge them to a key's share, but that share matters only while queries wait, when audits
all but stop, and a query could then wait behind a full scan. A namespace instead buys audits with its own queries, and gets fewer the more they cost.
The second [was built later](recall-tuning.md#who-pays), once no query had to wait for the end of another's long work.

## The cautious start could overload a node for good
The first scorecard with audits refused 2,126 queries in the five seconds after loading, and nodes of three cores refused even 2,000 queries a second after a
restart. We suspected that efforts stayed high. A log of the step of every search at half the headline's rate said otherwise: the million-row namespace was at step 1.2 from the
third second on, and namespaces of 10,000 to 100,000 rows by the fifteenth. But a fifth of its first 2,000 queries had the starting effort, at ten times the cost. On a small node
that fills the cores, and audits, which run at the lowest priority, then cannot end it. So while searches wait over 2 ms for a thread, a namespace without evidence gets two steps
above the usual effort. Limiting the start to the first 300 queries was the other option, but that is still a second of CPU in one burst.

## What it holds
These are the first figures. [Later ones](recall-tuning.md#what-it-holds-now) follow a lower floor and a stricter test at top 1.

Each figure is one run, on a real node, with one client and brute force as the judge. The chunks were in four segments, and were measured one change earlier,
which altered only the reported figure. A figure for top 1 has a standard error of 0.007 over 1,000 queries, and 0.014 over 250.

`audits --only first_and_steady --queries 1000` gives, as the worst of easy and hard queries under four filters, at top 1 / 10 / 100:

| | First 250 queries | Queries 1,251 to 2,250 | Poor answers at top 10 | Reported, less true: the largest difference |
|---|---|---|--:|---|
| Generated | 0.988 / 0.982 / 0.988 | 0.971 / 0.963 / 0.980 | 0.1% | 0.010 / 0.010 / 0.006 |
| Passages | 0.976 / 0.977 / 0.989 | **0.936** / 0.962 / 0.983 | 0.0% | **0.031** / 0.019 / 0.003 |
| Chunks | 0.936 / 0.935 / 0.955 | **0.937** / 0.960 / 0.954 | 0.4% | **0.044** / 0.017 / 0.017 |

The misses are all at top 1, where an audit yields one bit. After 100 audits the standard error is still 0.02, and a million rows get only a few audits a second.

| Trial | Result |
|---|---|
| `--only interleaved`: one query in 20 is different | Under a filter, it had 0.959 or more. As a rare word it had 0.917 or more at top 1, and 0.939 or more at top 10. Generated data and passages were run before clusters were halved. |
| `--only change`: rare words after 10,000 questions | The drift was noticed in all 12 runs. The first 100 had 0.945 or more at top 10, and 0.92 or more at top 1, but for **the chunks without a filter: 0.89, and 0.895 for the next 200**, then 0.969. The worst 20 in a row had 0.88 at top 10, and 0.60 at top 1. |
| `--only targets`: 0.9, 0.93, 0.95, 0.97 and 0.99 | None of the 90 figures was under its target. The lowest were 0.914, 0.933, 0.953, 0.973 and 0.993. Generated data and passages were run before clusters were halved. |
| `--only cold` | 0.989 or more, since it keeps the starting effort. Only 33 of the 72 cells were run on the last index, and no rare words on the chunks. |
| `--only takeover`: the owner is killed | On the passages a search took 2,742 µs at first, 621 before the kill, and 500 on the successor, which had 327 of the 498 audits. |
| `freshet bench recall --vectors`, 20 classes | Warm, the lowest mean was 0.994 / 0.984 / 0.988, and the lowest cell 0.969. Cold, they were 0.993 / 0.988 / 0.989 and 0.938. At most 0.2% of answers were poor, and no tie was repeated or skipped in paging. It ran before the last changes to the drift and the usual effort, and was stopped before 14 classes had been run cold in one segment. |

**Cost.** `freshet bench headline` prints the cores that audits take: 0.19 over four nodes. The machine was too busy for that run to keep up, but the allowance does not depend
on that. It is 0.12 cores plus 1% of the search time, so under 2% of the 14 or more cores that the headline takes on a quiet machine. A lighter load pays a larger
share, up to 3% of a core on each node, and a node that has just opened many namespaces without hints spends up to two seconds more.

The floor gives 0.98 or more for easy queries on the generated data, and at top 100 on the passages, so a target under that saves nothing there. It stays, since the chunks get only 0.83 to 0.88 at it.
