# A namespace that kills whoever opens it goes on killing for five minutes

- **Status:** open
- **Harm:** crash or hang
- **Found by:** a reader of the documents
- **Test:** Expected to fail: `a_namespace_that_kills_whoever_opens_it_does_not_kill_every_node` in `testing/simulation/tests/scenarios/containment.rs`
- **Left:** All of it. No such namespace is known.

## How it showed

In the simulation, each node that reads one namespace's log is killed. The namespace is suspended only after five minutes of that, and each later try kills one more.

## Cause

The cluster cannot tell why a process died, and waits that long so that [other deaths](crash_loop_sets_aside.md) suspend no sound namespace.

## Fix

None was tried. Opening a suspect in a process of its own would tell the two apart.
