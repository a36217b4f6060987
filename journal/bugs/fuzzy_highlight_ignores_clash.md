# A clash of tokenizers got no 400 in a fuzzy highlight

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of spread namespaces
- **Test:** `test_tokenizers_clash_in_a_fuzzy_highlight_and_not_in_its_filter` in `tests/clients/conformance/test_across.py`

## How it showed

One text under two tokenizers gave different fragments in one reply.

## Cause

A clash counted as harmless if the query still bound without the option. A `fuzzy` attribute can be highlighted either way.

## Fix

A highlight of the attribute makes a clash in `full_text_search` count.
