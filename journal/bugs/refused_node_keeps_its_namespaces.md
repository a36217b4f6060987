# A node that alone was refused by the bucket kept its namespaces for a minute

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `a_node_that_alone_is_refused_its_namespaces_is_replaced_within_seconds`, `nobody_resigns_while_the_namespaces_of_all_are_refused` in `testing/simulation/tests/scenarios/brownouts.rs`

## How it showed

One node got a 503 for every request under `namespaces/`. Its namespaces took no write for 61 s, where `78f40ed8` had needed 8. The opposite showed too: when all were refused their writes, sound nodes resigned.

## Cause

Any answer ended a spell of failures. Floors and notes lie outside `namespaces/`, and writes had come to read and write those beside each entry. So the node never counted as failing, and was left to the slow way, by three trials.
The first guess was that the 503s passed for throttling. They do, but that only lengthened the trials.

And a failing node resigned if a peer did not say that it was failing too, which an idle peer cannot know.

## Fix

Only an answer about a namespace's data ends a spell of failures that began with such data. A failing node resigns only once a peer has passed the same kind of request, eight times of eight with no retry, and it has itself failed as often afterwards. Both tests failed without that.

## Cost

While a node is failing, a peer makes about eleven requests for it each second until one trial passes. Most of that runs within the 3 s for which symptoms must last anyway.
