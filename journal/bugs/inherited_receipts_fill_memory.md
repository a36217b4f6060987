# Inherited receipts took a node past its memory

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `keys_gain_no_endless_room_by_having_their_receipts_inherited_again_and_again` in `crates/governor/src/tests.rs`; `a_node_that_takes_over_from_many_loads_only_some_of_a_greedy_keys_receipts` in `testing/simulation/tests/scenarios/keys.rs`

## How it showed

Keyed writes that asked for their ids filled the receipts of real nodes of 1 GiB, whose pool is 128 MiB. A node was killed if it passed its memory.

- Six keys wrote to two nodes, one of which was restarted again and again. The other died at the sixth stop. On `f357e41` its peak was 0.50 GiB.
- One key wrote to eleven nodes, which were stopped one by one. The last died. It did on `f357e41` too.

## Cause

Since the fix of [inherited_receipts_crowd](inherited_receipts_crowd.md), whatever had been inherited counted as free, even for its own key. So each handover made room for more.
And a new owner loaded a namespace's receipts however many it had already.

## Fix

- At most two pools of inherited receipts count as free, and none for a key that has three quarters of a pool.
- Receipts are charged to the request's key as they are read. Once the node has over two pools, a key that is beyond its share has no more loaded. Its changes with a key or a retry count get a 429 in those namespaces, so none is applied twice.

Each test fails without its part. Both cases now pass, with peaks of 0.64 and 0.75 GiB.

## Cost

On such a node, a greedy key's resend gets a 429 in place of its first answer, for up to five minutes. Its new changes were refused already.

## Attempts to break it

A head does not give the size of an object of receipts, so each is charged only once it has been read, and many are read at once. That is the likely cause of the higher peak, which was with an empty cache. A full cache was not tried.

Someone else ran ordinary keyed writes on two real nodes of 1 GiB, through two kills and two stops. All 800 writes and 2,000 resends got a 200, and none was applied twice. That was far below the bound, which they only read:
a refused load leaves the receipts unloaded, so every later change with a key or a retry count tries the load again before it is judged.

The bound was later reached in the simulation, by 40 namespaces on one node. Their keyed writes were resent for over four minutes, through a fold, a crash, a handover, a deletion or the loss of the receipts.
Each got a 200 or a 429, or a 500 once its receipts were lost. None was applied twice, and new keyed writes succeeded afterwards.
