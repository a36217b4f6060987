//! Going through the bucket's names in order, and passing over those that are plainly deleted.
//!
//! A deleted namespace keeps its head for ever, so most names may be such. A bucket lists one page after
//! another, but can start anywhere. So while pages yield too few names, the rest is [cut](super::cuts) into
//! spans, which are listed side by side. The spans always cover it all, so a poor cut costs only a request.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use freshet_bucket::{Bucket, Listed};
use freshet_host::Host;
use freshet_model::{Error, Name};
use futures::future::{try_join_all, try_join3};

use super::cuts::cuts_after;
use crate::errors::{unavailable, unreachable};
use crate::head::Head;
use crate::lineage::current_head::name_note_bytes;
use crate::lineage::floor::DELETED_FLOOR_BYTES;
use crate::paths;

/// The most that a bucket lists in one request.
pub const PAGE_KEYS: usize = 1000;

/// Reads are held for 10 s, and this leaves time for the reply. It also bounds the wait for one page of keys.
pub(super) const SHORT_PAGE_TIME: Duration = Duration::from_secs(9);

/// Each takes three requests, so these are half of all the listings that a process may have in flight.
const MAX_SPANS_AT_ONCE: usize = 64;
/// A round lists at most this many pages for each that has been listed, which bounds those listed in vain.
const GROWTH: usize = 8;

/// The names that a listing is of.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    /// Each starts with one of these. They are in order, and none starts with another.
    pub prefixes: &'a [&'a str],
    /// And each passes this.
    pub filter: &'a (dyn Fn(&Name) -> bool + Sync),
    /// Namespaces that have been deleted count too.
    pub with_deleted: bool,
}

impl<'a> Wanted<'a> {
    /// Those that exist.
    pub fn new(prefixes: &'a [&'a str], filter: &'a (dyn Fn(&Name) -> bool + Sync)) -> Self {
        Self { prefixes, filter, with_deleted: false }
    }
}

impl<'a, const N: usize> From<&'a [&'a str; N]> for Wanted<'a> {
    fn from(prefixes: &'a [&'a str; N]) -> Self {
        Self::new(prefixes, &|_| true)
    }
}

/// A name that may be a namespace's.
pub(super) struct Candidate {
    pub name: Name,
    /// Whether it exists, by the size of each object that it has.
    pub head_says: Option<bool>,
    pub floor_says: Option<bool>,
    /// It has the note that a first claim leaves.
    pub is_noted: bool,
}

pub(super) struct Scan<'a> {
    source: Source<'a>,
    /// In order, and with no gap between them.
    spans: VecDeque<Span>,
    pages_listed: usize,
    candidates_found: usize,
}

#[derive(Clone, Copy)]
struct Source<'a> {
    host: &'a Host,
    bucket: &'a Bucket,
    prefix: &'a str,
    wanted: Wanted<'a>,
}

/// What has been found in a range of names, and what is left of it to list.
#[derive(Default)]
struct Span {
    found: Vec<Candidate>,
    after: Option<String>,
    /// Its last name, if it does not go on to the end.
    until: Option<String>,
    is_done: bool,
    /// The first name of the page before its next.
    earlier: Option<Name>,
    /// Where the rest could be cut, in order.
    cuts: Vec<String>,
}

impl<'a> Scan<'a> {
    pub fn new(
        host: &'a Host,
        bucket: &'a Bucket,
        prefix: &'a str,
        wanted: Wanted<'a>,
        after: Option<&str>,
    ) -> Self {
        let spans = [Span { after: after.map(String::from), ..Span::default() }].into();
        let source = Source { host, bucket, prefix, wanted };
        Self { source, spans, pages_listed: 0, candidates_found: 0 }
    }

    pub fn has_ended(&self) -> bool {
        self.spans.is_empty()
    }

