//! The [`Store`] for S3 and its likes, on `object_store`.
//!
//! The library's own retries are off: they report a conditional PUT that landed as refused.
//! The library goes by status codes alone, so [`genuine`] checks replies before it sees them.
#![allow(clippy::disallowed_methods, reason = "real sockets never run under simulation")]

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{
    ClientOptions, CopyOptions, Error, GetOptions, GetRange, MultipartId, ObjectStore, PutMode,
    PutOptions, RetryConfig, UpdateVersion,
};

use crate::attempts::NO_REPLY;
use crate::genuine::{self, Call};
use crate::{Listed, Object, Precondition, Store, StoreError, Tag, parse_upload_note, upload_note};

/// S3 closes a connection idle for about 20 s. A PUT that meets that close is of unknown outcome.
const IDLE_CONNECTION_LIMIT: Duration = Duration::from_secs(15);
/// S3 allows 10,000 parts, so objects may reach 78 GiB.
const UPLOAD_PART_BYTES: usize = 8 << 20;
const UPLOAD_PARTS_IN_FLIGHT: usize = 16;
/// One for each try at a part. Parts are safe to resend, and one bad one should not cost the rest.
const UPLOAD_PART_LIMITS: [Duration; 3] =
    [Duration::from_secs(4), Duration::from_secs(10), Duration::from_secs(30)];

/// The bucket's address or settings make no sense.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadSettings(pub String);

/// A bucket that speaks S3, or the part of one under a prefix.
pub struct S3Store {
    client: AmazonS3,
    /// Empty, or ending in a slash.
    root: String,
    location: String,
}

impl S3Store {
    /// The store at `s3://bucket[/prefix]`, with the `AWS_*` settings in the environment.
    pub fn from_env(url: &str) -> Result<Arc<dyn Store>, BadSettings> {
        let text = |(name, value): (std::ffi::OsString, std::ffi::OsString)| {
            name.into_string().ok().zip(value.into_string().ok())
        };
        Self::with_settings(url, std::env::vars_os().filter_map(text))
    }

    /// The store at `s3://bucket[/prefix]`, with settings named as the `AWS_*` variables are.
    pub fn with_settings(
        url: &str,
        settings: impl IntoIterator<Item = (impl AsRef<str>, impl Into<String>)>,
    ) -> Result<Arc<dyn Store>, BadSettings> {
        let (bucket, root) = parse_url(url)?;
        // `Bucket` sets time limits, by the size of the body.
        let options = ClientOptions::new()
            .with_timeout_disabled()
            // A store that is not told may guess, and text would then pass for a proxy's page.
            .with_default_content_type("binary/octet-stream")
            .with_pool_idle_timeout(IDLE_CONNECTION_LIMIT);
        let mut builder = AmazonS3Builder::new().with_client_options(options);
        let mut signing_chosen = false;
        for (name, value) in settings {
            if name.as_ref().starts_with("AWS_")
                && let Ok(key) = name.as_ref().to_ascii_lowercase().parse()
            {
                signing_chosen |= key == AmazonS3ConfigKey::UnsignedPayload;
                builder = builder.with_config(key, value);
            }
        }
        let endpoint = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
            .iter()
            .find_map(|key| builder.get_config_value(key));
        let plain_host = endpoint.as_deref().and_then(|endpoint| endpoint.strip_prefix("http://"));
        if !signing_chosen {
            // Hashing every body is worth its CPU only where nothing else protects it on the way.
            builder = builder.with_unsigned_payload(plain_host.is_none_or(is_loopback));
        }
        if plain_host.is_some() {
            builder = builder.with_allow_http(true);
        }
        let client = builder
            .with_bucket_name(bucket)
            // The reply to a bulk delete names the keys. That to a single one is a bare status.
            .with_disable_bulk_delete(false)
            .with_http_connector(genuine::Connector(&genuine::S3))
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .build()
            .map_err(|error| BadSettings(error.to_string()))?;
        let location = format!("s3://{bucket}/{root}").trim_end_matches('/').to_owned();
        Ok(Arc::new(Self { client, root, location }))
    }

