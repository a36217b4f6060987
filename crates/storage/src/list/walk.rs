//! Going through a large folder whose keys begin with a namespace's name, many pages at a time and in no order.
//!
//! A bucket lists one page after another, but can start anywhere. So while there is room for more requests, what
//! follows a full page is [cut](super::cuts) into spans. They always cover it all, so a poor cut costs only a request.

use std::collections::BTreeSet;

use freshet_bucket::Listed;
use freshet_model::{Error, Name};
use futures::StreamExt;
use futures::stream::FuturesOrdered;

use super::cuts::cuts_after;
use super::pages::{PAGE_KEYS, check_advances, cut_before, end_at, is_past};

/// Each full page earns one more, so a small folder is not cut into many empty spans.
const FIRST_CUTS: usize = 2;

/// One way through a folder. It makes at most about twice the requests of a plain listing.
#[derive(Clone, Copy)]
pub struct Walk {
    /// It ends with a slash.
    pub folder: &'static str,
    /// How many pages are listed or visited at once.
    pub width: usize,
    /// Each namespace's keys come in one page. Of one that fills a page by itself, the rest are left out.
    pub keeps_namespaces_whole: bool,
}

/// The keys after one, up to and including another.
#[derive(Default)]
struct Span {
    after: Option<String>,
    until: Option<String>,
    /// The first name of the page before.
    earlier: Option<Name>,
}

impl Walk {
    /// Has `visit` see every key, and hardly any twice. `list` gives the page of the folder that follows a key. Which pages it is
    /// asked for depends on those that it has given, and not on their timing.
    pub async fn run<Listing, Visit>(
        self,
        list: impl Fn(Option<String>) -> Listing,
        visit: impl Fn(Vec<Listed>) -> Visit,
    ) -> Result<(), Error>
    where
        Listing: Future<Output = Result<Vec<Listed>, Error>>,
        Visit: Future<Output = Result<(), Error>>,
    {
        self.run_cut(&[], list, visit).await
    }

    /// The same, but it is cut from the start at these `names`, or at as many as its width allows.
    pub async fn run_cut<Listing, Visit>(
        self,
        names: &[Name],
        list: impl Fn(Option<String>) -> Listing,
        visit: impl Fn(Vec<Listed>) -> Visit,
    ) -> Result<(), Error>
    where
        Listing: Future<Output = Result<Vec<Listed>, Error>>,
        Visit: Future<Output = Result<(), Error>>,
    {
        let (list, visit) = (&list, &visit);
        let step = |span: Span| async move {
            let mut page = list(span.after.clone()).await?;
            let rest = self.advance(span, &mut page)?;
            visit(page).await.map(|()| rest)
        };
        let names =
            names.iter().step_by(names.len() / (self.width - 1).max(1) + 1).take(self.width - 1);
        let cuts =
            BTreeSet::from_iter(names.map(|name| Some(cut_before(self.folder, name.as_str()))));
        let spans = [None].into_iter().chain(cuts.clone()).zip(cuts.into_iter().chain([None]));
        let spans = spans.map(|(after, until)| Span { after, until, earlier: None });
        let mut steps = FuturesOrdered::from_iter(spans.map(step));
        let mut cuts_allowed = FIRST_CUTS;
        while let Some(stepped) = steps.next().await {
            let Some((mut span, cuts)) = stepped? else { continue };
            cuts_allowed += 1;
            let count = cuts.len().min(cuts_allowed).min(self.width - steps.len() - 1);
            cuts_allowed -= count;
            for index in 0..count {
                let cut = cuts[(2 * index + 1) * cuts.len() / (2 * count)].clone();
                let (until, earlier) = (span.until.replace(cut.clone()), span.earlier.clone());
                let rest = Span { after: Some(cut), until, earlier };
                steps.push_back(step(std::mem::replace(&mut span, rest)));
            }
            steps.push_back(step(span));
        }
        Ok(())
    }

    /// Whose key this is.
    pub fn name_of(self, key: &str) -> Option<Name> {
        Name::new(self.stem(key)?).ok()
    }

    fn stem(self, key: &str) -> Option<&str> {
        key.strip_prefix(self.folder)?.split('/').next()
    }

