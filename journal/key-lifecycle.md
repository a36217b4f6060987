# Listing, revoking and limiting keys

## The problem
A review tried Freshet as a law firm's operator would. To revoke a key after a rotation, it had to pick one of two entries with the same name, by their hashes. A contractor's key never ended, and a loader's could wipe a matter.
The console needed a key that could read and delete everything. A new certificate needed a restart.

## Revoking

| Option | For it | Against it |
|---|---|---|
| Delete the entry | Older builds read the file | The tenant's prefix [opens to a shorter one](bugs/nested_prefixes.md) at the next start, and nothing shows that the key existed |
| Set `expires` to now | One mechanism | A node whose clock is behind would still admit it |
| **Set `access` to `none`** | No clock, and the prefixes stay closed | An older build refuses the entry |

A line `revoked = true` would bring the key back if it were lost. A lost `access` spoils the entry.
Only that entry is parsed and rewritten, so comments stay, and a mistake elsewhere in the file cannot hold up a revocation. The file is replaced by a rename, so a command that was waiting for its lock must check that it still has the current one.

## What `--no-delete` covers
Forbidding only `DELETE` would leave `delete_by_filter`, which empties a namespace as quickly. So it also covers rows and attributes. To forbid overwriting too, every upsert would have to look its ids up; `upsert_condition` does that for those who want it.

Only the owner parses a body, and an older owner skips the fields of a grant that it does not know. So such a key cannot write until every member has `format-6`.

## Cost
A key with no expiry reads no clock, and one without `--no-delete` tests one flag. Neither was timed.
