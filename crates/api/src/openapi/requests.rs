//! The schemas of request bodies.

use freshet_model::request::limits::{
    MAX_AGGREGATES, MAX_CANDIDATES, MAX_DIMENSIONS, MAX_FRAGMENTS, MAX_ID_BYTES,
    MAX_QUERIED_NAMESPACES, MAX_QUERY_ROWS, MAX_RECALL_SAMPLES, MAX_ROW_TEXT_BYTES, MAX_SUBQUERIES,
};
use freshet_model::{Metric, NAMESPACE, Operator, ScalarType};
use serde_json::{Value, json};

use super::models;
use super::shapes::*;
use crate::metadata::{MAX_PINNED_REPLICAS, MAX_RETENTION_SECONDS};
use crate::write::MAX_SHARDS;

pub fn schemas() -> Vec<(String, Value)> {
    let metrics = [Metric::Cosine, Metric::EuclideanSquared].map(Metric::name);
    let text_id = json!({"type": "string", "minLength": 1, "maxLength": MAX_ID_BYTES});
    let numbers = with(with(array(number()), "minItems", 1), "maxItems", MAX_DIMENSIONS);
    let scalar = either(&[string(), number(), boolean()]);
    let schemas = [
        ("Name", with(string(), "pattern", "^(@[0-9]{20}[.])?[A-Za-z0-9_.-]{1,128}$")),
        ("Id", either(&[with(unsigned(), "maximum", u64::MAX), text_id])),
        ("Value", either(&[scalar.clone(), array(scalar), null()])),
        (
            "Stored",
            either(&[
                named("Value"),
                json!({"type": ["object", "array"], "description": "Of the type `json`, a sparse vector or a multi-vector."}),
            ]),
        ),
        ("Vector", either(&[numbers, with(string(), "contentEncoding", "base64")])),
        ("Metric", one_of(&metrics)),
        ("RecallTarget", with(with(number(), "minimum", 0.9), "maximum", 0.99)),
        ("Type", type_name()),
        ("Declaration", declaration()),
        ("Declarations", map(either(&[named("Type"), named("Declaration")]))),
        ("Filter", filter()),
        ("TextOptions", text_options()),
        ("Score", score()),
        ("Computation", computation()),
        ("Expression", expression()),
        ("PatchValue", patch_value()),
        ("Row", row("Stored")),
        ("Columns", columns("Stored")),
        ("TokenRequest", token()),
        ("Batch", batch()),
        ("CopySource", copy_source()),
        ("Copy", copy()),
        ("Branch", branch()),
        ("Encryption", encryption()),
        ("Sharding", sharding()),
        ("Write", either(&[named("Batch"), named("Copy"), named("Branch")])),
        ("Query", query()),
        ("MultiQuery", multi_query()),
        ("Search", either(&[named("Query"), named("MultiQuery")])),
        ("SearchAcross", either(&[across(query()), across(multi_query())])),
        ("RecallTest", recall()),
        ("MetadataUpdate", metadata_update()),
        ("PurgeSettings", purge_settings()),
    ];
    schemas.map(|(name, schema)| (name.into(), schema)).into()
}

fn purge_settings() -> Value {
    let meaning = "From an hour to the cluster's `--purge-within`, which null restores.";
    record([("within_seconds", either(&[unsigned(), null()]), meaning)])
}

fn metadata_update() -> Value {
    let replicas = integer_up_to(MAX_PINNED_REPLICAS.into());
    let pinning = object(&[], [("replicas", replicas, "The least number to keep warm.")]);
    let pinning = either(&[boolean(), null(), pinning]);
    let pinning = ("pinning", pinning, "`true` means one replica, and `false` or null unpins.");
    let read_only = "Refuses writes and deletion. Only an admin key can turn it off.";
    let hold = ("hold", boolean(), "Beside `read_only`, true makes it a legal hold.");
    let seconds = either(&[with(unsigned(), "maximum", MAX_RETENTION_SECONDS), null()]);
    let retention = "How long its past is kept. Null is the operator's time. For admin keys.";
    object(
        &[],
        [
            pinning,
            ("read_only", boolean(), read_only),
            hold,
            ("retention_seconds", seconds, retention),
        ],
    )
}

fn type_name() -> Value {
    let scalars = ScalarType::ALL.map(ScalarType::name).join("|");
    with(
        string(),
        "pattern",
        format!(r"^((\[\])?({scalars}|unknown)|(\[\])?\[[1-9][0-9]*\](f16|f32|i8)|\{{\}}f16)$"),
    )
}

