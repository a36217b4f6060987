# A proxy's page that has the form of an object makes a sound namespace answer 500 for a while

- **Status:** open
- **Harm:** lost service
- **Test:** `nor_are_they_in_place_of_a_head` in `crates/freshet/tests/cluster/gateway.rs`
- **Left:** If a proxy answers reads of a head, or of a log without [mirrors](../two-keys.md), with a page of its own that has status 200, a strong tag, a body, and the type `application/octet-stream`, a node that opens the namespace takes it for damaged. It answers 500 and raises the alert, and for a log still did 10 s after the proxy was mended. No data is lost. `nor_are_they_in_place_of_a_head` is expected to fail.

## How it showed

An independent tester of the store found it, on real processes, while attacking the fix of [blank_page_is_damage](blank_page_is_damage.md). A proxy answered the reads of three logs with `OK` while a node took over.
In four of four runs all three namespaces answered 500. With an empty body, or the type `text/plain`, they answered 503 and then had every row. That breaks promise L2.

## Cause

Such a page differs in nothing from the store's reply for an object that was overwritten. Only a reply with no bytes is compared with a listing.

## Fix

None has been built. Before an object is called damaged, a listing could confirm its size. That must be done by each reader that decodes one, since the bucket's client cannot tell which bytes are sound.
