//! Going through the bucket's names in order, and passing over those that are plainly deleted.
//!
//! A deleted namespace keeps its head for ever, so most names may be such. A bucket lists one page after
//! another, but can start anywhere. So while pages yield too few names, the rest is [cut](super::cuts) into
//! spans, which are listed side by side. The spans always cover it all, so a poor cut costs only a request.
//! If nearly all are deleted, it goes on by the [live keys](super::live_keys), in the same way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use freshet_bucket::{Bucket, Listed};
use freshet_host::Host;
use freshet_model::{Error, Name};
use futures::future::{try_join, try_join_all};

use super::cuts::cuts_after;
use super::live_keys;
use super::pages::PAGE_KEYS;
use crate::errors::{unavailable, unreachable};
use crate::head::Head;
use crate::lineage::current_head::name_note_bytes;
use crate::lineage::floor::DELETED_FLOOR_BYTES;
use crate::paths;

/// Reads are held for 10 s, and this leaves time for the reply. It also bounds the wait for one page of keys.
pub(super) const SHORT_PAGE_TIME: Duration = Duration::from_secs(9);

/// Each takes four requests, so these are two thirds of all the listings that a process may have in flight.
const MAX_SPANS_AT_ONCE: usize = 64;
/// A round lists at most this many pages for each that has been listed, which bounds those listed in vain.
const GROWTH: usize = 8;
/// If fewer than one name in this many is live, a read for each of those is faster than listing the rest.
const SPARSE_ONE_IN: usize = 4;
/// A listing does without the live keys, unless it learns within this time that they are complete.
const MAX_TIME_TO_ASK: Duration = Duration::from_secs(2);
const HEAD_FOLDERS: [&str; 4] = [paths::HEADS, paths::FLOORS, paths::NAMES, live_keys::FOLDERS[0]];

/// The names that a listing is of.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    /// Each starts with one of these. They are in order, and none starts with another.
    pub prefixes: &'a [&'a str],
    /// And each passes this.
    pub filter: &'a (dyn Fn(&Name) -> bool + Sync),
    /// Namespaces that have been deleted count too.
    pub with_deleted: bool,
    /// The roster says that every namespace has its live keys, so the bucket need not be asked.
    pub have_live_keys: bool,
}

impl<'a> Wanted<'a> {
    /// Those that exist.
    pub fn new(prefixes: &'a [&'a str], filter: &'a (dyn Fn(&Name) -> bool + Sync)) -> Self {
        Self { prefixes, filter, with_deleted: false, have_live_keys: false }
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
    /// It was found by that, so nothing is known of its head or its floor.
    pub has_live_key: bool,
    /// The latest that its live keys name.
    pub life: Option<u64>,
}

/// What one page has brought.
struct Yield {
    names: usize,
    /// Those whose heads do not show a deletion.
    live: usize,
    candidates: usize,
}

pub(super) struct Scan<'a> {
    source: Source<'a>,
    /// In order, and with no gap between them.
    spans: VecDeque<Span>,
    pages_listed: usize,
    candidates_found: usize,
    /// The last round showed few live names.
    is_sparse: bool,
    may_turn_to_live_keys: bool,
}

