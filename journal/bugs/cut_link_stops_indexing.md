# One cut link between a node and an indexer stopped that node's indexing, and then its writes

- **Status:** fixed
- **Harm:** lost service
- **Test:** `jobs_go_around_a_cut_link_between_an_owner_and_an_indexer` in `testing/simulation/tests/scenarios/cut_links.rs`

## How it showed

An independent tester of the core found it, on real processes. It dropped the packets between a busy namespace's owner and an indexer. If that was the only indexer, nothing was indexed, and once the backlog was full every write got a 429.
With a second indexer, a quarter to a half of them did. That broke promise L11.

## Cause

An owner picked an indexer at random and called it directly. Neither was evicted, since witnesses reached both. One lost fold also costs all the later ones.

## Fix

Jobs take the detour of [cut_link_stops_copies](cut_link_stops_copies.md), through a node or another indexer. Passing over the indexer would not have helped where it is the only one.
A job's failure no longer names the indexer's address either, which a copy's client could see.

The test was seen to fail without the fix. In both cases that showed it, no write is refused now. With one of three other nodes and the indexer on `ae91e24a`, indexing went on, but a ninth of the writes were refused, since an older node passes nothing on.

## Cost

The jobs that are on the link when it is cut, or are the first to try it, are still lost and sent again. While it is cut, each job for that indexer waits 250 ms, and is lost if the member that passed it on stops.

## Attempts to break it

An independent tester made 50 runs under load with links that were dropped, refused or cut one way, some with `ae91e24a` among the members. None lost a write or gave a stale answer. Jobs went around the cuts. A link that drops only large packets gets no detour, which is [another bug](pings_hide_black_hole.md).
