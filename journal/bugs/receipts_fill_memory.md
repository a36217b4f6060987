# One key's receipts filled a node's memory for five minutes

- **Status:** fixed
- **Harm:** lost service
- **Test:** `receipts_take_only_their_share_of_a_nodes_memory_and_give_it_back_unasked` and `no_single_receipt_overfills_the_pool` in `testing/simulation/tests/scenarios/keys.rs`; `a_key_that_overfills_the_pool_of_receipts_shuts_no_modest_key_out` in `crates/governor/src/tests.rs`

## How it showed

One key sent keyed deletes of 50,000 ids with `return_affected_ids` to six namespaces. Within 20 s a node with `--memory 512MiB` had 492 MiB resident. It stayed short of memory, and refused every further write of that size. The same load now gets 429s, and leaves about 110 MiB resident.

## Cause

Receipts had a limit for each namespace, of 512 MiB, and none for the node. Expired ones were freed only by their namespace's next write.

## Fix

Receipts have a pool of their own, half as large as that of the backlogs, and keys share it by the same rule. A key that has its share gets a 429, except for repeats. A namespace that is not written frees its expired receipts every 30 s.

## Cost

On a node of 1 GiB with the default cache, one key has 96 MiB: about 4,000 SDK writes a second, and fewer keyed ones. Receipts that a new owner inherits are charged but never refused, so a takeover can pass the limit for five minutes.

## Attempts to break it

On a release build of `0adb3183`, one key shut the others out of a node of 512 MiB. It sent eight keyed deletes of 250,000 to 350,000 ids with `return_affected_ids`, each to another namespace.
The room is checked before a receipt's size is known, so the last one overfilled the pool. Another key, which had 0.3 MB of receipts, then got a 429 for every change with a key or a retry count.
By reading, that lasts until the receipts expire, and inherited receipts can do the same. While the pool was only nearly full, the other key's writes went on.

Every key may now have receipts up to a 64th of the pool, whatever the others hold. Each key can pass a full pool by that much, and by one receipt for each namespace that it writes at once.
A second reviewer, who only read the code, found that a key with more than a 64th of the pool is still refused while another overfills it, that a key is charged for all the receipts of a namespace that it shares, and that the excess is one receipt for each namespace written at the same time, since the check reserves nothing.

The ids that a receipt lists are now reserved before its write is logged. So no key can overfill the pool by writing: it gets a 429, or a 413 if the ids alone are more than one key may have. Only [inherited receipts](inherited_receipts_crowd.md) still can.
