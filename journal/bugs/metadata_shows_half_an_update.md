# The metadata showed half of an update

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `metadata_shows_all_of_an_update_or_none` in `testing/simulation/tests/scenarios/read_only.rs`

## How it showed

By reading, and then in the simulation. One PATCH made a namespace read-only and pinned it. A GET beside it showed it read-only and not pinned, which it had never been.

## Cause

The pinning was read first. The rest waited for the swap of the head that was under way.

## Fix

The replica's state holds the pinning too, so one look gives both. The test was seen to fail without the fix, and to pass with it.

## Cost

None.

## Attempts to break it

Someone else read the fix, and found nothing: each state is made from a head, and takes the pinning from each head that its owner applies. It was not run.
