# The loss of a log's last entries goes unreported if their floor is lost or put back too

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `any_run_of_lost_entries_is_damage_and_can_be_put_back`, `the_loss_of_both_keys_of_an_entry_is_noticed_if_its_owner_died_as_it_acknowledged_it` in `testing/simulation/tests/scenarios/damage/log.rs`; `writes_are_not_acknowledged_for_long_while_the_floor_cannot_follow_them`, `while_the_floor_cannot_be_raised_changes_have_unknown_outcomes_and_queries_go_on`, `a_follower_shows_no_entry_that_only_the_floor_mentions`, `an_entry_is_not_acknowledged_on_the_floor_of_a_successor_that_missed_it`, `a_successor_reports_a_lost_entry_that_the_floor_came_to_mention_after_its_claim` in `testing/simulation/tests/scenarios/damage/acknowledgments.rs`; `a_follower_notices_a_run_of_lost_entries`, `even_if_they_were_written_and_lost_just_after_its_last_probe`, `a_follower_notices_the_loss_of_a_successors_first_entries` in `testing/simulation/tests/scenarios/damage/followers.rs`. Expected to fail: `the_loss_of_an_entry_together_with_every_object_that_mentions_it_is_noticed` in `testing/simulation/tests/scenarios/damage/log.rs`
- **Left:** If the bucket loses a log's last entries together with every object that mentions them, the floor included, the log just looks shorter. Nothing can notice that. If both keys are lost amid a takeover, before the floor has landed, the successor can answer queries without the entry until its own first swap of the floor reports the loss.

## How it showed

The bucket lost the newest entry. The owner lived for 20 s, in which every fold failed, and crashed. A deleted row was back, and `verify` passed.

## Cause

How far the log went was saved only by a swap of the head, and while there is a tail that is left to the fold.

## Fix

The [floor](wrong_head.md) mentions each entry before it is applied and acknowledged. One swap is in flight at a time, and serves all the entries that were stored when it was sent. A change that only the head records waits
in the same way, and so does a resend that gets an earlier attempt's answer.

- The floor now runs ahead of the owner. So it is only evidence of a loss, and followers no longer apply the log by it.
- If the floor cannot be raised, changes end with a 503 of unknown outcome, and queries go on without them. After two minutes the owner gives the namespace up, and the next request claims it again.
- A swap whose reply is lost is settled by reading the floor back.

**What remains cannot be noticed.** If the entry is lost and the floor goes back too, the bucket holds exactly what it would had the owner died before sending the entry, and then the shorter log is the right one.
A third object would only move the limit to the loss of those three.

A follower's probes missed two lost entries in a row beside an old floor. Each now looks 26 slots ahead, as far as a new owner's, in the log's epoch and the next. Both tests failed without it.
A look makes 55 GETs, so at first probes shared one for up to a second. It missed entries that were written and lost after it began, and so the sharing was undone.
`even_if_they_were_written_and_lost_just_after_its_last_probe` was seen to fail before that. To keep the reads down, probes that overlap are now 90 ms apart, where they were 25.

It was also tried to share a look among the probes that began before it. With looks 100 or 200 ms apart, a busy follower made over 1,000 reads a second, which is the limit of `only_probing_reads_the_bucket_and_queries_share_those_reads`.
With 250 ms, a query took 639 ms during a takeover, where another test allows 500.

The case that first showed the bug passes on a development build.

Once commits no longer waited for the floor, an independent tester refused its PUTs, and 20 s of acknowledged writes were lost unnoticed. A first fix made acknowledgments wait once a write of the floor had taken a second, which still lost two seconds of writes.

Now every entry waits for the floor again, after its proof. A tiny third object *beside* the two PUTs cannot take its place. If the owner dies when only that has landed, the bucket is just what it would be had both keys been lost, so a plain crash would be reported as damage.
`FLOOR_BESIDE_PUTS` in [the model](../../model/README.md#the-floor) shows that.

The wait alone left two holes, when both keys are lost during a takeover while the floor's swap is on its way. The owner took its successor's floor for its own, and the successor raised a floor that had come to mention the entry.
Now the first gives an unknown outcome, and the second ends the tenure, so that the next claim reports it. Both tests failed without that.
The successor's queries do not wait for its first swap, since a takeover must serve them while floors cannot be written.

## Cost

A write takes two round trips where it took one, and up to three if an earlier swap of the floor is under way. With two keys and no sponsors it takes one more, since the read of the roster must come first. Google's store takes one write a second to a key, so there a write that closely follows another
waits about two seconds more, as [simulated below](#attempts-to-break-it).

Measured with one node and no indexer, on an emulated bucket at 100-200 ms and a busy machine, in one run each. Before is a release build of `2ccaaba`, and after is a development build with the fix.
Requests are those of the whole run, the node's five idle reads a second included.

| | Before: `--lease 0`; `--lease 1s` | After: `--lease 0`; `--lease 1s` |
|---|--:|--:|
| 15 lone writes in 20 s: p50, ms | 164; 187 | 311; 336 |
| The slowest, ms | 211; 208 | 380; 373 |
| PUTs | 50; 47 | 46; 47 |
| GETs | 99; 97 | 275; 286 |
| 100 writes a second for 10 s: p50, ms | 197; 190 | 479; 439 |
| p99, ms | 344; 254 | 693; 608 |
| PUTs | 236; 238 | 280; 293 |
| GETs | 55; 54 | 996; 1,085 |

So a lone write makes about 12 more GETs, and a namespace that is written without pause about 5.5 more PUTs and 100 more GETs a second. Most of those GETs are of the roster, which a node
reads at most 100 times a second for all its writes and queries. The log takes as many entries a second as before.

A follower probes only while its owner is slow or away. Each probe then makes about 70 reads, and a query waits up to 110 ms for the next. A probe follows at once when none is under way,
so a bucket that is faster than that gets more reads. These figures are from the simulation, with round trips of about 100 ms:

| A busy follower that probes | A look served for a second: `--lease 0`; `--lease 1s` | Now: `--lease 0`; `--lease 1s` |
|---|--:|--:|
| p50, ms | 398; 214 | 430; 254 |
| p90, ms | 422; 226 | 474; 290 |
| Reads a second | 715; 520 | 969; 912 |

## Attempts to break it

The first fix raised the floor within a second of the acknowledgment, which left that second open.

[Three kinds of resend](unconfirmed_answers.md) were still acknowledged ahead of the floor. By reading, no floor can mention an entry beyond a seal that the bucket has kept, and no late or repeated swap lowers one.

In the simulation, a store that takes one write a second to each key was given 4,000 batches a second to one namespace, and writes to 2,000 namespaces at once. Every write was acknowledged.
In the first case they took 2.3 s at the median and at most 3.5 s, against 0.43 s and 0.61 s with no such limit. With floors unwritable for 200 s and an owner killed meanwhile,
queries were answered, and writes were normal when they were next tried, 30 s after the fault. `throttled_keys.rs` keeps smaller cases of both.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). The loss was noticed beside every second damage but one to the floor.

An independent tester lost runs of 2 to 24 entries beside real followers that make their own looks. All four were refused, where `ae91e24a` was stale in two of two.
With 30 followed namespaces that all probed, p90 was 2.4-3.8 s, against 0.7-1.8 s before, in three runs each on a busy machine.

A new owner has since come to [look less far](../throttling.md#cheap-takeovers) where there is a floor, and a probe looks into the next epoch only once that has begun.
