# Warm queries stopped after two minutes in which the bucket refused only writes

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `warm_queries_go_on_for_minutes_in_which_only_writes_or_only_reads_fail` in `testing/simulation/tests/scenarios/brownouts.rs`

## How it showed

Every PUT got a 500, and each namespace got one write. From the 122nd second, their queries got a 503. When reads failed too, all were answered.

## Cause

The two minutes in which an owner tries to settle a write were stopped only by unanswered reads of the roster. The tenure then ended, and the next claim needed a PUT.

## Fix

That limit runs on [the clock of the sound path](../partial-outages.md), which writes stop as well. The test failed without that. To drop the limit was not enough: one object that can never be read or written must still end the tenure, or the namespace could not be deleted.

## Cost

A write that cannot be settled keeps its memory, and holds later ones up, for as long as the trouble lasts.
