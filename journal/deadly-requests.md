# A search for deadly requests

Someone who had not written the fixes to memory attacked real processes. A watchdog killed any that passed its `--memory`, and a bystander wrote a row and checked it every fifth of a second. It got no wrong answer.
The builds were `1c6e50c` for the first three rows and `f0e6a48` for the others. The node under attack had 1 GiB, and the machine was heavily loaded.

| Attack | Outcome | After the fix |
|---|---|---|
| Scores on which eight million rows tie | [Killed the node](bugs/ties_fill_memory.md) | Only its test was run |
| Deleting those rows by filter | [Killed the node](bugs/selected_ids_fill_memory.md) | Only its test was run |
| Long integers in scores, orders, limits on groups, groupings, phrases, 3,000 clauses and 250 boosts over those rows, and a patch by filter | No death. The highest peak was 984 MiB, for a limit on groups over tied scores | |
| Eight million equal vectors | [Killed the node](bugs/ties_fill_memory.md) | Only its test was run |
| Six keys with unfinished heads and bodies | [Killed the node](bugs/unfinished_requests_fill_memory.md) | At most 601 MiB, in five variants |
| 14,000 small writes through two large routers | [Killed the owner](bugs/forwarded_crowd_fills_memory.md) | 349 MiB, but the routers were starved of CPU, and may have passed on fewer |
| Rows of two million words, from a node of 4 GiB to an indexer of 1 GiB | No death, but their indexes were not finished in the time | |
| 200 cold requests of 16 scans | No death | |
| A full backlog falls to an equal peer that uploads have filled | [It was set aside](bugs/requests_set_a_backlog_aside.md) | Only its test was run |

Ordinary use was tried on a node and an indexer of 1 GiB: 140,000 passages with vectors in batches of 10,000, and 450,000 short rows full of identifiers. The only refusals were 429s for a full backlog,
and 409s for the 50 s in which an attribute that had been made searchable was indexed.

**This search found something, and no later one has found nothing.** Nodes of 4 GiB only loaded rows, and were not attacked. Neither was `freshet dev` tried.
Every death among many rows came of a list that grows with the namespace, and the generated tests have at most 300,000 rows, so the next search should begin there.