#[rustfmt::skip]
fn declaration() -> Value {
    let ann = object(&[], [
        ("distance_metric", named("Metric"), "The namespace's metric."),
        ("late_interaction", boolean(), "For a multi-vector, which is searched exactly with or without it."),
        ("recall_target", named("RecallTarget"), "The least chance that `ANN` finds each true neighbour; at first 0.95. It can change."),
    ]);
    let text_search = either(&[boolean(), named("TextOptions")]);
    object(&[], [
        ("type", named("Type"), "It can never change, except that `int` widens to `float`."),
        ("filterable", boolean(), "Whether queries may filter and order on the attribute."),
        ("ann", either(&[boolean(), ann]), "Required to declare a vector. A namespace may have up to 8."),
        ("sparse_knn", either(&[sparse_knn(), with(boolean(), "const", false)]), "For the type `{}f16`: enables `SparseKNN`."),
        ("model", string(), "For a vector: the model that has made its values. No other may fill it."),
        ("nullable", boolean(), "For a vector: documents may lack it, patches may set it, and it may be added later."),
        ("full_text_search", text_search, "Enables `BM25` and the token filters. For a new attribute, it makes `filterable` default to false."),
        ("glob", boolean(), "Enables `Glob` and `IGlob` even if it is not filterable, and likewise."),
        ("regex", boolean(), "Enables `Regex`, and likewise."),
        ("fuzzy", boolean(), "Enables `Fuzzy`, and likewise."),
        ("embed", models::declaration(), "For a string: a model makes a vector of it. Null turns that off."),
        ("paths", map(either(&[named("Type"), null()])), "For `json`: each of these keys, with dots between nested ones, can be filtered as `name.key`. Null drops one."),
        ("precision", one_of(&["ms", "ns"]), "For a new `datetime`: `ms` cuts its times to milliseconds. `ns` is refused where they would be cut."),
        ("settled", boolean(), "For `id`: fixes the schema as a first upsert would."),
        ("drop", boolean(), "True, and alone: removes the attribute and its values."),
    ])
}

pub fn sparse_knn() -> Value {
    record([("distance_metric", one_of(&[crate::schema::DOT_PRODUCT]), "The only one.")])
}

#[rustfmt::skip]
fn text_options() -> Value {
    let tokenizers = one_of(&["word_v3", "word_v4", "legal", "kuromoji", "smartcn", "nori", "whitespace", "pre_tokenized_array"]);
    object(&[], [
        ("tokenizer", tokenizers, "At first `word_v4`. It stays as it is when left out."),
        ("language", either(&[string(), null()]), "For stemming and stop words; `english` by default."),
        ("stemming", boolean(), "Reduce words to their stems."),
        ("remove_stopwords", boolean(), "Drop the commonest words."),
        ("case_sensitive", boolean(), "Keep upper case."),
        ("ascii_folding", boolean(), "Remove accents."),
        ("max_token_length", either(&[integer_up_to(254), null()]), "In characters; 39 by default."),
        ("k1", number(), "How slowly repeats in a document stop counting; 1.2 by default."),
        ("b", number(), "How much length counts against a document; 0.75 by default."),
        ("k3", number(), "How slowly repeats in the query stop counting; 8 by default."),
    ])
}

/// A string, or tokens for an attribute that is given as tokens.
fn keywords() -> Value {
    either(&[string(), array(string())])
}

/// `[attribute, operator, keywords]`, with or without options.
fn with_keywords(operators: &[&str], options: Value) -> Value {
    let parts = [string(), one_of(operators), keywords(), options];
    either(&[tuple(&parts[..3]), tuple(&parts)])
}

fn last_as_prefix() -> (&'static str, Value, &'static str) {
    ("last_as_prefix", boolean(), "The last word may be unfinished.")
}

fn allow_joined() -> (&'static str, Value, &'static str) {
    (
        "allow_joined",
        boolean(),
        "Under `legal`, lets a write rely on spaced letters being one word.",
    )
}

