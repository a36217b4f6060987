# Bugs that have been reported, and have no file yet

Independent testers reproduced each of these on real processes at `f7ab0146`. None has a test in this repository that is
expected to fail. A bug leaves this page when it gets its file in [bugs](bugs/README.md). The worst are in bold.

## Wrong answers, imports and exports

| Bug | What happens |
|---|---|
| `stale_on_wrong_evidence` | With `--presume-dead-after`, one suspended machine serves deleted rows, since it holds a node and its sponsors. |
| `ack_after_rollback` | After a rollback, 39 to 109 writes are acknowledged, and not one. It takes a faulty store. |
| `warm_owner_leaves_lost_key` | After a handover, an entry's lost key is not put back. |
| `spread_pages_follow_the_cache` | Pages of a spread namespace repeat a row when a holder stops. |
| `match_across_fragments_has_no_highlight` | A match has no highlight, or the best one is cut away. |
| `quoted_cell_becomes_null` | A quoted empty string becomes null. |
| `parquet_list_becomes_a_second_vector` | A list becomes a vector and is rounded, or a vector becomes a list. |
| `import_misreads` | Durations, pandas' default JSON and an emptied namespace are misread. |
| `split_import_gives_clashing_types` | One column gets different types in different namespaces. |
| `parquet_decimal_ids_are_refused` | Ordinary Parquet files are refused. |

## Crashes, hangs and lost service

| Bug | What happens |
|---|---|
| `sweeps_fill_memory` | Sweeps hold every key in memory. |
| `joint_schemas_fill_memory` | Queries across many schemas outgrow a node's memory. |
| `given_up_openings_never_end` | After an outage, small nodes read logs without end. It shows in some runs only. |
| `openings_stop_other_tenants` | One tenant's queries of missing names hold up another's writes for 11 s. |
| `overloaded_fanouts_all_fail` | Queries across namespaces all fail in an overload, and some fail on an idle node. |
| `one_key_takes_every_connection` | One key's uploads stall another's new connections. |
| `two_losses_after_a_restart` | Two losses just after a restart need an operator. |
| `stand_in_gives_up_on_long_log` | While an owner is unfenced, even queries of old rows are refused. |
| `reopened_spread_becomes_one_segment` | An idle spread namespace is merged into one segment that no node can cache. |
| `one_row_per_title_times_out` | `limit.per` on a text times out. |
| `cache_folder_has_other_files` | A node writes two files that the manual does not name. |

## Further finds

| Bug | What happens |
|---|---|
| `change_of_model_uses_up_schema` | The recipe for a change of model can use up all 4,096 attributes. |
| `router_zone_is_no_sponsor` | If one zone has only routers, the loss of another needs `freshet fence`. |
| `outage_fails_first_write` | A first write that is under way gets a 503 in a short outage. |
| `across_refuses_both_metrics` | Across namespaces, an unrelated vector makes either `distance_metric` a 400. |

They come from independent testers of the core, of clients and of the operator's tools, whose reports follow. The causes are by reading.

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

### outage_fails_first_write

- **Promise:** W46: a write that is under way when the bucket goes away succeeds if it returns within 25 s.
- **Harm:** small. A first write to a new name, sent 50 ms before an outage of 10 s, gets a 503 "the namespace is still opening" after 3 s.
- **Cause,** by reading: the wait for an opening ends as a failed attempt, and `Router::is_hopeless` (`server/src/routing/mod.rs`) refuses any retry in an outage, even of a change that came before it.
- **Runs:** 3 of 3. **Control** (the namespace is open): 200 after 10.7 s, 1 of 1.

### router_zone_is_no_sponsor

- **Promise:** L26: writes resume unaided after the loss of one zone in three, if every process has `--zone`.
- **Harm:** zone a (two nodes, an indexer) is lost; b has a node; c has a node of `--weight 0`. Writes to a1's namespace got 503 for the 60 s watched, asking for `freshet fence a1`. Lost service, no wrong answer.
- **Cause,** by reading: `Risk` in `cluster/src/freshness/choice.rs` ranks `without_weight` before zones, taking weight 0 for "stopping or sick". So a1 takes two sponsors in its own zone rather than the router. Tell a configured weight of 0 from a withdrawal (`can_wait` and `is_briefly_needed` test weight too).
- **Runs:** 3 of 3 (100 s each). **Control** (c has a weight): writes resumed, 1 of 1. The control's write succeeded 0.1 s after the kill, which is quicker than a takeover: the script does not check that a1 still owned the name then, so the control is weak.
