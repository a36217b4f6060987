# A proxy's blank page passed for a damaged object, so a sound namespace answered 500 for a while

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_blank_page_passes_for_a_damaged_object_only_where_a_restore_could_have_typed_one`, `a_blank_page_without_a_type_does_not_pass_for_a_damaged_object`, `an_empty_reply_counts_only_if_the_store_confirms_it`, `blank_pages_in_place_of_a_log_are_not_damage` and `no_forged_reply_settles_any_request` in `crates/freshet/tests/cluster/gateway.rs`

## How it showed

Someone who was attacking another fix found it. On real processes, a proxy answered every read of the log with an empty HTML page, whose tag was its MD5, and an owner was killed. Its successor took every slot for a damaged entry.
Ten seconds after the proxy was mended, those namespaces still answered 500. After a restart they had every row.

With the type `application/octet-stream`, earlier builds do the same. In one of two such runs the namespaces answered again within ten seconds, and in the other they did after a restart.

## Cause

An empty object is damage, and its reply differs from that page in nothing. The fix of [typed_damage_is_an_outage](typed_damage_is_an_outage.md) let it pass with the type of a page too, for any key.

## Fix

That fix now applies only to a key that ends in a name with a dot, from which a restore can guess a type. No slot of the log does.
The steps of the first test failed without that limit, and the case that showed it passes.

For any other blank page, a reply that says that an object is empty now needs more evidence, or the read fails and is retried. On S3 and Google, a listing must show that key with no bytes.
On Azure, where the client lists a single key by reading it, the reply must have the header `x-ms-blob-type`. So an object that really was emptied is still damage, even under KMS,
and the tests of the store's contract still read an empty object from the emulator, SeaweedFS and Azurite.
This also covers the reading back of an empty PUT, such as a marker's, which a blank page used to satisfy.

The last four tests were seen to fail without this. One of them has a real node take a namespace over while every read of its log gets a blank page. The first run, with its killed owner, was not repeated.

## Cost

On S3 and Google, one listing for each read of an empty object. A sound cluster makes such reads only on a store whose replies name no digest, to read back each marker and each note of an upload.

## Attempts to break it

An independent tester put empty pages before real processes, which recovered in 6 of 6 runs. [A page with a body](page_with_a_body_is_damage.md) still passed for damage. Azure was not tried.
