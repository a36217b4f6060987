//! A store in memory, for tests and simulation: deterministic, immediate and never failing.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::ops::{Bound, Range};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Listed, Object, Precondition, Store, StoreError, Tag};

/// Objects in a map. As on S3, equal bodies have equal tags.
#[derive(Default)]
pub struct MemoryStore {
    objects: Mutex<BTreeMap<String, Object>>,
}

impl MemoryStore {
    /// An empty store.
    pub fn new() -> Self {
        Self::default()
    }

    /// Every key and its body, at this moment.
    pub fn contents(&self) -> BTreeMap<String, Bytes> {
        self.objects.lock().iter().map(|(key, object)| (key.clone(), object.body.clone())).collect()
    }
}

#[async_trait]
impl Store for MemoryStore {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, StoreError> {
        let Some(mut object) = self.objects.lock().get(key).cloned() else { return Ok(None) };
        if let Some(range) = range {
            let end = range.end.min(object.body.len() as u64);
            object.body = object.body.slice(range.start.min(end) as usize..end as usize);
        }
        Ok(Some(object))
    }

    async fn put(&self, key: &str, body: Bytes, when: Precondition) -> Result<Tag, StoreError> {
        let mut hasher = DefaultHasher::new();
        hasher.write(&body);
        let tag = Tag(format!("\"{:016x}\"", hasher.finish()));
        let mut objects = self.objects.lock();
        if !when.holds_for(objects.get(key)) {
            return Err(StoreError::Refused);
        }
        objects.insert(key.to_owned(), Object { body, tag: tag.clone() });
        Ok(tag)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let mut objects = self.objects.lock();
        for key in keys {
            objects.remove(key);
        }
        Ok(())
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Listed>, StoreError> {
        let start =
            after.filter(|after| *after >= prefix).map_or(Bound::Included(prefix), Bound::Excluded);
        let objects = self.objects.lock();
        let listed = objects
            .range::<str, _>((start, Bound::Unbounded))
            .take_while(|(key, _)| key.starts_with(prefix))
            .map(|(key, object)| Listed { key: key.clone(), bytes: object.body.len() as u64 });
        Ok(listed.take(limit).collect())
    }
}
