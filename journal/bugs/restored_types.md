# A restored backup did not serve namespaces with names such as `cases.json`

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_head_is_read_whatever_type_a_restore_has_given_it` in `crates/freshet/tests/cluster/gateway.rs`; `every_object_whose_key_ends_in_a_users_name_is_an_envelope` in `testing/simulation/tests/scenarios/damage/heads.rs`

## How it showed

`aws s3 sync` guesses each object's type from its name. After such a restore, `cases.json` and `notes.txt` answered 503, and `verify` called the bucket unreachable. The case now passes.

## Cause

A reply with the type of text, HTML, JSON or XML was taken for a proxy's page.

## Fix

Such a reply is accepted if its body begins as an envelope does, whose checksum then decides. Every object that is read, and whose key ends in a user's name, is an envelope.

## Cost

None.

## What failed

Nothing else was tried.

## Attempts to break it

Floors, whose keys also end in a user's name, are envelopes too. Its test fails with the fix taken out.
On a release build from before these attempts, the case that first showed it passes.
It failed again on `1c6e50c`: the new object under `names/`, from the fix of [missing_head](missing_head.md), was empty. That is now an envelope too.
Someone else ran the case on a development build with that change, and it passed.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). That found [typed_damage_is_an_outage](typed_damage_is_an_outage.md).
