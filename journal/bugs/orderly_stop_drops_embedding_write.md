# An orderly stop of a lone node failed the writes that were at their model

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of clients
- **Test:** `a_lone_node_that_stops_finishes_the_deferred_writes_that_are_at_their_model`

## How it showed

With a model of 2 s, about a third of the restarts of `serve` ended a call with a final 503.

## Cause

The node waited a second for held bodies, and then released its namespaces while those were still being embedded.

## Fix

A lone node waits for the bodies that are in use, for up to 15 s. One that takes longer is found in the [spool](deferred_body_is_lost.md) after the restart.

## Cost

A stop can take that much longer.
