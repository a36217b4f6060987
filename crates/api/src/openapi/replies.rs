//! The schemas of replies.

use serde_json::Value;

use super::models;
use super::shapes::*;

pub fn schemas() -> Vec<(String, Value)> {
    let status = |word| ("status", one_of(&[word]), "Always the same.");
    let message = |name| (name, with(string(), "minLength", 1), "For people to read.");
    let schemas = [
        ("Error", record([status("error"), message("error")])),
        ("Deleted", record([status("OK")])),
        ("Warming", record([status("ACCEPTED"), message("message")])),
        ("CachePurged", record([status("OK"), message("message")])),
        ("Written", written([status("OK"), message("message")])),
        ("Found", found()),
        ("Explained", record([message("plan_text")])),
        ("Schema", schema()),
        ("Metadata", metadata()),
        ("Page", page()),
        ("Started", record([("token", string(), "To poll the copy with.")])),
        ("Token", token()),
        ("Operation", background_copy()),
        (
            "Operations",
            object(
                &["operations"],
                [
                    ("operations", array(named("Operation")), "Without their `result`."),
                    ("next_cursor", string(), "Only while more remain."),
                ],
            ),
        ),
        ("Purge", purge()),
        ("Recall", recall()),
    ];
    schemas.map(|(name, schema)| (name.into(), schema)).into()
}

fn token() -> Value {
    let token = ("token", string(), "To send in the place of an API key.");
    record([token, ("expires_at", time(), "When it stops working.")])
}

fn total_time() -> Property {
    ("server_total_ms", unsigned(), "Time in the server, rounded up.")
}

fn written(opening: [Property; 2]) -> Value {
    let ids = |name| (name, array(named("Id")), "With `return_affected_ids`, unless empty.");
    let rows = |name| (name, unsigned(), "If the write had operations of this kind.");
    let times = models::embedding_usage().into_iter().chain([total_time()]);
    let billing = record([("billable_logical_bytes_written", unsigned(), "The size written.")]);
    let fields = [
        ("rows_affected", unsigned(), "The sum of the three counts."),
        ("rows_remaining", boolean(), "A by-filter operation stopped at its limit."),
        ("load", super::loads::status(), "For a step of a bulk load other than its commit."),
        ("billing", billing, "Sizes."),
        ("performance", object(&["server_total_ms"], times), "Times."),
    ];
    let fields = (opening.into_iter().chain(fields))
        .chain(["rows_upserted", "rows_patched", "rows_deleted"].map(rows))
        .chain(["upserted_ids", "patched_ids", "deleted_ids"].map(ids));
    object(&["status", "message", "rows_affected", "billing", "performance"], fields)
}

#[rustfmt::skip]
fn found() -> Value {
    let row = object(&["id"], [
        ("id", named("Id"), "The document's id."),
        ("$dist", number(), "The true distance for ANN and kNN, or else the score."),
        ("$namespace", named("Name"), "In a query across namespaces, the one that has the row."),
    ]);
    let range = || tuple(&[unsigned(), unsigned()]);
    let fragment = object(&["text"], [
        ("text", string(), "Trimmed of white space."),
        ("array_index", unsigned(), "Its element, if the attribute is an array."),
        ("fragment_range", range(), "With `include_offsets`, where it lies in the value or element."),
        ("match_ranges", array(range()), "Likewise, where its matches lie."),
    ]);
    let field = either(&[named("Stored"), array(fragment)]);
    let answer = [
        ("rows", array(with(row, "additionalProperties", field)), "Nulls are left out."),
        ("aggregations", map(named("Value")), "In place of `rows`, with `aggregate_by`."),
        ("aggregation_groups", array(map(named("Value"))), "With `group_by`, in order of key or by `order_by`."),
        ("groups_remaining", boolean(), "True if the limit has left some groups out."),
    ];
    let billing = record([
        ("billable_logical_bytes_queried", unsigned(), "The size of the namespace."),
        ("billable_logical_bytes_returned", unsigned(), "The size of the rows."),
    ]);
    let measures = [
        ("approx_namespace_size", unsigned(), "Documents in the namespace."),
        ("exhaustive_search_count", unsigned(), "Documents not yet indexed."),
        ("query_execution_ms", unsigned(), "Time in the search, rounded up."),
        total_time(),
        ("freshness_wait_ms", unsigned(), "Waiting to be sure of having every acknowledged write."),
        ("queue_ms", unsigned(), "Waiting for a thread."),
        ("cpu_ms", unsigned(), "Running on one."),
        ("disk_ms", unsigned(), "Waiting for the cache disk."),
        ("bucket_ms", unsigned(), "Waiting for the bucket, or for the namespace to open."),
        ("restarts", unsigned(), "How often it was begun again."),
        ("cache_hit_ratio", number(), "The share of reads that did not go to the bucket."),
        ("cache_temperature", one_of(&["hot", "warm", "cold"]), "The ratio, in a word."),
    ];
    let time = || with(string(), "format", "date-time");
    let stamps = [
        ("last_included_write_at", time(), "The last write that it saw, unless that is in doubt."),
        ("last_included_writes", map(time()), "In its place, for each of several namespaces."),
    ];
    let reranking = ("reranking_ms", unsigned(), "Waiting for a model to rerank, if one did.");
    let lookups = ("like_ms", unsigned(), "Reading the rows of `like`, if it had any.");
    let optional = stamps.into_iter().chain(models::embedding_usage()).chain([reranking, lookups]);
    let performance = object(&measures.each_ref().map(|it| it.0), measures.into_iter().chain(optional));
    let steps = ["select", "count_words", "filter", "rank", "aggregate", "read", "compute", "fetch", "collapse"];
    let step = record([
        ("step", one_of(&steps), "What was done."),
        ("query", either(&[unsigned(), null()]), "Its place in `queries`, or null if it served them all."),
        ("runs", unsigned(), "How often it was done, in all the parts."),
        ("rows", unsigned(), "The rows that those gave."),
        ("ms", number(), "The time that they took."),
        ("wait_ms", number(), "The time that they waited for the disk or the bucket."),
    ]);
    let rest = [
        ("profile", array(step), "If the request asked for it."),
        ("results", array(object(&[], answer.clone())), "For a multi-query, in its order."),
        ("lacking", array(string()), "Of several namespaces, any that lack a vector or text that it ranks by."),
        ("candidates_exhausted", boolean(), "True if `limit.distinct` left a page short, and more candidates might fill it."),
        ("billing", billing, "Sizes."),
        ("performance", performance, "Times and counts."),
    ];
    object(&["billing", "performance"], answer.into_iter().chain(rest))
}

