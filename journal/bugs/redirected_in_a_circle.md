# Two nodes redirected a request to each other for up to 10 s after a handover

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_node_takes_back_a_namespace_that_its_successor_has_just_released` in `testing/simulation/tests/scenarios/crowding.rs`

## How it showed

In the simulation, a node gave up its weight, handed a namespace over, and took its weight back once the successor had released it. The next query took 7.9 s.

## Cause

For 10 s the old owner sent requests to its successor without reading the head. The successor found no owner there, and sent them to the preferred node, which was the old owner.

## Fix

A node that placement prefers reads the head, whatever it remembers.

## Cost

After a preferred node has handed a namespace over for lack of room, a router that does not know the new owner waits for one read of the head.
