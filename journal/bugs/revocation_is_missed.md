# A revocation in other words was taken for an outage

- **Status:** fixed
- **Harm:** security
- **Test:** `a_revocation_is_noticed_though_the_store_does_not_mention_a_key` in `crates/freshet/tests/cluster/customer_keys.rs`

## How it showed

An independent tester of other stores found it. The store refused a key with a bare `AccessDenied`, or a 404
`kms:KeyNotFound`. After 75 s a query still returned every row, and after a restart the namespace could not be deleted.
In refused_key_gives_503, a first write under a key that the store answered with a 501 got a 503 after 25 s.

## Cause

A refusal was recognised by lists of words and statuses. Any other failure counted as an outage, for ever.

## Fix

A request that the store rejects in unknown words is repeated six times, each beside a like one that needs no key. If
all of the first are rejected and all of the second served, the key is refused. For a read, the object must also be
listed, and the bucket must have a canary, so that a bucket without customers' keys is never misjudged. Apart from that,
a key whose canary alone fails in any way for 30 s counts as refused.

It missed [a refusal that is worded as a 503](failing_key_never_gives_424.md).
The codes for an archived object are no longer taken for a refusal.

## Cost

A refused read takes 16 requests. Wrong credentials double the reads of namespaces' objects. An outage of the key
service that lasts 30 s now shuts warm namespaces too. An object that a policy denies by its exact name passes for one
under a refused key.
