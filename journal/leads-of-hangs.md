# What came of the known crashes and hangs, and of the leads

The independent tester's nine scripts of stress all passed, once each: six on `c9951314`, and three on `b46d99c1`.

| Report or lead | Outcome |
|---|---|
| Markers fill memory | [Fixed](bugs/sweeps_fill_memory.md) |
| The last soak failed | [Run again](soak.md). It found [one bug](bugs/digests_pile_up.md), and a fast churn of names [another](bugs/sweeps_fall_behind.md) |
| A saturated store collapses | [Fixed](bugs/roster_reads_keep_store_saturated.md) for the roster's reads. Withdrawals in a large cluster were not run again |
| A query across namespaces kills all | [Open](bugs/fanout_kills_all.md) |
| A client that insists keeps killing | [Open](bugs/insisting_client_kills.md) |
| A follower catches up without asking for memory | Still a lead. With 4 MiB to spare and no feed, one answers nothing from an entry of 6 MB (`a_deaf_follower_answers_from_no_entry_for_which_its_node_has_no_memory`). One that is fed was not staged |
| A long query is held | [Open](bugs/long_queries_are_held.md) |
| Some steps cannot be stopped | [Fixed](bugs/steps_cannot_be_stopped.md) for the longest sorts |
| A backup hangs on a folder | [Fixed](bugs/backup_hangs_on_folder.md) |
| An unfenced owner's 503 comes late | [Fixed](bugs/unfenced_waits_for_ever.md) |
| Probes stay for good | [Fixed](bugs/probes_stay.md) |
| A node exited with no message | Unexplained. No process exited unasked in four runs of `starved`, which freezes them too |
| A backlog stood still | Not seen again. No run was aimed at it |
| `starved` 530004 broke L7 and L11 | [Fixed](bugs/small_node_opens_slowly.md). Both held in the one run since, but [W4 still broke](bugs/innocent_resend_refused.md) |
| The largest write on a node of 4 GiB | Eight shapes were sent. Vectors in 511 MB of decimals, and 249 MB of strings, got a 200. The six others, of about 500 MB, got a 413. The highest peak was 1,128 MiB |
| A slow pattern on a spread namespace is searched twice | True by reading, since the patience goes by rows alone. It costs only time, and was left |
| A lack of descriptors refuses a key file's keys | True by reading, and left. Otherwise whoever used them up could put a revocation off |
| The audit log's queue is charged to nobody | True by reading, and left. It is bounded, and the watch of memory counts it |
