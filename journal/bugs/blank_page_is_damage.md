# A proxy's blank page passes for a damaged object, so a sound namespace answers 500 for a while

- **Status:** partly fixed
- **Harm:** lost service
- **Test:** `a_blank_page_passes_for_a_damaged_object_only_where_a_restore_could_have_typed_one`, `nor_does_a_blank_page_without_a_type` in `crates/freshet/tests/cluster/gateway.rs`
- **Left:** If a proxy answers reads with an empty 200 that has a strong tag and not the type of a page, requests get a 500 for damage instead of a 503, and may for some seconds afterwards. No data is lost. `nor_does_a_blank_page_without_a_type` is expected to fail.

## How it showed

On real processes, a proxy answered every read of the log with an empty HTML page, whose tag was its MD5, and an owner was killed. Its successor took every slot for a damaged entry.
Ten seconds after the proxy was mended, those namespaces still answered 500. After a restart they had every row.

With the type `application/octet-stream`, earlier builds do the same. In one of two such runs the namespaces answered again within ten seconds, and in the other they did after a restart.

## Cause

An empty object is damage, and its reply differs from that page in nothing. The fix of [typed_damage_is_an_outage](typed_damage_is_an_outage.md) let it pass with the type of a page too, for any key.

## Fix

That fix now applies only to a key that ends in a name with a dot, from which a restore can guess a type. No slot of the log does. For the head of such a namespace, that page is still a 500 while it lasts.
The steps of the first test failed without that limit, and the case that showed it passes.

Nothing was tried for a page without such a type. Refusing an empty reply that does not name its MD5 would turn an emptied object on S3 under KMS into an outage.

## Cost

None.

## Attempts to break it

Nobody but its author has tried.
