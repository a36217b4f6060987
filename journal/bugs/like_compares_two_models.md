# `like` ranked two models' vectors against each other

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent review of the design
- **Test:** `like_never_compares_two_models_and_takes_examples_with_any_ids` in `testing/simulation/tests/scenarios/across.rs`

## How it showed

Across two namespaces with different models, `Embed` got a 400, and `like` got an unrelated row. Also, as like_needs_the_same_ids: an example whose namespace had another type of id than those searched got a 400.

## Cause

The mean of rows went on as a client's own vector, which is not checked. And the filter that leaves examples out named them all, wherever they lay.

## Fix

The mean carries the model of what it searches, and a vector whose embedding has ended counts with the model that it had. An example's namespace that is not searched is asked apart: first for its vectors, whose model must agree, and then for the row. Only the examples in searched namespaces are left out.

## Cost

One more round trip for the examples outside the searched namespaces, 16 namespaces at a time.
