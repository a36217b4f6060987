# Customer-managed keys

## The problem

A firm's clients ask for keys of their own, which they can revoke. Freshet refused `encryption`. Had it passed the key on and no more, a revocation would have looked like an outage of the bucket, and warm caches would have gone on answering.

## Choices

None of the losers was built.

| Question | Chosen | Why not the other |
|---|---|---|
| Who encrypts | The store | Encrypting here would cover disks and every store, but needs new formats, a client for each key service, and CPU on every cold read |
| Where the key's name is kept | In the schema | In the head's properties it would not be known until the first entry had been stored. The schema already reaches entries, jobs, copies, restore points and backups |
| How it reaches a request | With the task, to our connector | The library takes one key for a client, and a client for each key would have a pool of connections each |
| How a node learns of a revocation | It reads a tiny object for each key, every 10 s | A warm namespace reads nothing, and a word from the owner would miss a node that is cut off. This costs 8,640 GETs a day for each key on each node |
| What a revoked namespace is | One that is damaged, with another error | A new state would have needed its own rules for sealing, deleting and collecting |

Seals are never under the key. So a read that the store refuses to decrypt shows an entry, and an epoch can be sealed with no key at all.

## What was nearly missed

- A copy by the store does not inherit its original's key, and neither does a successor's repair of an entry.
- A legal hold with another key than its source's must not borrow the source's segments.
- The same segment under another key must be another object in a backup, or the older key would stay in force there.
- Standby copies and the parts of a spread namespace are cached by nodes that never read its head. Their messages name the key.
- A store that ignores the header would keep rows in the clear. So a PUT counts only if its reply names the key, and the tiny object goes first.

## Not tried

No real key service, and nothing of Azure's. The simulation has no keys, so a revocation has not met a failover. Without a key, no request and no timer is added.
