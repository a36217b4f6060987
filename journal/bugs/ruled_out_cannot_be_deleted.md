# A namespace whose sound head is ruled out by a foreign object cannot be deleted through the API

- **Status:** open
- **Harm:** broken promise
- **Test:** Expected to fail: `deleting_repairs_a_sound_head_that_a_foreign_object_rules_out` in `testing/simulation/tests/scenarios/damage/other_clusters.rs`
- **Left:** If another cluster's segment or entry lands in a namespace's folder and looks like a later history, the head is taken for an old one. A deletion then gets a 500 like every other request. It cannot be allowed, since the true head might be read-only. The guide's manual repair mends it, and nothing is lost.

## How it showed

By reading, while fixing [deletion_misses_foreign_entry](deletion_misses_foreign_entry.md). The guide says that a namespace whose head is sound can be deleted. The test then staged it.

## Cause

A node cannot tell a stray object from what is left of [the true history](wrong_head.md). It makes the floor refuse every head, so nobody can own the namespace.

## What failed

A fix was built. A deletion that met such a floor checked the head's `read_only`, swapped in an empty head whose revision and epoch lay far ahead and which had no claims, and then replaced the floor. A sweep collected the rest.
The test above then passed. But `a_deletion_through_a_head_that_is_ruled_out_does_not_pass_over_a_hold`, in the same file, failed: a read-only namespace's deletion got a 200, and its segments were collected. So the fix was taken out, and that test stays.

## Why a deletion alone cannot repair it

These two stories leave the same objects in the bucket, but for their random bits: a head, its floor, its entries, and a segment of another claim of the first epoch.

1. A namespace is sound, and another cluster's segment lands in its folder.
2. A read-only namespace [loses its head, its floor and its object under `names/`](missing_head.md), and a write starts the name anew. The segment is what it held.

Only a head records `read_only`, and no node need remember anything. So a deletion gets the same reply in both. It must succeed in the first. In the second it must not: a hold can be lifted only by an admin key, any key that writes can delete,
and putting back the true head would still have repaired everything. An old head beside its own floor is like the second story. A refusal costs a manual repair, and a success could lose data that is under a legal hold.

Nor would it help if a segment said which cluster made it. A restored or adopted cluster's own segments were made by another, and a copy that was never adopted has the same id.

## What was not tried

A deletion after an admin has lifted `read_only` once more would not pass over a hold. But by reading, it needs a new rule of ownership. The true owner may still be running, and a head that is ruled out names neither it nor its epoch.
Nobody would evict it or seal its log, so it would go on answering from the rows that were deleted. Every member would first have to give the name up. The receipts that only the true head names would be lost too, so a resend could create the namespace again.
