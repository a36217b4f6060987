# Bugs that have been reported, and have no file yet

Independent testers reproduced each of these on real processes, but for one that a scenario showed. None has a test in this repository that is expected to
fail. A bug leaves this page when it gets its file in [bugs](bugs/README.md). The worst are in bold.

| Bug | What happens |
|---|---|
| `restart_slows_a_query` | With sponsors, a query now and then takes over 90 ms in a rolling restart. |

`prefix_still_reads_some_holds` and `failing_key_never_gives_424` come from an independent tester of access, the last two
from one of clients, and the others from one of resends.

## Reports

The causes are by reading.

### restart_slows_a_query

- **Shown by** `no_query_waits_for_the_bucket_while_every_node_restarts_in_turn` under `FRESHET_SPONSORS=3`, at `6f47f3fe`: seed 2, and no other of 40.
- **It is hidden, and not fixed.** A needless wake-up in the floor's keeper had shifted the schedule. Without it, all 40 seeds pass.
- **Cause,** a guess: the node had just two sponsors when one of them stopped, since it waits 4 s before it takes a restarted process as its third.
- **Fix to try:** take a third at once, in `Wishes::sponsors`. Seed 2 then passed, but that shifts the schedule too, and no other test was run.
