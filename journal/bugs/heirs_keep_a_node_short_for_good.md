# Heirs kept a node short of memory for good

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the limits
- **Test:** `heirs_are_accepted_only_while_all_their_tails_fit_the_memory_for_backlogs` in `crates/ownership/src/placement/room.rs`, and `heirs_tails_are_shed_too_if_they_do_not_fit_or_nothing_else_is_left_to_shed` in `crates/ownership/src/placement/followed.rs`

## How it showed

Six nodes of 512 MiB had full backlogs, and five were stopped in good order. The last then had 35 to 40 followers, no open namespace, and stayed short of memory. It took no write, and nothing was indexed.

## Cause

Four rules made a circle. A node judged each heir's tail by itself, and never declined a last resort. Once short, it opened nothing, not even a namespace whose head had just been swapped to it.
So nobody indexed those tails. Heirs were never shed, and a follower that finds no owner is kept for ten minutes, or for as long as it is queried.

## Fix

- Heirs and last resorts are accepted only while their tails together fit what is left of the pool for backlogs. A tight node takes only a last resort that has no tail.
- Heirs are shed if their tails outgrow that pool, or if memory is tight and no other follower is left.
- A prepared replica is promoted on a short node too, and under a rate limit. It needs no more memory and no replay.

An owner that finds no heir releases its namespace. The claim that follows replays within the node's measured room, and gives way to backlogs that are being indexed.

## Cost

More namespaces are taken over cold when a cluster with full backlogs shrinks. No rule of who may answer or write has changed, so the model is as it was.