fn score() -> Value {
    let attribute = tuple(&[one_of(&["Attribute"]), string()]);
    let number_or_text = || either(&[number(), string()]);
    let midpoint =
        ("midpoint", number_or_text(), "Where the curve is a half: a number, or a duration.");
    let curve = object(&["midpoint"], [midpoint, ("exponent", number(), "1 by default.")]);
    either(&[
        attribute.clone(),
        tuple(&[one_of(&["Dist"]), attribute, number_or_text()]),
        tuple(&[one_of(&["Saturate", "Decay"]), named("Score"), curve]),
        with_keywords(&["BM25"], object(&[], [last_as_prefix()])),
        tuple(&[string(), one_of(&["SparseKNN"]), map(with(number(), "minimum", 0))]),
        tuple(&[one_of(&["Sum", "Max"]), array(either(&[named("Score"), number()]))]),
        tuple(&[one_of(&["Product"]), number(), named("Score")]),
        tuple(&[one_of(&["Product"]), named("Score"), number()]),
        named("Filter"),
    ])
}

fn filter() -> Value {
    let operators = Operator::ALL.map(|operator| operator.to_string());
    let reference = record([("$ref_new", string(), "An attribute of the row being written.")]);
    let select =
        ("$select", string(), "The values of this attribute, in the same namespace and snapshot.");
    let select = object(&["$select"], [select, ("filters", named("Filter"), "Of which rows.")]);
    either(&[
        tuple(&[string(), json!({"enum": operators}), either(&[named("Value"), reference])]),
        tuple(&[string(), one_of(&["In", "NotIn", "ContainsAny", "NotContainsAny"]), select]),
        tuple(&[one_of(&["And", "Or"]), array(named("Filter"))]),
        tuple(&[one_of(&["Not"]), named("Filter")]),
        with_keywords(
            &["ContainsAllTokens", "ContainsAnyToken"],
            object(&[], [last_as_prefix(), allow_joined()]),
        ),
        with_keywords(&["ContainsTokenSequence"], object(&[], [allow_joined()])),
        near(),
        tuple(&[string(), one_of(&["Glob", "NotGlob", "IGlob", "NotIGlob", "Regex"]), string()]),
        fuzzy(),
    ])
}

#[rustfmt::skip]
fn near() -> Value {
    let phrase = either(&[keywords(), record([("prefix", keywords(), "The start of one word.")])]);
    let any = record([("any", array(phrase.clone()), "Any one of these will do.")]);
    let options = object(&[], [
        ("within", unsigned(), "The most other words among the phrases."),
        ("same", one_of(&["sentence", "paragraph"]), "In place of `within`."),
        ("ordered", boolean(), "Whether order matters."),
        allow_joined(),
    ]);
    tuple(&[string(), one_of(&["ContainsNear"]), array(either(&[phrase, any])), options])
}

#[rustfmt::skip]
fn fuzzy() -> Value {
    let distance = record([
        ("min_query_chars", unsigned(), "At least 3 x (`distance` + 1)."),
        ("distance", with(unsigned(), "maximum", 2), "The most edits."),
    ]);
    let options = object(&["max_edit_distance"], [
        ("max_edit_distance", array(distance), "The largest `min_query_chars` reached applies."),
        ("case_sensitive", boolean(), "True by default."),
    ]);
    tuple(&[string(), one_of(&["Fuzzy"]), string(), options])
}

#[rustfmt::skip]
fn computation() -> Value {
    let options = object(&[], [
        ("fragment_by", one_of(&["word", "sentence", "paragraph", "none"]), "`sentence` by default."),
        ("fragment_limit", integer_up_to(MAX_FRAGMENTS), "3 by default."),
        ("max_chars", integer_up_to(MAX_ROW_TEXT_BYTES), "Cuts each fragment to so many code points, around its matches."),
        ("rank_fragments_by", named("Score"), "It searches `$fragment`. By default, `rank_by`."),
        ("include_offsets", one_of(&["utf-8", "utf-16", "codepoints"]), "What offsets count."),
    ]);
    let highlight = [one_of(&["Highlight"]), string(), options];
    either(&[
        tuple(&highlight[..2]),
        tuple(&highlight),
        tuple(&[string(), one_of(&["VectorDist"]), named("Vector")]),
        named("Score"),
    ])
}

fn patch_value() -> Value {
    let elements = || array(either(&[string(), number(), boolean()]));
    let remove = ("$remove", elements(), "Takes every copy of these out of an array.");
    let add = ("$add", elements(), "Then appends those of these that it lacks.");
    either(&[named("Stored"), with(object(&[], [remove, add]), "minProperties", 1)])
}

#[rustfmt::skip]
fn row(value: &str) -> Value {
    let row = object(&["id"], [
        ("id", named("Id"), "Of one type throughout a namespace."),
        ("vector", named("Vector"), "Numbers, or base64 of little-endian f32."),
    ]);
    with(row, "additionalProperties", named(value))
}

