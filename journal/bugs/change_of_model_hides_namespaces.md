# During a change of model, a query across namespaces missed most rows

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of clients and models
- **Test:** `a_text_is_searched_in_each_namespaces_own_vector_of_the_model` in `testing/simulation/tests/scenarios/across.rs`

## How it showed

With one namespace that was created during the change, a search by text gave 3 of 103 rows and no `lacking`. After the change it gave 1 of 103, for good.

## Cause

The joint schema joined vectors by name, and the one with the lowest rank was searched everywhere. But ranks of different namespaces mean nothing to each other, and one embedding may have several names.

## Fix

Whoever calls the model is told each namespace's own vectors. If their first models differ, the query must name one. If the vectors' names differ, the query goes on naming the text, and each namespace's binder chooses its own vector of that model. One that has none is in `lacking`.

## Cost

None where the names agree, and that form is also what an older node understands. Where they differ, an older node gives a 503.
