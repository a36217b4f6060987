# Deadly requests: deleting the witnesses

## The problem

A request that kills its node is resent by its router, and by the SDK, and so could kill them all. No such request is known, and panics are caught. At `78f40ed8`, 724 lines guarded
against one. Four witnesses noted each resend, a node that had died just before stood in for the first attempt's victim, and processes announced that they had outlived their
evictions. Five of the 52 open bugs were in that guard. In [the check from outside](promise-checks.md) it [refused 30 of 3,800 harmless writes](bugs/innocent_resend_refused.md) in a storm
of faults, and each fix had added a message or a time limit.

## What is left

One rule, in 100 lines with no message of its own and no memory between calls: a router gives up the request that it holds once two nodes have died with it.

| Question | Before | Now |
|---|---|---|
| Which nodes had it? | Those that the witnesses recall, and a guess at the first | Those that this router sent it to |
| Is a silent address dead? | After 90 s. The request waited meanwhile | No. A request can kill a process, and then the address refuses. It cannot kill a machine |
| Did the node stop in good order? | It announced that to every node | It had given up its weight, which the roster shows anyway |

The second row means that two paused or cut-off nodes no longer hold a request up: it goes to a third as soon as they are evicted. The third row also serves the rule that gives a
query its time anew when its node stops.

## What is lost

A deadly request that also kills its router, or a write with no key, whose outcome the router reports as unknown after one death, can be resent by the client. A query across namespaces
would reach every node at once, as before. If such a request ever appears, the dying process should name it.

A harmless request is still given up if two processes are killed for another reason within the one call that they both took. No router can tell that from the real thing. A new call
succeeds.

## A wrong guess

The review listed `cluster/peers/witnessed.rs` with this guard, by its name. It has nothing to do with requests: it tells whether the whole cluster may have been stopped, which decides when an
owner looks for objects that were put back. It stays.