#[rustfmt::skip]
fn columns(value: &str) -> Value {
    let columns = object(&["id"], [
        ("id", array(named("Id")), "Every column has this one's length."),
        ("vector", either(&[array(named("Vector")), named("Vector")]), "For one row, its vector may stand alone."),
    ]);
    with(columns, "additionalProperties", array(named(value)))
}

#[rustfmt::skip]
fn batch() -> Value {
    let patch_by_filter = record([
        ("filters", named("Filter"), "Which documents."),
        ("patch", map(named("PatchValue")), "The attributes to set, or with null to clear."),
    ]);
    let batch = object(&[], [
        ("upsert_rows", array(named("Row")), "Whole documents, which replace any older version."),
        ("upsert_columns", named("Columns"), "The same, by column."),
        ("patch_rows", array(row("PatchValue")), "Attributes to set. Unknown ids are skipped."),
        ("patch_columns", columns("PatchValue"), "The same, by column."),
        ("deletes", array(named("Id")), "Ids to delete."),
        ("delete_by_filter", named("Filter"), "Deletes what matches, before all else."),
        ("patch_by_filter", patch_by_filter, "Patches what matches, before the operations by id."),
        ("upsert_condition", named("Filter"), "An existing document is replaced only if it passes."),
        ("patch_condition", named("Filter"), "A document is patched only if it passes. Refused beside `patch_by_filter`."),
        ("delete_condition", named("Filter"), "A document is deleted only if it passes. Refused beside `delete_by_filter`."),
        ("write_condition", record([("none_match", named("Filter"), "No row may match this.")]), "Unless it holds before the write, the reply is a 409 and nothing changes."),
        ("load", super::loads::step(), "Makes this a step of a bulk load."),
        ("distance_metric", named("Metric"), "Required on the first write with vectors."),
        ("schema", named("Declarations"), "Types and options that are not to be inferred."),
        ("return_affected_ids", boolean(), "List the ids that were touched."),
        ("create_namespace", boolean(), "True needs an upsert, a schema or a key. False never creates it."),
        ("delete_by_filter_allow_partial", boolean(), "Over the row limit, do a part."),
        ("patch_by_filter_allow_partial", boolean(), "Over the row limit, do a part."),
        ("disable_backpressure", boolean(), "Has no effect: the backlog limit always holds."),
        ("encryption", named("Encryption"), "At rest."),
        ("sharding", named("Sharding"), "The first write fixes it."),
    ]);
    let rows = json!([{"id": 1, "vector": [0.6, 0.8], "court": "appeals", "year": 2024}]);
    with(batch, "examples", [json!({"upsert_rows": rows, "distance_metric": "cosine_distance"})])
}

#[rustfmt::skip]
fn copy_source() -> Value {
    object(&["source_namespace"], [
        ("source_namespace", named("Name"), "The namespace to copy."),
        ("as_of", either(&[with(string(), "format", "date-time"), unsigned()]), "Leaves out every later change. A number is milliseconds since 1970."),
        ("dest_encryption", named("Encryption"), "At rest."),
    ])
}

fn read_only_copy() -> Property {
    ("read_only", boolean(), "By default, the source's. Only an admin key can give `false`.")
}

#[rustfmt::skip]
fn copy() -> Value {
    let source = either(&[named("Name"), named("CopySource")]);
    object(&["copy_from_namespace"], [
        ("copy_from_namespace", source, "Into one with no documents."),
        ("encryption", named("Encryption"), "At rest."),
        ("sharding", named("Sharding"), "By default, the source's."),
        read_only_copy(),
    ])
}

fn branch() -> Value {
    let source = either(&[named("Name"), named("CopySource")]);
    let source = ("branch_from_namespace", source, "A copy whose metadata names its parent.");
    object(&["branch_from_namespace"], [source, read_only_copy()])
}

#[rustfmt::skip]
fn token() -> Value {
    object(&["filters"], [
        ("namespace", named("Name"), "The one that it reaches. This or `prefix` is required."),
        ("prefix", string(), "It reaches all that start with this, and that the key does."),
        ("filters", named("Filter"), "Joined to each of its queries and subqueries."),
        ("expires_in_seconds", integer_up_to(crate::token::MAX_SECONDS), "900 by default."),
    ])
}