#[rustfmt::skip]
fn schema() -> Value {
    let setting = either(&[named("TextOptions"), null()]);
    let ann = object(&[], [
        ("recall_target", named("RecallTarget"), "If one was set."),
        ("late_interaction", boolean(), "For a multi-vector."),
        ("distance_metric", named("Metric"), "Likewise."),
    ]);
    map(object(&["type", "filterable", "full_text_search"], [
        ("type", named("Type"), "The attribute's type."),
        ("filterable", either(&[boolean(), null()]), "Null for the id and vectors."),
        ("full_text_search", setting, "Every option, with defaults filled in; null when off."),
        ("glob", boolean(), "Only when it is on."),
        ("regex", boolean(), "Only when it is on."),
        ("fuzzy", boolean(), "Only when it is on."),
        ("embed", models::declaration(), "Only when it is on. A list, if several models embed it."),
        ("paths", map(named("Type")), "Only for `json` that has some."),
        ("ann", either(&[boolean(), ann]), "Only for a vector or a multi-vector."),
        ("sparse_knn", super::requests::sparse_knn(), "Only when it is on."),
        ("model", string(), "Only for a vector that a model has made, and no longer does."),
        ("nullable", boolean(), "Only when it is on."),
    ]))
}

#[rustfmt::skip]
fn metadata() -> Value {
    let index = object(&["status"], [
        ("status", one_of(&["up-to-date", "updating"]), "Whether every write is indexed."),
        ("unindexed_bytes", unsigned(), "The backlog, while updating."),
        ("unindexed_rows", unsigned(), "The backlog, while updating."),
    ]);
    let status = record([
        ("replicas", unsigned(), "Those that are ready or warming."),
        ("ready_replicas", unsigned(), "Those that answer queries."),
        ("utilization", number(), "The share of their search threads that it uses, from 0 to 1."),
        ("updated_at", time(), "When this was so."),
    ]);
    let pinning = record([
        ("replicas", unsigned(), "The least number that was asked for."),
        ("status", status, "What it has now."),
    ]);
    let apart = record([
        ("measured", number(), "Their mean."),
        ("audits", unsigned(), "How many have been audited."),
    ]);
    let recall = object(&["target", "measured", "audits"], [
        ("target", named("RecallTarget"), "A lower recall raises an alert."),
        ("measured", either(&[number(), null()]), "The mean for recent `ANN` queries; null until the present owner has audited one."),
        ("audits", unsigned(), "How many queries have been audited."),
        ("with_cluster_share", apart, "The queries that have a `cluster_share`, which the other figures leave out."),
    ]);
    let required = [
        "schema", "approx_row_count", "approx_logical_bytes", "created_at", "updated_at",
        "last_write_at", "encryption", "index",
    ];
    object(&required, [
        ("schema", map(named("Declaration")), "Every attribute."),
        ("approx_row_count", unsigned(), "Live documents."),
        ("approx_logical_bytes", unsigned(), "Their size."),
        ("life_id", string(), "Changes when the name is created again, filled by a copy or restored, but not when it is undeleted."),
        ("created_at", time(), "When it was created."),
        ("updated_at", time(), "When its documents or schema last changed."),
        ("last_write_at", time(), "The same as `updated_at`."),
        ("encryption", named("Encryption"), "At rest."),
        ("index", index, "Queries see every write either way."),
        ("recall", map(recall), "For each vector attribute, if there are any."),
        ("pinning", pinning, "Only if it is pinned."),
        ("distance_metric", named("Metric"), "Only if it has one, and no vector that shows it."),
        ("nanosecond_attributes", array(string()), "Only if there are any: the `datetime` attributes that do not cut times to milliseconds."),
        ("awaits_first_upsert", boolean(), "Only if it is true: any vector can then still be added."),
        ("read_only", boolean(), "Only if it is true."),
        ("hold", boolean(), "Only if it is a legal hold."),
        ("retention_seconds", unsigned(), "Only if it was set for this namespace."),
        ("branching", branching(), "Only if it was made as a branch."),
        ("sharding", named("Sharding"), "Only if that was asked for."),
    ])
}