    /// Lists for one round, and gives the candidates that come next, which may be none or more than are `wanted`.
    pub async fn next(&mut self, wanted: usize) -> Result<Vec<Candidate>, Error> {
        let likely_pages = wanted.saturating_mul(self.pages_listed) / self.candidates_found.max(1);
        let needed_pages = if self.candidates_found == 0 { usize::MAX } else { likely_pages };
        let width = needed_pages.min(GROWTH * self.pages_listed).clamp(1, MAX_SPANS_AT_ONCE);
        self.cut(width);

        // What lies beyond enough candidates is left for later, which bounds the memory.
        let mut found_before = 0;
        let near = self.spans.iter_mut().take_while(|span| {
            found_before += span.found.len();
            found_before < wanted
        });
        let open = near.filter(|span| !span.is_done).take(width);
        let pages = Vec::from_iter(open.map(|span| span.list_page(self.source)));
        let counts = try_join_all(pages).await?;
        self.pages_listed += counts.len();
        self.candidates_found += counts.iter().sum::<usize>();

        let mut next = Vec::new();
        while let Some(first) = self.spans.front_mut() {
            next.append(&mut first.found);
            if self.spans.pop_front_if(|span| span.is_done).is_none() {
                break;
            }
        }
        Ok(next)
    }

    /// Cuts the spans, the first ones first, until `width` of them are open.
    fn cut(&mut self, width: usize) {
        let mut lacking = width.saturating_sub(self.spans.iter().filter(|it| !it.is_done).count());
        for mut span in std::mem::take(&mut self.spans) {
            for cut in std::mem::take(&mut span.cuts).into_iter().take(lacking) {
                let until = span.until.replace(cut.clone());
                let rest = Span {
                    after: Some(cut),
                    until,
                    earlier: span.earlier.take(),
                    ..Span::default()
                };
                self.spans.push_back(std::mem::replace(&mut span, rest));
                lacking -= 1;
            }
            self.spans.push_back(span);
        }
    }
}

impl Span {
    /// Returns how many candidates the page had.
    async fn list_page(&mut self, source: Source<'_>) -> Result<usize, Error> {
        let list = |folder| list_sizes(source, folder, self.after.as_deref());
        let lists = try_join3(list(paths::HEADS), list(paths::FLOORS), list(paths::NAMES));
        let lists = source.host.timeout(SHORT_PAGE_TIME, lists).await;
        let (heads, floors, notes) =
            lists.map_err(|_| unavailable("the bucket is too slow to list"))??;
        let full_pages = [&heads, &floors, &notes].into_iter().filter(|it| it.len() == PAGE_KEYS);
        let last = full_pages.filter_map(|page| page.keys().next_back()).chain(&self.until).min();
        let mut listed = BTreeSet::from_iter(heads.keys().chain(floors.keys()).chain(notes.keys()));
        listed.retain(|name| last.is_none_or(|last| *name <= last));
        let listed = Vec::from_iter(listed.into_iter().filter_map(|name| Name::new(name).ok()));

        self.is_done = last == self.until.as_ref();
        let is_inside =
            |cut: &String| Some(cut) > last && self.until.as_ref().is_none_or(|it| cut < it);
        let earlier = std::mem::replace(&mut self.earlier, listed.first().cloned());
        let cuts =
            (!self.is_done).then(|| cuts_after(earlier.as_ref(), &listed, source.prefix.len()));
        self.cuts = cuts.into_iter().flatten().filter(is_inside).take(MAX_SPANS_AT_ONCE).collect();
        self.after = last.cloned();

        let (found_before, note_bytes) = (self.found.len(), name_note_bytes());
        for name in listed.into_iter().filter(source.wanted.filter) {
            let [head, floor, note] =
                [&heads, &floors, &notes].map(|it| it.get(name.as_str()).copied());
            let [head_says, floor_says] = [head, floor].map(|size| size.map(Head::exists_by_size));
            let is_deleted = head_says == Some(false) && floor == Some(DELETED_FLOOR_BYTES);
            if !is_deleted || source.wanted.with_deleted {
                let is_noted = note == Some(note_bytes);
                self.found.push(Candidate { name, head_says, floor_says, is_noted });
            }
        }
        Ok(self.found.len() - found_before)
    }
}

/// The sizes of one page of the objects in `folder`, by name.
async fn list_sizes(
    Source { bucket, prefix, .. }: Source<'_>,
    folder: &str,
    after: Option<&str>,
) -> Result<BTreeMap<String, u64>, Error> {
    let (prefix, after) = (format!("{folder}{prefix}"), after.map(|it| format!("{folder}{it}")));
    let page = bucket.list(&prefix, after.as_deref(), PAGE_KEYS).await.map_err(unreachable)?;
    let size = |it: Listed| Some((it.key.strip_prefix(folder)?.to_owned(), it.bytes));
    Ok(page.into_iter().filter_map(size).collect())
}