    /// Leaves in `page` what is to be visited. Gives what is left of `span`, and where that could be cut.
    fn advance(
        self,
        span: Span,
        page: &mut Vec<Listed>,
    ) -> Result<Option<(Span, Vec<String>)>, Error> {
        end_at(page, span.until.as_deref());
        let Some(mut last) = page.get(PAGE_KEYS - 1).map(|it| it.key.clone()) else {
            return Ok(None);
        };
        if self.keeps_namespaces_whole {
            let is_other = |it: &Listed| self.stem(&it.key) != self.stem(&last);
            last = match page.iter().rposition(is_other) {
                Some(end) => {
                    page.truncate(end + 1);
                    page[end].key.clone()
                }
                // No key that we make has this letter.
                None => format!("{}{}/~", self.folder, self.stem(&last).unwrap_or_default()),
            };
        }
        check_advances(span.after.as_deref(), &last)?;
        let mut names = Vec::from_iter(page.iter().filter_map(|it| self.name_of(&it.key)));
        names.sort();
        names.dedup();
        let earlier = span.earlier.filter(|it| Some(it) < names.first());
        let cuts = cuts_after(earlier.as_ref(), &names, 0).into_iter();
        let is_inside = |cut: &String| {
            is_past(cut, &last) && span.until.as_ref().is_none_or(|until| cut < until)
        };
        let cuts = cuts.map(|cut| cut_before(self.folder, &cut)).filter(is_inside).collect();
        let earlier = names.first().cloned();
        Ok(Some((Span { after: Some(last), until: span.until, earlier }, cuts)))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::ops::Bound;
    use std::time::Duration;

    use freshet_scripted::Scripted;

    use super::*;

    /// The pages that were visited, the requests, and the rounds of requests.
    async fn walk(keys: &BTreeSet<String>, is_whole: bool) -> (Vec<Vec<String>>, usize, u64) {
        let host = &Scripted::new().0.host;
        let (pages, requests, began) = (RefCell::new(Vec::new()), Cell::new(0), host.now());
        let list = async |after: Option<String>| {
            requests.set(requests.get() + 1);
            host.sleep(Duration::from_secs(1)).await;
            let rest =
                keys.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
            Ok(rest.take(PAGE_KEYS).map(|key| Listed { key: key.clone(), bytes: 0 }).collect())
        };
        let visit = async |page: Vec<Listed>| {
            pages.borrow_mut().push(page.into_iter().map(|it| it.key).collect());
            Ok(())
        };
        let walk = Walk { folder: "f/", width: 16, keeps_namespaces_whole: is_whole };
        walk.run(list, visit).await.unwrap();
        (pages.take(), requests.get(), (host.now() - began).as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn every_key_is_seen_once_in_a_fraction_of_the_rounds_however_names_are_chosen() {
        let namings: [fn(u64) -> String; 3] = [
            |it| format!("case-{it}"),
            |it| format!("{:016x}", it.wrapping_mul(0x9e37_79b9_7f4a_7c15)),
            |it| format!("firm{}.matter_{:05}", it % 7, it / 7),
        ];
        for name in namings {
            let keys = BTreeSet::from_iter((0..200_000).map(|it| format!("f/{}/key", name(it))));
            let (pages, requests, rounds) = walk(&keys, false).await;
            println!("{}: {requests} requests in {rounds} rounds", name(1));
            let mut seen = pages.concat();
            seen.sort();
            assert!(seen.iter().eq(&keys));
            assert!(requests <= 2 * 201 + 16 && rounds < 50, "{requests} in {rounds}");
        }
    }

    #[tokio::test]
    async fn no_key_is_missed_on_a_store_that_goes_folder_by_folder() {
        let names =
            (0..3_000).flat_map(|it| ["", "-hold", "-1.a"].map(|end| format!("t{it}{end}")));
        let names =
            BTreeSet::from_iter(names.chain(["t".into()]).map(|it| Name::new(&it).unwrap()));
        // In the order of the names, which is not that of the keys' bytes.
        let keys = Vec::from_iter(names.iter().map(|name| format!("f/{name}/key")));
        let list = async |after: Option<String>| {
            let start = Vec::from_iter(after.iter().flat_map(|it| it.split('/')));
            let is_before =
                |key: &String| key.split('/').take(start.len()).le(start.iter().copied());
            let first = if after.is_some() { keys.partition_point(is_before) } else { 0 };
            let page = keys[first..].iter().take(PAGE_KEYS);
            Ok(page.map(|key| Listed { key: key.clone(), bytes: 0 }).collect())
        };
        let cuts = Vec::from_iter(names.iter().step_by(701).cloned());
        for (cuts, is_whole) in [(&[][..], false), (&cuts, false), (&[], true), (&cuts, true)] {
            let seen = RefCell::new(BTreeSet::new());
            let visit = async |page: Vec<Listed>| {
                seen.borrow_mut().extend(page.into_iter().map(|it| it.key));
                Ok(())
            };
            let walk = Walk { folder: "f/", width: 16, keeps_namespaces_whole: is_whole };
            walk.run_cut(cuts, list, visit).await.unwrap();
            assert_eq!(seen.take().len(), keys.len());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_namespace_comes_in_one_page_and_a_large_one_takes_no_more() {
        let keys = |name: u64| {
            let count = if name == 77 { 50_000 } else { 7 };
            (0..count).map(move |it| format!("f/n-{name}/{it}"))
        };
        let (pages, requests, _) = walk(&(0..2_000).flat_map(keys).collect(), true).await;
        for name in 0..2_000 {
            let count = |page: &Vec<String>| {
                let prefix = format!("f/n-{name}/");
                page.iter().filter(|key| key.starts_with(&prefix)).count()
            };
            let counts = Vec::from_iter(pages.iter().map(count).filter(|it| *it > 0));
            assert_eq!(counts, [if name == 77 { PAGE_KEYS } else { 7 }]);
        }
        assert!(requests < 50, "{requests}");
    }
}
