# Replica and owner

## The problem
One type, `Namespace`, had 17 fields, 10 locks and methods in 11 files, and most of its crate was one import cycle. Whoever could
query it could also write to it. So there was no way to hold a namespace *without* owning it, and each need for that had grown its own
structure: a list of warmed segments for a standby, a bare snapshot for the preview of an opening, and a bare state for a handover.
Read replicas would have been a fourth. No decision about sequencing, publishing, housekeeping or claiming had a unit test, because
each reached into that type.

## The design
There are three crates: `storage` (what is in the bucket), `namespace` (one open namespace) and `ownership` (who has it).
[ARCHITECTURE.md](../crates/ownership/README.md#followers) describes the types. These were the choices. None was a trade of speed, so the
options that lost were thought through and not built.

**Freshness is an argument, not a field.** A replica could have held its way of being fresh. But a standby has none, and a replica gains
one when it is promoted, so that field would be optional and mutable, and "may this answer?" would be a check at run time. As an
argument, code without one cannot call `query`. The trait *reads* the state rather than only proving it, because the order differs: an
owner reads and then checks its lease, while a replica that follows an owner must first catch up and then read.

**A replica is held by value until it is promoted.** `Owner::start` consumes it, and `with_state` needs it whole. So no replica serves
two tenures, and one that has stopped cannot be loaded again.

**A standby has segments and no state.** Giving it a snapshot was the obvious way to make it a replica. But it keeps only the large
segments, and a snapshot of some segments is a wrong one: it lacks the deletes in the others. It would also work out hidden rows that
nobody searches. Segments that are fetched before they are searched are what a following replica needs anyway.

**State moves only by an `Update`:** append, publish or replace. These are the three things that a replica would hear from an owner.
They made the three versions of "swap the head, then the snapshot" one function, with the update as data. I expected creation to need the
replica's lock across its swap, as it had. It does not: while a namespace is absent, only its first entry can change it.

**Decisions take facts, not the namespace.** `Sequencer`, `Schedule::plan`, `housekeeping::policy::choose` and `claim::decide` read no clock
and do no I/O. The sequencer still takes one callback, to win the write's ticket, because that must come after the backlog has agreed
and cannot be undone.

## Binding a write once
A write to a namespace that was not open was bound on the async thread, whatever its size, only to learn whether it would create the
namespace. It was then bound again.

| Option | Why not |
|---|---|
| Guess from the request's shape | An invalid first write would leave a head behind, and heads are never deleted. |
| Open without creating, and bind only after "not found" | Every creation would read the head twice, at 100-200 ms each. |
| Bind first, off the thread, and keep the result | The usual case, a namespace that exists, would still bind twice. |

So the opening is given a binding that has not run yet, and runs it only if the head turns out to be blank. The writer then reuses it.
A write is still bound again if the schema changes while it waits.

## A repeated Prepare
[Model checking](model-checking.md) showed that a second copy of `Prepare` would load the old state again, and that the head in the bucket
would confirm it. Only the transport's habit of never resending prevented that.

| Option | Why not |
|---|---|
| Remember the last epoch promoted for each name | The memory is unbounded, and any bound brings the bug back for a late enough copy. |
| Have the successor issue a ticket first | One more message, and a table of tickets. |

Instead the successor chooses the token of the handover's head, and returns it in its reply. Each replica that it keeps has a new token,
and the owner swaps only once, so no second replica can ever be confirmed. It takes no new message and no memory.

With the owner's token, the model fails after 535 states and the staged story gives a stale answer. With the successor's, the model holds
over 4.7 million states (`-DREPEATS=1 -DWRITES=1`). The seeded runs do not repeat messages.

## What else changed
- The publisher starts all the merges that are due in one step. Before, it started one and woke itself.
- Starting or ending a namespace's retirement takes a tick of housekeeping, so warming its standby can come a second later.
- A `Warm` that reaches a node that already serves the namespace is ignored.

## Cost to a warm query
Namespaces are tiny here, so that the path around the search counts for as much as it can. Release builds without LTO of cf6a8bc and 8c78a53,
on a machine that others kept at a load of 40-50:

    freshet bench headline --namespaces 20 --rows 2000 --largest 500 --query-rate 8000 --write-rate 100 \
        --seconds 12 --warm-up 2 --nodes 1 --indexers 1 --seed 1 --binary BINARY

| The node's cores | Before | After | Ratio of the means |
|---|---|---|---|
| Alternately, 8 s each | 1.61, 1.53, 1.43, 1.54, 1.69 | 1.58, 1.57, 1.38, 1.73, 1.89 | 1.04 |
| Both at once, so under the same noise | 1.44, 1.71, 1.85, 1.48 | 1.47, 1.67, 1.83, 1.57 | 1.01 |

That shows no difference, and cannot exclude one of a few percent. The p99 ranged from 1.3 to 266 ms with the machine's load, and was
higher after the change in seven pairs of the nine, so latency needs a quiet machine to judge.

## The headline, on a quiet machine
`freshet bench headline --seconds 20 --seed 1`, alternately before (cf6a8bc) and after (60dda75). The second and third runs restarted on the first one's data.

| | Nodes' cores | p99 ms | Queries refused |
|---|---|---|---|
| Before | 17.0, 16.1, 17.6 | 19.2, 13.2, 18.2 | 0, 342, 913 |
| After | 16.4, 14.9, 16.7 | 25.3, 8.5, 19.2 | 0, 0, 1,314 |

The builds are within noise of each other. All the refusals were 429s in the first ten seconds after a restart, on both sides. Their cause was not examined.
