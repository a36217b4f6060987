//! Checks each search of a corpus against brute force.
//!
//! The one writer puts the batches in a known order. A search must agree with the corpus after some
//! whole number of them: at least those acknowledged, or seen by another search, before it began,
//! and at most those sent before it ended.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};

use super::report::{
    EXACT_SEARCHES, INDEXED_SEARCHES, KEYWORD_SEARCHES, SCHEMA_CHANGES, SECOND_VECTOR_SEARCHES,
    TAIL_ROWS, TOKEN_FILTERS,
};
use super::{Answer, AnswerRow, Promise, Report, attempts, close, keywords};
use crate::documents::{Document, Space, TextSearch};
use crate::record::{Exchange, Micros, Record};
use crate::request::{Filter, Load, Ranking, Request, Search};

const LEAST_RECALL: f64 = 0.9;

/// A batch that was not refused.
struct Version<'a> {
    load: &'a Load,
    sent: Micros,
    /// When a client first learned that it had been applied.
    known: Micros,
}

/// The state after some batches.
#[derive(Clone, Default)]
pub struct Corpus {
    by_id: Vec<Option<Document>>,
    pub text_search: TextSearch,
}

impl Corpus {
    pub fn apply(&mut self, load: &Load) {
        self.text_search = load.text_search.unwrap_or_default();
        self.by_id
            .resize(self.by_id.len().max(load.upserts.end.max(load.deletes.end) as usize), None);
        load.upserts
            .clone()
            .for_each(|id| self.by_id[id as usize] = Some(Document::new(id, load.stamp)));
        load.deletes.clone().for_each(|id| self.by_id[id as usize] = None);
    }

    pub fn rows(&self) -> impl Iterator<Item = (u64, &Document)> {
        (0..).zip(&self.by_id).filter_map(|(id, row)| Some((id, row.as_ref()?)))
    }

    /// The number of rows, and the sum of their stamps.
    pub fn totals(&self) -> (u64, u64) {
        self.rows().fold((0, 0), |(count, sum), (_, row)| (count + 1, sum + row.stamp))
    }

    /// The distance, id and stamp of each row of the exact answer. Ranked by id, distances are 0.
    pub fn best(&self, search: &Search) -> Vec<(f64, u64, u64)> {
        let query = search.vector();
        let distance = |row: &Document| match search.ranking {
            Ranking::ById => 0.0,
            _ => row.distance(search.space, &query),
        };
        let matching = self.rows().filter(|(id, row)| self.matches(&search.filter, *id, row));
        let mut best: Vec<_> = matching.map(|(id, row)| (distance(row), id, row.stamp)).collect();
        let order =
            |a: &(f64, u64, u64), b: &(f64, u64, u64)| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1));
        if best.len() > search.limit() {
            best.select_nth_unstable_by(search.limit(), order);
            best.truncate(search.limit());
        }
        best.sort_by(order);
        best
    }

    /// Whether the answer's rows and totals are those of this state.
    fn holds(&self, search: &Search, answer: &Answer) -> Result<()> {
        for row in answer.rows()? {
            let stamp = self.by_id.get(row.id as usize).and_then(|row| row.map(|row| row.stamp));
            let AnswerRow { id, stamp: seen, .. } = row;
            ensure!(
                stamp.is_some() && stamp == *seen,
                "row {id} has stamp {seen:?}, not {stamp:?}"
            );
        }
        if search.totals {
            let (seen, totals) = ((answer.total("count")?, answer.total("sum")?), self.totals());
            ensure!(seen == totals, "the count and sum are {seen:?}, not {totals:?}");
        }
        Ok(())
    }

    /// How an answer whose rows this state holds compares with the exact one.
    fn judge(&self, search: &Search, answer: &Answer, newest: Option<u64>) -> Result<Quality> {
        for AnswerRow { id, .. } in answer.rows()? {
            let row = self.by_id[*id as usize].as_ref().expect("this state holds the row");
            ensure!(self.matches(&search.filter, *id, row), "row {id} does not match the filter");
        }
        if let Ranking::Keywords(words) = search.ranking {
            keywords::compare(&keywords::best(self, &words, &search.filter), answer.rows()?)?;
            return Ok(Quality { recall: 1.0, tail_rows: 0 });
        }
        compare(&self.best(search), search, answer, newest)
    }

    pub fn matches(&self, filter: &Filter, id: u64, row: &Document) -> bool {
        let tokens = || keywords::tokens(self.text_search, row).unwrap_or_default();
        let wanted = |words: &[u8; 2]| words.map(|word| self.text_search.token(word));
        match filter {
            Filter::None => true,
            Filter::GroupBelow(bound) => row.group < *bound,
            Filter::Group(group) => row.group == *group,
            Filter::NotGroup(group) => row.group != *group,
            Filter::Ids(ids) => ids.contains(&id),
            Filter::Words(words) => wanted(words).iter().all(|token| tokens().contains(token)),
            Filter::Phrase(words) => tokens().windows(2).any(|pair| pair == wanted(words)),
        }
    }
}

