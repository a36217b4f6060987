# One tenant's queries of missing names held up another's writes

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of overload
- **Test:** `the_openings_of_one_key_do_not_hold_up_those_of_another` in `testing/simulation/tests/scenarios/overloads.rs`

## How it showed

While 64 clients queried across 1,000 names that did not exist, another tenant's writes took up to 11 s.

## Cause

An opening has a task of its own, which lost its caller's share. Its reads waited in one line with the node's own.

## Fix

An opening runs in the share of the request that began it, and [a key's steps are
bounded](overloaded_fanouts_all_fail.md). An opening still goes on after its client has hung up.
