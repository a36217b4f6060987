# Bugs that have been reported, and have no file yet

Independent testers reproduced each of these on real processes, but for one that a scenario showed. None has a test in this repository that is expected to
fail. A bug leaves this page when it gets its file in [bugs](bugs/README.md). The worst are in bold.

| Bug | What happens |
|---|---|
| **`revoked_rows_still_come_back`** | After a deletion under a revoked key, a late attempt with no key can bring a row back under the default key. |
| **`refused_twin_is_applied`** | Behind a proxy, the late twin of a refused change with neither header can be applied, as after a hold is lifted. |
| `prefix_still_reads_some_holds` | A hold that is lifted and locked again is searched by prefix, unless it is an unwritten branch. |
| `future_as_of_hides_later_writes` | After an `as_of` a few seconds ahead, a hold as of the present lacks an acknowledged write. |
| `failing_key_never_gives_424` | If the store words a key's refusal as a 503, rows stop, but queries and the deletion get a 503. |
| `restart_slows_a_query` | With sponsors, a query now and then takes over 90 ms in a rolling restart. |
| `change_of_model_uses_up_schema` | The recipe for a change of model can use up all 4,096 attributes. |
| `across_refuses_both_metrics` | Across namespaces, an unrelated vector makes either `distance_metric` a 400. |

`prefix_still_reads_some_holds` and `failing_key_never_gives_424` come from an independent tester of access, the last two
from one of clients, and the others from one of resends.

## Reports

The causes are by reading.

### across_refuses_both_metrics

- **Promise:** X1, X6 (an attribute that a namespace lacks is null there). Arguable: X6 also allows a 400 for differing metrics.
- **Harm:** small. m-1 has only a cosine vector `old`, m-2 a euclidean `vector`. A search of `vector` across both gets a 400 under either `distance_metric`.
- **Cause,** from the errors: `distance_metric` is checked against each namespace's metric, not the searched vector's.
- **Runs:** 3 of 3. **Control** (m-1 has no vector): held, 1 of 1.

### change_of_model_uses_up_schema

- **Promise:** recipes.md, "A change of model" (an upsert "may not have it afterwards, so let the writers that leave it out send the drop with each write"); W4; X1 and W17 (a query across namespaces may have 4,096 *different* attributes).
- **Harm:** the recipe is followed for an old vector that is not named `vector`, as in any second change of model. While old and new writers overlap, each old upsert gets a 200 and adds the name again as a filterable `[]float`, and each new write drops it. Each turn uses up one attribute number. After about 4,096 turns the namespace shows only `id` and `v2`, but:
  - a row with any new attribute gets a 400, and so it does in a copy;
  - a query across its prefix gets a 400 for "4096 different attributes", though there are two.
  No row is lost. limits.md does give the limit of 4,096 with dropped ones, and writing.md says that a name that is still sent is added again. What is new is that the recipe leads there, and the false refusal across namespaces.
- **Cause:** `infer_all` in `crates/model/src/request/schema_change.rs` refuses only the name `vector`, and `drop_vector` forgets the name. Numbers are never reused. `JointSchema::new` (`request/joint.rs`) clones the first schema and counts its dropped attributes, so by reading the query fails only if that namespace sorts first.
- **Fix:** keep a dropped vector's name, and refuse it until it is declared again. Count only live attributes in the joint schema. By reading, old writers that declare a nullable vector with each write (W37) use up the 32 vector numbers in about 30 turns.
- **Runs:** 2 of 2, plain use, about ten minutes each on a busy machine. **Control:** the old vector is named `vector` (exit 0).

### restart_slows_a_query

- **Shown by** `no_query_waits_for_the_bucket_while_every_node_restarts_in_turn` under `FRESHET_SPONSORS=3`, at `6f47f3fe`: seed 2, and no other of 40.
- **It is hidden, and not fixed.** A needless wake-up in the floor's keeper had shifted the schedule. Without it, all 40 seeds pass.
- **Cause,** a guess: the node had just two sponsors when one of them stopped, since it waits 4 s before it takes a restarted process as its third.
- **Fix to try:** take a third at once, in `Wishes::sponsors`. Seed 2 then passed, but that shifts the schedule too, and no other test was run.
