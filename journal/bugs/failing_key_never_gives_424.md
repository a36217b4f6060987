# A key that the store refused with a 503 gave no 424, and its namespace could not be deleted

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of access
- **Test:** `a_namespace_whose_key_the_store_refuses_with_a_503_gets_a_503_and_can_be_deleted` in `crates/freshet/tests/cluster/customer_keys.rs`

## How it showed

Rows stopped within a minute, but queries and the DELETE then got "still opening" for ever.

## Cause

An opening reads the log beside the check of the key. Each read of an entry was retried for 20 s, as in an outage, and
then failed the opening.

## Fix

The node tells its bucket which namespaces are under a key that has failed. There, an object that is listed and fails four
reads is withheld.

Two attempts failed. Remembering the key's verdict did not reach the reads of the log. Guarding only whole reads missed
the ranged reads of entries.

## Cost

One more read of each object of such a namespace, or four and a listing.