#[derive(Clone, Copy)]
struct Source<'a> {
    host: &'a Host,
    bucket: &'a Bucket,
    prefix: &'a str,
    wanted: Wanted<'a>,
    lists_live_keys: bool,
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
        let source = Source { host, bucket, prefix, wanted, lists_live_keys: false };
        Self {
            source,
            spans,
            pages_listed: 0,
            candidates_found: 0,
            is_sparse: false,
            may_turn_to_live_keys: !wanted.with_deleted,
        }
    }

    /// Of all names, which never goes by the live keys.
    pub fn of_heads(host: &'a Host, bucket: &'a Bucket) -> Self {
        Self { may_turn_to_live_keys: false, ..Self::new(host, bucket, "", (&[""]).into(), None) }
    }

    /// Goes on from the last name that it has given.
    fn turn_to_live_keys(&mut self) {
        let first = self.spans.pop_front();
        self.spans =
            first.map(|it| Span { after: it.after, ..Span::default() }).into_iter().collect();
        (self.source.lists_live_keys, self.pages_listed, self.candidates_found) = (true, 0, 0);
    }

    pub fn has_ended(&self) -> bool {
        self.spans.is_empty()
    }

    /// Lists for one round, and gives the candidates that come next, which may be none or more than are `wanted`.
    pub async fn next(&mut self, wanted: usize) -> Result<Vec<Candidate>, Error> {
        if self.is_sparse && std::mem::take(&mut self.may_turn_to_live_keys) {
            self.turn_to_live_keys();
        }
        let likely_pages = wanted.saturating_mul(self.pages_listed) / self.candidates_found.max(1);
        let needed_pages = if self.candidates_found == 0 { usize::MAX } else { likely_pages };
        // A long page gets spare spans, since many turn out to be short.
        let spare_pages = 2 * (wanted / PAGE_KEYS).saturating_sub(1);
        let width = needed_pages.min(GROWTH * self.pages_listed) + spare_pages;
        let width = width.clamp(1, MAX_SPANS_AT_ONCE);
        self.cut(width);

        // What lies beyond enough candidates is left for later, which bounds the memory.
        let mut found_before = 0;
        let near = self.spans.iter_mut().take_while(|span| {
            found_before += span.found.len();
            found_before < wanted
        });
        let open = near.filter(|span| !span.is_done).take(width);
        let pages = Vec::from_iter(open.map(|span| span.list_page(self.source)));
        let Source { host, bucket, wanted: Wanted { have_live_keys, .. }, .. } = self.source;
        let must_ask = self.may_turn_to_live_keys && !have_live_keys && self.pages_listed == 0;
        // Beside the first round, so that a cluster without the keys loses no time.
        let may_lack_keys = async {
            let asked = host.timeout(MAX_TIME_TO_ASK, live_keys::are_complete(bucket));
            Ok(must_ask && asked.await != Ok(Ok(true)))
        };
        let (yields, may_lack_keys) = try_join(try_join_all(pages), may_lack_keys).await?;
        self.may_turn_to_live_keys &= !may_lack_keys;
        let sum = |count: fn(&Yield) -> usize| yields.iter().map(count).sum::<usize>();
        self.pages_listed += yields.len();
        self.candidates_found += sum(|it| it.candidates);
        self.is_sparse = sum(|it| it.live) * SPARSE_ONE_IN < sum(|it| it.names);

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
    async fn list_page(&mut self, source: Source<'_>) -> Result<Yield, Error> {
        let folders = if source.lists_live_keys { &live_keys::FOLDERS[..] } else { &HEAD_FOLDERS };
        let after = self.after.as_deref();
        let lists = Vec::from_iter(folders.iter().map(|folder| list_sizes(source, folder, after)));
        let lists = source.host.timeout(SHORT_PAGE_TIME, try_join_all(lists)).await;
        let lists = lists.map_err(|_| unavailable("the bucket is too slow to list"))??;
        let full_pages = lists.iter().filter(|page| page.is_full);
        let last = full_pages.filter_map(|it| it.sizes.keys().next_back()).chain(&self.until).min();
        let mut listed = BTreeSet::from_iter(lists.iter().flat_map(|page| page.sizes.keys()));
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

        let (found_before, note_bytes, mut live) = (self.found.len(), name_note_bytes(), 0);
        let (names, has_live_key) = (listed.len(), source.lists_live_keys);
        for name in listed {
            let size = |folder: usize| lists[folder].sizes.get(name.as_str()).copied();
            let [head, floor, note] = if has_live_key { [None; 3] } else { [0, 1, 2].map(size) };
            let [head_says, floor_says] = [head, floor].map(|size| size.map(Head::exists_by_size));
            live += usize::from(head_says != Some(false));
            let life = if has_live_key { size(0).max(size(1)) } else { size(3) };
            let is_deleted =
                head_says == Some(false) && floor == Some(DELETED_FLOOR_BYTES) && life.is_none();
            if (!is_deleted || source.wanted.with_deleted) && (source.wanted.filter)(&name) {
                let is_noted = has_live_key || note == Some(note_bytes);
                self.found.push(Candidate {
                    name,
                    head_says,
                    floor_says,
                    is_noted,
                    has_live_key,
                    life,
                });
            }
        }
        Ok(Yield { names, live, candidates: self.found.len() - found_before })
    }
}

/// One page of the objects in a folder.
struct Sizes {
    /// By the name of their namespace. Live keys are empty, so for those it is the latest life.
    sizes: BTreeMap<String, u64>,
    is_full: bool,
}

async fn list_sizes(
    Source { bucket, prefix, .. }: Source<'_>,
    folder: &str,
    after: Option<&str>,
) -> Result<Sizes, Error> {
    let lists_live_keys = live_keys::FOLDERS.contains(&folder);
    let after = after.map(|name| match lists_live_keys {
        true => live_keys::end_of(folder, name),
        false => format!("{folder}{name}"),
    });
    let page = bucket.list(&format!("{folder}{prefix}"), after.as_deref(), PAGE_KEYS).await;
    let page = page.map_err(unreachable)?;
    let size = |it: &Listed| {
        let file = it.key.strip_prefix(folder)?;
        if !lists_live_keys {
            return Some((file.to_owned(), it.bytes));
        }
        let (name, life) = file.split_once(live_keys::SEPARATOR)?;
        Some((name.to_owned(), life.parse().unwrap_or(0)))
    };
    let mut sizes = BTreeMap::new();
    for (name, size) in page.iter().filter_map(size) {
        let greatest = sizes.entry(name).or_insert(size);
        *greatest = size.max(*greatest);
    }
    Ok(Sizes { is_full: page.len() == PAGE_KEYS, sizes })
}
