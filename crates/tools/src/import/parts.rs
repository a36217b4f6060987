//! Batches as the parts of a bulk load: their places in it, and which of them the node has already.

use std::ops::Range;

use anyhow::{Result, bail};
use freshet_client::Reply;
use freshet_model::request::LoadRefusal;
use serde_json::{Value, json};
use xxhash_rust::xxh3::Xxh3;

use crate::remote::{accepted, json_of};

/// What the node has kept of an earlier run is not the start of this input.
#[derive(Debug, thiserror::Error)]
#[error("the input has changed since the load that was taken up")]
pub(super) struct Diverged;

/// The `load` of the reply to a step. A refusal keeps its kind.
pub(super) fn answer(reply: Reply) -> Result<Value> {
    let mut body = json_of(&reply);
    match LoadRefusal::ALL.into_iter().find(|it| body["error"] == it.to_string()) {
        Some(refusal) => Err(refusal.into()),
        None => accepted(reply).map(|_| body["load"].take()),
    }
}

/// Gives each batch its place in a load: one unit for each row, and one more, since it may have none.
pub(super) struct Parts {
    id: String,
    next: u64,
    hasher: Xxh3,
    /// The end and the digest of what the node has already, until the input has been shown to agree.
    kept: Option<(u64, Option<String>)>,
}

/// A batch's place.
pub(super) struct Place {
    id: String,
    span: Range<u64>,
    digest: Option<String>,
}

impl Parts {
    /// For the load `id`, which has the parts up to `end` already.
    pub fn after(id: String, end: u64, digest: Option<String>) -> Self {
        Self { id, next: 0, hasher: Xxh3::new(), kept: (end > 0).then_some((end, digest)) }
    }

    /// `None` if the node has this batch, whose body begins with `start`.
    pub fn place(&mut self, start: &str, rows: &[String]) -> Result<Option<Place>> {
        self.hasher.update(start.as_bytes());
        rows.iter().for_each(|row| self.hasher.update(row.as_bytes()));
        let span = self.next..self.next + rows.len() as u64 + 1;
        let digest = Some(format!("{:032x}", self.hasher.digest128()));
        self.next = span.end;
        match &self.kept {
            None => return Ok(Some(Place { id: self.id.clone(), span, digest })),
            Some((end, _)) if span.end < *end => {}
            Some(kept) if *kept == (span.end, digest) => self.kept = None,
            Some(_) => bail!(Diverged),
        }
        Ok(None)
    }

    /// Where the input has ended.
    pub fn end(&self) -> Result<u64> {
        if self.kept.is_some() { Err(Diverged.into()) } else { Ok(self.next) }
    }
}

impl Place {
    /// The `load` of a write that stages rows here.
    pub fn step(&self) -> Value {
        let Self { id, span, digest } = self;
        json!({"step": "stage", "id": id, "start": span.start, "end": span.end, "digest": digest})
    }

    /// The places of so many of its first `rows`, and of the rest.
    pub fn split_at(self, rows: usize) -> (Self, Self) {
        let Self { id, span, digest } = self;
        let middle = span.start + rows as u64;
        let first = Self { id: id.clone(), span: span.start..middle, digest: None };
        (first, Self { id, span: middle..span.end, digest })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of `batches` are sent to a node that has `kept` so much, and where the last ends with what digest.
    fn sent(
        kept: (u64, Option<String>),
        batches: &[&str],
    ) -> Result<(usize, (u64, Option<String>))> {
        let kept = Some(kept).filter(|(end, _)| *end > 0);
        let mut parts = Parts { id: String::new(), next: 0, hasher: Xxh3::new(), kept };
        let mut places = Vec::new();
        for batch in batches {
            places.extend(parts.place("{", &Vec::from_iter(batch.chars().map(String::from)))?);
        }
        Ok((places.len(), (parts.end()?, places.pop().and_then(|it| it.digest))))
    }

    #[test]
    fn a_later_run_sends_only_what_follows_the_same_input() {
        let (_, kept) = sent((0, None), &["ab", "c"]).unwrap();
        assert_eq!(sent(kept.clone(), &["ab", "c", "de"]).unwrap().0, 1);
        assert_eq!(sent(kept.clone(), &["ab", "c"]).unwrap().0, 0);
        for other in [&["ab"][..], &["ax", "c", "de"], &["ab", "cd"], &["a", "bc"]] {
            assert!(sent(kept.clone(), other).unwrap_err().is::<Diverged>(), "{other:?}");
        }
    }
}
