# Bugs that have been reported, and have no file yet

Independent testers reproduced each of these on real processes at `f7ab0146`. None has a test in this repository that is
expected to fail. A bug leaves this page when it gets its file in [bugs](bugs/README.md). The worst are in bold.

## Resends and copies

| Bug | What happens |
|---|---|
| **`late_purge_ends_undo`** | A late attempt of an SDK's purge purges again, and ends a week's history. |
| **`resend_copies_the_successor`** | A long copy succeeds with the one row of the next namespace of that name, and not the 5,000 that it was asked for. |
| **`source_forgets_running_copy`** | A change of the destination's settings makes the source forget a copy. After one kill, both are gone. |
| **`new_copy_gets_abandoned_snapshot`** | A new copy has a deleted row, and lacks an acknowledged one. |
| **`started_copy_has_no_snapshot`** | `start_copy_from` returns before it has its snapshot, so deleting the source leaves neither. |
| **`late_start_undoes_deletion`** | Each attempt to start a background copy is a new copy. A late one brings a deleted namespace back. |
| **`runtime_copies_a_write`** | On some JavaScript runtimes, one SDK write is applied twice, and a deleted row returns. |
| `poll_restarts_failed_copy` | A copy that was reported as failed is made by a later poll. |
| `finished_copy_is_reported_failed` | A finished copy is later reported as refused. |
| `started_copy_ignores_used_key` | A background copy under a used key is made, and not refused. |
| `deferred_address_leaves_prefix` | Behind a path prefix, one SDK release's deletion gets a 404 and deletes nothing. |

## Undo, holds and erasure

| Bug | What happens |
|---|---|
| `adopt_turns_features_off` | The repair of a lost roster turns `format-6` off, and so undo. |
| `deleted_at_survives_a_rollback` | After a rollback, `deleted_at` is that of an earlier deletion. |
| `clock_ends_undelete` | One node's wrong time of day ends the time to undelete. |
| `as_of_misses_write_in_flight` | Two holds as of one time have different rows. |
| `stamp_goes_back` | A branch as of a query's stamp lacks writes that were acknowledged before that query. |
| `stamp_across_namespaces_is_too_late` | A branch as of the stamp of a query across namespaces has rows that it never saw. |
| `erase_misses_unfinished_creation` | `erase` succeeds, and a query still returns a row. |
| `erase_misses_restore_of_purged_name` | `erase` succeeds, and a killed restore's rows stay. |
| `erase_misses_abandoned_copy` | `erase` does not reach the destination of an abandoned copy. |
| `undelete_doubles_purge_deadline` | After an undeletion, a deleted row stays for a second retention. |

## Keys, tenants and the audit log

| Bug | What happens |
|---|---|
| **`prefix_opens_at_restart`** | A restart lets `acme-` read `acme-labs-`. |
| `narrowed_key_still_deletes` | A DELETE with a late body escapes `no_delete`. |
| `address_serves_another_key` | Another key can finish a revoked key's deletion. |
| `copy_drops_attributes_without_right` | A `--no-delete` key drops attributes by a copy. |
| `refusal_is_stored_without_key` | A refused first write's value is stored without the customer's key. |
| `sdk_deletion_names_no_actor` | The audit log cannot say who deleted a namespace through the SDK. |
| `groups_return_rows_unaudited` | Groups and the recall call return rows that are neither logged nor billed. |
| `busy_minute_loses_usage` | Usage is silently lost, with no crash. |
| `rotation_splits_a_record` | A rotation splits a record in two. |
| `refusal_has_no_request_id` | Early refusals have no request id. |
| `uploads_void_every_key` | A node that is out of descriptors refuses every key. |
| `revoked_key_keeps_connections` | A revoked key's clients keep its tenant's connections. |
| `deleted_rows_still_fill_quota` | Deleted rows still fill a quota, and are billed. |
| `slow_key_starves_its_tenant` | A key with a low rate stops its tenant's other keys. |

## Wrong answers, imports and exports

| Bug | What happens |
|---|---|
| `stale_on_wrong_evidence` | With `--presume-dead-after`, one suspended machine serves deleted rows, since it holds a node and its sponsors. |
| `ack_after_rollback` | After a rollback, 39 to 109 writes are acknowledged, and not one. It takes a faulty store. |
| `warm_owner_leaves_lost_key` | After a handover, an entry's lost key is not put back. |
| `spread_pages_follow_the_cache` | Pages of a spread namespace repeat a row when a holder stops. |
| `match_across_fragments_has_no_highlight` | A match has no highlight, or the best one is cut away. |
| `fuzzy_highlight_ignores_clash` | A clash of tokenizers gets no 400. |
| `mean_outside_its_values` | `Avg` can exceed `Max`. |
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
| `r2_purge_never_ends` | On R2, every purge would end in a 400. |
| `key_takes_impossible_prefix` | `--prefix 'acme-*'` makes a key that reaches nothing. |
| `cache_folder_has_other_files` | A node writes two files that the manual does not name. |

