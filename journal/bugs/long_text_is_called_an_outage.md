# A text that was too long for its model passed for an outage

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of other programs
- **Test:** `a_text_that_is_too_long_for_its_model_is_cut_or_refused_but_is_no_outage` in `crates/freshet/tests/cluster/embedding.rs`

## How it showed

llama.cpp answers 500 if a text has over 512 tokens. A write with such a text got a 503 for ever, and so did each reranked query that found it.

## Cause

A node went by the status alone.

## Fix

If the reply blames the length, the batch is halved down to that text, which is cut until it is taken. Any other 500 becomes a 400 only if the call
has a long text, and fails three times while a sample passes in between. To cut on that evidence was rejected: a model that fails at random would then
change vectors in silence.

## Cost

A long text takes up to some 20 more calls, unless `max_text_bytes` is lowered. In an outage, a call with a long text is followed by one short one.
