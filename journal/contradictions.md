# Where the documents contradicted each other

An independent reader found these 35 at `f7ab0146`. The ids are those of [the promises](../testing/promises.md). Unless a row names a test or a trial, it was settled by reading the code.
**Open** means that the stronger sentence is a promise, which stays in the list and is still not kept in that case.

| | Subject | Ids | Outcome |
|---|---|---|---|
| 1 | Is a newer build's object damage? | S7 | No, it gets a 503 (`a_newer_head_is_refused_and_kept`). The alert's advice was wrong |
| 2 | Which entry of `Fuzzy` applies | Q5 | The largest that is reached, by trial. The OpenAPI description was wrong |
| 3 | `create_namespace` alone | W13 | A 400, by trial. The description was wrong |
| 4 | Whose `deadline` a purge shows | D14 | That of the oldest deleted row, [in the log too](bugs/deadline_omits_log.md) |
| 5 | 202, 405, 408 and 431 | L2, Q25 | The description has them now, and says that a GET applies a deferred change. The table of errors has 431 |
| 6 | Lifting a hold worked, but got a 500 | L2, CK2 | [Fixed](bugs/lifted_hold_gets_500.md): it gets a 200 |
| 7 | Is recall held at the target? | Q20 | Yes, since every search aims for the highest one. The page on queries now says so |
| 8 | Pages by `offset`, across nodes and indexing | Q28, Q45 | They fit whatever is cached, but not across a new index, which replicas take up at different times. Both pages now name indexing. A new test bounds what is then missed |
| 9 | Does any ranking return `min(limit, matches)` rows? | Q2 | A row that scores 0, or lacks the vector, is no match. The guarantees now say so |
| 10 | Round trips of a first query | F23 | **Open.** It takes one more than F23 promises on any node but its last, as the README now says. That is a matter of speed alone |
| 11 | Round trips of a write | W32, W33 | Two, since it [waits for the floor](bugs/lost_last_entry.md) |
| 12 | Rolling back before a feature is on | R3, S6 | **Open.** Once every process is upgraded, text indexes are rebuilt though no feature is on, and an older node answers 409 on them. Waiting for the feature would not be enough, since every fold writes the new kind too. `adopt --force` turns every feature on only if it cannot read the roster |
| 13 | Can all that was stored be brought along? | R2, R6 | Yes, but the first format only by an export, as the changelog's last section says. Nothing changed |
| 14 | What needs `format-6` on | R3, R5 | Queries across namespaces and spreading need only that every member has it. The page on upgrading now says so |
| 15 | Times with no unit | T24 | Settled earlier: the example gives every time a unit |
| 16 | 15 minutes to undelete | N17, D3 | An overdue purge no longer shortens them (`an_overdue_purge_does_not_shorten_the_time_to_undelete`). An operator's short `--purge-within` does, so they are now called the default. They are the least that the rows stay, and D3 gives the most |
| 17 | How long a key stops a repeat | W5, B4 | [A day](bugs/upload_outlasts_receipts.md), as the help and the description say. **Open** for B4 and B17, which name no limit |
| 18 | The key that `import --all` needs | T16, N20 | An admin key, if a namespace has a retention. The table of tools now says so |
| 19 | Does an export keep `encryption`? | CK5 | Yes. The list of its settings lacked that |
| 20 | Do deleted rows leave the backups within `--keep`? | BK12, BK9 | **[Open](bugs/carried_backup_keeps_deleted_rows.md)** for a namespace that is carried forward. The page now says so |
| 21 | Does `--keep` remove the newest backup? | BK10 | Never. The help now says so |
| 22 | Is every 401 logged? | K18 | Beyond 100 a second they are counted in a `gap` line, as K18 says. The help and the table of levels now agree with it |
| 23 | Does a branch take its own space? | N3, N14, N18 | A legal hold does after its call has returned. **Open** for N14: the hold of a damaged source gets no 500, since by N18 its call waits for no segment |
| 24 | Who may give a copy `"read_only": false` | N20, K1 | An admin key. The table of access now has that, retention and `undelete` |
| 25 | Limitations that "break no promise" | N7, N8, N15, N17, L16, B1 | That claim is gone, and the retention and `undelete` were fixed earlier. **Open:** the list call behind a million deleted names, [a fast churn](bugs/sweeps_fall_behind.md), and one write after a rollback |
| 26 | "No process crashes" | L1 | It stands. The other pages say how a bug that broke it would be contained |
| 27 | Can any process be killed at any time? | L26, L30 | Any one or two, even of three (`whichever_of_only_three_processes_is_left_takes_writes_within_five_seconds`). Three at once can hold writes up, and every page now says "two of its sponsors" |
| 28 | The chart repeats `--create-cluster` | S3, T25 | It does, until its first upgrade. Its prefix cannot change before then, and no cluster is created where there are namespaces. The guide now says so |
| 29 | Are the limits on namespaces firm? | F27, K8 | **[Open](bugs/limits_overshot.md).** Writes that race can pass a key's limits, and a `--max-open-namespaces` under 18 can be passed by nine |
| 30 | Do the largest writes fit in 4 GiB? | L36, W17 | **Open.** [By trial](leads-of-hangs.md), one of seven bodies of about 500 MB does. The others get a 413, and none harms the node |
| 31 | Does work stop within milliseconds? | L17 | [The longest sorts do now](bugs/steps_cannot_be_stopped.md). **Open** for the few other steps that cannot be interrupted, such as freeing memory |
| 32 | Must `vector` have `ann`? | W14 | If it is declared at all, by trial. The page on writing was wrong |
| 33 | Do warm queries wait for the bucket? | F6, F12 | Only with neither sponsors nor a lease. The alert's comment and the page on sizing now say so |
| 34 | An indexer's default memory | T24 | A quarter of the limit. The example and the chart now say so |
| 35 | Does the list number every promise? | | It has the 118 that it lacked. L6, N10, Q22 and S9 stay stronger than the manual, since an id never changes its meaning |
