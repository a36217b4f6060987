# A lease on a customer's key

## The problem

Caches must stop answering within a minute of a key's revocation. Nodes read a *canary* under each key, and then tried to tell from failures whether the key was revoked or the store was ill.
That took four rules, and each fix to them caused a bug:

- A version of a key whose reads hung [was missed](bugs/failing_key_version_is_missed.md), and its rows were served for ever.
- Counting slow reads as failed gave 424s on a store that was only slow, and was undone.
- A canary under a disabled version [shut sound namespaces](bugs/old_canary_shuts_sound_namespace.md).

Nothing that a node sees tells those cases apart. The rules were needed only because the default was to go on serving.

## The design

Turn the default round. A namespace's cached rows are served only within 55 s of a successful read of each of its segments, and of both ends of its tail. A task renews that after 30 s, so requests seldom wait.
A request that finds no lease reads first. The store's refusal gives a 424, and anything else gives a 503. So a slow store costs time, and no judgement can be wrong.

| Was | Is |
|---|---|
| A canary, read every 10 s for each key | Gone. An idle namespace's cache must still be wiped, so each key is tried by one real object of its namespaces in turn |
| A canary that failed for 30 s, eight failures of an object, eight pairs of trial writes, and a list of prefixes under which the bucket took four failures for a refusal | Gone |
| An opening read the canary, and then the segments | It reads a byte of each segment beside the opening's own reads |
| A write under a key first wrote the canary | Stays, as a *trial* that says only whether new writes are taken. Without it a mistyped key would give a write an unknown outcome. Its folder keeps its name |

The comparison of requests in the bucket crate stays for a 4xx in unknown words, since that is a refusal. It no longer looks at a 500.

## Options that lost

- **A lease for each key.** It costs one read, but cannot see a disabled version, which was the first bug.
- **Renewing idle namespaces too.** That is a read for each segment of 60,000 namespaces every 30 s, to protect rows that nobody is served.
- **Dropping caches when a lease runs out.** An outage would then empty them, and the store would recover into a stampede.
- **Opening a namespace as damaged when its reads get a 5xx,** so that it can be deleted. That is the guess again: in an outage it would drop receipts that are sound.

## What the tests caught

- An empty namespace has a lease at no cost, and that was first taken to show that its key worked. So a write under a revoked key skipped the trial, and got a 503 for a 424.
- A query that needed a cold block got a 424, and the next was answered from the cache, under a lease that still ran. Any refused read now ends the lease.

## What it gives up

A store that words a revocation as a 5xx now gets clients a 503 for a 424, keeps the caches, unused, and lets no node open the namespace to delete it.
An open namespace is read every 30 to 40 s, where it was every 40. A query under a key makes one look-up in a map, as before, and any other makes none.
