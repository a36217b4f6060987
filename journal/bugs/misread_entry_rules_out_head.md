# One reply with another cluster's entry made a sound namespace answer 500 until it was repaired

- **Status:** fixed
- **Harm:** lost service
- **Test:** `one_reply_with_another_clusters_entry_rules_out_no_head` in `testing/simulation/tests/scenarios/damage/other_clusters.rs`

## How it showed

In the simulation, the store once gave such an entry in place of one that awaited collection. The floor then refused every head.

## Cause

A listing held the entry against the head after one read. An entry is read twice only if its checksum fails.

## Fix

A foreign entry counts only if a second read shows it too. The test, which stages that case, failed without the fix.

## Cost

One more GET when an entry is foreign.

## Attempts to break it

Someone else read the fix, and found nothing. They staged no damage against it. Sound namespaces with followers raised no false alarm in [three upgrades under kills and pauses](../suspicions.md#a-cluster-of-two-builds).
