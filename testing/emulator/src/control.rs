//! The calls under `/_control/`, which the crate's documentation lists.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use s3s::Body;
use serde_json::json;

use crate::call::Shared;
use crate::store::{Change, Condition, Store};

pub(crate) const PREFIX: &str = "/_control/";

/// Control bodies, objects included, are held in memory.
const MAX_BODY_BYTES: usize = 256 << 20;

/// Whether a call may be made without the secret: it shows no object and no namespace's name.
pub(crate) fn is_public(uri: &http::Uri) -> bool {
    matches!(uri.path().strip_prefix(PREFIX), Some("faults" | "stats")) && uri.query().is_none()
}

pub(crate) async fn serve(shared: &Shared, request: Request<Incoming>) -> Response<Body> {
    let (status, body) = match answer(shared, request).await {
        Ok(body) => (StatusCode::OK, body),
        Err(error) => {
            let body = json!({"status": "error", "error": format!("{error:#}")});
            (StatusCode::BAD_REQUEST, body.to_string().into_bytes())
        }
    };
    let mut response = Response::new(Body::from(body));
    *response.status_mut() = status;
    response
}

async fn answer(shared: &Shared, request: Request<Incoming>) -> Result<Vec<u8>> {
    let (head, body) = request.into_parts();
    let body = Limited::new(body, MAX_BODY_BYTES).collect().await;
    let body = body.map_err(|error| anyhow!(error))?.to_bytes();
    let (method, path) = (head.method.as_str(), &head.uri.path()[PREFIX.len()..]);
    let parameter = |name| head.uri.query().and_then(|query| query.strip_prefix(name));
    if let Some(key) = path.strip_prefix("objects/") {
        let key_name = parameter("key_name=").unwrap_or("").to_owned();
        return object(&shared.store, method, key.to_owned(), key_name, body).await;
    }
    Ok(match (method, path) {
        ("GET", "faults") => serde_json::to_vec(&*shared.faults.borrow())?,
        ("PUT", "faults") => {
            shared.faults.send_replace(serde_json::from_slice(&body)?);
            b"{}".to_vec()
        }
        ("GET", "stats") => {
            let stored = shared.store.totals();
            let stats = shared.counters.lock().report(stored, parameter("namespace="));
            serde_json::to_vec(&stats)?
        }
        ("GET", "objects" | "encryption") => {
            let mut facts = BTreeMap::new();
            shared.store.scan(parameter("prefix=").unwrap_or(""), "", |key, record| {
                let fact =
                    if path == "objects" { json!(record.bytes) } else { json!(record.key_name) };
                facts.insert(key.to_owned(), fact);
                true
            })?;
            serde_json::to_vec(&facts)?
        }
        _ => bail!("no such call: {method} {PREFIX}{path}"),
    })
}

async fn object(
    store: &Store,
    method: &str,
    key: String,
    key_name: String,
    body: Bytes,
) -> Result<Vec<u8>> {
    let change = match method {
        "GET" => {
            let mut whole = Vec::new();
            for piece in store.read(&key, |bytes| 0..bytes)?.context("no such key")?.pieces {
                whole.extend_from_slice(&piece.load().await?);
            }
            return Ok(whole);
        }
        "PUT" => {
            let part = store.intake(false).push(body).await?.finish().await?;
            Change::Put { key, parts: vec![part], condition: Condition::None, key_name }
        }
        "DELETE" => Change::Delete(vec![key]),
        _ => bail!("an object cannot take {method}"),
    };
    store.commit(change).await?;
    Ok(b"{}".to_vec())
}
