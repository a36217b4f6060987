# Sound nodes evicted each other while the bucket failed most requests

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `nobody_is_evicted_while_a_share_of_all_requests_fails`, `nobody_is_evicted_while_a_share_of_all_requests_hangs`, `an_indexer_that_alone_reaches_the_bucket_evicts_no_node`, `a_node_that_is_cut_off_is_replaced_though_some_requests_of_the_others_fail`, `a_namespace_is_not_closed_for_idleness_while_it_could_hardly_be_opened_again` in `testing/simulation/tests/scenarios/brownouts.rs`

## How it showed

For 60 s, 85% of every process's requests failed or hung. Up to three of four processes were evicted, and up to 255 of 600 warm queries were refused or slow. When all requests failed, every query was answered.

## Cause

A peer that had had no reply for 800 ms was evicted if *one* read of ours was answered meanwhile. Somebody is soon that unlucky, and somebody else that lucky. An indexer could also evict a node so, on its own word.

## Fix

A process evicts a peer for that only [while its own path is sound](../partial-outages.md), and an indexer never evicts a node for it. Nor is a namespace closed for idleness meanwhile. The first three tests failed without the fix.

## Cost

A process that is really cut off is evicted 2 s later if any of the others has just missed a read, or if the cluster has only two processes. While a fifth of everybody's requests fail, that takes some 15 s, by arithmetic.
