# Chinese, Japanese and Korean text

## The problem

Unicode's boundaries make each Han character a word, and keep a Korean noun together with its particle. So `계약서` found one of the three rows that had it. turbopuffer's `smartcn`, `kuromoji` and `nori` got a 400.

## Options

Only the last was built. The sizes of the others are from memory, and none was measured.

| Option | Verdict |
|---|---|
| Lindera, with the dictionaries that Lucene uses | The best tokens, but its build downloads tens of megabytes for each language |
| A dictionary that the operator supplies | Two indexers could disagree about a text's tokens |
| Overlapping pairs of characters | No data, but highlights and proximity count on words that do not overlap, and one character finds nothing |
| **ICU's segmenter, and a list of Korean particles** | Its dictionary comes in the crate, and is pinned by `Cargo.lock`. It adds about 4 MB to the program, judging by its read-only data, and four crates to the build |

ICU has no Korean dictionary, so that part is our own. A particle is split off and kept as a word, again and again from the end, so `전문가` and `전문가를` begin with the same tokens though the split is wrong.
Particles that also end many nouns need two syllables before them. Otherwise `정의` and `정도` would share a token.

Runs of Han and kana are cut at 1,024 bytes, as a guard against the library's time on a long one.

Two Korean words took a median of 0.8 ms on 2,000 short rows and 2.2 ms on 200,000, of which four in ten matched. That was a development build on a busy machine.

## What is left

No relevance was measured, and no native reader has seen the tokens. Korean compounds stay whole, Japanese verbs keep their forms, and half-width kana differ from full-width ones.
