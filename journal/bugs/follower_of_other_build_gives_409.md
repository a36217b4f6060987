# A follower of another build gives a 409 for a text index that its owner has in full

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_follower_that_lacks_a_text_index_leaves_the_query_to_the_owner` in `crates/freshet/tests/cluster/text_index.rs`

## How it showed

An independent tester of keyword search pinned a namespace of 130,000 `legal` rows, left its owner and the indexer at `ae91e24a`, and upgraded the other node to a build with the next version of that index.
Of 40 BM25 queries through the upgraded node, 39 were told that the index was being built, though no rebuild had begun and the owner answered them all. An old follower of a new owner did the same.
That breaks promises S6 and Q19 of [the list](../../testing/promises.md).

## Cause

A follower judged the segments by the version of the index that its own build wants, and its 409 went to the client. But it is the owner that decides whether to rebuild.

## Fix

A follower that lacks the index leaves the query to the owner.
An earlier build that is asked directly, or by its like, still sends its own 409 to the client. No later build can change that, and it ends when that node is upgraded.

## Cost

While the builds differ or an index is being built, such queries take up to two more calls between peers, and the owner answers them all. If the owner is away, they wait for the next one and no longer get a 409 at once.

## Attempts to break it

Another tester sent 128 queries through new nodes, with either build as the owner, and all were answered.
