//! `--models`: the real way to each model's server.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use freshet_client::Client;
use freshet_server::{ModelAddress, ModelEndpoint, Models, NoReply};
use http::{HeaderValue, Uri};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

/// Several times the JSON of 256 vectors of the greatest length.
const MAX_REPLY_BYTES: usize = 256 << 20;

/// Reads the file. It calls no model, so one that is down stops no node from starting.
pub(super) fn load(path: &Path) -> Result<Models> {
    let about = || format!("cannot use the file of models {}", path.display());
    let text = std::fs::read_to_string(path).with_context(about)?;
    Models::new(&text, connect).with_context(about)
}

struct Http {
    client: Client,
    /// Its sockets and timers must not depend on the thread that has the request.
    runtime: Handle,
}

fn connect(address: ModelAddress<'_>) -> Result<Arc<dyn ModelEndpoint>, String> {
    let ModelAddress { url, api_key, api_key_variable } = address;
    let scheme = url.parse::<Uri>().ok().and_then(|it| it.scheme_str().map(String::from));
    let mut client = match scheme.as_deref() {
        Some("http") => Client::new(url),
        Some("https") => Client::trusting(url, None).map_err(|_| "cannot read the certificates")?,
        _ => return Err("it needs a `url` that starts with http:// or https://".into()),
    };
    let key = match (api_key, api_key_variable) {
        (Some(_), Some(_)) => return Err("give `api_key` or `api_key_variable`, not both".into()),
        (None, Some(name)) => {
            Some(std::env::var(name).map_err(|_| "its `api_key_variable` is not set")?)
        }
        (key, None) => key.map(String::from),
    };
    if let Some(header) = key.map(|key| format!("Bearer {}", key.trim())) {
        HeaderValue::from_str(&header).map_err(|_| "its key cannot stand in a header")?;
        client = client.with_header("authorization", &header);
    }
    let client = client.with_largest_reply(MAX_REPLY_BYTES);
    Ok(Arc::new(Http { client, runtime: Handle::current() }))
}

#[async_trait]
impl ModelEndpoint for Http {
    async fn post(&self, body: Bytes) -> Result<(u16, Bytes), NoReply> {
        // Dropping the set ends its task.
        let (client, mut call) = (self.client.clone(), JoinSet::new());
        call.spawn_on(async move { client.send("POST", "", body).await }, &self.runtime);
        match call.join_next().await {
            Some(Ok(Ok(reply))) => Ok((reply.status, reply.body)),
            // The errors around that one have the URL, which may hold a key.
            Some(Ok(Err(error))) => Err(NoReply(error.root_cause().to_string())),
            _ => Err(NoReply("the call was cancelled".into())),
        }
    }
}
