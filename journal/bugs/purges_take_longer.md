# The deadline for purging was lengthened, and gained exceptions

- **Status:** open
- **Harm:** broken promise
- **Workaround:** Ask for the purge, and wait until it is done.
- **Found by:** a developer, by comparing the promises with their history (`21296334`)
- **Test:** Expected to fail: `no_key_brings_a_deleted_id_out_of_the_bucket_after_the_deadline` in `testing/simulation/tests/scenarios/keys.rs`; `the_deadline_holds_however_many_namespaces_a_lost_node_leaves` in `testing/simulation/tests/scenarios/purging.rs`
- **Left:** Deleted rows were once promised to leave the bucket within about an hour. That now takes `--purge-within 1h`, since the default is a day. Any deadline is missed if the rewriting, or the visits to a lost node's namespaces, take too long. And a keyed write's answer keeps its ids, encrypted, for the five minutes of its resends, even if the deadline is shorter.

## How it showed

By comparing the documents with their history, for promise D1 of [the list](../../testing/promises.md). The tests then staged each case.

## Cause

| Former words | What happens now | History |
|---|---|---|
| "Within about `--purge-within` (an hour by default)" | A day by default. | `dad5a73b` changed it for its cost, and names no missed deadline: under scattered overwrites an hour [rewrote 70 bytes for each byte of log, and a day 11](../purging.md). |
| The deadline, with no excess | With `--purge-within 20s`, a node that inherits 400 namespaces with work to do comes to the last one after the deadline. With 170 it was on time. It visits eight at a time. By reading, a rewrite that takes long is late too. | `50a38403` added "add the excess" when it first gave the deadline a formula. The words before it were "scheduled to end within", and already asked for "an indexer that keeps up". |
| A deleted row's bytes leave by the deadline | With `--purge-within 20s`, a new process still answers a resend with a deleted id after the deadline. Whoever can read the bucket and guess the key can read that id too. | At `2dae3d4` the id stayed in the clear. The fix of [purge_leaves_ids](purge_leaves_ids.md) encrypts it. |

## Fix

None was tried, for these reasons.

- The default was left, since the history shows a choice of cost. An hour can be set for a cluster or for one namespace: see `a_namespace_can_be_given_an_hour_where_the_default_is_a_day`.
- No fixed time covers any amount of work on given machines. Only refusing deletes and overwrites while purging is behind could bound it, and that would keep the very rows that should go.
- A resend is promised its first answer for five minutes, whichever processes have died, and the ids that a filter deleted are nowhere else. Under a shorter deadline the two promises cannot both hold.
