# While an owner was unfenced, even queries of old rows were refused

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `old_rows_are_served_while_an_owner_with_a_long_log_is_unfenced` in `testing/simulation/tests/scenarios/fencing.rs`

## How it showed

An owner with 300 unindexed entries was lost with its sponsors. Every query got a 503.

## Cause

A probe that found over 256 entries loaded none, so none was ever confirmed.

## Fix

It loads the first 256 before it fails. The next probe confirms them by the usual rule, and goes on from there.
