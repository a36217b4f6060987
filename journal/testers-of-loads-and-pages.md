# Trying to break loads, polls and pages

Two models that wrote none of the code used the new features on real processes, alone and together, for a quarter of an hour each. Neither injected faults of the bucket.

## Finds

| Find | Cause | Outcome |
|---|---|---|
| **`import --replace` undid an acknowledged write,** and exited with 0 | The load began only once the input was open, which takes a whole pass over a CSV file, or a pipe's first row | Fixed. It first reads the time of the last change, and begins on that condition |
| **A following backup reported a healthy lag while a live namespace was in no backup** | After an erasure from the archive it went on from its last catalog, and no note names a namespace that has not changed | Fixed by deleting that shortcut. Every start takes an ordinary backup |
| A running one does not copy a deleted object again | It trusts its listing of the archive | [Fixed later](bugs/following_trusts_its_listing.md) |
| **A change of model from an export kept the old vectors** under the new model's name | `--schema` overrode the file's `embed` | Refused, unless the vector is dropped |
| `freshet embed` exited with 0 after its namespace was replaced | Its cursor had passed the new rows | It fails. The check before each page was once deleted as a waste, and came back: without it, a run that is killed never says so. A write in flight can still give a new row an old text's vector, and the message says so |
| Parts that were sent in reverse order passed a key's quota 40 times over | Only adjoining parts were counted | Fixed |
| `--replace` with a schema and no rows emptied the namespace | It counted parts, and not rows | Refused |
| `like` was refused on `i8` vectors | Their mean is not whole | It is rounded |
| A key that may not delete can commit another key's replacement, given its id | Only `begin` checks | [Fixed later](bugs/replacement_committed_without_the_right.md) |
| A token's `like` across namespaces gets a 400 if the example's namespace lacks an attribute of the filter | The lookup asks only that namespace | [Fixed later](bugs/example_lacks_the_filters_attribute.md) |
| An admin key lists none of a tenant's operations | They are kept by the key's tenant | [Fixed later](bugs/admin_lists_no_tenants_copies.md) |
| Decomposed Korean and full-width letters match only themselves, and katakana compounds stay whole | No normalisation, and the dictionary | The manual states the first |
| `max_dist: 0` misses an equal vector under the cosine | Rounding | The manual says so |
| A bare `-0` in a `json` value becomes `0`, and a profile lacks `collapse` beside a fusion | | [Both](bugs/bare_minus_zero_loses_its_sign.md) were [fixed later](bugs/profile_lacks_a_fusions_collapse.md) |

The testers' scripts showed each of these before its fix. The repository's tests for the fixes were not run without them.

## What held

- About 20,000 random queries matched a brute-force answer. They mixed pages, sparse vectors and multi-vectors with tokens, patches, copies and spread namespaces.
- Under 44 kills, stops and pauses, 12,573 pages were fresh and from one snapshot. Under 21 more, pollers missed no row in 532 checks, and 268 replacements gave no torn read.
- Recall was at least 0.99 on 25 real and awkward sets of up to 60,000 rows.
- Neither saw another tenant's rows, or one that a token hides.
