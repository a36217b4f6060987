# Beyond `--max-open-namespaces`, some namespaces were never indexed

- **Status:** fixed
- **Harm:** lost service
- **Test:** `namespaces_that_take_turns_at_too_few_places_are_indexed_all_the_same` in `testing/simulation/tests/scenarios/crowding.rs`

## How it showed

In the simulation, six namespaces took steady writes on a node with two places. In two minutes four of them were never indexed, and had 68 to 70 open epochs, all of which each opening replays.

## Cause

A namespace beyond the limit was released at the next tick, before any fold was due. Among equally recent ones the oldest keep their places, so the same ones lost every time.

## Fix

One that has inherited a backlog through three epochs stays until that is folded, for a minute at most, and its fold starts at once. Those with the most open epochs go first.

## Cost

A node may keep a quarter more namespaces open than `--max-open-namespaces`. They come out of the places that it already had to spare, so its hard limit is the same.
