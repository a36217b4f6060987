# A 404 for a path made a live namespace seem absent

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `no_call_about_a_namespace_that_exists_gets_a_404` in `crates/freshet/tests/cluster/serving.rs`

## How it showed

An independent tester of clients got `exists() == False` from the Python SDK 0.4.1, and from the newest SDK when an indexer had a dead node's address. The second script is indexer_says_not_found.

## Cause

A path that was not served got a 404, which every SDK reads as a missing namespace.

## Fix

An unknown call about a namespace gets a 400, and an indexer answers the API with a 503. Paths that name no namespace, such as `/favicon.ico`, keep their 404.
