# Sound nodes withdrew while half of the replies of the bucket were slow

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `nobody_withdraws_while_a_share_of_all_requests_lags` in `testing/simulation/tests/scenarios/brownouts.rs`

## How it showed

55% of all requests took 1-2 s longer. Within a minute a sound node gave up its weight. In ten minutes all three did, and the last came back 228 s after the fault had ended.

## Cause

With two kinds of reply, the median of 16 calls is quick or slow by chance, and one peer with a quick median was enough.

## Fix

A peer's delay counts only while [its path is sound](../partial-outages.md). The test failed without that.

## Cost

A node with a slow path stays while its peers' paths are uneven, as when their links are full.
