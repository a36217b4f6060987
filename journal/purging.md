# Purging

## The problem

A deleted or overwritten row stays in its segment until that is rewritten. The first design promised an hour, and paid for it three times over.

- Under scattered overwrites every segment has a hidden row within seconds, so the whole namespace was rewritten twice an hour: 70 bytes for each byte of log.
- Nothing would come back to a released namespace, so it was purged before its release. One overwrite cost a rewrite of all 574 MB, whatever `--purge-within` said.
- The wait was kept in the owner's memory. To keep constant moves from putting it off, a segment's first heir waited an eighth of the time and its second not at all.
  One stop and start is two changes of owner, so a rolling restart rewrote the data, and threw its cached copies away, at the worst moment.

## What was chosen

The default is a day, the wait is in the head, and a release leaves a reminder. The options were weighed by argument; only those in bold were built.

| Question | Option | Verdict |
|---|---|---|
| What is dated | One deadline for the namespace | A purge that outlasts an owner starts again from the first segment, and one that a merge has just cleaned is rewritten with the rest. |
| | **Each segment that has hidden rows** | The deadline is that of the oldest. A fold saves the dates anyway, so they cost at most one more swap for each burst of writes. |
| By which clock | The namespace's age | It stands still while nobody owns the namespace, which is the usual case. |
| | The store's timestamps | It needs "now" from the store too, a new field in every store's listing, and a read of each marker's age by each owner. |
| | **The nodes' time of day** | A date in the future is brought back to the present, and a reminder too far ahead is visited at once. So a wrong clock at most doubles a wait that is half of the promise. The simulation sets clocks two years off. |
| Who comes back | The ordinary marker stays | Every sweep would claim, load and list every waiting namespace. |
| | Reminders in a folder of their own, sorted by time | A listing could stop early, but would never see one from a clock that is far ahead. |
| | **The time in the marker's key** | A waiting namespace costs one line in a listing that is made anyway: 60 pages at worst for 60,000. |
| Tombstones | Dated like rows, as before | Each merge that keeps them gives them a new date, so "purge now" could finish with an id left. |
| | **Dropped as soon as they can hide nothing** | They have waited for their rows already. |

A request to purge at once is in the head too, as a place in the log and then as a list of segments. A time would have been simpler, but "done" would
then depend on clocks. It waits for merges that began before the deletion, whose output would bring the row along, and ends with a listing.

## What it costs

`cargo test -p freshet-namespace write_cost -- --nocapture` runs the real schedule on a **model** of 10 million 768-d rows with 100 scattered overwrites a second, for four days.
It counts bytes of segments for each byte of log. With an hour it gives the 70 that an earlier model, checked against six real runs, gave.

| `--purge-within` | Rewritten once this much is hidden | Fold from | Each of four days |
|---|---|---|---|
| an hour | a fifth | 1 MiB | 69.4, 70.5, 69.6, 70.6 |
| a day | a fifth | 1 MiB | 13.1, 13.2, 13.6, 13.8 |
| **a day** | **a third** | **1 MiB** | **11.1, 11.3, 11.2, 12.8** |
| 100 days | a third | 1 MiB | the same |
| a day | half | 1 MiB | 11.1, 11.0, 11.0, 11.9 |
| a day | a third | 4 MiB | 10.2, 10.3, 10.4, 10.6 |

The other rows change `WASTE_PARTS` and `WORTHWHILE_FOLD_BYTES`. **The target of 11 is missed by 5%.** The deadline no longer costs anything here: what
is left is merging, from folds of a megabyte up to families of 20 GB. Larger folds would meet the target, but by making every query scan a longer tail, so they were not taken.

`a_release_after_one_overwrite_rewrites_nothing_and_a_request_to_purge_does` measures real processes: 8,294 bytes were uploaded for a namespace of 11.7 MB.

The price is that up to a third of a segment, rather than a fifth, may be hidden rows, which take room in the caches. Its effect on queries was not measured.
And in a namespace too large for one merge, some older segment now nearly always has a hidden row, so a deleted row's *id* can stay for as long as overwrites go on.
