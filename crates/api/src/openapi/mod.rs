//! The OpenAPI description, built from the limits and names that the parser itself uses.
//!
//! Tests hold it to the code from both sides: each request object has exactly the fields that the
//! parser takes, and a fuzzer driven by this description checks every reply against it.

mod loads;
mod models;
mod replies;
mod requests;
mod shapes;

use freshet_model::request::limits::{MAX_LISTED_NAMES, MAX_PAGE_SIZE};
use serde_json::{Map, Value, json};

use self::shapes::{integer_up_to, named, one_of, string, with};
use crate::list::DEFAULT_PAGE_SIZE;

const FAILURES: [(&str, &str); 13] = [
    ("400", "The request is not JSON, breaks a rule, or uses a feature that is not built."),
    ("401", "The key is missing or wrong."),
    ("403", "The key does not allow this."),
    ("404", "There is no such namespace."),
    ("405", "The path does not take this method."),
    ("408", "The body came too slowly."),
    (
        "409",
        "A text index is still being built, a name to undelete is in use, or a `write_condition` does not hold.",
    ),
    ("413", "The request is too large ever to be accepted."),
    ("422", "The request is JSON of the wrong shape."),
    ("424", "The store refuses the namespace's encryption key."),
    ("429", "A backlog or a queue is full. Nothing was applied; see `Retry-After`."),
    ("500", "An object that the namespace needs is missing or corrupt."),
    ("503", "The request cannot be served safely now. A write was applied wholly or not at all."),
];

/// The OpenAPI description of the API, as JSON.
pub fn openapi() -> Vec<u8> {
    let schemas: Map<_, _> = requests::schemas().into_iter().chain(replies::schemas()).collect();
    let failure = |(status, meaning): (&str, &str)| {
        (status.into(), json!({"description": meaning, "content": content("Error")}))
    };
    let description = json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Freshet",
            "version": env!("CARGO_PKG_VERSION"),
            "description": "Vector search on object storage, compatible with turbopuffer's API.",
            "license": {"name": env!("CARGO_PKG_LICENSE"), "identifier": env!("CARGO_PKG_LICENSE")},
        },
        "security": [{"key": []}],
        "paths": paths(),
        "components": {
            "securitySchemes": {"key": {"type": "http", "scheme": "bearer"}},
            "parameters": parameters(),
            "responses": FAILURES.map(failure).into_iter().collect::<Map<_, _>>(),
            "schemas": schemas,
        },
    });
    format!("{description:#}\n").into_bytes()
}

fn paths() -> Value {
    let metadata = |id| operation(id, "Describe a namespace.", None, "Metadata", &["namespace"]);
    let read = |id, summary, body, reply| operation(id, summary, body, reply, &["namespace"]);
    let change = |id, summary, body, reply| {
        operation(id, summary, body, reply, &["namespace", "Idempotency-Key"])
    };
    let pin = |id| change(id, "Change a namespace's settings.", Some("MetadataUpdate"), "Metadata");
    let page = ["prefix", "page_size", "limit", "cursor", "include", "changed_since"];
    json!({
        "/v1/namespaces": {
            "get": operation("list", "List namespaces in byte order.", None, "Page", &page),
        },
        "/v2/namespaces/{namespace}": {
            "post": change("write", "Write a batch, copy or branch.", Some("Write"), "Written"),
            "delete": change("delete", "Delete a namespace.", None, "Deleted"),
        },
        "/v2/namespaces/{namespace}/async": {
            "post": change("startCopy", "Start a copy in the background.", Some("CopySource"), "Started"),
        },
        "/v1/namespaces/{namespace}/operations": {
            "get": operation("listCopies", "List such copies into a namespace, oldest first: the tenant's own, or for an admin key all.", None, "Operations", &["namespace", "page_size", "cursor"]),
        },
        "/v1/namespaces/{namespace}/operations/{token}": {
            "get": operation("pollCopy", "See how such a copy stands, or apply a deferred change and get its own reply.", None, "Operation", &["namespace", "token"]),
        },
        "/v1/namespaces/{namespace}/undelete": {
            "post": change("undelete", "Bring a deleted namespace back.", None, "Deleted"),
        },
        "/v2/namespaces/{namespace}/query": {
            "post": read("query", "Search, order or aggregate.", Some("Search"), "Found"),
        },
        "/v1/tokens": {
            "post": operation("token", "Make a short-lived key that queries only some rows.", Some("TokenRequest"), "Token", &[]),
        },
        "/v2/query": {
            "post": operation("queryAcross", "Query several namespaces as if they were one.", Some("SearchAcross"), "Found", &[]),
        },
        "/v2/namespaces/{namespace}/explain_query": {
            "post": read("explain", "Say how a query is understood.", Some("Search"), "Explained"),
        },
        "/v1/namespaces/{namespace}/metadata": {"get": metadata("metadataV1"), "patch": pin("updateMetadataV1")},
        "/v2/namespaces/{namespace}/metadata": {"get": metadata("metadata"), "patch": pin("updateMetadata")},
        "/v1/namespaces/{namespace}/schema": {
            "get": read("schema", "Read the schema.", None, "Schema"),
            "post": change("updateSchema", "Update the schema.", Some("Declarations"), "Schema"),
        },
        "/v1/namespaces/{namespace}/purge": {
            "get": read("purgeStatus", "See how purging stands. For admin keys.", None, "Purge"),
            "post": change("purge", "Purge deleted rows now. For admin keys.", None, "Purge"),
            "patch": change("setPurge", "Set how soon to purge. For admin keys.", Some("PurgeSettings"), "Purge"),
        },
        "/v1/namespaces/{namespace}/hint_cache_warm": {
            "get": read("warm", "Start filling the cache.", None, "Warming"),
        },
        "/v1/namespaces/{namespace}/_debug/warm_cache": {
            "get": read("warmCache", "The same as `hint_cache_warm`.", None, "Warming"),
        },
        "/v1/namespaces/{namespace}/_debug/purge_cache": {
            "get": read("purgeCache", "Empty the owner's cache of it. For keys that can write.", None, "CachePurged"),
        },
        "/v1/namespaces/{namespace}/_debug/recall": {
            "post": read("recall", "Compare ANN with exact search.", Some("RecallTest"), "Recall"),
        },
    })
}