#[rustfmt::skip]
fn background_copy() -> Value {
    let error = record([
        ("status_code", unsigned(), "The status that a client who waited would have had."),
        ("detail", named("Error"), "And the reply."),
    ]);
    let success = record([("success", named("Written"), "What it wrote.")]);
    object(&["token", "type", "status", "start_time"], [
        ("token", string(), "That which was polled."),
        ("type", one_of(&["copy_from_namespace"]), "What it does."),
        ("status", one_of(&["running", "finished"]), "How it stands."),
        ("start_time", time(), "When it was started."),
        ("finish_time", time(), "Only once it has finished."),
        ("result", either(&[success, record([("error", error, "Why it failed.")])]), "Likewise."),
    ])
}

fn branching() -> Value {
    record([
        ("parent", named("Name"), "The namespace that it was branched from."),
        ("depth", unsigned(), "1 if that was no branch itself."),
    ])
}

fn time() -> Value {
    with(string(), "format", "date-time")
}

#[rustfmt::skip]
fn purge() -> Value {
    record([
        ("within_seconds", unsigned(), "Deleted and overwritten rows leave the bucket within this time."),
        ("deadline", either(&[time(), null()]), "When that runs out for the oldest that is indexed."),
        ("is_purging", boolean(), "Whether a purge that was asked for has yet to finish."),
        ("deleted_at", either(&[time(), null()]), "When the namespace was deleted, if it is."),
        ("purged_at", either(&[time(), null()]), "When a purge on request then found nothing left of it."),
    ])
}

#[rustfmt::skip]
fn page() -> Value {
    let entry = object(&["id"], [
        ("id", named("Name"), "Its name. The other fields need `include`."),
        ("approx_row_count", unsigned(), "Live documents."),
        ("approx_logical_bytes", unsigned(), "Their size."),
        ("stored_bytes", unsigned(), "Its segments and its backlog."),
        ("updated_at", either(&[time(), null()]), "When its documents or schema last changed."),
        ("read_only", boolean(), "Whether it is held."),
        ("branching", branching(), "Only if it was made as a branch."),
        ("deleted", boolean(), "Only if it is true. It then has no sizes."),
        ("deleted_at", either(&[time(), null()]), "When it was deleted."),
        ("purged_at", either(&[time(), null()]), "When a purge on request found nothing left of it."),
        ("error", string(), "In place of all those, if it is damaged."),
    ]);
    object(&["namespaces"], [
        ("namespaces", array(entry), "In byte order."),
        ("next_cursor", string(), "Only while more remain."),
        ("next_changed_since", time(), "On the first page under `changed_since`: its value for the next poll."),
    ])
}

#[rustfmt::skip]
fn recall() -> Value {
    let row = record([
        ("id", named("Id"), "The document's id."),
        ("$dist", number(), "The true distance."),
    ]);
    let truth = record([
        ("query_vector", array(number()), "The vector that was searched for."),
        ("nearest_neighbors", array(row), "Its exact answer, nearest first."),
    ]);
    object(&["avg_recall", "avg_ann_count", "avg_exhaustive_count"], [
        ("avg_recall", number(), "The share of the exact rows that ANN found."),
        ("avg_ann_count", number(), "Rows that ANN returned."),
        ("avg_exhaustive_count", number(), "Rows that exact search returned."),
        ("ground_truth", array(truth), "With `include_ground_truth`, one for each query."),
    ])
}
