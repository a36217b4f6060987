# One image hid every text from the LlamaIndex example

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the SDKs
- **Test:** `test_an_image_hides_no_text` in `tests/clients/llamaindex/test_llamaindex.py`

## How it showed

After one `ImageDocument` or `IndexNode` was inserted, `as_retriever()` returned only that.

## Cause

For a store that keeps texts, LlamaIndex's index remembers only such nodes, and then passes their ids as those to search.

## Fix

The example has an index of its own, whose retriever names no ids. The store cannot tell that list from one that a user gave. `store_nodes_override` was proposed, and would hide every row that an earlier process added.

## Cost

A program that passes the store to a plain `VectorStoreIndex` still has LlamaIndex's behaviour.
