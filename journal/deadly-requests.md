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

Every death among many rows came of a list that grows with the namespace, and the generated tests have at most 300,000 rows, so the next search began there.

## The second search

Someone else, who had written none of the fixes above, attacked release builds of `69a4e38` and `f357e41`, which have the same code, with the same watchdog and bystander. They then fixed what they found, and ran it all again.
There were three namespaces: eight million rows with one word and a time in nanoseconds; eight million equal vectors; and four million rows with ids of 64 bytes, a word of their own, an array and a vector.
Each query was sent alone, and then 16 at once for each GiB. The bystander got no wrong answer.

| Attack | Before, on 1 GiB | After the fixes |
|---|---|---|
| Tied scores, `ANN` among equal vectors, and deleting every row by filter, from the table above | No death | The same |
| `kNN` and recall among equal vectors, and a deep `ANN` from far away | [Killed the node](bugs/pinned_blocks_fill_memory.md) | At most 0.6 GiB |
| Trees of 4,096 filters in a delete, a query and a score; 32 patterns in a score | [Killed the node, or nearly](bugs/filter_sets_fill_memory.md) | At most 0.5 GiB |
| Deletes of scattered ids in five copies, and their replay | [Killed the node](bugs/scattered_ids_fill_memory.md) | 0.45 GiB |
| 60 curves in a score, and a prefix of four million words | [Went on without a client](bugs/scoring_cannot_be_stopped.md) | They stop |
| Scores of times in nanoseconds | [Got a 413](bugs/long_scores_refused.md) | Answered rightly |
| Orders, sort keys, deep offsets, pages of an export, limits on groups, aggregates, groupings, phrases, proximity, 250 keyword queries in a score, computed scores, long lists, fusion, and patches by filter and by id | No death | The same. Four scattered patches at once reached 824 MiB |
| Unfinished requests of five kinds, 14,000 forwarded ones, and a takeover beside uploads | At most 0.64 GiB | The same |
| 60 namespaces opened cold at once and replayed, and 3,000 small ones | 730 MiB | No death |
| A new tokenizer and a dropped attribute over four million rows, against an indexer of 1 GiB, and then `freshet export` | No death. The index was not finished in two minutes, nor the export in 20 s | The same |
| A first text index over huge rows among small ones | Built in 15 s | Not built in 75 s while starved of CPU, and in 21 s on quieter cores |
| Up to 1.1 million deletes and their purge, beside a second node that was asked to follow | Not run | No death. In one run [the indexer reached 1.00 GiB](bugs/abandoned_reads_stay.md) |
| `freshet dev` with one node, under loads and greedy queries | [Its default limits were too high](bugs/dev_overcommits_memory.md), by reading | With limits of 1 GiB, the node reached 0.70 GiB |
| The queries and writes over those three namespaces, on a node of 4 GiB | Only one `kNN` query was run, which reached 3.9 GiB | No death. The highest peak was 2.3 GiB |

**This search found something too, and its last run was made by the author of its fixes.** That run killed no process, but it proves less than it might. The machine had four times as many runnable threads as cores,
so many queries ran out of time before they had done their worst, above all on 4 GiB. The follower was not ready within the 15 s that it was given, so following was mostly read and not attacked.
Its build lacked two later fixes, to long shortlists and to abandoned reads. With those, only the scattered deletes and three of the vector searches were run again.
Long vectors among millions of rows were not tried, and neither were several keys at once against them.

## The third search

A third person, who had written none of the fixes above, read those of the second search, repeated its attacks, and added more. The watchdog and the bystander were the same, and the bystander got no wrong answer.
The attacks ran on release builds of `51ff9eaa` or of the same memory fixes just before it. The last run was on a release build of `c0564387`, which has this search's own fixes.

