# A proxy's page that has the form of an object made a sound namespace answer 500 for a while

- **Status:** fixed
- **Harm:** lost service
- **Test:** `pages_with_a_body_in_place_of_a_head_are_not_damage` in `crates/freshet/tests/cluster/gateway.rs`

## How it showed

An independent tester of the store found it, on real processes, while attacking the fix of [blank_page_is_damage](blank_page_is_damage.md). A proxy answered the reads of three logs with `OK` while a node took over.
In four of four runs all three namespaces answered 500. With an empty body, or the type `text/plain`, they answered 503 and then had every row. That breaks promise L2.

## Cause

Such a page differs in nothing from the store's reply for an object that was overwritten. Only a reply with no bytes was compared with a listing.

## Fix

We had thought that each reader must check, since the bucket's client cannot tell which bytes are sound. But it need only tell which bytes could be a page. All that is stored whole starts with four capitals and a small version, whose zero byte no page has.
So the rule for [blank pages](blank_page_is_damage.md) now covers every whole object that starts otherwise: a listing must show that key with that size, or on Azure the reply must have `x-ms-blob-type`.
If not, the read fails and is retried. That covers heads, floors, receipts, checkpoints and the roster too. A page never passed for a range, since it names none.

## Cost

One listing for each read of an object that is damaged at its start, or is a stranger's. A page that has just the size of the object that was asked for still passes for damage to it.