/// How an answer compares with the exact one.
struct Quality {
    recall: f64,
    tail_rows: usize,
}

#[derive(Default)]
struct Checker<'a> {
    versions: Vec<Version<'a>>,
    refused: BTreeSet<u64>,
    /// The state after the first `applied` versions.
    corpus: Corpus,
    applied: usize,
    recalls: BTreeMap<String, Vec<f64>>,
    report: Report,
}

pub fn check(record: &Record, exchanges: &[&Exchange], copied: &[Exchange]) -> Report {
    let mut checker = Checker::default();
    for attempts in attempts(exchanges).values() {
        let Request::Load(load) = &attempts[0].request else { continue };
        let known = attempts.iter().find(|e| e.succeeded()).map_or(Micros::MAX, |e| e.returned);
        match attempts.iter().find(|attempt| !attempt.refused()) {
            Some(first) => checker.versions.push(Version { load, sent: first.sent, known }),
            None => _ = checker.refused.insert(load.stamp),
        }
    }
    checker.report.count("corpus batches", checker.versions.len());
    let settings =
        checker.versions.chunk_by(|old, new| old.load.text_search == new.load.text_search);
    checker.report.count(SCHEMA_CHANGES, settings.count().saturating_sub(1));
    let mut reads: Vec<&Exchange> = exchanges.iter().copied().chain(copied).collect();
    reads.sort_by_key(|read| read.sent);
    let audited = record.audits().first().copied().unwrap_or(Micros::MAX);
    for read in reads.into_iter().filter(|read| read.answered()) {
        // What an audit misses is lost, rather than late.
        let promise = if read.sent > audited { Promise::Durable } else { Promise::Linearizable };
        if let Err((promise, error)) = checker.check_read(read, promise) {
            checker.report.violate_at(promise, read, error);
        }
    }
    for (filter, recalls) in &checker.recalls {
        let mean = recalls.iter().sum::<f64>() / recalls.len() as f64;
        let name = &exchanges[0].namespace;
        let figure =
            format!("recall {mean:.4} over {} searches of {name}, {filter}", recalls.len());
        if mean < LEAST_RECALL {
            checker.report.violate(Promise::Recall, &figure);
        }
        checker.report.figure(figure);
    }
    checker.report
}

type Violation = (Promise, anyhow::Error);

