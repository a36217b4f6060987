# Following the manual as a newcomer

`tests/docs` runs the manual's snippets, but cannot see a step that is missing or a sentence that is wrong. So a reader
who had written none of it, a language model, followed it with the build of `e076ce0f`, on real processes and the emulator.

## The architecture

From that page alone, the reader expected three places, and found each decision there.

| Decision | Expected in | Is it one place? |
|---|---|---|
| A node may answer | `Fence::before_reply` | For an owner, yes. A follower's probe and a released namespace decide for themselves, as the page says, so there are three. |
| A write counts | `Fence::before_acknowledging` | Yes, with seven callers. They, and not it, see to it that the entry and all before it are stored. |
| An object may go | `retention/needs.rs` | Yes, for a namespace's log, segments, receipts and checkpoints. Markers, the listing's keys, pulses and backups have their own rules. |

The page needs 14 words of its own, all in its glossary. "Every 45 ms" made a lone write seem to wait, which it does not.

## What worked as written

The README, the tutorial, the move from turbopuffer, the Python recipes and the API's examples. Deploying by hand, keys,
renewing a certificate, fencing frozen nodes, and a rolling upgrade from `e61725e3` with a rollback. Purging, erasing,
backups, restoring a cluster, the audit log, usage, and revoking a customer's key. Repairs of a damaged segment, a lost
head, an old head and a lost roster, and adopting a copy. Every flag that those pages name is in its command's `--help`.

## What failed

| Page | What happened | Now |
|---|---|---|
| Encryption | `dest_encryption` got a 422. It is the SDK's name for `encryption`. | Both names are given. |
| Repairs | A damaged namespace's deletion got a 200, not the stated 500. Shortening the page had moved that sentence from lifting `read_only`. | Mended. |
| Keys | With the admin key exported for the tools, the next node did not start: `the same key is given twice`. | The page says so. |
| TLS | The tools refused OpenSSL's default self-signed certificate, which curl accepts. | The page has a command that works. |
| Keys, deploying | Neither said how to reach the emulated bucket. | They do. |
| Upgrading | The example showed a feature that was long on. A rollback failed on a new flag. A restore needed features that no page named. | Mended. |
| Monitoring | 16 counters that the pages name were absent from a new cluster. | The page says why. |
| Smaller | `$URL` and `$KEY` were undefined, a pin's first reply differed, and the known issues had a stray word. | Mended. |

The reading did not change the product, in which it found these:

- `format-6` can be turned on before `format-5`. A short trial in that state showed no harm.
- A purge's `deadline` moved two seconds later between two reads just after a delete.
- The refusal of that certificate says only `CaUsedAsEndEntity`. That of an encrypted namespace's backup to a folder
  begins by suggesting that its key was revoked.

## Not tried

Building and installing, real clouds, containers, Prometheus's alerts, the console in a browser, LangChain, TypeScript and
`law_firm.py`. Sick nodes, overload, zones and spread namespaces. Upgrades from before `e61725e3`, and recovering writes
that were made on top of a wrong head, since the node refused such a write.

## After the manual lost a third

Another such reader followed the README and the tutorial, with the real models, and then ran the Python recipes and about
a hundred requests and commands. They covered tokens, bulk loads, holds, keys, imports, backups, TLS, a lost roster, an
outage of the bucket and a killed node.

It also compared the rewritten sentences with those of `02939273`. Every example worked, and every flag
and alert that the manual names exists. Most stumbles were summaries that had lost a condition:

| Page | The shorter text said | In fact |
|---|---|---|
| Keywords | French and Italian both find `œuvre` by `oeuvre`. | Only French does. |
| Failures | A node withdraws if it is three times as slow as its peers. | It must also pass a fixed threshold. |
| What is new | After a node's loss, a poll lists all that was written in a day. | That was about its cost, not its answer. |
| Repairs | `adopt` refuses a live cluster, and yet can be forced on one. | Only if no member answers. |
| Monitoring | A faulty key file has keys refused. | Only its faulty entries, unless it is unreadable. |
| Tools | An import's refusal names the flag that settles it. | That of a rounded float does not. |
| Backups | Nothing of what `--keep` does. | It removes older backups, but never the newest. |

These are mended, as are about thirty sentences that could be read in two ways or used an undefined word. The product
still has two oddities: an admin key lists a tenant's background copy but cannot poll it, and the refusal to back an
encrypted namespace up to a folder still suggests a revoked key. Upgrades, throttling, sick nodes and spread
namespaces were read, but not tried.
