# Timing every feature

## The problem
The main job had had all the timing. So one benchmark now sends about fifty kinds of request through HTTP and both SDKs, with new operands each time.
On 1,000 rows, no usual query took over 9 ms through HTTP, and every write one round trip. On a million, some took seconds, and two of ten times the usual size got a 503.

## Figures
A million rows of 128 dimensions, with 60 words each of the United States Code. Each is the median of three through HTTP, in ms. The machine had two to four times more work than cores, and was quieter afterwards:
three aggregates that did not change became 2.2-3.4 times faster. So only larger gains count.

| | Before | After | Ten times the size, before | After | By |
|---|--:|--:|--:|--:|---|
| `Fuzzy` on a text | 3,352 | 125 | refused | refused | signatures |
| `Glob` on a title | 1,686 | 24 | 3,569 | 112 | signatures |
| `Regex` on a text | 1,572 | 35 | 7,191 | 40 | signatures, and best first |
| `Regex` on a title | 1,500 | 57 | 3,806 | 824 | signatures |
| Count by an array's elements | 1,063 | 12 | 1,004 | 12 | runs |
| Two words in one sentence | 560 | 44 | refused | 571 | best first |
| Count by path | 363 | 8 | 465 | 12 | runs |

A later run through all three clients refused nothing, but shows how much depends on the operands that are drawn. Ten patterns on a text took 3.2 s as regular expressions, and 9.2 s as fuzzy ones. One took 5 and 12 ms.
The Python SDK mostly added 1-2 ms, and TypeScript's about 5.

## An index for patterns
| Option, on paper | Size, for each byte of text | Why, or why not |
|---|--:|---|
| Postings for each trigram | about 1 byte | The most selective, but it would triple the text indexes, and a merge has to sort them. |
| The words' dictionary | nothing | It serves only attributes with `full_text_search`, and a pattern does not respect a tokenizer's rewriting. |
| A Bloom filter for each block of rows | under 0.1 | In prose, every block has nearly every common trigram. |
| **Bit-sliced signatures** | 0.19-0.38 | One hash and one bit for each character to build, with no dictionary. A query reads one bitmap for each trigram. |

Its weakness is a short pattern: three characters leave a third of the rows. For `Fuzzy`, an edit spoils three neighbouring trigrams, which a small table of bitmaps works out exactly.
The last 503 came from ten such short patterns, each tried on half of all rows at 3 µs. A text must hold one of an edit's two pieces unchanged, and a substring search now checks that first.

Case is folded only within ASCII. Rust's own tables change with Unicode, and a stored hash must not.

## Best rows first
No index knows sentences, and two common words leave half of the rows to be analysed. But then most of them pass. So the best 64 rows under the rest of the filter are tested first, and the best 1,024 if some passed.
The first idea was to replace the filter by the ids that passed. `ANN` over a short list is exact, though, so one page could then have repeated another's rows.
Queries across namespaces or nodes still test every candidate.

## A surprise
A pattern kept one automaton, which a thread took out while it matched. With searches on idle cores, the other threads built a new one for nearly every row. It now keeps one for each. That was not timed by itself.

## What is left
A score that reads an attribute takes 220 ns a row, and groups with other aggregates 90-150. They hold eight bytes for each matching row.
