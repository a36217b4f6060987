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

In stand_in_still_gives_up, another tester of the core waited 86 s with 1,000 entries and a slow bucket. Each probe still
peeked at the whole rest of the log. A peek now stops after 256 entries. No answer rests on one that did, since its probe
fails as before.

## Cost

None. Catching up still takes two probes for each 256 entries, so the first queries can get a 503.
