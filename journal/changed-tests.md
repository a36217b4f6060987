# Tests that were changed

A test may change only if it was wrong, or if the right behaviour has changed, and someone who did not make the change then checks that it is as strict.
These are the changes since `2dae3d4`.

| Commit | What changed | Verdict |
|---|---|---|
| a condition beside a delete by filter is refused | A conformance test expects a 400, and then deletes without the condition | As strict |
| the model of scores keeps 64 bits for attributes, and a Decay of a null is 0 | Scores are compared to 1e-13, where they were rounded to 32 bits and compared exactly | Stricter: one step of 32 bits is far above 1e-13, and the order of ids is still exact |
| send no condition that a by-filter operation beside it would ignore | The fault run's batches, and a conformance test, lose conditions that are now refused | The conformance test is as strict. The fault run also lost conditions that the API takes, which "give the fault run back the conditions that the API takes" mends |
| Let one key, or one call of an SDK, take effect at most once (the simulation) | The checker loses its excuses for attempts that follow a refusal, and takes an SDK's call for one operation. A copy in doubt is settled by whether its destination exists, and no longer by a 400 | Stricter |
| Let one key, or one call of an SDK, take effect at most once (`duplicates.rs`) | Rewritten for the new receipts. A higher count is ambiguous where it was applied. A write that is repeated for ever now renews its receipt, and a full table refuses first attempts too | As strict about duplicates. Two expectations of availability were reversed, and both are recorded as costs |
| refusals and first attempts now leave receipts | A refused key stays refused. Count 0 waits five minutes from the last resend. The story of untouched receipts is told of writes with no header, without its deletion | Follows from the new rules, and as strict |
| a deleted namespace's receipts are counted apart from its seals | 200 bytes in all became 128 for seals and 300 for receipts | As strict about rows: neither has room for a segment or an entry of that test |
| an older build's receipt stops a resend, but does not vouch for it | A 200 became a final 503. The rows are still checked afterwards | As strict |
| deleted namespaces in a long listing have floors | Each planted head gets a floor | As strict |
| a stored head's header requires a feature | A helper accepts either of two headers before it replaces it | As strict |
| stage a late attempt until one is late enough | The staging is repeated, up to five times, until a PUT lands late | As strict. Only the precondition is repeated: the test still fails if it is never met, and the purge is judged once |
| Resend a keyed write in each case of damage (not marked as a change of a test) | A damaged namespace that takes a write may lose objects | Looser than it needed to be, and it still raced with a fold. "let no fold race with the check that damage deletes nothing" mends both |
| let a resend without a key finish the copy of a deleted source | The simulation judged a copy by its first attempt if the source's generation had changed at any time since | Too loose: it also excused a stale copy of a source that had been created again. Now only a resend during which the source was absent is excused |
| a key file that is not TOML no longer keeps the last keys | The earlier key must be refused, where it had to work | As strict |
| a newer peer's further fields follow the frame's checksum | Hand-made frames carry the checksum | As strict: the assertions are the same |
| rename one whose name is about to become untrue | Only the test's name | As strict |
| no effort falls, and none is inherited | Tests of hints, drift, lowering and thrift went with their mechanisms. A row is sought by its own vector for one row in 23, where it was one in 2, and every row's place is checked | The removed tests have nothing left to test, and the bounds on recall are as strict or stricter. The own-vector test samples less: at one row in 2 it was run once, and passed in 455 s on a loaded machine. No test now measures a follower's recall, which [was checked by hand](recall-on-new-data.md) |
| record the costs of scoring every cluster; record the costs of the new rotation | Rows scored, sifted and measured rose, as did one case that includes an audit's exact scan | They follow from scoring every cluster and from the new codes. Only the figures changed, and not the test that compares them |
| name the lease, with its unit, in the tests that are about it | Eight tests give their lease with a unit, or name the former default. | As strict: the same leases and limits. |
| the recall tests name the lease that they have always had | Three tests name `--lease=1s`. | As strict. |
| a process with a longer lease than the roster's raises it | The process trusts its own lease, and the test requires that its quarantine outlasts its proof. | As strict: it asserts the safety that the old rule served, and that the lease is shed. |
| each process's pulse is no request of a namespace's | Six tests leave the PUTs of pulses out of their counts. | Five were as strict. One left out reads of pulses too, and was mended. |
| Let each node choose its lease, and rest on no other node's clock | In the simulation, a process with other settings no longer draws a lease of 10 s. | As strict: the roster's lease used to cap it. |
| leave the sweep one place by filling seven of its eight | Seven namespaces with no indexer hold all but one of the places for sweeps | As strict, by reading: the assertion on the order of visits is unchanged |
| really keep the roster from the nodes that wake in the stories of frozen clocks | Three cuts had their ends the wrong way round, and cut nothing | Stricter, by reading: the assertions are the same, and every cut of the roster now runs the way that the store looks for |
| a follower's warm searches may not read pulses either | Only the PUTs of pulses are left out of the count | Stricter, by reading |
| excuse an older copy only if its resend found the source absent | The excuse needs a resend, and a source that was absent at its start or ended during it | Stricter, by reading. It still excuses a resend whose source was created again while the resend was on its way |
| list the objects once a killed owner's requests have landed | The objects are listed a second after every process is killed, and before the damage | As strict, by reading: nothing runs in that second, and the assertions are the same |
| let no fold race with the check that damage deletes nothing | The check runs first with no indexer and no excuse, and then with one for namespaces that do not open | Stricter than the version before it for deletions with no indexer, by reading. A damaged namespace that opens may lose objects once there is an indexer, since folds replace them. That is judged only by the repair, which must restore every row |
| a loop of partial deletes now meets no 429 | Every first attempt must get a 200, where 429s were expected. The test moved to `same_bytes.rs` | As strict, by reading: it must still take more than two calls, and the resend of an applied one still gets a 503 |
| count a probe's read of the floor, and ignore the test script's own variables | Reads of floors are bounded by two for each probe. Warnings of `FRESHET_TEST_` variables are passed over | As strict, by reading: with no probe no floor may be read, and exactly one other warning is still required |
| give the fault run back the conditions that the API takes | Batches are drawn as at `2dae3d4`, and lose only the condition of a filter's own kind | Stricter than the version before it, by reading. The model drops the same conditions as the request does |
| a router passes on a resend's answer that it found no namespace | A 503 became a 200, and the same key must then delete nothing from a new namespace | Stricter, by reading: it now asserts the safety that the 503 stood for |
| Keep the planted leak of merged segments from being mended by the census (not marked as a change of a test) | With `leak-merged-segments` planted, the search for orphans passes over segments too | Needed, since the census would otherwise remove the leak. By reading, the planted bug is now wider, and so easier to catch: it also leaks the segments of failed jobs. No check of the simulation changed, and neither did a build with nothing planted |
| The promise check: a request that two nodes died with is given up | Such a 503 breaks W4 unless two failures of nodes fell near it | As strict as the first version, by reading, which allowed any 503 amid faults. It is looser than the second. It counts failures of any node, orderly stops included, and not only of those that held the request. So it does not show that an innocent request is never given up |
| The promise check: a purge waits for receipts that hold ids | Purges on request of `model-*` get 570 s, and not 240 s | A looser limit on time, which follows from the new wait for receipts. D2 names no time. By reading, a purge must still end and leave nothing, and the deadline of D1 is unchanged. But the bucket is searched only once all have ended, so another purge that said too soon that it was done has 330 s more to go unnoticed |
| wait until a node that was paused takes writes again | An evicted node now refuses changes until it has rejoined. The next test's first attempt, which nothing resends, once came 3 ms too soon. Only the fixture changed | As strict, by reading: the added write goes to another namespace after the assertions, which are the same, and it fails the test if the node still refuses after 20 retries |
| drop the tests of signs and corrections, which no longer exist | Six tests went with their mechanisms. Others run once, and not twice. Walks are counted by the codes that they score | As strict, by reading: the remaining limits are the same, and garbage in the codes is still tested. The fixtures no longer write signs or corrections, so segments that have them [were also searched by hand](recall-on-new-data.md) |
| import the Parquet file of all types with --lossy | The import has that flag | As strict, by reading: the expected rows are the same, and another test requires the refusal without it |
| Join the spaced initials of a jurisdiction or a name without their last period (not marked as a change of a test) | The expected failure has `B. C courts`, where it had `N. Y courts` | As strict, by reading: the old example is now asserted by a test that passes, and the new one shows what is left |
| give the other cluster random numbers of its own | The other cluster runs from seed 7, where both ran from seed 0 | As strict, by reading: the assertion is the same, and two real clusters share a stamp once in 2^32 |
| an unfinished upload on Azure is listed with its parts | The listing must have the parts beside the note. After the abort, the test deletes what is left up to five times | As strict, by reading. It no longer requires that deleting the note alone empties the listing, but that held only because the listing hid the parts, which Azurite keeps. The note must still go at once, and the parts must now go too |
| Describe stamps, spares and used names (not marked as a change of a test) | The emulator's counts and the simulation's steps class `names/` with floors. The story of a damaged namespace's purge loses an entry, where it spoilt one | As strict, by reading. The one test that counts reads of floors keeps its bound, which reads of `names/` now count against. Faults that are aimed at floors reach them, where those aimed at markers would have. The story's assertions are the same. It was run with a spoilt entry again, and fails only because the simulation's search for the value cannot decode one |
| allow a write two more round trips beside a paused follower | 500 ms became 900 ms, for two swaps of the floor | Looser than it needed to be, since most writes make one swap. A write now gets 500 ms, and 200 ms for each swap that was sent while it waited |
| count the reads of the roster's floor apart | Reads of the roster's floor are counted by themselves | As strict, by reading: all other GETs keep their bounds, and the new ones have the same |
| let a killed node's last requests land before the bucket is compared | The fixture waits a second after its last process is killed | As strict, by reading: nothing runs in that second, and the comparison is the same |
| keep the source of an abandoned copy from folding its own tail | The source's owner is cut off from the indexer, and its write is not resent | As strict, by reading: only the staging changed |
| tell a row's versions apart at the purge deadline | Segments and cached files are judged by the versions of their rows. An upload that no head ever names may be excused | Stricter about deleted and overwritten rows, by reading. The new excuse covers only live versions, in an upload that is younger than one deadline and is then deleted. A cached file is now judged by its segment, and not by its own bytes |
| hold the fault run's backlog to its limit | Twice the limit became the limit | Stricter, by reading |
| Take three limits and excuses out of the simulation (not marked as a change of a test) | Reads may be rarer, any change may be late, and the backlog's bound is halved | Stricter, by reading. The same seeds now draw other runs |
| Flood the queue at three times its capacity again, and bound the longest wait (not marked as a change of a test) | A heavier flood, and one more bound | Stricter, by reading: the other assertions are the same |
| find a cached file's segment by its checksum, and give the spare copy a key that no sweep reads | The check of cached files no longer derives a segment's name from the id of its contents. The planted copy had an id of a far later epoch, which now shows a head to be old | No assertion or limit changed. As strict, by a second reading |
| The promise check, fourth version: every difference from the first | A reused key must get a 422, "outcome unknown" ends an SDK's call, a condition beside its by-filter operation must get a 400, and the default lease is 0 | As strict, by reading the whole difference, but for those four decided changes. No fault, rate or limit is looser, and the rules for receipts, purges and final answers are stricter. One excuse was wider than the protocol: any resend after an attempt in doubt could be told "outcome unknown", even a cell's, which would change nothing. That now breaks W4. The rule for a request that is given up is still weak, as its row above says |
| bound strangers and one key each to a sixth of the memory | All connections together could take a third of the memory, where it was a sixth | Looser, and it hid [a way to kill a node](bugs/unfinished_requests_fill_memory.md). The old assertion and the old limit are back |
| a node no longer opens a backlog that does not fit | One test's node has 304 MiB for 200, and uploads make it short of memory. The other waits for the error that names `--memory` | The second is stricter, by reading. The first still needs freed memory to be returned, but has to return less of it, since the takeover alone no longer makes the node short. It was not run without the returning |
| a fold's forecast now includes the room for its text | A fold may take 1.25 times a forecast of 54 MB, where it was three times 8.8 MB | As strict about what it is for, by reading: a fold keeps to what is reserved for it. The old form never passed. It copies the indexer's formula, so it would miss a change to that |
| Give the fault run lost replies, attempts that are held back, and missing namespaces (12a2dd7) | New stories, of which each run must finish one of each of three kinds | Only stricter. By reading, a story is judged only after definite answers, its late attempt comes well within a receipt's five minutes, and no limit on time was added. In 23 runs of 60 s on a machine with several times more work than cores, all passed, and the rarest kind was finished at least four times. The thinnest margin is an older one: a run must see a split merge, and saw one to five, mostly two |
| join no letters by the case of the next word | One example, `J. P Morgan`, moves back among the expected failures, with the rule that it needed | As strict as before that rule, by reading, and a new test is added |
| the first pause of a namespace that is set aside is 45 s | Pauses of 45 and 90 s, for 300 and 600 s | As strict, by reading: the figures are still exact, and follow the fix |
| hold all connections to a sixth of the memory again | The earlier assertion is back | Stricter, by reading |
| Say which nodes lack connections for a handover (not marked as a change of a test) | The control in an expected failure is a node of 8 GiB, for one of 4 GiB | As strict about its open bug, by a second reading. The assertion that is expected to fail is the same: 4,096 connections against 12,000. The old control failed once the limit was halved, since 4 GiB then gave 8,192, and a control only shows that the assertion can hold. But it was also the one check that a node of 4 GiB, the least that the guide advises, has enough. That was given up and not fixed, and the bug's file says so. A fix that made 2 GiB enough would cover it again. 6 GiB, the file's threshold, would be a tighter control than 8 |
| there is one effort, and audits do not raise it | Recall must be 0.99 at every target. The tests of the rule that raised the effort went with it. Two expected failures became one test of pages | Stricter about recall and pages, by reading, and the cluster's tests of recall pass. The vector crate's tests keep their limits but now make the greatest effort, which is the only one that a search can make. Nothing asks any more that the count of audits survives a restart. That count no longer decides any answer, and The API reference said at `2dae3d4` too that a new owner reports nothing until it has made an audit |
| legal indexes have version 4, where they had 3 | One number, and four more texts | As strict about the version, and stricter about the texts, by reading |
| show pages across a fold with pages of 1,000 rows | The expected failure has 1,000 queries with pages of 1,000, where it had 6,000 with pages of 10 | Needed, by reading: the first form did not show its bug. The assertion is the same, and the passing tests keep their short pages |
| see a copy's saved head in the bucket, and not by a query | The head is read from the bucket, where a query had to succeed | As strict, by reading: the query showed only the staging, and its success was a bug. The waits and the last 200 are the same, and the rows are now checked too |
| hide a later owner's first entry while an old head is claimed | One entry is taken out for one query | As strict where it hides the entry. But in the variant that it left alone, the claim now failed at once, so no owner under an old head was left for a sweep's listing to stop. A third variant brings that back |
| Show nothing that only a head records until the floor has reached it (not marked as a change of a test) | Two expected failures moved to `shown.rs`. Who holds the namespace is asserted before the query, where it was after | As strict, by reading: that assertion only checks the staging, and the fix has the query claim the namespace. The final assertion is the same. It would also pass if every query failed, but the tests beside it require the change to be shown once the floor is back |
| a foreign entry that was a deleted namespace's only one is collected | The entry must be gone, where it had to stay | As strict, by a second reading: the outcome is still exact, and it is now the one that a deletion promises. The other assertions are the same |
| unrelated deaths of indexers end before the last pause is measured | The same four figures, but other deaths stop at the nineteenth try | As strict about the time after a fault, by reading. It no longer requires a try every 20 s while every indexer dies within 3 s. That behaviour was given up on purpose, and is [recorded as a cost](bugs/two_deadly_jobs.md) |
| the fault run fills its largest corpus until a merge has been split | The fill is repeated up to six times, and counters are read before the first fault | As strict, by reading: a run with no split merge still fails. As before, one from the fill is enough, so a run does not show that a merge is split amid faults |
| the clients of a throttled bucket finish their last requests | Clients stop after 20 minutes, where they were dropped | As strict, by reading, and it was run: the fault and the 30 s after it are timed as before, and the history now has the last requests too |
| Share the setups of tests of large backlogs and of unfed followers (not marked as a change of a test) | Two pairs of tests share their setups | The same steps in `greedy/lasting.rs`, by reading, and its seven tests pass |
| a slow reader is crowded by keyed connections, not by strangers | The crowd has keys, and the test waits for a later idle connection to be closed | As strict, by reading. Strangers no longer sweep a connection that has a key, so the old crowd would have tested nothing. The reader must still outlast a sweep that closes a younger connection, and get its whole reply |
| stories of suspected resends use a change of metadata | Five stories resend a change of metadata, for a small write | As strict, by reading: faults, times and assertions are the same, and witnesses treat both alike. The rule that made it necessary [has been undone](bugs/small_write_cleared_early.md) |
| Let inherited receipts take no room from other keys (not marked as a change of a test) | The expected failure calls `inherit` for `force`, with the same figures | As strict about the pool, by reading. It does not show that a new owner calls `inherit`, and nothing bounded what was inherited, which [killed a node](bugs/inherited_receipts_fill_memory.md) |
| Make room in a full port by its replies (not marked as a change of a test) | An expected failure about the number of connections gives way to a test of a full port | A fair exchange, by reading: the old test assumed one fix, and the new one checks the harm itself. The figure for 8 GiB is still asserted. The new test excuses a closed connection if its own steps took over 3 s, so a very slow machine can pass it without proof. No test holds 4,000 writes a second on real connections |
| once every pulse is gone, one process is restarted | After all pulses are deleted or damaged, the cluster must refuse, and must serve 5 s after an indexer's restart. It had to serve with no restart | Looser about service and stricter about safety, and needed: by reading, the old story shows the processes the same store as a copy without pulses, on which a write would be lost. Its other assertions are the same. No test showed that for *damaged* pulses, so the story of the copy now has that case too. Recovery with no restart is still required where one pulse is left |
| a write that two owners die with is an expected failure again | The mark is back, and the twin with a change of metadata goes | As strict as at `f357e41`, by a second reading. The test had passed only through [a rule that let a request kill five nodes](bugs/small_write_cleared_early.md) |
| a query that is too large only while memory is tight gets a 429 | One case expects 429 for 413, and a new one keeps the 413. The queries are 2 s apart | As strict, by a second reading: each case still has one exact status, and the pause keeps one refusal from causing the next |
| Report recall's margin over its target, where only a shortfall was reported (not marked as a change of a test) | The gauge and its alert change sign, and so do the figures in their tests. With no audits the gauge is 1, where it was 0 | The unit tests are stricter, and the alert's test is as strict. But the test that every metric moves was weaker: it asks only for a value other than 0, and it passed on a build whose gauge was always 1. `a_namespace_reports_its_true_recall_and_holds_each_target` now requires the gauge to be the measured recall less the target, for two targets, and it failed on that build. The alert still fires: on a build whose audits reported 0.92, a node showed -0.03 under the default target, and `promtool` fired for that value and not for 0.02 or 1. No test in CI has a real node whose recall is short, and so none would notice if `freshet_lowest_recall` stayed at 1 |
| the tests of deadly requests do not count time spent waiting for a core | A load or an index had 600 s. It now has 600 s beside the time in which a thread of the node or the indexer was ready to run and did not, and at most 6,000 s | As strict about memory, which is what these tests are for, and about time where cores are free, by reading. On a full machine the limit is up to ten times longer, and one waiting thread of either process stretches it. Work that never ends still fails the test, but may take 100 minutes to. A third reading found it looser, and **it was undone**. The old limit did depend on the machine, but the new one was never shorter, and a process whose own threads crowd its cores stretched it too. The tests have 600 s again, and can fail on a machine with many times more work than cores |
| the simulation's client of followers knows the new way in which one forwards | A follower that has lost its snapshot says so, where it used to name the owner. The client counts both as refusals | As strict, by reading: both places that give that reason used to name the owner, which was the same refusal, and the router takes both to the owner. No other error is excused. A third reading agrees |
| legal indexes have version 5 | One number, and a comment | As strict, by reading: both versions are still pinned. A second reader agrees, and saw indexes of version 4 rebuilt |
| Test five promises that had no test of their own; Show that a listing is held too long (not marked as changes of tests) | The test of an export that meets a new type, and that of a listing of very many deleted namespaces, share their setups with new tests. Their steps and assertions are meant to be the same | As strict, by a second reading. The export still meets the same two writes after its first line, must fail with the same words on its standard error, and has its output refused by the import. Those words must now also be valid UTF-8. The listing has the same 40,000 names, latency and two assertions. Neither was run for this reading |
| a probe may read the pulse | Reads of pulses were among the requests of which there had to be none. There may now be two for each probe, and still none without a probe | As strict, by reading: with no probe the bound is still zero, and the other counts are the same. A second reader compiled and ran it, and agrees |
| the waiter that nobody may overtake wants a whole turn | The waiter asks for all that came free, where it asked for an eighth | As strict about overtaking, by reading: the assertions are the same, and a smaller waiter now leaves room that a newcomer may have |
| a text's readings are charged when it is bound | A text is parsed and bound within 384 KiB, where it was parsed within 512. Its padding is punctuation, where it was 4,000 words | As strict that readings are charged, by reading, and the cases that must fit have less room. The new padding has no tokens, so this test does not show what the tokens of each reading are charged |
| the successor of a large entry waits for its first sweep | The grace is 8 s and the wait 14 s, where they were 30 and 8. The entry has 120 MiB for 110, and the successor is sent no write | Stricter, by reading: the limit is the same, and the sweep now falls within the wait. But on a slow machine it could still pass before any sweep, and it passed on a node that never collected the entry. It now waits until the entry is gone, and failed on that build |
| lifting the hold of a damaged namespace gets a 500 | The reply had to be a 503 of unknown outcome, or none. It now has to be the 500 of [the fix](bugs/undescribed_update_hangs.md). The deletions before and after are judged as they were | As strict, by a second reader, who ran it. One outcome is allowed, and no reply at all no longer passes. The status alone does not show that the hold was lifted, but the deletion after it does |
| probes may look far ahead | Reads of the log and the head were at most 8 for each probe. There may now also be 110 for each look ahead, which reads 55 slots that may each be hedged, and no more looks than probes. With no probe there must still be none | As strict about a warm query that does not probe, by a second reading. Looser about a probe, which may now cost 118 reads for 8. That is the fix's [recorded cost](cost-of-corrections.md), with the same allowance for hedges as before. The bucket's counts cannot tell a look's reads from a probe's, so a few needless ones could hide in that allowance. Nor does the test require that probes share a look |
| the tests of deadly requests have 600 s by the clock again | It undoes the change that left out the time spent waiting for a core | As strict as before that change, by a second reading: the file is the same again, byte for byte |
| Have a witness keep its notes through an eviction again (d792df98, not marked as a change of a test) | The test of an old note is an expected failure again, and that of witnesses that return while a resend runs no longer is | No story, time or assertion changed, only the marks and two messages, by a second reader, who ran all 25 stories of deadly requests. The first test is as it was before `a6be755e`, and only its last assertion gives the expected message, so a broken staging still fails it. The second is stricter, since it must now pass. But CI does require less in one case: a harmless resend may again be refused after a witness's eviction. That follows from the undoing, and is [listed as open](bugs/witness_misses_acquittal.md) |
| the emptied floor that a restore has typed is really in the store | The four keys hold empty objects and only reads of objects are forged, where nothing was stored and every reply was forged | As strict, by a second reader, who ran it with and without [the fix](bugs/blank_page_is_damage.md). The four assertions are the same. The old form required a blank page to pass for a floor that did not exist, which was the bug. The three reads that must fail now have listings that agree, so only the rule about types can fail them |
| legal indexes have version 6 | One number | As strict, by an independent reader: both versions are still pinned, and the change of tokens requires the new number |
| load a repaired namespace with a retry count of 0 beside the key; load a repaired namespace with a key alone again | The first changed three tests of the repair so that a fix would pass them. The second undoes it, and [the fix was narrowed](bugs/deletion_forgets_receipts.md#what-failed) instead | As strict as before, by an independent reader: the second is the exact inverse of the first. The narrowing loosened one test that had come with that fix, whose resend now has a count |
| no longer excuse a head and a floor that are both cut short | An exclusion is removed | Stricter, by an independent reader |
| give the deleted names of the listing's tests real floors | The floors are real, where they were three bytes | The same assertions, counts and limits, by an independent reader. But the large tests then covered no floor of an earlier build, which is slower to list, so a case with those was added |
| expect the undone legal fixes to fail, and keep the cases that undid them | Tests that came with fixes which were then undone become expected failures, or lose cases | Not as strict, by an independent reader, but no test that `ae91e24a` had is changed. Each of the five open bugs keeps at least one case. Some cases have no test any more, such as captions in small letters, a wrapped `N. L. R. B.`, and possessives under other filters |
| Resend one at a time the batches that a link was too narrow for (not marked as a change of a test) | The test of a slow link shares its relay with a new one | It keeps its assertion, by an independent reader |
| Share the setups of two pairs of tests; File that the loser of a split still waits (not marked as changes of tests) | Three pairs of tests share their setups. One expected failure sends 250 queries for 100, and one test of routing has its setup in a function | Read only by the author. No step or assertion was meant to change |

## Since `e61725e3`

Someone who wrote none of these changes read every commit that removes or alters a line of a test, whether it was marked or not, and compared the lists of tests' names. The verdicts are by reading.
No fault test's limit was loosened. Several commits widen the simulation's workload, which gives every seed a new run. Two stories of damage have a new setup, and eleven tests are staged otherwise, or as before, when they are given sponsors.

| Commit | What changed | Verdict |
|---|---|---|
| `3185486a` Stop negotiating with running processes of older builds (not marked) | Three tests of waiting for an older member, and two of replies with no checksum, went with their mechanisms | Every flipped bit of a frame is still tried. It left no test that an older member that still runs is evicted, which `ade3d35b` mends |
| `42b15802` Lint scripts, run tests by nextest; `4e6689f7` Count no test as skipped that another part runs (not marked) | Each test has a process of its own, and the test of upgrades a part of its own | As strict. Nothing is retried, ignored tests and documents' examples still run, and a group of two replaces the greedy tests' semaphore. A hang now fails |
| `59b163f4` Move open bugs to the known issues (not marked) | An open bug needs a row in the manual, where it had one in the README | As strict |
| `adeb042d` Bear the habits of real stores (not marked); `df97b886` wait until SeaweedFS can store an object through S3 | SeaweedFS is 4.18, where it was 4.48, and its start is awaited by a PUT | The same assertions and limits. Only a precondition waits longer. Release 4.48 is no longer tested |
| `5c9f2ba3` take the second page across indexing by a cursor; `b040ec44` pages by offset must hold their recall | Pages by `offset` had to fit together exactly, and now need a recall of 0.99. The test of a cache that fills between two pages is gone. Pages by a cursor may repeat no row | Weaker, until `92c32a24` put the three tests back as they were. The expected failure across indexing passes only for a client that changes to the cursor, and no test shows what `offset` does there |
| `733ae07c` give the vector fixtures the rotation that new segments get | They use a drawn rotation, where they used the fixed one | The same data and limits, but no test of recall was left for the fixed rotation, which an upgraded cluster's segments have. `98af9ed0` mends that |
| `2dcfd946` Rule rows out by a sieve of signs (not marked) | One unit test went with its function, and two follow new signatures | As strict |
| `852d3f7f` compare readings where tests compared guessed tokens; `d68f25eb` (not marked) | Spellings must find each other, where they had to give the same tokens. Five rows now expect matches that they forbade, and four periods no longer end a sentence. A rebuild is due at once. Two tests of charges have 125 pairs of initials for 2 | Stricter about what must be found: seven bugs' tests must now pass. **Weaker** about what must not be, on purpose, though a new test forbids nine false matches. The charges keep their limits |
| `0f9991aa` expect a 400 from a query for an overlong word; `51e10e71` expect a first schema to hold or be refused; `608b3026` expect an empty array in the schema | Each expects the new answer | As strict: each allows one answer |
| `1b29992b`, `cf31a03c` check groups that remain, and distinct values | The plain model checks more | Stricter |
| `c5df7b5d` allow the overlap that two limited keys mean to have; `b91640a0` match failures by their new types; `7e1e5697` give the agenda's tasks a priority; `27a1b28a` Give receipts three plain kinds (not marked) | Flags, types and arguments | As strict |
| `267e9835` delay a deafened follower's answers; `37aa04b2` feed health from the table; `aab7051a` cover the chart's zone and the new alert | A fault gains a delay, two expected failures must pass, and a metric must move | Stricter |
| `abc6473a` run seeds and staged tests with sponsors too; `b60ae0cb` strike at changes of sponsors | Seeds draw sponsors, a theme and two faults. Staged tests change only under `FRESHET_SPONSORS` | No check or limit changed. Of the runs without a lease, only about three in eight now prove by the roster alone. Clocks never stand still in those that presume death |
| `57388391` Spare the roster in a split (not marked) | The planted bug `sponsors-land-out-of-order` is gone. A new test's one limit on reads became one for the roster and another for its floor, and its queries come a fifth as often | **Weaker** than a few commits before, by a third in reads, but `e61725e3` had neither. Only the model now shows that choices out of order would be caught |
| `cbca7b3f` Ask one question for each pair of nodes (not marked) | The model of replicas lets an answer leave a namespace out, and gains a planted bug | Stricter |
| `38caa6ca` Probe the connection of a change that may be a late attempt (not marked) | Half of the simulation's SDK calls fetch a 202 and may copy a DELETE. Calls with no header get a late twin. A held attempt's socket is closed | The checker is the same, and the workload wider |
| `dd14aea6` let the relays pass on the fetch of a deferred change | A late first attempt expects a 202 for a 503, and two expected failures must pass | As strict about data. It lost the 503 and `retry-after-ms` for an SDK that fetches nothing, which `e15e965c` mends |
| `052e7b48` Let the table of recent changes grow with its use (not marked) | A new test of false matches at the reference rate went with the table's design | `e61725e3` did not have it. A table with room is now exact |
| `3f3acc16` Test deferred changes and probes (not marked) | A story of lost receipts shares its setup | As strict: the same steps in the same order |
| `41144907` set two stories of ruled-out heads up whatever the timing | One puts the older head's segment back with it. The other restarts its node until its roster is as new as the copy's | The same assertions, limits and seeds. The first removes a race in its staging. The second steers round a 503 that `e61725e3` also gives. Its entries must outlast every restart, but no sweep is awaited while that 503 holds |
| `c5a365d0` aim two themes at the floor; `00b0f201` let two new unit tests wait for the delay before strikes | Themes gain a step. Two clocks advance | As strict |
| `1ac324dc` expect a first schema to create its namespace; `81845244` expect a refusal for Not of a text with no tokens; `96d5c55e` a wrapped line ends no legal sentence | Each expects the new answer | As strict. The simulation's reference allows the new 400 only before a first upsert, and then requires it |
| `471922cc` count an edge row that fails at any depth of the sieve | It counted only the worst depth | Stricter at its upper bound, which is the one that guards recall |
| `aaab3915` Run four tests of memory at once (not marked) | Four for two | As strict: each keeps its limits, on a busier machine |
| `07757009` pin the setting in six; `180c601f` keep choices of sponsors out of two; `a7e9284e` let three takeovers happen with sponsors too | Under `FRESHET_SPONSORS`, six tests run without sponsors, two avoid a swap that chooses them, two await a fence, and one presumes death | Their usual runs are the same. With sponsors they show less than they would have unchanged: the six show nothing, and one takeover's 10 s start at the fence |
| Several that record counted costs | Rows scored fell by up to 88%. A pinned follower's query makes nine more allocations, and a keyword query four | Only the figures changed |

## Since `49a829ce`

Someone who wrote none of these changes read every removed or altered line of a test, a fixture or the simulation, marked or not, and compared the lists of tests' names. One name is gone, with the refusal that it asserted.
The verdicts are by reading. Where a test had become weaker than [two keys](two-keys.md) require, the reviewer restored it in `78e25230`, `94e9e7b4` and `b0b49664`. Those commits add cases and assertions, and [someone else has since read them](#since-14344032).

The stories of damage were also run once with a retention of 0, in part, and once without `format-6`. Neither setting broke a story that does not need the feature. But seven failed under every setting, through two bugs:
[verify_excuses_old_head](bugs/verify_excuses_old_head.md) and [quiet_owner_forgives_rollback](bugs/quiet_owner_forgives_rollback.md). The product was fixed, and those tests are unchanged.

### Tests of faults

| Commit | What changed | Verdict |
|---|---|---|
| `a8bb7410` Keep the past in restore points (not marked): the checker | It knows `undelete` and purges | As strict: a history with no `undelete` has the same possibilities as before. The new rules were not compared with trying every order, and now are. A 404 for `undelete` is judged only under a retention that was set, so only a staged story holds the default to its 15 minutes. Any 400 with the words "too early" counted as an answer, and now only a branch's does |
| The same: `purge_deadline` | It grows by a retention that was set, a sixteenth of it, and a sweep | As strict: that is the documented deadline, and it is unchanged by default. About 15% of seeds now set a retention |
| The same, in stories that nobody edited | A deletion now keeps its objects for a while | **Weaker** in six. In three, a foreign deleted head must get no entry collected, but its restore point kept those slots anyway. `a_failed_attempt_that_lands_after_its_entry_was_collected…` took the kept row for a late one. `late_objects_of_any_earlier_owner…` and `objects_that_cannot_be_deleted_never_make…` put off what their deletions collect. All six now run both ways, and every damage is tried on a collected namespace again. Most stories of copies keep a deletion for only 2 s, which hides nothing |
| `81e2bd3f`, `a49fe05a` five stories keep nothing for `undelete` | They have a retention of 0 | The same times and assertions. Three delete only to stage a collection. The other two, of a dead owner's late entry and of locked objects, no longer covered the default, and now have twins that do |
| `fd4cd051` simulate faults at each key: `classify_swap` | A swap in another epoch is checked for its generation only if it is a claim | **Weaker.** Every swap that the bucket saves is now checked too |
| The same: the store's helpers, and the seeds | Harming or holding a first key does the same to its mirror. The search for rows passes over planted rubbish. Seeds gain a theme, two faults and upgrades | As strict, and wider, but an empty object passed for rubbish. It no longer does |
| `7bdf3e0d` harm both keys of a slot | Stories in `damage/`, `copy_sources.rs`, `deadly_requests.rs`, `receipts.rs`, `traps.rs`, `verify.rs` and `versions.rs` harm both keys, or count by the first | The same assertions. But a log with one key, which every upgraded cluster has, was no longer tried under every damage. It is again |
| The same: four stories wait for the floor | 1.5 s, or 3 s for a floor that is lost under its owner | **Weaker,** as was decided for entries. `pairs.rs` also waited after a fold, a hold or a deletion, and no longer does. The lost floor is again checked at once without mirrors |
| The same, and `fb464ec9`: four stories run without `format-6` | A damaged seal, an owner that dies before its marker, a last entry that is lost, and an entry that only the floor mentions | As strict there. With the feature, the first two have twins with new outcomes and the same limits. The third's twin is expected to fail, as was decided. The fourth's state cannot arise |
| The same, and `2d29a202` (not marked) | The expected failure of a proxy's page moved from a log to a head, and must now pass | Stricter. No such page is tried on a log with one key |
| `2c982c73` Tell the floor of a mirrored entry only after its proof (not marked) | The planted `probe-head-against-last-slot` also switches the check of recorded ends off | **Weaker:** a seed may now catch it for that alone, which is another planted bug. A unit test now fails on the comparison by itself. Whether any seed would was not tried |
| `2d01b029` Send no undoing clients while `format-6` is off (not marked) | Seeds that upgrade have no such clients | It narrows only a new workload. So no seed undoes anything just after the feature is turned on |
| `730eb192` two missed acquittals; `11f393cc` Give way when a peer passes a request (not marked) | Three expected failures must pass, and one is new | Stricter. The old stories keep their steps and times |
| `80c020ab` make listings slow by names that still are | Three tests of running out of time use names that an earlier build deleted. Two expected failures must pass | The same counts and limits, and more cases |
| `af2d7d3c` refuse every node's appends in a story of a repeated handover | Only the successor's were refused | As strict: a lone failure now makes it resign, and the repeated message must still reach it |
| `9835d334` try to delete a hold without a key | A new story's refusal has no key, and one attempt | As strict. The story could not pass before |
| `41144907`, from the last list | `the_head_and_floor_of_a_copy…` restarted its node before any sweep | It now also waits for a sweep and finds its entries before those restarts |

### Other tests

| Commit | What changed | Verdict |
|---|---|---|
| `5652ace9` Find the same legal sentences wherever a line is wrapped (not marked) | A line break after `DEF.` had to end a sentence, and a blank line now does | The opposite is now meant, and a new test tries every wrap. The old case was dropped, and is back with its new answer |
| `00f2280f` Keep a tenant's prefix closed (not marked) | A prefix had to open once its entry was gone, and must now stay closed at every cut | Stricter. The test still shows that a prefix can be opened on purpose |
| `4d48f045` look at when a late fold starts | It looked at the alarm | **Weaker,** in a new test: nothing had to wake the owner. An alarm must again ring by then |
| `587ce2e0`, `7667aa1a`, `dc76745b` follow the sieve | An expected failure must pass. The sieve errs by a lower limit, where its bits were flipped. The calibration uses the search's own code | The same data and limits. Nothing showed that the sieve still errs, and a test now does. The calibration no longer counts signs independently, but the kernel's test does |
| `5a5ce73a` scan texts that have no column | The same query and bound, on another table | As strict: the search must still stop for rows |
| `a732214d`, `b0a479c0`, `dfc47b8c`, `47aaa207`, `a3c9686f` | Refusals of expressions, dropped vectors, a bare vector, an untyped array and copies in the background | Each went with a feature that is now built and tested |
| `af2d7d3c`, its second change | A new test allows 64 restore points 12,800 bytes, where it allowed 8,192 | **Looser.** They take about 10,750, so the first limit was not met. `49a829ce` had no such test |
| `deaf2be7`, `14b51557`, `b635df24` | Arguments and style | As strict |
| `d39eb2f9` Fuzz the API's operations in eight processes (not marked) | Each takes every eighth operation, with a seed of its own | As strict: every operation has the same cases and checks, and any failure fails the part |

## Since `14344032`

Someone who wrote none of these changes read every marked commit up to `a3a337ba`, and every other that removes or alters a line of a test, a model, a planted bug or the scripts that run them. The verdicts are by reading.
Five names of Rust tests are gone, in `249637e1` and `9692e4bd`.

### Tests of faults

| Commit | What changed | Verdict |
|---|---|---|
| `78e25230`, `94e9e7b4`, `b0b49664`, from the last list | Restored cases and assertions | Stricter. Each earlier case keeps its limits, and only new twins wait longer |
| `c7ebb860` Try first the seed that last caught each planted bug (not marked) | The order of a hunt | As strict: the seed must be in the same range and fail again, or the whole range is searched |
| `b87f7801` let three stories run without a lease too | There, two limits are 200 ms longer, and an evicted owner may give a 503 for a 429 | As strict under a lease, which is all that CI ran. **Looser** without one: they failed there, and the tests changed, not the product |
| `81c133bd`, `d9af8d85`, `13f59f68` (not marked) | Every scenario also runs with sponsors, but for `…led_to_a_copy_in_an_outage_stops_no_other` | Stricter than `14344032`. That story is **left out because it can fail,** through [an open bug](bugs/misled_pair_stops_sound_node.md) that has a new expected failure |
| `6a6329e6`, `81c133bd` (not marked) | Stories of a rollback share a setup, and one reads throughout | Stricter |
| `2a0dfa12` a follower in doubt gives the stamp that it saw | A reply's stamp may go back if the rows are equal | **Weaker,** after two seeds failed, and the manual changed with it. Rows are judged as before. A doubt of any follower, of any namespace, excuses it |
| `5e7aa739` let a backup have a write that is not yet shown | The backup's read has no end in the history | **Looser,** rightly, in a new check. Its new assertion bounds only rows' stamps, so a deletion that was sent after the backup would pass |
| `27a75b68` Drill backups (not marked) | The planted `backup-trusts-its-listing` and `backup-stops-at-a-seal` are gone | **Weaker** than one commit before, though `14344032` had neither. No planted bug shows that the check of backups can fail |
| `8e792b63` Shorten cold opens (not marked) | The model of mirrors, a fourteenth theme, and a loss beside a seal | Stricter: after one loss no replay may give up. Every seed has a new run |
| `a3a337ba` spoil a key only in epochs whose slots have two | The fault skips other epochs | As strict about S19, which does not cover those. It draws the same dice |
| `79d17bd9`, `0fbc8f7b` | One story waits for a creation's floor, and one asks for metadata to get an owner | As strict: the same assertions. The second does not try a purge beside reads that never claim |
| `d6314afd` resend a write that finds a backlog full | A write of the setup may get one 429 | As strict about the follower's disk. Slightly looser about those writes |
| `a2b5c673`, `ce26a5b8`, `d66ea84e` | `purged_at` for a 404, and two more fields | As strict |
| `486b120b`, `0c845e95` (not marked) | A fifth of the seeds spread their namespaces, and there is one more fault run | The same checks, on a wider workload |
| `e35027bf`, `6697c261`, `95b55f59` (not marked) | An emulator that does not sync, reserved ports, an allocator | As strict. Only benchmarks use the first |

### Other tests

| Commit | What changed | Verdict |
|---|---|---|
| `e49c4186` Close a held entry by its count of batches (not marked) | 1,000 ms for 900; up to 75 PUTs a second for 60, and 360 for 303; 30,000 MiB rewritten for 25,000 on small indexers, and 24,000 on others | **Looser,** in three tests that `14344032` did not have. The story no longer shows that a budget of 50 is reached |
| `90bf5885` Test against Azurite last (not marked) | It runs when cores are free | The same assertions and limits, under **easier** conditions |
| `97d580b6` list once the keys are mended | An expected failure must pass, after the mending | Stricter about the answer, but it no longer shows a listing before the mending, or without `format-6` |
| `249637e1` drop the rules for napping and delegating | Two tests replace four | They went with their mechanism. **Weaker** in that a search may now wait two looks beside a parked helper |
| `f502637d`, `0464ff77` | A reply's stages | As strict, but to a millisecond |
| `332668ba`, `1e6bbde6` (not marked) | Followers come a step sooner | Stricter |
| `e890d1a8`, `9692e4bd`, `3aa5ae78`, `c9452f5d` (not marked), `042c4952`, `c950dd68` | New yardsticks, sizes, orders and messages | As strict: each keeps its limit, or allows one answer |
| Several that record counted costs | A wide keyword query allocates 182 kB for 68, and a steady write makes 0.98 GETs for 0.87 | Only the figures changed. Up to `d6314afd`, no other rose by a tenth |

## Since `78d26876`

Someone who wrote none of the product read every commit up to `bf50c44b` that removes or alters a line of a test, a model, a planted bug or the scripts that run them. The verdicts are by reading.
No promise in [the list](../testing/promises.md) was reworded or removed when the manual was rewritten, and every test that it names exists.

### Tests of faults

| Commit | What changed | Verdict |
|---|---|---|
| `ede8ce0a` keep the planted bugs in a patch | They are hunted in a patched copy | As strict. With the patch applied, the code was the former code token for token, but for imports, braces and one comment |
| `efb442d2` count a planted bug as caught only by a seed that passes without it | A control for each catch | Stricter. Without it, a badly mended patch would have seemed to catch everything |
| `1b092dc6` plant bugs in backups again; `d48c3221` drop one | One of the two that `27a75b68` removed is back, with a new one. `backup-stops-at-a-seal` came back and went again | Stricter than `78d26876`, and **partly restored.** The second commit is **weaker** than its parent: the bug was dropped because no seed catches it |
| `72d383fb` keep every change that was sent after a backup out of it | The backup's read ends once every write that was sent before its end is answered | Stricter, so `5e7aa739` is **partly restored.** After any write of unknown outcome in that namespace, the read still has no end |
| `804d9c3b` give a paused process its weight back | Two steps of a fault can no longer swap | As strict: the fault had never ended, and the check assumes that it does. It draws the same dice |
| `d06a11c1` Let a backup wait for a half-stored entry (not marked) | A new expected failure shares its setup with two new stories | Stricter. It keeps its steps and its assertion |
| `45f8c6da` keep a bucket of `format-6` with its last additions | One more stored bucket, with one more namespace | It is the reviewer's own. Someone other than its author read it, and found that it only adds checks |
| Count a soak's connections to the bucket by themselves | [A new test's rule,](soak.md#the-rule-for-descriptors-was-wrong) after it failed | It is the reviewer's own, and someone else judged it: as strict about leaks. It no longer fails on a pool that peaks higher but drains |
| `c80e1bc8`, `f88f0de7`, `23ab4756`, `d3945167` | Paths of pages, names and comments | As strict. No filter of a script names a renamed test |
| `b87f7801`, `2a0dfa12` and the story that is left out with sponsors, from the last list | Nothing | **Not restored** |

### Other tests

| Commit | What changed | Verdict |
|---|---|---|
| `6b4856d4` pile up searches to the new threshold for a helper | Nine searches for four | As strict about the new threshold, on both sides |
| `dda7f416` tell a standby copy from a query's reads; `81099ee2` wait for that copy | A test of warm queries let one node read segments, and now waits for its copy first | The first was looser, and the second is as strict as before it |
| `6f270565` give the node that is to do without huge pages little memory | 4 GiB, where it had the machine's | As strict about the new rule. The old case now has the opposite answer, which this test does not assert |
| `234d8e98`, `1918de38` (not marked) | Indexers start beside nodes, and a helper gains an argument | As strict |
| `1c9f05ac`, `1e056866` (not marked) | Tests move, and one expects a longer message | As strict |
| Several that record counted costs | None rose by 1% | Only the figures changed |
| `e49c4186`, `90bf5885`, `249637e1`, from the last list | Nothing | **Not restored** |
| `09db40b6` require a spare key | One more assertion in a fault | Stricter. It draws the same dice |
| `19cc9b32` let a successor finish repairing an entry beside a seal | The fault releases PUTs to the sealed key before it waits for the successor | Stricter about losing the entry's key: no check changed, and the repair is no longer blocked. The old owner's PUT to that key is now released earlier too |
| `b37a663f` draw again when the fuzzer cannot use a schema that it has negated | The generator's error about a `not` discards that draw | As strict about answers, since no request was sent. It assumes that our description has no `not`, and would hide the same error about one |
| `19cc9b32`, `30e9b892` refresh `caught.toml` | The seeds that a hunt tries first | As strict. No planted bug was dropped. The review did not run the new seeds |
| `30e9b892` Read an entry's spare key when bringing back a past state (not marked) | A story in `backups.rs` shares its setup with a new one about undeleting | Stricter. The old one keeps its steps, three cases and assertion. The fix reads correctly, but `read_unloaded_receipts` **still misses the spare key,** and treats such an entry's receipts as lost |
| `3b287cd7`, `278c345f` give a time a unit, and the chart's large number to another flag | The flags that the tests pass | As strict |
| `bbe7ff1f`, `aae32b42`, `f932c7cf`, `9b41ef5f`, `37e5c5a7` | See each commit | As strict |
| `d68f7db6` an unknown call about a namespace | A 400 for a 404 | As strict |
| `33408ee8` add `format-7` | The seeds' upgrade turns two formats on together | As strict, but no seed goes from `format-6` alone |
| `2130be37` hold only a backup that succeeds to a state of the cluster | The seeds passed over a whole backup if one line was unsettled | Looser. They now restore it, as the checker proposed |
| `41219799` the fault run confirms that it deletes a ledger again on purpose | A deletion that gets the new 409 is sent again with count 0, as one exchange | As strict. The checker is unchanged, and ledgers are deleted as often as before |
| `af481b75` an earlier purge no longer excuses a deletion that cannot be undone | Only a purge that is unanswered, or was answered after the deletion was sent, excuses a 404 | Stricter. A refused purge still counts as unanswered for ever |
| `1d1ffbf6` excuse no stamp that goes back | A reply beside entries in doubt may lack its stamp, where it could have an older one | Stricter about stamps, and follows rule 4 of issue 54 |
| `908d1527` let the seeds' resent copy be of the life that its call began with | A copy is dated by its last attempt in the call's first life | Stricter for a deleted source. **Looser** if the source had no life in its head when the call began: every resend is then dated by the first attempt. Take the first life that any attempt sees |
| `66d41610` restore a backup in the seeds though a namespace is unsettled | Such backups are restored, where they were dropped. Only the unsettled namespace's instant is not judged | Stricter |
| `5b846c3f` a repeat with neither header is refused, and leaves a receipt (the seeds) | Late twins keep their connection, and are sent to new names too. The 409 counts as a refusal | Stricter about duplicates. The seeds do not judge whether a 409 was needed |
| `5b846c3f` (the scenarios) | A 503 became a 409, helpers answer that with a key, and stalls hold only segments. The test that such writes leave no receipt is gone, and `plain_resend` must pass | Follows rules 1 and 3 of issue 53. **Looser** in one place: the 6 s limit on a write that changes nothing in an outage is now tried only with a count. Try one with no header too |
| `e096cba7` the late twin of a refused change has hung up, as it used to | Only the twin of a change that succeeded keeps its connection | As strict as at `daf2fb88`, but **looser** than `5b846c3f`. A refused change's twin behind a proxy is now applied, and nothing sends one. It needs a test that is expected to fail |
| `cc6629a8` probe connections in a gap, where that is still needed | The probes' tests stage a gap, and keep their checks. A frozen router's attempt may get a 409 or a 503. A comment that a last delete leaves no receipt is gone | The assertions are as strict: both statuses are definite refusals. **Probably looser**: that delete now leaves a receipt, which can itself bring the sweep that `check_purge_of_a_last_row` waits for. Hunt `release-forgets-purge`, and stage it if it survives |
| `bf5ebd55` Plant the application of a repeat where repeats are now judged (not marked) | `apply-abandoned-attempt` and the renamed `successor-applies-repeats` now skip the 409 | **Looser**: connections are still probed, and no planted bug drops the probe. Plant the old one again under its own name |
| `c70ee9c5` catch two rare planted bugs by staged scenarios | Two bugs leave the hunt. Each has a scenario that must pass without it and fail with it | As strict, and no longer by chance. The review did not run them |
| `bfa67d03`, `60737bc8` the simulated store tells the time, and sponsors have one more setting (not marked) | The world only | As strict. No check changed |
| `251da259` hold back segments without receipts | An obstruction can name a part of a key | As strict. Whole keys match as before |
| `079289a0`, `5b61d7a1` stall only segments, and give a repeated copy a key | Receipts pass a stall. Two repeated copies in a conformance test have keys | As strict. The copies are still stalled, and the answers are the same |
| `dd597073`, `d830f98f`, `5ad7bd31` JavaScript's first attempts were deferred, and are not again | The stories and `test_late_attempts.py` are as at `daf2fb88`. The withdrawn fix's test became the known bug `runtime_copies_a_write` | As strict as at `daf2fb88` |
| `4255f83a` a resend that was stuck for long is no longer expected to be applied | A test that was expected to fail must pass | Stricter. What is left of the bug has its own test |
| `7412fd91` delete the source during the deferred copy's call | The deletion comes 3 s into the call, and not before it | Follows rule 6 of issue 53, with the same checks |
| `78ba187a` a deletion is refused while its purge has no indexer | The deletion gets a 429, and the row must be gone before the undeletion | Stricter, and follows rule 1 of issue 54 |
| `5f4ca86e`, `98100986` a load after a repair says that it is no resend, and receipts without ids are outside the key | Loads send count 0. `deletion_forgets_receipts` must pass. `assert_under` passes over receipts of under 500 bytes with no key. A lift under a revoked key may get a 500 | Follows rule 1 of issue 53, and the hold's state is still checked. **Looser** than it needs to be: a receipt with a few ids outside the key would pass. Look for a marked id in the receipts that are passed over |
| `14ab7b75` the clients of tests and benchmarks confirm a repeat on purpose | They answer the new 409, and only that, with count 0 | Follows rule 3 of issue 53. They would hide a needless 409, which `a_plain_repeat_that_undoes_nothing_is_answered` looks for |
| `a659ffd4` restart the nodes before the poll under a revoked key | The receipts are no longer in memory | Stricter |
| `17d154be` share its steps with one that shows what verify cannot tell | The same steps and check, and a new test of a known bug | As strict |
| `fa163b1f` back a restored cluster up once before its deletion counts | One more backup, and so one more removed | Follows rule 1 of issue 55, and as strict |
| `43c56601` purge the damaged past that a repair by deletion leaves | `verify` must fail until a purge. The old checks follow | Follows rules 1 and 6 of issue 54, and as strict |
| `67cfb5d8` record a hold and a restored namespace in the buckets of each format | Two more namespaces | Stricter |
| `e1102637`, `823f3720` a fusion refuses two values of one name | A 400 is required, and then the old check is made | Follows rule 2 of issue 57, and as strict |
| `070b7f18` a query cuts a time as a row does, again, and `ce9df586` (not marked) | Two tests of exact comparison give way to a scenario of writes that depend on the cut | The behaviour was withdrawn, and the new one is pinned exactly. That queries cut a time is an exception to rule 2 of issue 57: see [times_are_cut](bugs/times_are_cut.md) |
| `d29ea2ee`, `6b7aa439` expect the last line of an export, and `--into-existing` | The count of rows is checked too | Stricter |
| `1281a338`, `5d3612bc` stage a follower in doubt, a slow clock and a returning sponsor (not marked) | The staging of three tests | As strict or stricter |
| `17a967ce` Move the tests of filters on words (not marked) | Every line of the tests moved unchanged | As strict |
| stage three planted bugs; the fuzzer makes its namespace again with a count of 0 | Changes with neither header now leave receipts, so seeds seldom or never caught `release-forgets-purge` and `skipped-write-unproved`. Scenarios now must, and so for `list-ignores-first-entry` | No second reader |

## Since `d4055e85`

Someone who wrote none of these read each, and ran none.

| Commit | What changed | Verdict |
|---|---|---|
| `8d3daf9c` hold a resent copy to a source that was created during its call | The seeds take the first life that any attempt sees | Stricter. It mends `908d1527` |
| `74633407` (not marked) | The description of `apply-abandoned-attempt` now says what `bf5ebd55` made of it | As strict as that commit, which is still **looser**: no planted bug drops the probe of a connection |
| `0075b589` Plant two bugs for changes with neither header again (not marked) | `delete-unproved` and `absent-write-unproved` act on such changes again | As strict: they reach the requests that they first did |
| `4c86cf50` the fuzzer says that it makes its namespace again on purpose | Its own setup sends a count of 0 | As strict. The fuzzed requests and the checks are the same |
| `046e20e0` catch three more planted bugs by scenarios | Three bugs leave the hunt, each for a scenario that must fail with it | As strict. No other bug left `caught.toml`. The review did not run them |
| `2400fd93` the owner's clock goes back too | All clocks go back a minute, since a copy now waits for its `as_of` | Follows that change, with both assertions. Stricter for an owner that stays |
| `cdfc4dd4`, `19bc9b82`, `cde73477` five tests are no longer expected to fail | Only the markers went | Stricter |
| `19ea8ac2` SDK requests name their runtime | The known bug's test must pass for two runtimes, with a small and a large body | Stricter. Its old steps go on in the test of a late copy |
| `cd3a6de1` two bugs of copies must be fixed, and a copy is deferred before it runs | Two markers went. The deletion falls during the first fetch, which must get a 503 | Stricter, and follows the deferral of every copy |
| `7718a07e` pages fit however a namespace is divided | The marker went, and each page must also be one node's | Stricter |
| `f5110930`, `be781c7a` known bugs of text and of `import` are fixed, and any vector compares with null | Four markers went. Initials are sought after 8,900 runs, and 10,000 must get a 413. Other refusals replace that of `Eq null` | Stricter about highlights and the import's error. The rest follows the new limit and the new comparison |
| `33927083` Record the costs (not marked) | Vector queries allocate 1.6 kB more, and 3.7 kB at a pinned follower | Follows the fix of pages. The tolerance is still 3%, and no count of requests or rows moved. Writes and idle nodes were recorded up to 0.8% higher too |
| `46ed9bb4` Save a deletion's record in the bucket while its log fails (not marked) | With a broken file, a deletion gets a 200 and its record must outlast a kill. It must be refused if the bucket takes no record | Follows the fix, and as strict about the promise |
| `bee1cb9a`, `019aaeba` Weigh deleted rows (not marked) | The marker went, and deleting small rows must make no room | Stricter. What is left of the bug has its own test |
| `10d82b11` Stop a follower's peek (not marked) | A log of 3,000 entries is tried too, and requests are counted | Stricter. With 300 entries, no refusal is allowed, as before |
| `e5c273a5` End the process when an endless loop returns (not marked) | One more case | Stricter |
| `9e0ae189` after a loss of receipts, only a key with a count of 0 is applied | Two more kinds of attempt must be refused in a gap, and applied after it. Repairing deletions have a count. One marker went | Stricter about duplicates, and follows the new rule. **Looser** in one place: all three attempts of a client that has hung up are now refused without a probe, so that story passes with no probe at all. Add one with a key and a count of 0 |
| `9e0ae189`, `2b81b47d` the rig's first attempt gets a key | In every story of damage, a call with no key that is told "unknown" or "overtaken" is sent again with one | **Looser**: a plain change that is refused for no reason, as when no receipt was lost, now passes. Do so only in the stories that lose receipts |
| `59da8fd5` first attempts in a gap of the receipts carry keys | The probes' requests, and a purge and a reload after a revocation, have keys | The probes' tests are as strict. **Looser** for the namespace that was fully indexed, which should have no gap and need no key. Send the key only for the other |
| `93871fac` Simulate every kind of change on the same names (not marked) | CI runs 300 more seeds, and the simulated store knows customers' keys | Stricter. Seeds below 10^19 keep their workload |
| `5aa16fce` the simulation no longer reads a block's header as cells of the last row | Decoding stops at a cell with no value | As strict, and the check was wrong: a null has no cell, and every other value has a tag |
| `fe8408c0` a frozen router's client has hung up | The marker went. One router holds a write on a closed connection, where five held one each on open ones | The hang-up is right, since a write whose client still waits may be applied. **Looser** in its workload: four of the five routers are no longer tried, and most of those do not ping the owner. Send it through all |
| `fe8408c0`, `ae7f7f68` Go's deletion is deferred, and urllib3's copy spares a namespace | One marker went. Go's first attempt is no longer among those that must not be deferred | Follows the deferral of all six SDKs. **Looser** in one place: nothing shows that an unknown SDK is not deferred. Add one |
| The testers' checkers: pins, the admin key, and requests given up as deadly | Repeated pins have a key. Any harmless request that is refused for good fails the run | Stricter. No 409 is excused |
| The testers' checkers: holds, and restores | A prefix must leave out holds and show all else. A `--rekey` that matches nothing is dropped, and the judge checks that it matched nothing | Follows the manual of `046e20e0`. **Looser** than today's: it requires a prefix to show a lifted hold that is locked again, unless that is a branch |
| The testers' checkers: a refusal that asks for a count | The client sends a new key with a count of 0, and the judge requires a recent deletion under a revocation | Follows the announced refusal. **Looser** for a key with an earlier attempt in doubt: if that was applied and its receipt forgotten, the change is made again unnoticed |
| The testers' checkers: the request id of a fetch | It must be that of the deferred call | **Looser**: it requires the very bug that `c9ef933d` fixes. The old check was right |
| `1ef60983` hold the abandoned write at every frozen router, and try a language that is not deferred | All five routers must refuse it | Stricter. It mends both faults of `fe8408c0` |
| `9f2d1429` only stories that lose receipts add keys, and a probe must stop a keyed first attempt | Five stories ask the rig for that. The indexed namespace gets no key | Stricter. It mends `9e0ae189`, `2b81b47d` and `59da8fd5`. The repair by deletion still may add a key whichever object was harmed |
| `207bf028` add cases of doubtful letters and of spanning matches | More cases | Stricter |
| `9c68c9f3` Mark the ports that Python's tests reserve (not marked) | The setup only | As strict |
| `85b78f4d` a lifted hold gets a 200, and one marked id is sought in receipts | A 200 with true metadata is required, where a 500 was required or allowed. A keyed resend must get the same reply | Stricter, and follows the fix. It mends `5f4ca86e` |
| `79353c0c` plant six bugs again, each with a staged test | A unit test can now catch a planted bug | Stricter. None was dropped, and it mends `bf5ebd55`. The probe's bug is caught only with `9f2d1429` |
| `62852201` seeds undo just after an upgrade | Upgraded seeds rewind and undelete once every node knows of `format-6` | Stricter. The other seeds have it on from the start |
| `594cbfe8`, `ef038d89` excuse no 429, try the outage's 6 s with no header, and 900 ms again | An excuse went, a limit is as it was, and two tests are new | Stricter |
| `2d36fc60` stage the segment that lands after a purge | A known bug's test holds an upload, where it drew late ones by chance | As strict. The purge must first leave nothing |
| `dce99662` List a name whose head is damaged (not marked) | A marker went | Stricter |
| `c3137fb1` Let a simulated process outlive a loop that returns (not marked) | A vital loop that returns no longer fails a simulation. A planted bug follows a new signature | As strict as at `046e20e0`, but **looser** than `e5c273a5`: such a return now ends a real process, and no seed or scenario would show it. Excuse only the loop that is meant to end its process |
| `5cadee99` fail the simulation again when an endless loop returns | Only a process that cannot rejoin may end its loop | Stricter. It mends `c3137fb1` |
| The testers' checkers, after this review | The old check of request ids is back, a hold that is locked again must be left out, and a call in doubt gets no new key | Stricter. This mends all three |
| `c0354334` a change that has ended no longer blurs the effect of its repeat | A new unit test expects the later change's effect once the first is over a day old | As strict, and the test was wrong: it is still exact, and nothing is promised beyond that day |
| `36baacfc` stage the dropped probe where nothing else refuses the attempt | Another scenario catches it, and three hunts start from other seeds | As strict. No planted bug was dropped. The review did not run them |
| `fa82214d`, `16252e47`, `92cb68f5` share steps with tests of known bugs, and add cases | The old cases keep their steps and checks | As strict or stricter |
| `9785df3d`, `07671d1f` Undo the spare places in the bucket's queue, and the sharing of vectors' types (not marked) | The tests of two withdrawn fixes are now expected to fail | Follows their withdrawal. Both bugs are listed as open, and neither test existed at `046e20e0` |

These came after that review, and the reasons are their author's.

| Commit | What changed | Why |
|---|---|---|
| `f42233a0` | Three stories that delete one name again send a key | They failed, since a count of 0 no longer shows that a deletion is new |
| `a6f34ab0` | A late attempt on a closed connection may get a 503 or a 409. A further one, on an open connection, must get the 409 | It failed with sponsors, since a router that has just met the owner now probes first |
| run 400 more fixed seeds | CI runs and hunts with 2,400 seeds. `release-forgets-retention` is staged | The first 2,000 no longer caught that bug, nor `joined-not-found`, which seed 2,349 does |

### What became of the tests that were loosened earlier

| Row | What became of it |
|---|---|
| `bf5ebd55` | Restored: `presence-unprobed` is planted, and fails its staged scenario |
| `e096cba7` | The seeds are unchanged. A passing scenario and an expected failure were added (refused_twin_is_applied) |
| `5f4ca86e`, `98100986` | Restored: a lift must get a 200 with true metadata (system fixed), and a new test finds one marked id only in receipts under the key. `assert_under` still passes over small receipts. Two scenarios that required the 500 now require the 200, and a keyed resend the same reply |
| `5b846c3f` | Restored: the 6 s limit is tried with no header too. It failed, and the system was fixed |
| `cc6629a8` | Was staged already. `release-forgets-purge` was seen to fail its scenario |
| `2a0dfa12` | Restored earlier, by `1d1ffbf6` |
| `b87f7801` | One of three is restored: 1.5 s, after [a fix](bugs/probe_loses_its_turn.md). **Not restored** without a lease: 500 ms through a takeover, and a 429 from an evicted owner. Both now stand beside the looser forms, expected to fail, under followers_need_the_owner and small_promises_given_up. Those files say why; no change to the system was tried for either |
| `5e7aa739` | Replaced. The old check was wrong: it took a backup for a query, but a backup may have a stored write that no query shows yet. The checker now puts a backup before every change that was sent after its end, even beside a write of unknown outcome |
| `d48c3221` | Restored: `backup-stops-at-a-seal`, with a new staged scenario |
| `part_sponsors` | **Not restored.** The story still fails with sponsors (seed 0). scripts/test blames misled_pair_stops_sound_node, which was not traced |
| `e49c4186` | 900 ms and 60 PUTs are restored: the budget is reached a second sooner. So is the rewriting, at 24,000 MiB for every size of indexer, after a change to the policy. 303 PUTs is **not**: it was 90 namespaces at the longest interval, which is now 500 ms on purpose. Each figure is again held to within 3 |
| `5c9f2ba3` | A new test bounds what `offset` misses across indexing: 10 of 2,000 rows. It does not require an exact fit |
| `57388391` | Restored: `sponsors-land-out-of-order` fails a unit test. scripts/plant-bugs now runs those too |
| [Restore points](restore-points.md) | Restored: `loan-ends-when-taken-up`, staged |
| `2c982c73` | Restored: `probe-head-against-last-slot-alone` fails a unit test. The seeds still hunt the wider one |
| `d6314afd` | Restored as it was |
| `2d01b029` | Restored: upgraded seeds undo once every node knows of `format-6`. The 250 upgraded fixed seeds pass. That commit had also dropped `undelete-no-recheck`, which is back and staged |
| `41144907` | Unchanged. Its entries are checked after a sweep both before and after the restarts. The 500 is still required only after them |
| `97d580b6` | Restored, and now passes: a listing gets past 17,000 names before the mending too (system fixed). The test that required it to fail there requires that at 40,000 |
| `a7e9284e` | Partly restored: a new story holds a takeover with sponsors to 10 s from the restart. The old one still awaits the fence, since without that its seed 3 has no holder 4 s after the takeover, which was not traced. The other two changes only make a takeover happen, and are unchanged |
| `07757009`, `180c601f` | Unchanged. The six stage a lease or a wait for the roster, which sponsors take away, and the two allow no swap, as before. Two stories of the six, of abandoned copies and of a deadly read, still have no form with sponsors |
| `b37a663f` | It now checks that our description has no `not`, so the discarded error cannot be about ours |
| `7bdf3e0d`, `fb464ec9` | Unchanged: the expected failure is the open bug lost_last_entry |
| `3641923c` | Unchanged. The old rule was wrong, since the median followed the number of faults. The two slacks add up to the old one |
| `90bf5885`, `249637e1`, `852d3f7f`, `af2d7d3c`, `adeb042d` | **Not restored**, not tried |

## Since `c9951314`

Someone who wrote none of these read each, up to `b70533e6` and `27db1929`, and ran none. The first three rows judge earlier changes that nobody had checked.
A test is called new if it was added after `c9951314`.

| Commit | What changed | Verdict |
|---|---|---|
| `f42233a0`, mended by `a8c6c962` | A second deletion of one name has a key. The lifting of a hold had been given one too, and has its count of 0 back | The mend is as strict as the original. The key for deletions stays **looser**, on purpose: a count of 0 no longer shows that a deletion is new |
| `a6f34ab0`, mended by `bab3b5fc` and `eced9727` | An abandoned attempt could get any 503. It must now be the probe's own, and after a release only the 409 will do | Stricter than `a6f34ab0`. That one 503 stays **looser** than the original, on purpose: a router probes first. The write must still have no effect |
| `d5e1b1e6` run 400 more fixed seeds | 2,000 seeds became 2,400. `release-forgets-retention` is staged, and no other bug left the hunt | Stricter for the product, since every old seed still runs. **Looser** as a check of the seeds: the hunt's limit was raised after it had failed, and they need no longer catch the staged bug. Its story must |
| `143ed710`, and not marked: `89ac8ec4`, `269a5625`, `d77dfa7c`, `3c058f62` | Five expected failures must pass, and three of them check more | Stricter |
| `69e794cb` three known failures now pass | A story of a node that knows of its absence is removed. A new expected failure has a node that reaches no peer | Stricter: a story that now passes has every case of the removed one |
| `d8548954`, `297118bc`, `a6d1a7a3` a claim lists once | No listing became exactly one in the simulation. Real processes may make two, and one more for each 5 s | **Looser**, on purpose. Listings still take hours in the second test, so no request may wait for one. A new story holds a takeover to 5 s beside held listings |
| `d8548954`, `734aa04e` (the stories of damage) | Two expected failures must pass. A write to a name that lost every trace must get a 500 after a restart. One story hides a whole epoch's log, where it hid one entry | Stricter, and as strict for the last, whose assertions are the same. A story in `recovery.rs` still covers a write that gets through. Both bugs are still expected to fail in a running cluster |
| `c50f2c9d` count the round trip in which a write now raises the floor | Writes get one more round trip. Under a budget of PUTs, 300 ms became 450 ms, and 900 ms became 1,200 ms | **Looser**, on purpose. A busy namespace waits for the swap under way, and then for its own |
| `c50f2c9d` (PUTs of the floor) | 15 became 80 | **Looser**, on purpose. That was more than is needed, so `167d66e0` also requires at most one swap for each round trip, hedges apart |
| `c50f2c9d` (the pipelined log) | 700 ms became 900 ms | **Looser**, on purpose. `167d66e0` makes it 860 ms. Its lone node has no sponsors in any mode, and so makes [the further trip](bugs/lost_last_entry.md#cost) |
| `c5736ac0` (`clocks.rs`) | A new write may get one 503 from a router that learns of its freeze meanwhile | Mostly mended by `167d66e0`: no 503 is allowed. Still slightly **looser** than the original, with no promise changed: the write first waits up to 100 ms for the router to learn. The old story relied on its having done so |
| `c5736ac0` (`followers.rs`) | Each write beside a paused follower is followed by 40 ms of rest | Partly mended by `167d66e0`: the rest is gone. Still **looser** than the original: each write may get one 429, and must succeed 20 ms later. A full backlog is promised that 429. The checks on deleted rows are the same |
| `c5736ac0` (`undo.rs`) | The first write is sent once | As strict |
| `41a76a59` let the floor follow an entry that is to be acknowledged | A fault of the seeds no longer holds floors back. A lone client makes 15 writes for 30 | As strict. With its floor held, the entry would now never be acknowledged. PUTs are counted for the same 4.5 s |
| `5aa68d6e` a key, and a gap in the receipts, stop resends for a day | Keys and resends that had to be applied after five minutes must now be refused then. A count of reads follows a restart | Stricter about duplicates. **Looser** about availability, on purpose. `1c9473a8` mends two needless losses: a gap must end under a running owner, and a forgotten key must take effect. The latter stays **looser** with no indexer, where it is not checked, since the key stays in the log |
| `b5589ebc` a finished restore that is run again fails for a namespace that was written since | The rerun must pass before the write, and fail after it | Stricter. The old test required the bug |
| `0f827193` require a write to refuse a negated prefix | Under `Not` it must be refused, and otherwise still taken | Stricter. The old test required the bug |
| `e2e917b8`, `5abd826c`, and not marked: `6027fd4c` | 1.5 s, 60 PUTs a second, 24,000 MiB and a margin of 3 PUTs are back. A listing must pass 17,000 names | Stricter |
| `390411c9` a backup shows no change that was sent after it | The checker has one more rule, with a test | Stricter |
| `a55600a4` hold every head and the default time to the promise that a deletion can be undone | Every saved head is checked, and a refused purge excuses nothing | Stricter. The steward kept this rule in the merge `418cf275` |
| `2de2c2a0` (not marked) | The fault run has stewards, and those of the simulation restore backups and edit arrays | Stricter. Only a steward's change may get a 400, and its model judges each. The same seeds draw other runs |
| `c73cc562` a node that does not report has not released its namespace | The wait needs a report of no open namespace, and follows the indexing | As strict: only the staging changed |
| `1ef26fdd` greedy tests load their rows under a key | The fixture's resends have a key | As strict: the requests that are judged are the same |
| `39727b66`, `f099bcac`, and not marked: `3a53326c` | The fuzzer checks one more thing. Old strict forms stand beside three stories, and that of a takeover within 10 s must pass | Stricter. The existing stories keep their limits |
| `5d698301`, and not marked: `77528ad4` | A story moved into a function, and an expected failure was renamed | As strict. A new story covers the pause that the name leaves out |
| `dc6b6904` catch two planted bugs by staged stories | `joined-not-found` and `backup-omits-last-entry` leave the hunt | Each must still fail a test. **Looser** as a check of the seeds. The first took 2,350 seeds, but the second took 12, and no reason is given for it |
| `0fcbc74d`, `c72b660c`, `931a7556`, `86edc384`, `65ce854b` (not marked) | Planted bugs follow the code that moved. Those of backups, `old-roster` and `ack-on-either-key` are written anew | As strict: none is removed, and each drops the same rule |
| `0cf17fc1` (not marked) | The models gain the floor, an old roster and shared machines | Stricter: every old case is still run, and must end as before |
| `e7ae37e8`, `1fb4570f` (not marked) | Counted allocations rose, by 3.5% at most | **Looser**, on purpose: they are the costs of fixes. Only the figures changed |
| `8892cb7a` (not marked) | The benchmark's writes always carry a count | No check changed. Its load no longer has writes with neither header |
| `ef30c5b1` (`copies.rs`) | A copy is rewritten after 27.5 minutes, where it was 30 | As strict: the margin is the same, and [the time changed on purpose](bugs/copy_keeps_deleted_id.md) |
| `ef30c5b1` (`deletions.rs`, new) | A deletion that is dated in the future counts from now | **Looser**, and the old check was wrong: it asked for more than the promised time |
| `ef30c5b1` (`erasure.rs`, new) | The fault ends once the hold is deleted | **Looser**, and the old test was wrong: a hold's purge must wait for its copying. With the bug the hold is never deleted, so the test would still fail |
| `56d0f29b` (new) | A story waits six minutes before it undeletes | As strict about dates, which it is for. The old story was wrong to expect that during a gap in the receipts |
| `c38e7e0d` (not marked) | A split import must stop at a neighbour's `f16`, and is then given that type | **Looser**, on purpose: it rounds no vector unasked. `ef10e00b` gives the test a name that says so, and requires that the refused import made no namespace |
| `bc5b5f5d` (not marked, new) | A test of doubtful prefixes loses its assertion on those that are spared | Mended by `ef10e00b`, which asserts the new value |
| `428e8223` (not marked, new) | An expected failure about a follower's memory is removed, with its bug | Mended by `1518c423`, and stricter: the same story is back, and must pass |
| `acafafd6`, `d68375f7`, `fe5a5092` (not marked, new) | Three stories are staged anew | As strict or stricter |
| `a30f7c19` a 424's twin with no count (new) | With no sign of a proxy, such a twin had to get a 409. With no key that is now an expected failure, and with a key it must get a 200. Four cases are added: three behind a proxy, and a write that was applied before its 424 | **Looser**, on purpose, and the old test was not wrong: [part of the fix was undone](bugs/twin_refused_by_key_is_applied.md#what-failed). The 200 is right for a call that is made again, but is the open bug for a twin, and no expected failure has a key. The four cases are stricter |
| `a30f7c19` (making the call again) | That had to succeed with or without a key or a count. It is now checked only with a key and no count | **Looser** without need: nothing in this story repeats a count of 1 after its 424 |
| `e19f4ab3` a copy may be of a life that began and ended during its first attempt | The oracle looks for the source's first life during attempts, and not only before them | **Looser**, and the old oracle was wrong: a resend is promised its source as it was at its deletion. The merge `42a4202c` kept this, and dropped the narrower `195e4982` |
| `69863633` a deletion is promised only the time of the node that makes it | The workload and the steward require the shortest time of any node's settings | **Looser**, and the old oracle was wrong where settings differ. It is looser than needed there: a node with a longer time is held only to the shortest. Other runs are judged as before |
| `8af9d8f8` stage a planted bug that the floor now hides from most seeds | `probe-ignores-mirror` leaves the hunt | It must still fail a test, whose story removes the first key and puts the floor back. **Looser** as a check of the seeds, and the hunt was not wrong. How many seeds it now takes is not recorded |
| `3d622396` record the counted costs | A steady write makes 0.37 PUTs for 0.26, and 1.3 more messages. A first write has 13% more allocations and 8 messages. A cold query has 11% more allocations, a listing and one more GET | **Looser**, on purpose. The subject does not explain smaller rises: up to 2.1% in what searches read, and 0.9% in an idle second's bytes. Only the figures changed |
| `413c377b` the story of an unread log undeletes with no key (new) | The key and its resends are gone | As strict about rows and dates. **Looser** about availability, on purpose: a gap now stops a key with no count for a day |
| `2e3b06d1` a spread namespace must stay released | The wait of 31 s begins again if the namespace is opened, within the same 900 s | Stricter: the query now always meets a released namespace, which showed [a bug](bugs/idle_spread_namespace_searched_alone.md) |
| `9a71d88d` no peer makes the swap of sponsors that is to be held back | Peers' swaps of the roster are refused until the owner's is caught | As strict: the refusals end before the cut, and the limit and the checks are the same |
| `167d66e0`, `1c9473a8`, `ef10e00b`, and not marked: `1518c423` | They mend the rows above. A gap must also still hold a minute before the day is over | Stricter, but for the 429 in `followers.rs` |
| `1f8aae39` (not marked, new) | A story deletes its source outside the checked history, and requires a 200 | As strict. The old story was wrong, since that history lacked the write |
| `36df9633`, `c7fc53ad`, `f841e631`, `27db1929` (not marked) | They add tests, of which one is expected to fail | No existing check changed |

The check that a call which got a 424 can be made again, which `a30f7c19` dropped, has since been put back.

## Since `1bd9b7dc`

Someone who wrote none of these read each, up to `3a645bc3`, and ran none. No test was removed or renamed, and `scripts/test` is unchanged.

| Commit | What changed | Verdict |
|---|---|---|
| `98c51d6b` keep the strict form of the frozen routers' last write as an expected failure | The story moved into a function. A second form writes as soon as the router wakes | Stricter: the first form keeps its timing and its checks |
| `4672948a` a write beside a paused follower may get a 429 only from a full backlog | A 429 needs 40 unindexed rows just before the write | Stricter. It narrows the excuse left by `167d66e0`. The original allowed no 429, and is said to fail in 3 of 100 seeds with no follower paused |
| `d212bda5` a copy's head gets its exact refusal before the further restarts too | One more query must get a 500, or a 503 if the head's owner is too new for the roster | Stricter. The merge `bcefc9c1` carried it into the new file unchanged |
| `32c375e0` a call that got a 424 can be made again, whatever its headers | A new story, with and without a key or a count | Stricter. It puts back the check that `a30f7c19` dropped |
| `c73ecfe3` tell with sponsors the stories that had avoided them | Three stories are added, and one moved into a function | Stricter: without sponsors, that one has the same plan and steps |
| `e628a56c` a deletion is held to the time of its own node, where one owned it throughout | The workload and the steward require the owner's time, if the head's owner and epoch are the same before and after | Stricter, and it mends `69863633`. Otherwise they require the shortest time, as before. The allowance for clocks is the same |
| `664d21b6` let receipts expire before the release that must cost nothing | Receipts last 2 s in that story, where it was five minutes | Stricter: their plain marker had excused every request. Its limits are the same. The next story still purges on time beside receipts that outlast a release, and a new one forbids an opening before they expire |
| `16bb2fae` an ambush does not stop the operator as if it were a node | If a crash, stop or pause is drawn for a sender outside the fleet, its request fails instead | As strict, and the old harness was wrong: each of the three panicked on that address. No other run draws differently |
| `e8c20c1f` split four files by subject (not marked) | 30 tests moved to `key_limits.rs`, `other_clusters.rs` and `old_rosters.rs` | As strict: each is the same, letter for letter, with its attributes. Their helpers changed only in visibility, and all three modules are listed |
| `750836f0` refuse every page of a ranking in which a score is unknown (not marked) | An expected failure must pass, for four rankings, in one namespace and across them. Another test shares a helper | Stricter: it needs a 400, where any error or the right row would do. The other test has the same cases and statuses |
| `c4e71a54` let the bucket's time of day show that an `as_of` has come (not marked) | An expected failure must pass | Stricter: it needs a 200, where anything but a 400 would do |
| `f2de105b` count fewer deaths against a harmless request (not marked) | An expected failure must pass. A new one kills the router too | Stricter: the old story has the same steps |
| `2593720b` spare sweeps the visits for receipts, and note old versions before a write (not marked) | Two expected failures must pass, and the erasure must name old versions. A new one tells that story of Google's store | Stricter: the churn has the same load and deadline |
| `2593720b` (`planted.patch`) | `release-forgets-purge` follows the code, and so drops a reminder for receipts too | As strict: its staged story has no receipts left at the release. No bug is removed, and the patch still applies |
| `2dbcc2da`, `d3c8ded9`, `1ef2419b`, `546ed3a2` (not marked) | Three fixtures gain a field that is zero or none. A field of the simulated store is public, and two imports grow. The emulator can plant an object under a customer's key | As strict: no expected value changed, and without the new parameter the emulator acts as before |
| `1939ea11` leave a refused canary in place again (not marked) | The test that `546ed3a2` added is now an expected failure | **Looser**, on purpose, and the test was not wrong: [its fix was undone](bugs/old_canary_shuts_sound_namespace.md#what-failed). Its steps are the same, and only the wait for the namespace's return may fail. Only a new fix can mend it |
| `b48b54b6`, `47420521`, `cc515b99`, `463c9974`, `bae972f7`, `483274f6`, `731b8c3b`, `371dc4a8`, `c99b9abc`, `cf37ac70`, `160d5736`, `00e1df68`, `47251fa9` (not marked) | They add tests, of which some are expected to fail | No existing check changed |

Two checkers of promises, which are not in the repository, were adapted to run on `1bd9b7dc`. These rows have every difference from their originals.

| File | What changed | Verdict |
|---|---|---|
| `rig.py` the admin key | It is also given as `FRESHET_ADMIN_KEY` | As strict |
| `clients.py` repeated pins carry a key | They had no header. A pin that finds no connection is now dropped, where it was tried again until it was sent | **Looser**, slightly. The key follows the new 409, though no pin now lacks a header. The dropping is needless, and leaves fewer pins while nodes are down. To mend it, try again while nothing was sent |
| `judge.py` the 409 for a repeat | It passes for any resend with no header after an attempt in doubt. It had needed two failed nodes | **Looser** than needed: that 409 is only for a repeat that would undo something, and these clients each write their own cell. A node that refused every such resend would pass this check. To mend it, forbid the 409 where the cell is as the write would leave it, as the judge does for an SDK's 503. Stricter for a request with a header |
| `mixed_judge.py` a query by prefix leaves holds out | It must omit a copy that was made with `read_only` and never lifted. It may show or omit any other read-only copy or restore that was never written | The old judge is now wrong about holds, but this is **looser** than needed. A plain copy that was locked later, and a restore of a namespace that was merely read-only, had to be shown and are still promised that. Nor must it omit a hold that was inherited, restored or locked again, or a locked branch that was never written. To mend it, track [what a hold is](../docs/api/across-namespaces.md) for each version, and allow one answer |
| `mixed_clients.py` restores that match nothing | A refused `--rekey` is dropped, and "the backup does not hold" ends the retries | As strict: the judge still expects the new key, and that the name was absent during the backup. So either refusal fails if it is untrue |
| `mixed.py` imports, and the prefix of lost log copies | It imports from its own folder, and takes the prefix from the names in use | As strict: the prefix is still `m-` |

## Since `3a645bc3`

Someone who wrote none of these read each, up to `d6fe70e6`, and ran none. No merge has changes of its own. No test that `3a645bc3` had was removed or renamed.

| Commit | What changed | Verdict |
|---|---|---|
| `c0073efc` run the parts in real time after those that only compute | Real processes start once the simulation, planted bugs, model and lints have ended. The simulation's tests and their run with sponsors form a new part. No part is reniced | Every test and seed still runs, with the same flags, limits and sponsors. The scenarios with sponsors get more threads, and are skipped if that part has already failed. But it is **looser** in effect, and the old order was not wrong. Its load stalled nodes as no test does on purpose, and [found a bug](bugs/wide_rows_outlast_their_job.md) that shows only on a busy machine. To mend it, also run those parts under load, outside CI |
| `0ee83bda` expect a replaced node to be held against a harmless resend | A test that passed is now an expected failure | **Looser**, on purpose, and the test was not wrong: [its fix was undone](bugs/late_resend_kills_third.md#fix), since it caused a worse bug. Its steps are the same, and only its last check may fail. Only a new fix can mend it |
| `132c4b47` wait for the 424 before deleting under a failing version | The one deletion follows the first 424, where it followed the warning | Stricter for the 424, but **looser** in timing: no deletion is sent between the warning and the 424. The old test asked too much, since a 503 is allowed there. To mend it, also delete from the warning on, with a key and resends |
| `5028ff67` give the deletions of large backlogs a key, and resend them | Three deletions carry a key, and are sent once more | The old test was wrong: a resend with no header rightly got a 404. Stricter for the resend, with the same limits on memory. Slightly **looser** too, since none of the three now deletes without a key. To mend it, leave one without, and allow a 404 only after an attempt in doubt |
| `c499441a` notice a source's first life between a copy's attempts too | The oracle also looks for that life during the pauses | **Looser**, slightly, and the old oracle was wrong, as for `e19f4ab3`: an abandoned attempt can still copy a life that begins and ends in a pause. The excuse also holds if every earlier attempt was refused, which is more than needed. The commit names no seed |
| `9be16450` pause the owner only once its namespace is at home | Two tests first wait until the preferred node owns the namespace | As strict in its checks, and it needs the return home too. By reading, the old test was wrong: it could pause a node that had just handed over, and then require a probe. A stall after the new wait can still do that |
| `dc385ed4` take out two new tests whose staging never worked (not marked) | Two failing tests that `bd8e70f5` had added are removed | **Looser** for a time. One never reached its check. The other was right, and had met [a real bug](bugs/purge_status_ends_in_404.md). `6ee7fe95` and `9efac7c9` replace them. The restart now has one node, where it had several, but its late upload really lands |
| `b6372151` a killed restore's purge ends with a date, not a 404 | The story needs `purged_at`, within the same two minutes | Stricter, and the old test was wrong: `9efac7c9` had taken that bug for the rule |
| `e1f75b20` notice a key's version that fails slowly (not marked) | Two tests share their staging. Another gains a case | As strict, and stricter for the case. In one, the store has its usual latency during the revocation, where it had 2-10 ms |
| `3ac1ec6d`, `90efbc8f` (not marked) | Two expected failures must pass. The simulated store can fail or hang an object's reads | Stricter: the steps are the same. The store draws no dice for this unless a story asks for it |
| `d4b2cdf2` (`planted.patch`) | `copy-each-row` follows the code | As strict: it makes the same copy. No bug is removed, and the patch still applies |
| `618b8672` (`caught.toml`) | 52 seeds are refreshed | As strict: the bugs are the same, and these seeds are only tried first |
| `f3b0ea06`, `abf74411` (not marked) | Scenarios moved to `backup_purges.rs` and `acquittals.rs` | As strict: only imports and visibility changed, and both modules are listed |
| `d38411db`, `9da879a5`, `bd8e70f5`, `9efac7c9`, `2068d94e`, `6ee7fe95`, `91438ce5`, `dc4fc969`, `e4909c81`, `a320d32f`, `7854afc6`, `c5e60fb1` (not marked) | They add tests, of which some are expected to fail, and one Parquet file. Two helpers are more visible | No existing check changed |

Another read the later ones, up to `0050471a`.

| Commit | What changed | Verdict |
|---|---|---|
| `233436d7` run the parts in real time beside those that compute again | It undoes `c0073efc` | Stricter. `scripts/test` is just as it was at `80f4a816` |
| `94407f45` keep one deletion without a key, and excuse a copy only after an attempt in doubt | One deletion has no key again. It may get a 404 only after a 503, and the namespace must then be gone. The oracle watches a pause only after an attempt in doubt | Stricter for the oracle. As strict for the deletion: it gives up the keyed resend, which two other tests still check. Both are the mends that were asked for |
| `16d4c112` delete from the warning on, and require answers under a failing version | The deletion follows the warning, with a key and resends. Slow failures must end in a 424. Throttled queries must succeed within three tries | Stricter, except that the deletion may take several tries, and its test no longer waits for a 424. Only the check of throttled queries outlived `4f40190a` |
| `4f40190a` undo two fixes to keys (not marked): failing versions | The deletion on real processes and four stories become expected failures. Two of those are split from halves that still pass. Slow failures need no 424. The deletion under reads that hang must now pass | **Looser**, on purpose, and the tests were not wrong: [their fix was undone](bugs/failing_key_version_is_missed.md#what-failed). `customer_keys.rs` is as it was at `80f4a816`. The stories keep their steps, but stop at the known failure, so their later checks do not run. The deletion under reads that hang passes while the hang goes unnoticed. No test holds the harms for which the fix was undone |
| `4f40190a` (not marked): tenants' prefixes | The renaming of a reader is an expected failure again. Four tests are removed, one is renamed and four are added | **Looser**. [That fix was undone too](bugs/renamed_desk_shuts_out_new_tenants.md), and the first test is as it was at `80f4a816`. Two removed tests only varied that bug. The third was the only one of `freshet key` refusing a further reader, which is still open. By reading, the fourth would still pass, and it checked that an heir that no node saw in force can pass the prefix on. To mend it, bring both back, the third as an expected failure |
| `4f40190a` (not marked): tenants' prefixes | The renaming of a reader is an expected failure again. Four tests are removed, one is renamed and four are added | **Looser**. [That fix was undone too](bugs/renamed_desk_shuts_out_new_tenants.md#why-it-was-not-fixed-at-first), and the first test is as it was at `80f4a816`. Two removed tests only varied that bug. The third was the only one of `freshet key` refusing a further reader, which is still open. By reading, the fourth would still pass, and it checked that an heir that no node saw in force can pass the prefix on. To mend it, bring both back, the third as an expected failure |
| `2ffd614b`, `dcf466f3` (not marked) | They add tests, and one Parquet file with its recipe | No existing check changed |
| `89c7be3e`, `0050471a` (not marked) | Lists of promises and bugs, and the changelog | No test changed, and no promise was reworded |
| `0ee83bda` | The story of a replaced node and a harmless resend is an expected failure | **Looser**, on purpose, as judged above. It is the only test that passed and is now expected to fail |
| `5028ff67`, `94407f45` | Of three deletions of large backlogs, two have a key and are resent. The third may get a 404 after a 503 | Slightly **looser**, and the old tests were wrong. The two that resend a write afterwards no longer delete without a key. Stricter for the resends, and for the check that the third is gone |
| `c499441a`, `94407f45` | The oracle looks for a source's first life in the pauses after an attempt in doubt | Slightly **looser**, and the old oracle was wrong. The excuse no longer holds if every earlier attempt was refused. The commit names seed 1799528319400 |
| `9be16450` | Two tests wait until the namespace is at home | As strict |

Two of the deleted tests of keys have since been put back. Three new tests of backups became expected failures when their fixes were undone, with the same steps. Nobody else has read that.

## Since `09e5dc34`

A language model that wrote none of these read each, up to `fe7e3798`, and built and ran nothing. There are no merges.
It compared the names of all tests before and after, and the unit tests inside source files. *Withdrawn* means looser because the decision named gave that promise up.
The authors' own lists are [marks](retired-tests/marks.md) and [outages](retired-tests/outage.md).

### Looser without need

| Commit | What changed | Verdict |
|---|---|---|
| `394b00ef` a write no longer waits for its floor: `lose_an_entry_amid_a_takeover` | Its two tests no longer run with sponsors | **Looser** than needed. Only the answered first query had to go. That no acknowledged write is silently lost is still promised with sponsors, and in no story of `damage/marks.rs` does an evicted owner run on |
| `99d9ccc6` warm queries are no longer refused: `in_an_outage_no_read_waits_for_a_deletion_that_was_under_way_when_it_began` | With sponsors, any of nine reads may get a 200 or a 404. One further read, at the owner, is judged | **Looser** than needed. A purge's status needs the bucket, and `5a1fb2b7` refuses it again, so L10 still promises its 503. No answer through the other two nodes is judged |
| `fe7e3798` a full restart under a limit now recovers in time | An expected failure must pass. In all three tests of `recover`, a refusal at any time in the 50 s shows that the limit was met | Stricter for the restart. Slightly **looser** for the other two, which needed a refusal by 5 s after the fault. The bound of 1.2 still ends there, before the restart's takeovers, so it does not see them |

All three were then mended as the reader proposed, but for one new bound: that the restart's later requests, too, are at most 1.2 times those served. That is not checked.

### Looser for a reason that decisions 1 to 5 do not name

| Commit | What changed | Verdict |
|---|---|---|
| `a19fd16d` expect an int to widen, an object to be kept and a longer id to be taken | Refusals of `int` to `float`, of objects and of ids over 64 bytes give way to refusals that remain. The fuzzer follows a widened attribute. Two imports fail for another reason | **Looser,** as the planned feature needs, and as strict about what is still refused. It narrows W14. The old refusals are still tested while `format-8` is off |
| `c9094627` two refusals of older SDKs are limits | Two expected failures now assert the refusal, and that nothing changed | No passing check is lost, and the scenario now also checks the rows. But it narrows W11, and both bugs are of class C, which decision 9 does not cover. It follows from decision 1's keeping the retry counts. The Python test has not been run |
| `23abb480` `embed`, `Embed` and reranking are no longer refused | Four rows that expected "not supported" go, and `embed` leaves `NOT_BUILT` | As strict: they are built, and `wire/models.rs` has their refusals |

### Withdrawn

| Commit | What changed | Verdict |
|---|---|---|
| `394b00ef` (`commits.rs`) | A write's PUTs are kept out for 1 s before the switch to a copy, where it was 300 ms | Withdrawn, by decision 4, and no further than needed: the code checks again from exactly 1 s |
| `394b00ef` (`damage/acknowledgments.rs`) | With sponsors, a damaged floor is written anew within 1.5 s. `a_follower_shows_no_entry_that_only_the_floor_mentions` runs only without them | Withdrawn, by decision 4. The second now runs without sponsors, where it had been left out. No story has a follower probe while a sponsored write waits for a late floor |
| `394b00ef` (`absences.rs`, `other_stores.rs`) | Three expected failures about copies of the bucket go. A follower's becomes a passing test with sponsors, and goes without them | Withdrawn, by decisions 5 and 9. All are of class B, and none passed |
| `99d9ccc6` (`failover.rs`, `status_command.rs`, `moves.rs`, `spreading.rs`) | Four tests of refusals in an outage run without sponsors, or on a name that is not open | Withdrawn, by decision 3. Their times are the same, and answers are now required with sponsors |
| `99d9ccc6` (`freshness/tests.rs`) | An idle node keeps its sponsors | Withdrawn, by decision 3 |
| `c6c96c4e` an owner that may be stale has to lose its peers too | The same 503, under a wider cut | Withdrawn, by decision 3 |
| `1718c438`, `f5e19c96` (the seeds) | Processes that presume death say so, and no longer stand for any wrong evidence | Withdrawn, by decision 3. `Secede` fences a live owner where that must still be harmless |

### As strict, or stricter

| Commit | What changed | Verdict |
|---|---|---|
| `394b00ef` (`commits.rs`, `cold_opens.rs`, `scripts/test`) | Writes have one round trip less, and fewer swaps of the floor. The lag of 0 must pass. Two more tests run without sponsors | Stricter |
| `394b00ef` (`cheap_openings.rs`) | Three writes 1.5 s apart, where two came together | As strict: it still needs the same owner in epoch 2 |
| `d1729545`, `c9094627` | The queue under a low limit, and a purge's second resend, must pass | Stricter, with the same bounds |
| `0ba1991c` bound the roster's reads by the schedule | About 24 reads in a second, and up to 60 more only for queries that were late. It was 80 | Stricter |
| `7c3bd9a9` end the loss of large packets before the last read | The fault ends after the story's own check. Another test draws no tickets | As strict about evictions. The old test was wrong: no forwarded reply could arrive for its last read |
| `96d71f2a`, `99d9ccc6` (`monitoring.rs`) | A pause provokes the hedge. One more metric must move, and one more alert fires in `alerts.test.yml` | Stricter |
| `1718c438` (the seeds) | Clocks stand still in half of the plans that allow it. There is a new fault and a new theme | The mend that was asked for. Half as many runs freeze a clock, so the planted bugs that need one must be run again |
| `68f93849`, `fc2d70be` (the seeds) | The new demand for answers in an outage leaves out absent and uncached namespaces, after four seeds failed | Stricter than `09e5dc34`, which had no such demand. Decision 3 excepts uncached data, and the manual now excepts a creation. A run in which no node serves the namespace 2 s into the outage is skipped too, so only the stories would notice one that was wrongly closed at once |
| `57311cea`, `9b229edd`, `58236532`, `68b2ad06` (the seeds, partly not marked) | New faults, queries, guards and embedding. The reader of stored versions ignores negative integers | Stricter. Stamps and scores are never negative, and the reference judges the new 409. The 2,400 fixed seeds have neither embedding nor JSON |
| `3070a64b` (the seeds, not marked) | Approximate queries with an odd limit give a `cluster_share` | As strict in each answer. Plain `ANN` is now asked half as often, and never for one row |
| `19903c63` (the fault run) | One round in eight cuts half of the processes off the bucket, in place of one to three single faults | Stricter about staleness. Its searches in an outage are only counted: **it passes if none is answered** |
| `90cdffbc` turn a packed answer into a refusal too | The test's wire follows the new form | As strict. The refusal would otherwise not be staged |
| `d9d6dbb1` give the turnover the room for blocks that it had | 3.25 MiB, where it was 4 | As strict: that is thirteen sixteenths, which is what blocks had |
| `317ac5e5` (not marked) | A unit test gives its two digests to two requests. The emulator checks a CRC, and the benchmark sends one | As strict. The fault run still sends an MD5, so only one test damages a PUT under a CRC |
| `320db13f` record what a write now costs | Five cases of writes. A first write has 3 GETs for 2, and 493 allocations for 442. Steady writes have a third more GETs and a third fewer PUTs | Slightly **looser** in GETs, for the reading back that lets the lag of 0 pass. Stricter in PUTs. The queries' costs were not recorded again after `fd22e2e9` |
| `57ab6f44` tell the story of a stuck indexer within the time that its upload is held | A new test was retimed after it failed | The first form was wrong, since a held upload times out. The reader found no record that it fails without its fix |
| `f5e19c96`, `fd22e2e9`, `e03cef36`, `57311cea`, `7696344a`, `2bfbb26b`, `603dca81` (planted bugs) | Eight patches follow the code, and 11 bugs are added | As strict by reading: none is removed, and all pass `git apply -C1 --check`. But `caught.toml` is from before the seeds changed, and the authors did not run `scripts/plant-bugs`. `claim-ignores-mark` and `probe-asks-no-sponsor` have never been seen to fail their stories |
| `adb8af27`, `bd051125` (the models) | `outage.pml` and `marks.pml` are added. A comment changes in `evidence.pml` | Stricter. No model has both, though the design asks for decisions 2 to 4 to be checked together |
| Other commits (not marked) | Fixtures gain a field or an argument, helpers are more visible, and CI gains the part `inference` | No existing check changed |

### The promises

| Rows of `testing/promises.md` | Verdict |
|---|---|
| W32, W33, S26, T10 | Stricter |
| L10, L19 | Withdrawn in part, by decision 3 |
| S12, S13 | Withdrawn in part, by decision 4, for just the two cases that it gives back |
| Q27 | Narrowed to queries without a `cluster_share`, by decision 6. No test of it changed |
| W11, W14 | **Narrowed** with no decision that names them, as above. W11 lacks the mark *Changed on purpose* |
| W26 | Stricter about the loss of a node. An address now begins a change for 75 s, where the code allowed four minutes. No existing test changed for that |
| B2, B10 | **Out of date.** They still list `no_write_is_acknowledged_on_a_copy_that_is_exactly_current` and `a_node_that_wakes_on_a_copy_and_reaches_no_peer_answers_no_query_from_it` as expected to fail, and both are deleted. To mend it, link to the two limits instead |
| L4 | A test is renamed |
| WM1-6, M1-8, F29, L51, L52, K60, K61 | New, and every test that they name exists |

### New tests

None of the 145 tests with a new name asserts nothing. Seven have no assertion of their own, and their helpers have them. Most of the rest were only searched for an assertion.
Two are ignored for their need of `unshare`, and `scripts/test` runs those too.

### After that reading

Another model read these, and ran nothing.

| Commit | What changed | Verdict |
|---|---|---|
| `a9f7af7c` let each member have all its sponsors | Four membership tests wait for that before they note the roster's version | As strict about evictions. The old tests were wrong: a member may add a sponsor just as they noted it. Slightly **looser** in coverage, since none of their faults now begins while a member lacks a sponsor |
| `850f1dfa` restore three | The three mends above | Stricter |
| `850f1dfa` expect a full restart to be slow again | An expected failure, with the same limit | **Looser,** and the test was right: the system missed its limit, and the bug is open again. At the reader's request it now runs all its seeds, and fails beyond 25 s |
| `45fc0c1b` record what queries now cost | The same tolerance | **Looser** in allocations: up to 3.7% more bytes for most queries, and 31 more allocations for a cold one. Two a query are put down to tiles, and the rest is not explained. Stricter for forwarded queries and those from the disk |
| `552d1ebc`, `44b1d3b4`, `e1f254e1` | New cases for trailers, paths, tokens and `serve` | Stricter. The test of a full drive does not wait for the room to come back |

The planted bugs were hunted again, and the seeds caught all 95. `join-roll-call-under-way` now takes 1,231 seeds, where it took 33.

## Since `4c186784`

A language model that wrote none of these read each, up to `b5b110d2`, and built and ran nothing.
It read the diffs, the merges and the unit tests inside source files, and compared the names of all tests before and after. Five names are gone, and all five are accounted for below.

### Looser without need

| Commit | What changed | Verdict |
|---|---|---|
| `6879b356` (not marked): `a_load_that_swings_or_comes_in_bursts_changes_nothing` | A load swings between 5 and 3.5 cores, where it fell to 3. It may cause no change, where it could cause one | **Looser**, and the old test was right. By arithmetic the old swing now goes between 14 and 12 replicas every 50 s, and F4 promises no flapping. A headroom of 2 would pass it |
| `6879b356` (not marked): `a_follower_goes_when_its_owner_stops_asking_or_the_caches_overflow` | Two tests replace it, of renewals and of who makes way | Stricter about who makes way. **Looser** about expiry: that a follower is kept for 9 s without a renewal, and not for 10, is still the rule and has lost its check |
| `6c8555ef` let a node that starts read the head of a released namespace | In 500 s the head may be read six times, where nothing could be asked for | **Looser** than needed. A node now takes stock when it starts, but only of its own names. The bound would also pass a read every 90 s for ever |
| `c2d1e8aa` cut a new test to what its fleet can do | `no_poll_is_answered_before_rows_get_stamps` no longer turns `format-8` on | **Looser** than needed. Only its set-up was wrong, and the seeds have one that works. The manual says that older rows have no stamp, and no test now polls across an upgrade |
| `5cd5ebaf` (not marked): the new test of a lost holder's standby copies | It no longer checks who reads the segments in the 20 s after the loss | **Looser**, with no reason given. Only the first query is held to reading nothing from the bucket |

### Looser because the mechanism is gone, or the test was wrong

| Commit | What changed | Verdict |
|---|---|---|
| `6879b356` (not marked): the other tests of `demand.rs` | The counts of replicas are those of `n + √n`. The tests of a swamped owner, of the spare replica and of the slow trial of one fewer are deleted. Two cases of useless growth go, and one comes | Their rules and inputs are gone. The counts are still exact, the test of a spike has the swamped owner's counts, and a new test shows that any one replica can be lost. A burst need now last only a quarter of a second to add replicas, where it took 1.5 s, and the test's bursts are one sample long |
| `6879b356` (not marked): the tests of room, now in `room.rs` | A busy node may accept a follower for load, if it has little work or less than the present replicas | Follows from the new rule. Every old case is kept, and most now name the reason for a refusal, which is stricter |
| `bba5309a`, `d53e73d4` | Sparse vectors, multi-vectors and `nori` are no longer refused as not built. Other bad requests take their places | As strict. The OpenAPI test loses its one exception, which is stricter |
| `068451b6`, `eef9f1db` kill a test's restore once its upload has been seen | It was killed after ten seconds, which some seeds need for its listings alone | As strict about purges. The old tests were wrong: they could kill it before there was an upload. It is still killed with the upload outstanding, and fails the test if it ends |
| `dc27dd3d`, `a6626767`, `6d8fab6c`, `6399a2ea`, `5cd5ebaf` (only the first is marked) | Tests that are new since `4c186784` get a larger body, steadier writes, larger batches, more deletions, or a wait for a hedged PUT. A bill is compared with that of the same write | As strict, but that `6399a2ea` probes the end of the notes' day at 60 s from it, where it was 1 s. That is slightly **looser**: the probe's own reads take time |

### As strict, or stricter

| Commit | What changed | Verdict |
|---|---|---|
| `5cec7a1a` lose entries without sponsors too (just before `4c186784`) | `a_running_cluster_notices_two_lost_entries_though_the_floor_has_gone_back` runs with three sponsors and with none, since their marks hid its planted bug | Stricter. The seed, the steps and the 500 are the same, and both old cases remain |
| `3926e96f` | A write to a new or idle namespace takes two round trips, and a deletion four. The test is renamed | Stricter: they were three and five, and are still exact |
| `80bed23b`, `ee3c6f63` | Three expected failures, of the throttle and of a full restart, must pass | Stricter, with the same bounds and seeds |
| `1ccb2299` | Followers that share a load are chosen first, by their cost | As strict: exact actions for the new rule, with two more cases |
| `83efb09b` | The test of the alerts' metrics skips `freshet_backup_` | As strict. The one such series is new, and `backup_following.rs` demands that it is above 0 |
| `70be041f` | CI has Python's SDK 3.5.1 for 3.1.0, and TypeScript's 2.17.1 for 2.8.0 | As strict. The two older versions are no longer tested, and 1.21.0 still is |
| `abd23f06`, `bbb551a0`, `0e09c903` (the seeds) | From seed 1,000,000, two in seven have bulk loads, and one in three a poller. Some backups follow the cluster, and are held to the time that they claim | Stricter on the whole. In seeds with loads the other actions are a third rarer, and the excuse for a resent copy of a deleted source applies, since a load can replace it. Fixed seeds from 10^18 tell other stories than before |
| `6ca6aef8`, `9672ba08` (the seeds) | Three new kinds of query, with exact answers. The reader of a row's versions steps over an array, where it stopped | Stricter. Sorted queries and queries by a subquery are drawn up to half as often, and hybrid ones a third less |
| `5cd5ebaf` (the seeds) | Spread namespaces get standby copies of segments of any size | Stricter for the copies. A part without one is still met where the drives lack room |
| `d6bcb523` | The simulation can limit a core and slow a disk | As strict: both are off unless a story asks, and the dice are drawn as before |
| Seven planted patches | They follow the code, and `load-ignores-writes` is added | As strict by reading: no bug is removed, and all pass `git apply -C1 --check`. `caught.toml` is from before the seeds changed |
| `model/check` | `guess.pml` is added, with its bugs and witnesses | Stricter |
| The benchmark | `bulk-load` now loads past the log, and its old workload is `bulk-writes` | No check changed. Figures under the old name do not compare |
| Other commits | Fixtures gain a field, and helpers are more visible. The tests of `self_check.rs` gain two empty fields. Those of the bucket's rate and of the fold policy are only added to, but for the expected failures above | No existing check changed. No counted cost was recorded again |

### After that reading

The same model read these, up to `8a88d2aa`, and ran nothing.

| Commit | What changed | Verdict |
|---|---|---|
| `ab060ddb` | The swing falls to 3 cores again, with a headroom of 2. A follower's expiry and a poll across an upgrade are tested. A released namespace costs no request from a minute after the start. The poller counts loads as changes | Stricter. Four of the five above are restored, though that first minute now has no bound. The test of standby copies is **not restored** |
| `26dd11c6` | `a_hot_set_that_moves_is_relieved_within_three_seconds` is an expected failure, and must hold from 5 s | **Looser**, and the test was right: [the bug is open](bugs/hot_set_is_relieved_late.md). Also looser than needed, since it panics inside its loop. No check that nodes stay ready is reached, nor the move itself if the first hot set is late |
| `8abb5555`: `requests_are_held_through_a_short_outage_and_refused_at_once_in_a_long_one` | A second passes between its outages, and 300 ms before its last write | The old test was wrong: it could send that write before the owner had had 3 s of silence. Slightly **looser** than needed, since it may now be sent 0.3 s after the 3 s that L10 promises |
| `8abb5555`: the other four | A count of requests begins once the writes' note is closed. A helper reads any list of features. A story follows its namespace if that has moved. Nodes with standbys have 28 KiB for 24 | As strict. Only set-ups changed, and the warm queries may still make no request |
| `8a88d2aa` | After the upgrade an older build can read none of the nine tenants, where it could read six | Follows from the stamp in every write. The count is still exact, none may be called damaged, and the restored namespace must be sound |
| `a2503590` (not marked) | A restarted following backup may look at idle namespaces in its first 15 s. An erased namespace must come back | **Looser** about the start, whose behaviour was the bug, and stricter about erasure |
| `8c1effec` record the counted costs | The same tolerance | **Looser**: a first write has 5 PUTs for 4 and 9% more allocations, and an idle cluster sends 12% more bytes and allocates 16% more. A cold query's 12% more allocations are not explained. Stricter in rows reranked, and in the bucket's bytes for steady writes |
| `d3899ff0`, `2477525f`, `e909b59f`, `f8fa85a8` | A test loses the staged part that its load uses. New cases of loads and examples, another feature that is not built, and lints | As strict, or stricter |

The three tests that were looser than needed were then tightened, and nobody has read that. The hot set's runs to its end before it fails as expected, and
the write in an outage is sent at 3 s. The lost holder's 200 queries are back. Its old check, of one reader for each segment, no longer holds, since two nodes
may now copy one. So each node may read a segment twice, once for each part.

Nor has anybody read this one. `warm_queries_on_followers_make_no_bucket_request_unless_they_probe` failed once at a load of 120, with three reads of the floor for
one probe. It allowed one hedge for each read, and the bucket's client sends up to two, so it now allows two. That those were hedges was inferred, not traced.
With no probe it still allows no read.

A second model then read those four, and the unit test that now catches `publish-overtaken-fold`.

| Test | Verdict |
|---|---|
| The hot set's, and the lost holder's | Tighter than they were. The lost holder's bound is a flat two reads |
| `requests_are_held_through_a_short_outage_and_refused_at_once_in_a_long_one` | Its timing is **looser** than at first, and the old test was wrong |
| `warm_queries_on_followers_make_no_bucket_request_unless_they_probe` | **Looser.** The old bound was wrong, but a third read that is no hedge would pass. So each read beyond a probe's own must now be one that a node counted as a resend |
| `publish-overtaken-fold` | **Looser** from end to end, since no seed catches it |

A model that made none of them read the changes from `02939273` to `615aea4c`. It ran none of the tests.

| Commit | What changed | Verdict |
|---|---|---|
| `a5194511` | In `warm_queries_on_followers_make_no_bucket_request_unless_they_probe`, each read beyond a probe's own must be matched by a counted resend | Stricter, since the three old bounds stay. But a resend of any kind will do, even of a pulse's PUT, and probes from before the queries still count. The helper now adds up a metric's lines, and its other callers match only one |
| `615aea4c` | The checker of purges takes the reading of a record with the most cells, and not the one that begins last | As strict. The old one was wrong: the bytes `02 00` begin both the id 0 and a cell of attribute 2. A wrong reading, or none, still counts as an old version. A tie goes as before. No unit test keeps those bytes |
| `cd6be11a`: the six tests | They delete the outlines before the deletion | As strict, with the same assertions. They were right until outlines closed the gap, and now cover only a log that lacks them. New stories cover one that has them, but none deleted before the node had noticed the revocation, [which failed](testers-of-scores-and-outlines.md#finds) |
| `cd6be11a`: every object is under the key | An outline of under 500 bytes may be outside it | **Looser**, as the design needs. But that is room for ids, and this check does not look for them |
| `24644ff0` (not marked) | The story of a resting namespace kills all three nodes, where it killed the owner, and the backup runs on the indexer | The old test was wrong: it held a surviving node's sweep against the backup. **Looser** than needed, since no following backup now meets a loss with survivors and a takeover. Requests name their sender, so it could kill one node and judge only the backup's |
| `7e64b626` | The archive is slow to store images, and the writes are 300 ms apart | Stricter, by its author's run without the fix. It does not assert that a race was lost |
| `a6ac3f1c` (not marked) | A test of offered work has 48 ms of searching and 5,000 reads, for 98 ms of searching | Stricter: the same figures must come out, so the reads must count |
| `b4648c73` | Stories move to another file | As strict. Only imports and visibility differ |
| `358d0c02`, `dc9e37d4`, `d31b82a7`, `4d427b35` | Tests give new fields, or call through a new `Reader` | As strict. No assertion changes |
| `51c64c1c`, and a third planted patch | Their context follows the code | As strict. The planted lines are the same |
| The simulation's links to peers, `mirror.pml`, the check of structure, and the benchmarks | A limit that is off by default, one more planted bug, files passed over among crates, threads and digits | As strict, or stricter |

The other changes only add tests, or mend links and names.

Another model that made none of them read the changes from `615aea4c` to `5f3f0bf1`. It ran none of the repository's tests.

| Commit | What changed | Verdict |
|---|---|---|
| `c8cacca4` | The story of a resting namespace runs twice: with all nodes killed, and with only the owner. It judges only the backup's requests | Stricter than `24644ff0`. The case of all nodes is the same, and the unnoted write must again be found after a takeover. But with survivors, any change to the notes that name the namespace excuses every listing of it, even an earlier one. That half is still **looser** than at first, and nothing shows that it is ever judged |
| `6ca4f713` | Both commits of a load carry the same idempotency key | Stricter: the statuses and rows are the same, and the 403 may not become that key's answer. The test no longer sends a forbidden commit without a key, which the same line refuses |
| `441a7138` (`caught.toml`) | 50 seeds are refreshed | As strict: the 94 bugs are the same, and these seeds are only tried first |
| `e15b651c`, `d15bed11`, `13038a71` | Two new tests, and a check of `-0` at a path after a test's old ones | Stricter. No old line changed |
| `3287dfa6` | The list of promises gains F32, a clause each in W26 and CK7, and eight tests | Stricter. The tests exist, and CK7's exception limits only its new clause. The manual has a second exception, for a write that an earlier release left unindexed |
| The [mixed checker's](promises-with-outlines.md#how-the-checkers-were-adapted) model | It takes the declaration `int` for a `float` only if that has widened | Stricter than taking it for any `float`, which was wrong by [the manual](../docs/api/writing.md). Each case still has one allowed outcome. A copy counts as widened if any version of its source with the same rows and schema was, which is slightly **looser** than asking the version copied |

That rule was also tried with `curl` on `5f3f0bf1`. The declaration got a 200 for a widened attribute and its copy, and a 400 for a `float` that was new, or dropped and added again.
One case differs. If an attribute's first write has `1` and then `0.5`, the manual and the model have it widen, but a later `int` gets a 400. The checker sends no such write.

Another model that made none of them read the changes from `dae61b6f` to `a0cdd48d`. It ran none of the tests.

| Commit | What changed | Verdict |
|---|---|---|
| `2f4c5d44`: the upgrade | Its newest feature is `format-9`. The load writes a `datetime`, but only once that is on | The behaviour has changed, but this is **looser**. Before, the load wrote what the feature changes all along, so the rollback tested the gate. Now no row reaches that gate while it is shut, though R3 names this test. A story checks only that times are cut until then. To restore it, write one `datetime` and some East Asian text from the start, and a second `datetime` afterwards |
| `2f4c5d44`: stored buckets | They turn on `format-9`, and three releases must open | Stricter |
| `5632428d` (not marked) | `the_filter_is_joined_to_each_query_and_subquery_however_it_is_spelled` is deleted with the code that it tested | The behaviour has changed: the binder now applies the filter. But this is **looser**. No test of tokens now sends an escaped key, a repeated `filters`, a subquery within a subquery, or 9,999 levels. Sending those bodies with a token would restore it. K60 still names the test |
| `f999a5f9` | The tests of redirects name a library, and those of copies have the proxy's id. Curl's repeat must now be written | **Looser** than the tests that it changes, by decision, and it says so. Those were new since `dae61b6f`. A held repeat from curl or an unknown client, or an older SDK's copy with only a cookie, may again undo a delete. The tests now demand that, and the manual says it. The two expected failures of those bugs stay. Only the guards would restore it |
| `ab4ab690`, `bf058a3d` | A live client behind a proxy may follow one redirect, and then may not | As strict. The first was looser, and the second undoes it to the byte |
| `3d39f87d` | The notes' tests use a cursor where a backup used a reader | The behaviour has changed. As strict for polls, and slightly **looser** for backups. The markers may come in a second step, 15 s later. Three tests of the reader that a backup used now test only polls: the exact end of a cover, notes that cannot tell, and the pages of reminders. Running them on a cursor too would restore it. New tests and seeds cover the cursor's lost notes and silent nodes |
| `7d6eeb40`: values | Three tests expect every digit, and the test of cut times declares `ms` | The behaviour has changed. Stricter, and as strict |
| `7d6eeb40`: imports | Four refusals of a fine time give way to three in `times.rs` | Slightly **looser**. All three are NDJSON, in row 1. No test now refuses a fine time from CSV or Parquet, or in a later row, or passes `.456000` on the way. The check is shared, so the risk is small. Importing the four old files into an attribute that cuts would restore it |
| `582f39e3` | Only one namespace's entries are refused, and only at the successor | The old means relied on a bug. As strict: the same giving up within 200 s, and the same read. Another story still refuses every node's entries |
| `d08df627` | The simulated client does not parse a 202 that has a `Location` | The behaviour has changed. As strict, since a new story demands that this body is no JSON |
| `55d82773` | A bool, and not a fraction, clashes with a sorted `int` | The behaviour has changed. As strict. The stories of unions compare a widened number with one namespace's answer |
| `010d51ad` | A first import of a duration declares it | The behaviour has changed. Stricter: the second refusal is the same, and one is new |
| `6f4391d6` | A lost digest has a list of its own | The behaviour has changed. Stricter: no past may be called lost |
| `56593440` | A tight node declines a last resort that has a tail | The old test was wrong. As strict, and a new one has the case with no tail |
| `79a8e88e` | A delete for `U.S.` may not rely on `U. S. v. Nixon` | The behaviour has changed. As strict: the case has one outcome, now the safer one |
| `f27cb3f9`, `9f20db4a` (not marked) | A 409 has no digit, and a resent copy ends with a 200 | Stricter |
| `f2fc28da` (`counts.toml`) | 47 counts are recorded again, all but two of them higher | **Looser**. Three rose by more than the 3% allowed. An idle second writes 22% and 26% more bytes, which a pulse's new field explains. A query at a pinned follower allocates 3.7% more, which nobody has traced. The others moved by about 3% or less |
| `120ea78c` (not marked) | In the story of a repaired namespace, the backup is kept from that name, and then has 120 s where it had 60 | The test was new. Stricter after a restart, but **looser** without one: the limit is doubled with no reason given, and no run has a backup that is not held. A run that is not held, with 60 s, would restore it |
| `96daa073` (not marked) | The story of a purge and a copy is rewritten, in a commit about tokens | The test was new. Its setup is sharper, since neither a merge nor a purge of the branch can do the work. But it is **looser**: one seed for eight, about 50 minutes for 30, and no restart or check of the history at its end. Using `tell` and the old limit would restore it |
| `a0724cb0`, `fc97beb8` (not marked) | The counting of a query is judged by the next one's `Retry-After` | The test was new, and wrong: it passed without the fix. Stricter now. But any reply without that header passes, even a 500, and so does a charge that is too small |
| `a3accc40` (not marked) | A story of an open namespace ends before the daily visit | The test was new, and wrong, since that visit lists the namespace. The assertions are the same, over 34 s where it was 45 |
| `e0e30572` (not marked) | The test of an array that is cut short moves to the recipe for Qdrant | The test was new. Slightly **looser**: it checks the message, and no longer that the import fails. Asserting the exit code would restore it |
| `055785e9` (not marked) | The pages of a search by text must have eight different ids | As strict, since there are only eight. A new expected failure keeps what is left of the bug |
| `8ad2bae7`, `d1ccc437`, `5c89da5e`, `6b05b59d` (not marked) | New tests mend their own requests, or gain cases | As strict, or stricter |
| `cf38b814` (not marked) | Two stories name the baseline. Seeds turn on `format-8` and then `format-9` | As strict: the list of features is the same, and so is the draw for `format-8` |
| `e21ce800`, `750808c4`, `66640428`, `5dfc3322` | The simulation gains brownouts, a following backup, hidden folders and a noisy model | Stricter. Each is off in the old ranges that `scripts/test` runs, and no rule is relaxed |
| `6db6c09e`, `02e559f5`, `dc1ed6e7`, `c9345e5a`, `f6404195` | Planted patches follow their code. `load-ignores-writes` moves to the load's basis | As strict. No bug is dropped, and each does what it did. Whether the seeds still catch them was not checked |
| `2f778e24`, `a3ea816f` | Four more planted bugs, with their seeds | Stricter. No old line of `planted.toml`, `caught.toml` or `staged.toml` changed |
| `0ba79af3`, `b94c2d0e`, `7adbe11e`, `8c302fc3` and others | Tests give new fields, follow a signature, move or become visible | As strict. No assertion changes. `mirror.pml` and the checker of deletions change only in a comment |

The other changes only add tests.

The commit "Change a test: restore what six tests had stopped checking" then did what those verdicts ask, for the upgrade, the tokens' spellings, the imports, the repaired namespace, Qdrant and the rate.
The story of a purge and a copy has its eight seeds and its limit again, but no check of the history, which cannot express its copy. The three tests of the notes' reader were not extended to the cursor.
