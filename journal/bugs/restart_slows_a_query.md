# With sponsors, a query now and then takes over 90 ms in a rolling restart

- **Status:** open
- **Harm:** broken promise
- **Found by:** a scenario under `FRESHET_SPONSORS=3`
- **Test:** none, since it shows only by chance
- **Left:** All of it.

## How it showed

With 5 s between restarts, one seed of 40 had such a query. With 1 s, one of 8 had, and none of 8 under a lease.

Its old expected failure, of 60 restarts under each of 8 seeds, still showed it on three builds, after 6, 31 and 45 s of running. A shift of the schedule could
make that pass, so it was not kept. A story that stages the cause is needed.

## Cause

A guess: the node has just two sponsors when one of them stops, since it waits 4 s before it takes a restarted process as its
third. It then reads the roster.

## Fix

To take a third at once, in `Wishes::sponsors`, let the first seed pass. But that shifts the schedule too, and no other test was run.
