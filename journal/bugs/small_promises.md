# A fusion ignored `top_k`, the legal tokenizer missed spellings of initials, and a schema at its limits was refused

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `top_k_cuts_a_fusion_as_limit_does` in `crates/api/tests/wire/queries.rs`, `a_schema_may_be_at_both_its_limits` in `crates/api/tests/wire/schemas.rs`, `the_legal_tokenizer_joins_initials_however_they_are_spaced_and_whatever_their_letters` and `only_indexes_whose_tokens_have_changed_are_rebuilt` in `crates/model/src/text/tests/`

## How it showed

`top_k: 2` beside `rerank_by` gave ten rows. `15 U. S. C § 78j` did not find `15 U.S.C. § 78j`, nor `V. A. hospital` `V.A. hospital`. A schema of 1,024 attributes and eight vectors got a 400. All three cases now pass.

## Cause

`top_k` was dropped on purpose, as turbopuffer drops it. Spaced initials needed a last period, and never began with a `v`. The parser of schemas had room for one vector.

## Fix

`top_k` cuts a fusion as `limit` does, and the parser has room for eight vectors.

The tokenizer joins any lone letters between a volume and a section, however they are spaced. Elsewhere spaced initials may have several spaces, and may lack the last period unless that letter is likelier
to begin a name or a sentence (`Plan B. A party`). A `v` is kept apart only where it can stand between parties. These are rules of thumb.

## Cost

The same text can now have other tokens, so `legal` indexes have a new version. Those that 2dae3d4 built are not searched, and are rebuilt by themselves. Meanwhile searches read the rows, or get a 409 while over 100,000 are left. Indexes of other tokenizers stay.

## Attempts to break it

Its script passes on a release build. Spellings without the last period found [two_initials_before_a_word](two_initials_before_a_word.md).
