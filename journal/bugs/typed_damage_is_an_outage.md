# After a restore had guessed its type, a head or a floor that was cut to nothing passed for an outage

- **Status:** fixed
- **Harm:** lost service
- **Test:** `an_envelope_whose_start_is_damaged_is_not_taken_for_a_page` in `crates/bucket/src/genuine.rs`; `a_blank_page_passes_for_a_damaged_object_only_where_a_restore_could_have_typed_one` in `crates/freshet/tests/cluster/gateway.rs`

## How it showed

On real processes, a namespace whose name ends in `.json` had its objects served with that type, and an empty floor. Every request got a 503 or no answer, its deletion included, and `verify` failed with an error of its own. With any other type, an empty floor fails nothing.

## Cause

A reply with the type of a page is [accepted only if it begins as an envelope does](restored_types.md).

## Fix

For a key that ends in a name with a dot, it is also accepted if it names the MD5 of its own body, and that is either the first few bytes of an envelope or not text. Its reader then reports the damage.
The first test is of that rule alone, and the second goes through the client. The steps of the second failed with the rule switched off, and the case that showed it passes.

A store that names no such digest, as S3 under KMS, gives nothing by which to tell that reply from a proxy's. It stays a 503, whose text quotes the reply.

## Cost

None.

## Attempts to break it

Someone else put a proxy before three real nodes, which answered with an empty page or one in UTF-16, each tagged with its MD5, and killed a node meanwhile. No such page was taken for absence, no answer was wrong,
and no write was lost. But it [was taken for damage](blank_page_is_damage.md) under any key, so the fix was narrowed.