| Attack | Before | In the last run |
|---|---|---|
| All of the second search's, on 1 GiB and 4 GiB | No death | No death. Its queries and writes over the three namespaces took at most 735 MiB and 2.7 GiB |
| Six keys at once with patches, searches and exports, over 300,000 vectors of 768 dimensions and 20,000 of 4,096 | [Killed the node of 1 GiB twice](bugs/scattered_reads_fill_memory.md) | No death in 14 rounds, but **two passed nine tenths of the memory, and one reached 968 MiB**. On 4 GiB, 2.7 GiB |
| The same kinds of request, one kind at a time | 915 MiB | At most 889 MiB |
| Six keys with heavy queries and scattered writes, over four million rows | 718 MiB | No death on either size |
| An indexer of 1 GiB joins just after a merge was planned | [It reached 0.99 GiB](bugs/job_outgrows_a_late_indexer.md), and held up all folds | 0.33 GiB |
| A purge on an indexer of 1 GiB that is starved of CPU | 0.36 GiB | Not run again |
| A follower is stopped for up to 8 s amid scattered deletes and overwrites, with 500,000 rows on 1 GiB and three million on 4 GiB | Not run | It caught up, and every count was right. At most 0.22 GiB and 0.99 GiB |
| One key's cold scattered deletes in 16 namespaces | [Another tenant's cold write waited 3 s](bugs/scattered_ids_fill_memory.md#attempts-to-break-it) | Not run again |
| Ordinary cold `kNN` and `ANN` over the long vectors, on 1 GiB | Each was answered rightly when alone. Of four at once, [some got a 429](bugs/pinned_blocks_fill_memory.md#attempts-to-break-it) | The same |

The second search's follower was never ready because a node declines to follow a namespace whose index does not fit its memory cache. The smaller namespaces here do fit.

**The last run killed nothing, but it cannot be said to have found nothing.** It was made by the author of this search's fixes, and it raised two flags. One is the 968 MiB above.
The other is a node that stayed busy for 7 s after 60 cold queries had been answered. Half of them had been told that their namespace was still opening, so that was most likely the openings, which are meant to go on.
On 4 GiB, one write and query of the bystander's together took 16 s under the six keys. How much of that was the overloaded client was not found out.

The machine again had four to eight times as many runnable threads as cores. Of the 116 requests that were sent alone to the three namespaces, **53 only ran out of their 6 to 20 s**, and so may not have reached their peak.
They were mostly scores of long integers, trees of tokens, scores with many parts or patterns, proximity, `kNN`, deep `ANN` and recall. Two more flags came up on `51ff9eaa`: the same busy node, and a first text index over huge rows that was not built in 70 s.
The new attacks used no disk cache and no TLS, and none was aimed at a node of under 1 GiB.

## The fourth search

A fourth person, who wrote no fix before or after it, read the paths from a request, a log entry and a job, and attacked a release build of `9fc89dfd`. The search is now one unattended run of 65 cases, which takes 22 minutes.
Each case has one to four cores to itself. The watchdog goes by the kernel's high-water mark, and the bystander is a process of its own.

An attack counts as a finding if a process passes its memory, ends or panics; if a request gets a 500 or a wrong answer; if the bystander is not served for 10 s; if a node finds that it was frozen, or still computes 10 s after its clients left;
if a revoked key works; if ordinary use is refused; or if a small namespace is not indexed. A peak above nine tenths of the memory is only noted. These rules were fixed before the two full runs.
Between those, two cases were exempted from one rule each: the bystander's wait where its own node may be the one that the case stops, and the computing of a node that is still reading what a client had sent.

**It found much that was new, and most of it needs no large namespace.** The last full run gave 793 verdicts that passed and 17 that did not. The bystander got no wrong answer. The node had 1 GiB unless the table says otherwise.

| Attack | Outcome |
|---|---|
| One query with 200 texts of distinct words and eight highlights, on one row | [Killed the node](bugs/highlights_copy_the_score.md) |
| Six keys send 40 MB of control characters where a boolean belongs | [Killed the node](bugs/errors_quote_long_strings.md) |
| Namespaces with wide schemas fill the memory, and searches then fill the cache | [Killed the node](bugs/cache_fills_a_full_node.md) |
| 2,800 tiny changes of a wide schema, with no indexer, and then a takeover | [The namespace was set aside](bugs/schemas_fill_the_log.md), and in one of two runs its new owner was killed |
| Crowds of queries on 256 and 512 MiB | [Killed the node](bugs/small_nodes_pass_their_limit.md). On 256 MiB, so did four ordinary hybrid queries, in one of three runs |
| Conditions on two very long strings; gzip that inflates to nothing | [Froze the node for 8 s; could not be stopped](bugs/work_that_counted_nothing.md) |
| One key fills the backlogs with rows that take more than they were first charged | [Another tenant's writes of one row got a 429](bugs/backlogs_shut_other_keys_out.md) for as long as no indexer ran, and for up to 5 s with one |
| A request for recall that is padded beyond 16 MiB | [It was charged too little](bugs/padded_requests_uncharged.md). Six keys reached 964 MiB |
| Scores of the greatest size and depth | They went on for 6 s without a client, which is under the rule's 10 s |
| A lone vector search among millions of rows that can never fit | [Some got a 429, and not a 413](bugs/blocks_and_rows_never_fit.md). No rule covers that |

These found nothing:

| Attack | What was seen |
|---|---|
| The earlier searches' requests to the three large namespaces, alone, on 1 GiB and 4 GiB | **All 134 now ran until the node answered**, 14 of them with a 503 after 12 to 55 s. At most 657 MiB and 2.2 GiB |
| The same in crowds, and the third search's crowds over long vectors, some with a disk cache, TLS and a router | No death. **[Crowds among equal vectors reached 1,007 MiB](bugs/uncharged_lists_add_up.md).** Otherwise at most 917 MiB and 2.7 GiB |
| The earlier attacks with unfinished and forwarded requests, takeovers, purges, followers and small indexers | No death |
| Giant rows, nested patterns and JSON, extreme vectors, awkward shapes and thousands of jobs for an indexer of 1 GiB, large writes beside followers, and a port full of unfinished TLS handshakes or unread replies | No death |
| 26,000 valid requests in which some values were swapped for odd ones, of which a tenth were accepted | No 500 and no panic |
| An admin key revoked in seven ways, on every route of two nodes and an indexer: on new connections, on used ones, and with bodies held back | It failed everywhere, but for a narrowed key's listing of its own names. Keys have no date of expiry |
| Ordinary loading, searching, paging and patching, on 512 MiB, 1 GiB and 4 GiB | No 413 and no 429 |
| Cold searches while memory is tight, against `ed285d17` | Each got the right answer or a 429, never a 413. The node reached 1,002 MiB. It was not shown that any was large enough to have got a 413 before that commit |

Indexers of under 1 GiB, clusters of more than three nodes and real stores were not tried. Two rebuilds of text indexes, over four million rows and over a thousand rare attributes, were watched for only 70 and 40 s, and had not ended.

### Its last run

The whole search was run again, unchanged and on seven cores of its own, against a release build of `59237c1a`, which has the fixes for all of the above. It was started by the author of one of those fixes, but its attacks and its criteria were the searcher's.
**It found nothing in 806 verdicts.** Two peaks passed nine tenths of 1 GiB: 951 MiB under 96 branches at once, and 965 MiB under a crowd of filtered searches.

One of its 65 cases proved nothing. It fills a node with wide schemas to make memory tight, and those now count against the backlog, so the node stayed at 529 MiB. A copy of that case with an indexer beside it did make memory tight, and passed with a peak of 967 MiB.
