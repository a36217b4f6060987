# A namespace whose first write killed nodes was never set aside, and could not be deleted

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_namespace_that_is_deadly_from_its_first_write_is_set_aside_and_can_be_deleted` in `testing/simulation/tests/scenarios/containment.rs`

## How it showed

A large node died just after a namespace's first log entry had landed. The small nodes that were left died opening it, 260 times in 451 s, and a `DELETE` never succeeded. The case now passes.

## Cause

A takeover was counted only if the head had contents, and the head gets those only after the first entry has been indexed in memory.

## Fix

A takeover is also counted if the head's log is open. A claimant that would set such a namespace aside looks whether the log has any entry. If it has none, the namespace does not exist, and is served as that.

## Cost

No request is added. Such a namespace is not listed, since its first write was never acknowledged. The log line `is set aside` names it.

## Attempts to break it

The count of takeovers was read, and nothing was found. Its script was not run again.
