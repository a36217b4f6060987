# Once one namespace's `int` had widened, queries across the others got a 400

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of metadata
- **Test:** `a_query_across_namespaces_answers_as_their_union_does` in `testing/simulation/tests/scenarios/unions.rs`

## How it showed

One fraction in one matter stopped every filter, sort and sum of that attribute across matters.

## Cause

The joint schema took `int` and `float` for different types, though one namespace with all those rows would have widened.

## Fix

The joint attribute is a `float`. If the query reads it, every part searches again under that, as it would a segment from before a widening. If it is only returned, its values are converted as they come.

Two refusals stay, as the manual has them: a fraction in a filter on an attribute that is `int` everywhere, and a declaration of `int` for one that began as a `float`.

## Cost

Such a query searches twice, and reads the narrow namespaces' rows one by one. Declaring `float` in them ends that. An integer of 2^53 or more is compared as its nearest float. While a node of the earlier release is in the cluster, it is still a 400.
