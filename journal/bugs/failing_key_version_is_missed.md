# A disabled version of a key is missed if its reads hang, and blocks deletion if they get a 5xx

- **Status:** partly fixed
- **Harm:** security
- **Found by:** an independent tester of keys
- **Test:** `rows_are_not_served_after_a_minute_if_their_reads_hang` and `the_namespace_can_be_deleted_and_its_name_used_again` in `testing/simulation/tests/scenarios/failing_versions.rs`. Expected to fail: `a_node_that_has_just_started_deletes_it_though_the_store_does_not_say_why` in `testing/simulation/tests/scenarios/failing_versions.rs`
- **Left:** If the store words a revocation as a 5xx, a namespace that is not open cannot be deleted until the store answers.

## How it showed

Rows were still served 100 s after the version was disabled. The store was a mock that answered with a 503.

## Cause

The rule for failures of any kind covered only the canary, which was [under another version](canary_has_another_key_version.md).

## Fix

Cached rows are served only under [a lease](../key-leases.md), so reads that hang or fail end in a 503, and nothing needs to be told apart.
A namespace that is open can be deleted meanwhile. One that is not cannot be opened until the store answers.

## The first fix

An object counts as refused if eight reads of it fail in a row, half a second apart, while the store answers a read beside each. The node then drops the namespace.
Two failures are enough if they take five seconds. Its requests fail as in an outage, and not with a 424.

## Cost

A namespace under a customer's key loses its caches if the store fails its objects alone for four seconds, just as they are tried.
With 70% of reads throttled, a tester saw that for four or five of 30 namespaces, each with a false warning. No request failed (throttling_passes_for_revocation).

## Attempts to break it

An independent tester found that eight slow failures outlasted the round of checks (slowly_failing_key_version_is_missed), and that the dropped namespace
could not be deleted (failing_key_version_blocks_deletion). The first was mended.

For the second, the bucket was told to expect refusals under that namespace, as it is for a failing canary. The opening still did not end,
so that was taken out. The fix stays, since serving the rows was worse.

## What failed

Two reasons for that were traced. The cache's reads of segments passed by the check. And the canary was readable, so each round had the namespace opened afresh, before a deletion could end.

`3ac1ec6d` mended both, tried a failing object in every round, and counted a read of five seconds as failed. Deletions then worked, and reads that hung were noticed. An independent tester found what that cost:

- A store that took 6 s over each read of a segment, and failed none, had sound namespaces called revoked, with 424s (slow_reads_pass_for_revocation). So had throttling of 90%.
- A name that was used again with no key got a 424 after one second of throttling (reused_name_inherits_refusals).
- Among 3,000 namespaces, rows were still served after 91 s, where the build before took under a minute (many_failing_objects_outlast_the_minute).

It was undone, since a slow store is far more common than a key service that hangs for one version. Nothing that a node sees tells those two apart.
