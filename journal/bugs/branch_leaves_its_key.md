# A branch could ask to do without its source's key

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent reader of the design
- **Test:** `a_branch_cannot_ask_to_leave_its_sources_key` in `crates/freshet/tests/cluster/customer_keys.rs`

## How it showed

A branch with a `dest_encryption` of the mode `default` got a 200, though its source was under a customer's key.

## Cause

Only a request for another key was refused.

## Fix

A branch that would lose the key gets a 400. A copy may still do so.
