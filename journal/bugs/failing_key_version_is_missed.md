# A disabled version of a key was missed if the store answered with a 5xx

- **Status:** partly fixed
- **Harm:** security
- **Found by:** an independent tester of keys
- **Test:** `a_disabled_version_of_a_key_is_noticed_though_the_store_answers_with_a_503`, `a_disabled_version_of_a_key_is_noticed_though_each_503_is_slow` and `a_namespace_can_be_deleted_while_a_version_of_its_key_fails` in `crates/freshet/tests/cluster/customer_keys.rs`, and all of `testing/simulation/tests/scenarios/failing_versions.rs`
- **Left:** While the reads of its objects hang, and do not fail, the namespace is dropped but cannot be deleted. `the_namespace_can_be_deleted_while_its_reads_hang` is expected to fail. By reading, a node that has to open it cannot delete it either if only later entries of its log fail.

## How it showed

Rows were still served 100 s after the version was disabled. The store was a mock that answered with a 503.

## Cause

The rule for failures of any kind covered only the canary, which was [under another version](canary_has_another_key_version.md).

## Fix

An object counts as refused if eight reads of it fail in a row, half a second apart, while the store answers a read beside each. The node then drops the namespace.
Two failures are enough if they take five seconds, and a read that hangs for five seconds has failed.

The object is then tried in every round. If it fails again, the bucket expects refusals under that namespace, until the object is readable or gone.
Requests then get a 424, and a deletion works. Opening a namespace has its segments and the first entry of its log watched, so a node that has just started gets there too.

## Cost

A namespace under a customer's key loses its caches if the store fails its objects alone for four seconds, just as they are tried.
With 70% of reads throttled, a tester saw that for four or five of 30 namespaces, each with a false warning. No request failed (throttling_passes_for_revocation).
The second round is there so that such throttling hardly ever brings a 424. Objects that hang stretch a round from 10 s to at most 15 s.

## Attempts to break it

An independent tester found that eight slow failures outlasted the round of checks (slowly_failing_key_version_is_missed), and that the dropped namespace
could not be deleted (failing_key_version_blocks_deletion). Both were mended. Expecting refusals was not enough for the second, for two reasons:

- The cache's reads of segments passed by that check.
- The canary was readable, so each round had the namespace opened afresh. Opening and deleting take longer than a round, so no deletion ever ended.

The simulation showed that a read which hung was cut off with its round, and never judged. Its rows were still served.

## Why the rest is not fixed

The same fix was tried with reads that hang, and no deletion ended in 20 minutes. Each read takes 20 s to count as refused, and a deletion needs several in a row within its 25 s.
A shorter limit would let a slow store pass for a refusal, even of a seal. Remembering the verdict on each object might do, and has not been tried.
