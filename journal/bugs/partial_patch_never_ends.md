# A partial patch by filter took the same rows for ever

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_partial_patch_gets_to_the_end_though_its_rows_go_on_matching` in `testing/simulation/tests/scenarios/lookups.rs`

## How it showed

An independent tester of searches added a reader to 60,000 rows, and repeated the write while rows remained. Every round patched the same 50,000.

## Cause

A round took the lowest ids that matched, and patched rows still matched.

## Fix

If not all matches fit, the round joins `Patch::may_change` to the filter. A patch that fits counts every match, as before. No filter can compare a vector, so a round that changes nothing and leaves rows gets a 400.

## Cost

A partial round selects twice. To set an array or an attribute that is not filterable, each round reads the matching rows.