    fn path(&self, key: &str) -> Result<Path, StoreError> {
        Path::parse(format!("{}{key}", self.root)).map_err(failed)
    }

    async fn delete_objects(&self, keys: &[String]) -> Result<(), StoreError> {
        let paths = keys.iter().map(|key| self.path(key)).collect::<Result<Vec<_>, _>>()?;
        let mut outcomes = self.client.delete_stream(stream::iter(paths).map(Ok).boxed());
        // S3 reports an absent key as deleted, so a 404 here is about the bucket or from a proxy.
        while outcomes.try_next().await.map_err(failed)?.is_some() {}
        Ok(())
    }

    async fn read(
        &self,
        key: &str,
        range: Option<GetRange>,
        size: &AtomicU64,
    ) -> Result<Option<Object>, StoreError> {
        let options = GetOptions { range, extensions: Call::Get.mark(), ..GetOptions::default() };
        let reply = match self.client.get_opts(&self.path(key)?, options).await {
            Ok(reply) => reply,
            Err(Error::NotFound { .. }) => return Ok(None),
            Err(error) => return Err(failed(error)),
        };
        size.store(reply.range.end - reply.range.start, Ordering::Relaxed);
        let tag = tag(reply.meta.e_tag.clone())?;
        Ok(Some(Object { body: reply.bytes().await.map_err(failed)?, tag }))
    }
}

