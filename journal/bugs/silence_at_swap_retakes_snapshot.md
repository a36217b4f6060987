# A copy in the background could succeed with a later state of its source

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of storage
- **Test:** `a_copy_outlasts_an_outage_with_the_rows_of_its_start`, `a_copy_whose_node_is_lost_still_has_the_rows_of_its_start`, `a_copy_whose_snapshot_is_gone_fails_and_takes_no_other`

## How it showed

Clients started copies, got their tokens, and deleted 90 of 100 rows of each source. The bucket then went silent for 7 s. One to three of 22 copies reported success with 10 rows.

## Cause

The snapshot lived only in the memory of the destination's owner. A failed swap dropped it, and so did 30 s of an outage in which no attempt got through. The next attempt then asked the source for its present.

## Fix

The start's receipt and the token name the snapshot by its life and its commit stamp. An attempt that lacks the staged copy asks for the source as of that stamp, which needs no retention while the head or the copy's own restore point has it. Otherwise the copy fails. A staged copy also survives a failed swap, and does not expire in an outage. See [the design](../sealed-calls.md).

## Cost

A copy whose destination is lost for over 15 s, while its source indexes new writes, now fails where it used to give the later state. A start with a key leaves a second receipt. While the destination's or the source's owner is of an earlier build, no stamp is known, and the old behaviour stays.
