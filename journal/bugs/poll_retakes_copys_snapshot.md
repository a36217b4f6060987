# A poll made the copy with the poller's rights and names

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of access
- **Test:** `a_copy_has_its_starters_rights_and_names_whoever_polls_it`

## How it showed

Three scripts had one cause. Each lost the starter's node, and then polled.

- `poll_retakes_copys_snapshot`: a `--no-delete` key's poll made the copy succeed with 100 rows of 500.
- `poll_copies_another_spaces_rows`: a poll by the full name, without `Freshet-Tenant`, filled a tenant's namespace from the shared space.
- `narrow_keys_poll_ends_copy`: a poll by a key that reaches only the destination ended the copy with a 403.

## Cause

A poll is an attempt at the copy, and the token had only the body. So the owner resolved the source and checked the rights with the poller's grant. A request that differed in `may_drop` was another request, and took another snapshot.

## Fix

The token seals the starter's grant, cut down to the one source, and the key that is billed. Every attempt goes by those. The poller's key decides only whether it may ask.

## Cost

A token grows by the source's name, the key's name and some numbers. Quotas are judged once, at the start. As before, revoking the starter's key does not stop a copy.