fn sharding() -> Value {
    record([("num_shards", integer_up_to(MAX_SHARDS.into()), "A hint, which has no effect.")])
}

fn expression() -> Value {
    let operand = || either(&[named("Expression"), number()]);
    let unit = one_of(&["second", "minute", "hour", "day", "month", "year"]);
    either(&[
        string(),
        tuple(&[one_of(&["DateTrunc", "DatePart"]), unit, named("Expression")]),
        tuple(&[one_of(&["Cast"]), one_of(&["int", "uint", "float"]), named("Expression")]),
        tuple(&[one_of(&["Add", "Sub", "Mul", "Div", "Least", "Greatest"]), operand(), operand()]),
    ])
}

fn aggregate() -> Value {
    let functions = ["Sum", "Avg", "Min", "Max", "Distinct", "CountDistinct"];
    let quantile = with(with(number(), "minimum", 0), "maximum", 1);
    either(&[
        tuple(&[one_of(&["Count"])]),
        tuple(&[one_of(&["Count"]), string()]),
        tuple(&[one_of(&functions), named("Expression")]),
        tuple(&[one_of(&["ApproxPercentile"]), named("Expression"), quantile]),
    ])
}

#[rustfmt::skip]
fn distinct() -> Property {
    let rule = object(&["vector", "min_dist"], [
        ("vector", string(), "The attribute that tells copies."),
        ("min_dist", with(number(), "exclusiveMinimum", 0), "A row that is nearer than this to a better one is left out."),
        ("candidates", integer_up_to(MAX_CANDIDATES), "How many rows to look at. Not for a fusion."),
    ]);
    ("distinct", rule, "Leaves out near-copies.")
}

fn query_fields() -> [Property; 16] {
    let sort_key = tuple(&[string(), one_of(&["asc", "desc"])]);
    let rank_by = either(&[
        tuple(&[string(), one_of(&["ANN", "kNN"]), models::query_vector()]),
        sort_key.clone(),
        with(array(sort_key), "minItems", 1),
        named("Score"),
    ]);
    let rows = || integer_up_to(MAX_QUERY_ROWS);
    let group = ("attributes", array(string()), "Their values make a group.");
    let per =
        ("per", record([group, ("limit", rows(), "The most rows of a group.")]), "Thins the rows.");
    let total = ("total", rows(), "The same as a bare number.");
    let limit = either(&[rows(), object(&["total"], [total, per, distinct()])]);
    let elements = tuple(&[one_of(&["ForEachUnique"]), string()]);
    let group_key = either(&[string(), map(either(&[named("Expression"), elements]))]);
    let aggregates = with(map(aggregate()), "maxProperties", MAX_AGGREGATES);
    let distance = ("$dist", with(number(), "minimum", 0), "As the reply gave it.");
    let cursor = record([distance, ("id", named("Id"), "It breaks ties.")]);
    [
        ("rank_by", rank_by.clone(), "The order of the rows. By default, ascending id."),
        (
            "order_by",
            rank_by,
            "The same as `rank_by`. With `group_by`, it sorts groups by their labels.",
        ),
        ("top_k", rows(), "How many rows. This or `limit` is required unless aggregating."),
        ("limit", limit, "The same as `top_k`."),
        (
            "offset",
            with(unsigned(), "maximum", MAX_QUERY_ROWS - 1),
            "Rows to skip first. Even 0 or null makes `ANN` give the true ranking.",
        ),
        ("after", cursor, "With `ANN` or `kNN`: the last row of the page before."),
        (
            "max_dist",
            with(number(), "minimum", 0),
            "With `ANN` or `kNN`: leaves out rows that are further.",
        ),
        (
            "filters",
            named("Filter"),
            "Applied before the limit. Beside attributes, a query may name `$written_at`, the time of a row's last change, and across namespaces `$namespace`.",
        ),
        ("include_attributes", either(&[boolean(), array(string())]), "True is all of them."),
        ("exclude_attributes", array(string()), "Return all attributes but these."),
        ("distance_metric", named("Metric"), "If given, it must be the namespace's."),
        (
            "recall_target",
            named("RecallTarget"),
            "With `ANN`, in place of the attribute's. A page ignores it.",
        ),
        (
            "cluster_share",
            with(with(number(), "exclusiveMinimum", 0), "maximum", 1),
            "With `ANN`, searches only this share of the clusters, and promises no recall. A page ignores it.",
        ),
        ("aggregate_by", aggregates, "Labelled numbers to return in place of rows."),
        ("group_by", array(group_key), "Aggregates each combination of these values apart."),
        ("compute_attributes", map(named("Computation")), "More fields for each row, by name."),
    ]
}

