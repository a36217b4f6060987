# A highlight marked words in places where its phrase did not match

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `only_the_places_where_a_phrase_matches_are_marked` in `crates/api/tests/wire/text_filters.rs`

## How it showed

[Random queries](../first-cases.md#variations) differed from brute force in `match_ranges`. With `remove_stopwords`, the phrase `not guilty` marked both ends of `guilty or not guilty`.
A dropped word stands for one word, and none precedes the first. Which rows and fragments came back was right.

## Cause

Such a phrase is [bound as two tests](dropped_word_at_edge.md): a weaker one for the index, and the exact one. The marks came from the weaker. So did those of `ContainsNear` with `same`,
which marked its phrases in every sentence or paragraph of a longer fragment, even one that held only some of them.

## Fix

The marks come from the exact test. A mark still reaches from a phrase's first kept token to its last.

## Cost

A returned fragment is analysed once more for such a phrase, and once less for any other. No format changes.

## Attempts to break it

Its author tried it first. On a development build the example is right, and 4,124 random queries, some with highlights, agreed with brute force. Wherever `ContainsNear` holds, all its phrases in that fragment are marked, or with `same` in that sentence or paragraph, however far apart they are. That is as it was.

Someone else then compared the marks of 1,303 random filters on 150 texts with brute force, on real processes. They nested phrases, `ContainsAllTokens` and both kinds of `ContainsNear` under `And`, `Or` and `Not`.
The texts and phrases had stop words, overlong words and letters beyond ASCII, the fragments were whole texts or paragraphs, and the offsets were in all three units. All 195,450 results agreed, of which 37,786 had marks.
Arrays, prefixes, stemming and `Fuzzy` were not tried.