#[async_trait]
impl Store for S3Store {
    fn location(&self) -> String {
        self.location.clone()
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, StoreError> {
        self.read(key, range.map(GetRange::Bounded), &AtomicU64::new(0)).await
    }

    async fn get_announcing(
        &self,
        key: &str,
        size: &AtomicU64,
    ) -> Result<Option<Object>, StoreError> {
        self.read(key, None, size).await
    }

    async fn put(&self, key: &str, body: Bytes, when: Precondition) -> Result<Tag, StoreError> {
        let mode = match when {
            Precondition::None => PutMode::Overwrite,
            Precondition::Absent => PutMode::Create,
            Precondition::Matches(Tag(tag)) => {
                PutMode::Update(UpdateVersion { e_tag: Some(tag), version: None })
            }
        };
        let options = PutOptions { mode, extensions: Call::Put.mark(), ..PutOptions::default() };
        match self.client.put_opts(&self.path(key)?, body.into(), options).await {
            Ok(reply) => tag(reply.e_tag),
            Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => {
                Err(StoreError::Refused)
            }
            Err(error) => Err(failed(error)),
        }
    }

    async fn put_large(&self, key: &str, body: Bytes) -> Result<(), StoreError> {
        let path = self.path(key)?;
        let id = self.client.create_multipart(&path).await.map_err(failed)?;
        let mut upload = Upload { client: self.client.clone(), path, id, complete: false };
        let note = upload_note::key(key, &upload.id);
        self.put(&note, Bytes::new(), Precondition::None).await?;
        let parts = stream::iter(0..body.len().div_ceil(UPLOAD_PART_BYTES))
            .map(|index| upload.put_part(index, &body))
            .buffered(UPLOAD_PARTS_IN_FLIGHT)
            .try_collect()
            .await?;
        self.client.complete_multipart(&upload.path, &upload.id, parts).await.map_err(failed)?;
        upload.complete = true;
        self.delete_objects(&[note]).await
    }

    async fn copy(&self, from: &str, to: &str) -> Result<bool, StoreError> {
        let (from, to) = (self.path(from)?, self.path(to)?);
        match self.client.copy_opts(&from, &to, CopyOptions::default()).await {
            Ok(()) => Ok(true),
            Err(Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(failed(error)),
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        for (object, id) in keys.iter().filter_map(|key| parse_upload_note(key)) {
            match self.client.abort_multipart(&self.path(object)?, &id).await {
                Err(error) if !error.to_string().contains("<Code>NoSuchUpload") => {
                    return Err(failed(error));
                }
                _ => {}
            }
        }
        self.delete_objects(keys).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Listed>, StoreError> {
        let prefix = format!("{}{prefix}", self.root);
        let mut offset = after.map(|after| format!("{}{after}", self.root));
        let mut page_token = None;
        let mut listed = Vec::new();
        // S3 may end a page early. Callers take a short answer for the end, so go on if it does.
        while listed.len() < limit {
            let options = PaginatedListOptions {
                offset: offset.take(),
                page_token,
                max_keys: Some(limit - listed.len()),
                extensions: Call::List.mark(),
                ..PaginatedListOptions::default()
            };
            let page = self.client.list_paginated(Some(&prefix), options).await.map_err(failed)?;
            listed.extend(page.result.objects.iter().filter_map(|object| {
                let key = object.location.as_ref().strip_prefix(&self.root)?;
                Some(Listed { key: key.into(), bytes: object.size })
            }));
            page_token = page.page_token;
            if page_token.is_none() {
                break;
            }
        }
        Ok(listed)
    }
}

/// An upload in parts. If it is dropped incomplete, its parts are discarded: no listing shows
/// them, but they are billed.
struct Upload {
    client: AmazonS3,
    path: Path,
    id: MultipartId,
    complete: bool,
}

impl Upload {
    async fn put_part(&self, index: usize, body: &Bytes) -> Result<PartId, StoreError> {
        let start = index * UPLOAD_PART_BYTES;
        let part = body.slice(start..body.len().min(start + UPLOAD_PART_BYTES));
        let mut failure = failed(NO_REPLY);
        for limit in UPLOAD_PART_LIMITS {
            let put = self.client.put_part(&self.path, &self.id, index, part.clone().into());
            match tokio::time::timeout(limit, put).await {
                Ok(Ok(part)) => return Ok(part),
                Ok(Err(error)) => failure = failed(error),
                Err(_) => {}
            }
        }
        Err(failure)
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if !self.complete
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let (client, path, id) = (self.client.clone(), self.path.clone(), self.id.clone());
            runtime.spawn(async move {
                tokio::time::timeout(IDLE_CONNECTION_LIMIT, client.abort_multipart(&path, &id))
                    .await
            });
        }
    }
}

/// The bucket's name and the root of our keys in it.
fn parse_url(url: &str) -> Result<(&str, String), BadSettings> {
    let bad = || BadSettings(format!("expected s3://bucket or s3://bucket/prefix, not {url:?}"));
    let rest = url.strip_prefix("s3://").ok_or_else(bad)?;
    let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
    if bucket.is_empty() {
        return Err(bad());
    }
    let prefix = Path::parse(prefix).map_err(|_| bad())?;
    Ok((bucket, if prefix.as_ref().is_empty() { String::new() } else { format!("{prefix}/") }))
}

fn is_loopback(host_and_port: &str) -> bool {
    ["127.0.0.1:", "localhost:", "[::1]:"].iter().any(|host| host_and_port.starts_with(host))
}

fn tag(e_tag: Option<String>) -> Result<Tag, StoreError> {
    e_tag.map(Tag).ok_or_else(|| failed("the reply has no ETag"))
}

fn failed(error: impl ToString) -> StoreError {
    StoreError::Failed(error.to_string())
}

#[cfg(test)]
mod tests {
    use super::parse_url;

    #[test]
    fn a_url_names_a_bucket_and_perhaps_a_prefix() {
        assert_eq!(parse_url("s3://b").unwrap(), ("b", String::new()));
        assert_eq!(parse_url("s3://b/").unwrap(), ("b", String::new()));
        assert_eq!(parse_url("s3://b/one/two/").unwrap(), ("b", "one/two/".into()));
        for bad in ["b", "gs://b", "s3://", "s3:///prefix", "s3://b/one//two", "s3://b/.."] {
            assert!(parse_url(bad).is_err(), "{bad}");
        }
    }
}
