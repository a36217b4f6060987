# Deleting the source just after `start_copy_from` left neither namespace

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_copy_has_its_snapshot_before_its_client_has_the_token` in `testing/simulation/tests/scenarios/background_copies.rs`

## How it showed

An independent tester of clients started a copy through the SDK, deleted the source and polled. The copy ended with a
404.

## Cause

The node gave the token before anything had been asked of the source.

## Fix

The start goes to the destination's owner, which answers once the source has recorded the copy and described its
snapshot.

## Cost

A start takes as long as opening both namespaces, and a few round trips to the bucket. While another copy into that name
is being staged, it gets a 503. So does every start until all nodes have `format-7`.
