# A backup took a damaged log for a whole one

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_backup_takes_no_cut_entry_for_a_seal`, `a_backup_takes_no_gap_for_the_end_of_the_log`, `a_backup_believes_no_head_that_the_log_rules_out` and `a_backup_has_the_entries_behind_a_lost_seal` in `testing/simulation/tests/scenarios/damage/backing_up.rs`

## How it showed

In 21 of 400 randomly damaged namespaces, `backup` exited with 0, and its restore lacked acknowledged rows. Nodes and `verify` judged them all rightly. It took an entry cut to the size of a seal, or a lost floor together with a lost entry, a lost seal or an old head.

## Cause

The backup judged the log by sizes alone, took the first empty slot for its end, and relied on the floor to object.

## Fix

Seals are read. The apparent end is held against the slots that are listed beyond it. The head is held against the namespace's objects by `check_none_is_newer`, as a node does.

It costs one more listing of each namespace, and three reads for each seal. The reporter's script was lost, so the four tests restage its cases.
