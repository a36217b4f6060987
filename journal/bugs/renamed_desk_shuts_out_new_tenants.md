# After a key that only reads was renamed, new tenants within its prefix got a 403

- **Status:** partly fixed
- **Harm:** lost service
- **Workaround:** Give the old name a read key with `--allow-overlap` again, and revoke it while a node runs.
- **Found by:** an independent tester of keys
- **Test:** `renaming_a_reader_closes_nothing_to_new_tenants`, `the_renaming_of_a_reader_outlasts_a_restart_and_a_tenant_that_came_with_it_is_noted`, `renaming_a_reader_opens_nothing_of_a_tenant_that_has_left` and `a_renamed_reader_keeps_no_further_key_from_a_prefix_whose_tenant_is_there` in `crates/server/src/keys/tests.rs`
- **Left:** The prefix still closes if no running node has seen the old key in force, or if that key did not allow overlaps. `renaming_a_reader_while_no_node_runs_closes_nothing_to_new_tenants` is expected to fail.

## How it showed

A support desk read `firm-`, and was renamed with `--inherits`. Every later tenant within `firm-` was refused.
And once a present tenant's reader had been renamed, `freshet key` refused a further reader of that prefix.

## Cause

A reader's `inherits` [was no longer a handover](renamed_reader_opens_departed_prefix.md), so its old name counted as a tenant that had left.

## Fix

A node remembers whom it has seen only reading. It counts a handover if every holder that has left is such a reader, allowed overlaps, and has an heir.
The prefix was open while they were there, so this opens nothing. The handover is saved like any other.

That alone would have opened a departed tenant's shorter prefix through its renamed guest, so the rule for guests now looks at the last holders only.
`freshet key` passes over a renamed entry while a tenant may write there, as the nodes do.

## Cost

A tenant that allowed overlaps, and had only read keys since before a node started, passes for such a reader. Its prefix, which was open, stays open while its heir has a key.

## Why the rest is not fixed

A node that has just started finds the same claims and the same file after a desk was renamed as after a writer that allowed overlaps has left.
Neither says who could write, so telling them apart takes a new stored format. The prefix then stays closed, which is the safe side.
