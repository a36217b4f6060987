# A purge on request took over five minutes whenever a keyed write had returned ids

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_purge_waits_for_no_answer_that_only_a_random_key_can_read` in `testing/simulation/tests/scenarios/keys.rs`

## How it showed

In [the check from outside](../promise-checks.md), whose clients send random keys and ask for the affected ids. It allows a purge 240 s, which `2dae3d4` met. At `39865d3` six purges had not ended by then.
The check's limit was raised at first, since promise D2 names no time.

## Cause

It came with the fix of [purge_leaves_ids](purge_leaves_ids.md). A purge waited for every receipt that might hold an id, even an encrypted one, because its key might be guessed.

## Fix

A UUID of version 4 has 122 random bits, and cannot be guessed. The answer under such a key is now always encrypted, the receipt says so, and a purge does not wait for it. Neither the key nor the hash that decrypts is stored.

Under any other key a purge still waits, and no fix is possible: the resend is owed its first answer, so the bucket and the key together must give the ids.

## Cost

When a purge says that it is done, those encrypted answers may stay for up to five minutes more, and the client that holds the key can still get its own first answer again.
A client that makes up keys in the form of a random UUID, from something that can be guessed, defeats this. There is one new field in an encrypted receipt, and one in a request between nodes.

## What failed

Trusting any long key was weighed and dropped: a name and a date make a long key too. The test has such a key, and a UUID that was made from a name, and the purge must wait for both.

## Attempts to break it

Only read. No process of `2dae3d4` can meet an encrypted receipt, since the two builds never share a roster. A resend finds its receipt whether or not it was encrypted.
