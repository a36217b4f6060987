# After a restore had guessed its type, a head or a floor that was cut to nothing passed for an outage

- **Status:** fixed
- **Harm:** lost service
- **Test:** `an_envelope_whose_start_is_damaged_is_not_taken_for_a_page` in `crates/bucket/src/genuine.rs`

## How it showed

On real processes, a namespace whose name ends in `.json` had its objects served with that type, and an empty floor. Every request got a 503 or no answer, its deletion included, and `verify` failed with an error of its own. With any other type, an empty floor fails nothing.

## Cause

A reply with the type of a page is [accepted only if it begins as an envelope does](restored_types.md).

## Fix

It is also accepted if it names the MD5 of its own body, and that is either the first few bytes of an envelope or not text. Its reader then reports the damage.
The test is of that rule alone, and the case that showed it has not been run again.

A store that names no such digest, as S3 under KMS, gives nothing by which to tell that reply from a proxy's. It stays a 503, whose text quotes the reply.

## Cost

None.

## Attempts to break it

Nobody but its author has tried.