impl Checker<'_> {
    fn check_read(&mut self, read: &Exchange, if_stale: Promise) -> Result<(), Violation> {
        while let Some(next) = self.versions.get(self.applied).filter(|v| v.known < read.sent) {
            self.corpus.apply(next.load);
            self.applied += 1;
        }
        if !read.succeeded() && self.applied > 0 {
            return Err((if_stale, anyhow::anyhow!("the corpus is gone")));
        }
        let (Request::Search(search), true) = (&read.request, read.succeeded()) else {
            return Ok(());
        };
        let answer = Answer::of(read).map_err(|error| (Promise::Exact, error))?;
        check_rows(search, &answer).map_err(|error| (Promise::Exact, error))?;
        let mut stamps = answer.rows.iter().flatten().filter_map(|row| row.stamp);
        if let Some(stamp) = stamps.find(|stamp| self.refused.contains(stamp)) {
            return Err((Promise::RefusalsApplyNothing, anyhow::anyhow!("it shows write {stamp}")));
        }
        let (version, quality) = self.find_version(read, search, &answer, if_stale)?;
        for seen in &mut self.versions[self.applied..version] {
            seen.known = seen.known.min(read.returned);
        }
        let unindexed = answer.performance.exhaustive_search_count;
        if search.ranking != Ranking::Approximate {
            self.report.count(EXACT_SEARCHES, 1);
        } else if unindexed * 2 < self.corpus.by_id.len() {
            self.report.count(INDEXED_SEARCHES, 1);
            self.recalls.entry(kind(&search.filter)).or_default().push(quality.recall);
        }
        self.report.count(TAIL_ROWS, quality.tail_rows);
        if !answer.rows.unwrap_or_default().is_empty() {
            self.count_features(search);
        }
        Ok(())
    }

    fn count_features(&mut self, search: &Search) {
        match (search.ranking, search.space) {
            (Ranking::Keywords(_), _) => self.report.count(KEYWORD_SEARCHES, 1),
            (_, Space::Second) => self.report.count(SECOND_VECTOR_SEARCHES, 1),
            (_, Space::First) => {}
        }
        if matches!(search.filter, Filter::Words(_) | Filter::Phrase(_)) {
            self.report.count(TOKEN_FILTERS, 1);
        }
    }

    /// The earliest state that the search may have seen and that explains its answer.
    fn find_version(
        &self,
        read: &Exchange,
        search: &Search,
        answer: &Answer,
        if_stale: Promise,
    ) -> Result<(usize, Quality), Violation> {
        let mut corpus = std::borrow::Cow::Borrowed(&self.corpus);
        let (mut version, mut inexact) = (self.applied, None);
        loop {
            let newest = version.checked_sub(1).map(|last| self.versions[last].load.stamp);
            let violation = match corpus.holds(search, answer) {
                Err(error) => inexact.take().unwrap_or((if_stale, error)),
                Ok(()) => match corpus.judge(search, answer, newest) {
                    Ok(quality) => return Ok((version, quality)),
                    Err(error) => (Promise::Exact, error),
                },
            };
            match self.versions.get(version).filter(|next| next.sent < read.returned) {
                Some(next) => corpus.to_mut().apply(next.load),
                None => return Err(violation),
            }
            (version, inexact) = (version + 1, Some(violation).filter(|v| v.0 == Promise::Exact));
        }
    }
}

fn kind(filter: &Filter) -> String {
    match filter {
        Filter::None => "no filter".into(),
        Filter::GroupBelow(bound) => format!("a range of {bound}% of rows"),
        Filter::Group(_) => "equality on 1% of rows".into(),
        Filter::NotGroup(_) => "a negation".into(),
        Filter::Ids(_) => "a range of ids".into(),
        Filter::Words(_) | Filter::Phrase(_) => "a token filter".into(),
    }
}

/// What must hold of an answer whichever state it came from.
fn check_rows(search: &Search, answer: &Answer) -> Result<()> {
    let rows = answer.rows()?;
    let query = search.vector();
    let is_by_vector = matches!(search.ranking, Ranking::Approximate | Ranking::Exact);
    let mut ids = BTreeSet::new();
    for AnswerRow { id, stamp, distance, .. } in rows {
        let row = Document::new(*id, stamp.context("a row lacks its stamp")?);
        ensure!(ids.insert(id), "row {id} is listed twice");
        let right = distance.is_some_and(|said| close(said, row.distance(search.space, &query)));
        ensure!(right || !is_by_vector, "row {id} has a wrong distance");
    }
    let sign = if matches!(search.ranking, Ranking::Keywords(_)) { -1.0 } else { 1.0 };
    let place = |row: &AnswerRow| (row.distance.map(|distance| sign * distance), row.id);
    ensure!(rows.iter().is_sorted_by_key(place), "rows out of order");
    Ok(())
}

/// `newest` is the stamp of the state's last batch. If any rows were unindexed, those were.
fn compare(
    best: &[(f64, u64, u64)],
    search: &Search,
    answer: &Answer,
    newest: Option<u64>,
) -> Result<Quality> {
    let rows = answer.rows()?;
    ensure!(rows.len() == best.len(), "{} rows, not {}", rows.len(), best.len());
    let ids: BTreeSet<u64> = rows.iter().map(|row| row.id).collect();
    let farthest = rows.last().and_then(|row| row.distance);
    let has_tail = answer.performance.exhaustive_search_count > 0;
    let (mut missed, mut tail_rows) = (0, 0);
    for &(distance, id, stamp) in best {
        let approximate = search.ranking == Ranking::Approximate;
        let unindexed = approximate && has_tail && Some(stamp) == newest;
        tail_rows += usize::from(unindexed);
        if !ids.contains(&id) && !farthest.is_some_and(|farthest| close(farthest, distance)) {
            ensure!(approximate, "row {id} is missing");
            ensure!(!unindexed, "row {id} is missing, and is not yet indexed");
            missed += 1;
        }
    }
    Ok(Quality { recall: 1.0 - f64::from(missed) / best.len().max(1) as f64, tail_rows })
}
