# A node that reached no peer gave a 202 with one copy of the body

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `the_loss_of_a_node_that_reaches_no_peer_fails_no_call`, `a_node_whose_only_peer_has_just_died_refuses_no_call` in `testing/simulation/tests/scenarios/held_bodies.rs`

## How it showed

[The check of the promises](../promises-at-format-8.md) lost five calls to trouble with one node. When every offer of the body failed, `find_spare` took that for having no peer.
The node was then evicted, and the fetch got a final 503.

## Fix

Only the roster says that a node is alone. While it lists others that are all silent, the node offers again, for up to 20 s. Either they are evicted, and it goes on alone,
or it is, and the attempt gets a 503 which the SDK sends again. Refusing at once would have spent the SDK's retries whenever one node of two died.

A peer that has too little memory ever to hold the body counts as none, since waiting would refuse that write for good.
