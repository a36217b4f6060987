# A namespace whose sound head is ruled out by a foreign object cannot be deleted through the API

- **Status:** open
- **Harm:** broken promise
- **Test:** `deleting_repairs_a_sound_head_that_a_foreign_object_rules_out` in `testing/simulation/tests/scenarios/damage/ruled_out.rs`
- **Left:** If another cluster's segment or entry lands in a namespace's folder and looks like a later history, the head is taken for an old one. A deletion then gets a 500 like every other request. The guide's manual repair mends it, and nothing is lost. `deleting_repairs_a_sound_head_that_a_foreign_object_rules_out` is expected to fail.

## How it showed

By reading, while fixing [deletion_misses_foreign_entry](deletion_misses_foreign_entry.md). The guide says that a namespace whose head is sound can be deleted. The test then staged it.

## Cause

A node cannot tell a stray object from what is left of [the true history](wrong_head.md). It makes the floor refuse every head, so nobody can own the namespace.

## Fix

None was built. A deletion on a head that may be old would pass over a `read_only` that only the true head has, and would have to lower the floor, which nothing does. That would risk lost data to spare a manual repair.