#[rustfmt::skip]
fn request_fields() -> [Property; 5] {
    let consistency = object(&[], [
        ("level", one_of(&["strong", "eventual"]), "Both are served as strong."),
        ("max_staleness_seconds", unsigned(), "Only with `eventual`."),
    ]);
    [
        ("among", named("Filter"), "Joined to the filter of each query, but not to a `$select`'s. `BM25` counts words only in the rows that pass."),
        ("consistency", consistency, "Every query sees every acknowledged write."),
        ("profile", boolean(), "Adds each step's rows and time to the reply. Not with a token."),
        ("vector_encoding", one_of(&["float", "base64"]), "For the vectors in the reply."),
        ("unknown_attributes", one_of(&["error", "null"]), "With `null`, an attribute that the schema lacks is null in every row."),
    ]
}

fn query() -> Value {
    let reranking = ("rerank_by", models::reranking(), "Has a model put the rows in order.");
    object(&[], query_fields().into_iter().chain(request_fields()).chain([reranking]))
}

fn multi_query() -> Value {
    let queries = with(array(object(&[], query_fields())), "minItems", 1);
    let queries = ("queries", with(queries, "maxItems", MAX_SUBQUERIES), "Run on one snapshot.");
    let constant = ("rank_constant", unsigned(), "At least 1; 60 by default.");
    let options =
        object(&[], [constant, ("weights", array(number()), "One for each query for rows.")]);
    let fusion = either(&[
        tuple(&[one_of(&["RRF"])]),
        tuple(&[one_of(&["RRF"]), options]),
        models::reranking(),
    ]);
    let cuts =
        ["top_k", "limit", "offset"].map(|name| query_fields().into_iter().find(|it| it.0 == name));
    let fusion = (
        "rerank_by",
        fusion,
        "Fuses the rows into one list, which `limit` and `offset` then cut. Aggregates follow it.",
    );
    let fields = request_fields().into_iter().chain([queries, fusion]);
    object(&["queries"], fields.chain(cuts.into_iter().flatten()))
}

/// A `query` or a multi-query, with the fields that run it across namespaces.
fn across(mut query: Value) -> Value {
    let names = with(with(array(named("Name")), "minItems", 1), "maxItems", MAX_QUERIED_NAMESPACES);
    let fields = [
        ("namespaces", names, "The namespaces to search. This or `prefix` is required."),
        (
            "prefix",
            string(),
            "Search all that start with this and that the key may read, but no hold.",
        ),
        ("ignore_missing", boolean(), "Take a namespace that does not exist for an empty one."),
    ];
    let mut described = object(&[], fields.clone());
    for (name, ..) in fields {
        query["properties"][name] = described["properties"][name].take();
    }
    name_cursors(&mut query);
    query
}

/// Adds `$namespace` to each cursor within `schema`.
fn name_cursors(schema: &mut Value) {
    match schema {
        _ if schema["properties"]["$dist"].is_object() => {
            schema["properties"][NAMESPACE] = named("Name");
            schema["required"] = ["$dist", "id", NAMESPACE].into();
        }
        Value::Object(members) => members.values_mut().for_each(name_cursors),
        Value::Array(elements) => elements.iter_mut().for_each(name_cursors),
        _ => {}
    }
}

#[rustfmt::skip]
fn recall() -> Value {
    let rank_by = tuple(&[string(), one_of(&["ANN"]), models::query_vector()]);
    object(&[], [
        ("num", integer_up_to(MAX_RECALL_SAMPLES), "How many stored vectors to use as queries, shared among the vector attributes."),
        ("top_k", integer_up_to(MAX_QUERY_ROWS), "How many rows each asks for."),
        ("filters", named("Filter"), "Applied to both searches."),
        ("rank_by", rank_by, "Your own query, in place of stored vectors. `num` is then 1."),
        ("include_ground_truth", boolean(), "Return each query with its exact answer."),
    ])
}

fn encryption() -> Value {
    object(
        &["mode"],
        [
            ("mode", one_of(&["default", "customer-managed"]), "The bucket's own key, or yours."),
            (
                "key_name",
                string(),
                "Its ARN on AWS, its resource name on Google, or a scope on Azure.",
            ),
            ("encryption_context", map(string()), "Sent with every use of the key. Only on AWS."),
        ],
    )
}