## Further finds

| Bug | What happens |
|---|---|
| **`upgraded_node_passes_row_delete_to_old_owner`** | A DELETE with rows in its body, passed to an owner of `e61725e3`, deletes the whole namespace. |
| **`long_decomposed_word_is_lost`** | A long word in NFD is never indexed, and a delete under `Not` takes its row. |
| `removed_hold_blocks_erasure` | After a hold is removed by hand, its source's purge does not end. |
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

### long_decomposed_word_is_lost

- **Promise:** Q35 ("a word is found however its accents are encoded"), Q3.
- **Harm:** plain use, default tokenizer. A Korean word of 17 characters, stored in NFD, is not found, indexed or not. `delete_by_filter` under `Not` deletes its row with a 200. `legal` finds it (1 run).
- **Runs:** 3 of 3. **Control** (stored in NFC): held, 1 of 1.

### outage_fails_first_write

- **Promise:** W46: a write that is under way when the bucket goes away succeeds if it returns within 25 s.
- **Harm:** small. A first write to a new name, sent 50 ms before an outage of 10 s, gets a 503 "the namespace is still opening" after 3 s.
- **Cause,** by reading: the wait for an opening ends as a failed attempt, and `Router::is_hopeless` (`server/src/routing/mod.rs`) refuses any retry in an outage, even of a change that came before it.
- **Runs:** 3 of 3. **Control** (the namespace is open): 200 after 10.7 s, 1 of 1.

### removed_hold_blocks_erasure

- **Promise.** S23, D2, D3.
- **Harm.** A hold loses its head while it still borrows, and is removed by hand as repair.md says. `freshet erase` of its source then fails with
  "its purge is still running", gives no reason, and the rows stay in the bucket. Watched for 60 s, where the control takes 8 s. By reading, it does not end by itself.
- **Takes.** One lost head, and a stop before the hold has its own files. The script slows the store's copies to keep that window open.
- **Cause,** by reading. `find_ended_loans` in `namespace/src/owner/copy/lending.rs` ends a loan only by the borrower's head, and there is none.
  It is the other side of `removal_by_hand_destroys_hold`.
- **Fix to try.** Give the repair a way to end the loan. A missing head alone must not, since it may be put back.
- **Runs.** 2 of 2. **Control** (the hold has its own files first): 2 of 2 pass.

### router_zone_is_no_sponsor

- **Promise:** L26: writes resume unaided after the loss of one zone in three, if every process has `--zone`.
- **Harm:** zone a (two nodes, an indexer) is lost; b has a node; c has a node of `--weight 0`. Writes to a1's namespace got 503 for the 60 s watched, asking for `freshet fence a1`. Lost service, no wrong answer.
- **Cause,** by reading: `Risk` in `cluster/src/freshness/choice.rs` ranks `without_weight` before zones, taking weight 0 for "stopping or sick". So a1 takes two sponsors in its own zone rather than the router. Tell a configured weight of 0 from a withdrawal (`can_wait` and `is_briefly_needed` test weight too).
- **Runs:** 3 of 3 (100 s each). **Control** (c has a weight): writes resumed, 1 of 1. The control's write succeeded 0.1 s after the kill, which is quicker than a takeover: the script does not check that a1 still owned the name then, so the control is weak.

### upgraded_node_passes_row_delete_to_old_owner

- **Promise.** W29, and the changelog's table (a 400).
- **Harm.** `DELETE /v2/namespaces/X` with `{"deletes": [1]}` gets a 200, and all ten rows are gone. format-6 is necessarily off, so there is no undo.
  It takes a mistaken request amid a rolling upgrade or a rollback. This is the old build's behaviour showing through, so it is a hole in a new guard, and no regression.
- **Cause.** The router refuses a query string (400 in the same runs), but passes the body on, and an e61725e3 owner ignores it.
- **Fix to try.** Check a DELETE's body at the router too. W29's other refusals probably have the same hole (not run).
- **Runs.** 3 of 3. **Control** (the owner is upgraded too): 2 of 2 pass.