fn parameters() -> Value {
    let parameter = |name, place, schema, description| {
        let required = place == "path";
        json!({
            "name": name, "in": place, "required": required,
            "schema": schema, "description": description,
        })
    };
    let mut page_size = integer_up_to(MAX_PAGE_SIZE);
    page_size["default"] = DEFAULT_PAGE_SIZE.into();
    json!({
        "namespace": parameter("namespace", "path", named("Name"), "The namespace."),
        "token": parameter("token", "path", string(), "What starting the copy gave, or a 202."),
        "prefix": parameter("prefix", "query", string(), "Only names that start with this."),
        "page_size": parameter("page_size", "query", page_size, "At most this many names."),
        "limit": parameter("limit", "query", integer_up_to(MAX_LISTED_NAMES), "In place of `page_size`, for longer pages."),
        "include": parameter("include", "query", one_of(&["usage", "deleted", "holds"]), "Sizes, or also deleted namespaces. `holds` keeps legal holds under `changed_since`."),
        "changed_since": parameter("changed_since", "query", with(string(), "format", "date-time"), "Only namespaces that may have changed since then."),
        "cursor": parameter("cursor", "query", string(), "The `next_cursor` of the page before."),
        "Idempotency-Key": parameter(
            "Idempotency-Key", "header", string(), "For a day, a repeat with the same key is not applied again, and gets the first answer."
        ),
    })
}

fn operation(
    id: &str,
    summary: &str,
    body: Option<&str>,
    reply: &str,
    parameters: &[&str],
) -> Value {
    let refer = |kind, name| json!({"$ref": format!("#/components/{kind}/{name}")});
    let mut responses = json!({"200": {"description": "Done.", "content": content(reply)}});
    for (status, _) in FAILURES {
        responses[status] = refer("responses", status);
    }
    responses["431"] = json!({"description": "There are too many headers, or too long ones."});
    if parameters.contains(&"Idempotency-Key") {
        let deferred = "Only under an SDK's `Prefer: respond-async`. Nothing is applied until `Location` is fetched.";
        responses["202"] = json!({"description": deferred});
        let repeat = "Only for a repeat with no key that came through a proxy. Nothing is applied unless this is followed.";
        responses["307"] = json!({"description": repeat});
    }
    let parameters: Vec<_> = parameters.iter().map(|name| refer("parameters", name)).collect();
    let mut operation = json!({
        "operationId": id, "summary": summary, "parameters": parameters, "responses": responses,
    });
    if let Some(body) = body {
        operation["requestBody"] = json!({"required": true, "content": content(body)});
    }
    operation
}

fn content(schema: &str) -> Value {
    json!({"application/json": {"schema": named(schema)}})
}
