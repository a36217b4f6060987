//! Rankings that are put together from simpler queries on the same snapshot: several sort keys,
//! a limit on the rows that have the same values, and a filter that is tried on the best rows first.
//!
//! Each decides, from the rows that one query returned, what to ask next. So they work under every
//! kind of ranking and index, and know nothing of segments.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use freshet_governor::release;
use freshet_model::request::limits::MAX_QUERY_ROWS;
use freshet_model::{Field, Filter, Id, Output, Projection, Query, Ranking, Row, Scalar};

use super::best_first::{BestFirst, among};
use super::rows::ResultPage;

/// A limit on groups first asks for this many times the rows that it needs, and at least the least.
const FIRST_SURPLUS: usize = 2;
const LEAST_ROWS_ASKED: usize = 32;
/// It then asks for twice as many each time, up to this.
const MOST_ROWS_ASKED: usize = FIRST_SURPLUS * MAX_QUERY_ROWS;
/// At each level of the filter for many groups.
const BRANCHES: usize = 8;

pub(super) struct Staged {
    pub page: ResultPage,
    /// What each stage reads, which includes the fields that the rule looks at.
    projection: Projection,
    /// The query's own filter, and what the rule has added.
    filters: Vec<Filter>,
    /// The first rows of the answer, from before its offset.
    rows: Vec<Row>,
    rule: Rule,
}

enum Rule {
    /// The keys that are left. The rows still sought tie on all before them.
    SortKeys(Vec<(Field, bool)>),
    PerGroup(PerGroup),
    BestFirst(BestFirst),
    /// The page's rows are known, and their attributes are still to be read.
    Fill,
}

struct PerGroup {
    ranking: Ranking,
    fields: Vec<Field>,
    limit: usize,
    asked: usize,
    counts: BTreeMap<Vec<Option<Scalar>>, usize>,
    kept: BTreeSet<Id>,
}

impl Staged {
    pub fn by_sort_keys(
        keys: Vec<(Field, bool)>,
        filter: Option<Filter>,
        page: ResultPage,
    ) -> Self {
        Self::new(Vec::from_iter(keys.iter().map(|key| key.0)), Rule::SortKeys(keys), filter, page)
    }

    pub fn per_group(
        ranking: Ranking,
        fields: Vec<Field>,
        limit: usize,
        filter: Option<Filter>,
        page: ResultPage,
    ) -> Self {
        let asked = page.end().saturating_mul(FIRST_SURPLUS).max(LEAST_ROWS_ASKED);
        let (counts, kept) = (BTreeMap::new(), BTreeSet::new());
        let rule = PerGroup { ranking, fields: fields.clone(), limit, asked, counts, kept };
        Self::new(fields, Rule::PerGroup(rule), filter, page)
    }

    pub fn best_first(ranking: Ranking, filter: Filter, page: ResultPage) -> Self {
        Self::new(Vec::new(), Rule::BestFirst(BestFirst::new(ranking, filter)), None, page)
    }

    /// Whether it tries the best rows first, so that its queries need not.
    pub fn is_best_first(&self) -> bool {
        matches!(self.rule, Rule::BestFirst(_))
    }

    fn new(fields: Vec<Field>, rule: Rule, filter: Option<Filter>, page: ResultPage) -> Self {
        // These may pass over thousands of rows for each that it keeps.
        let is_thinned = matches!(rule, Rule::PerGroup(_) | Rule::BestFirst(_));
        let mut projection =
            if is_thinned { Projection::default() } else { page.projection.clone() };
        projection.widen(fields);
        Self { page, projection, filters: Vec::from_iter(filter), rows: Vec::new(), rule }
    }

    /// What to ask next.
    pub fn query(&self) -> Query {
        let mut filters = self.filters.clone();
        let (ranking, limit) = match &self.rule {
            Rule::SortKeys(keys) => {
                let (field, descending) = keys[0];
                (Ranking::Field { field, descending }, self.page.end() - self.rows.len())
            }
            Rule::PerGroup(rule) => {
                filters.extend(rule.outside_full_groups());
                (rule.ranking.clone(), rule.asked)
            }
            Rule::BestFirst(rule) => return rule.query(self.page.end() - self.rows.len()),
            Rule::Fill => (Ranking::Field { field: Field::Id, descending: false }, self.rows.len()),
        };
        let filter = (!filters.is_empty()).then_some(Filter::And(filters));
        let projection = self.projection.clone();
        Query { filter, output: Output::Rows { ranking, offset: 0, limit, projection } }
    }

    /// Takes in the rows that [`Self::query`] returned, and gives the answer if that is now known.
    pub fn absorb(&mut self, found: Vec<Row>) -> Option<Vec<Row>> {
        let needed = self.page.end() - self.rows.len();
        let found_bytes = resident_bytes(&found);
        let (rows, are_last) = match &mut self.rule {
            Rule::SortKeys(keys) => {
                let (rows, narrowing) = sort(keys, found, needed);
                let are_last = narrowing.is_none();
                self.filters.extend(narrowing);
                (rows, are_last)
            }
            Rule::PerGroup(rule) => rule.thin(found, needed),
            Rule::BestFirst(rule) => rule.absorb(found, self.rows.len(), &mut self.page),
            Rule::Fill => return Some(self.fill(found)),
        };
        release(found_bytes.saturating_sub(resident_bytes(&rows)));
        self.rows.extend(rows);
        if !are_last {
            return None;
        }
        let mut rows = self.rows.split_off(self.page.offset.min(self.rows.len()));
        if let Rule::PerGroup(PerGroup { ranking, .. }) | Rule::BestFirst(BestFirst { ranking, .. }) =
            &self.rule
            && is_approximate(ranking)
        {
            // A later search may have found a nearer row than an earlier one did.
            let bits = |row: &Row| row.distance.map(|it| it.to_f64().to_bits());
            rows.sort_by(|it, next| {
                (bits(it), &it.document.id).cmp(&(bits(next), &next.document.id))
            });
        }
        if !rows.is_empty() && self.lacks_some_of_the_page() {
            self.filters = vec![among(rows.iter().map(|row| &row.document.id))];
            self.projection = self.page.projection.clone();
            (self.rows, self.rule) = (rows, Rule::Fill);
            return None;
        }
        rows.iter_mut().for_each(|row| self.page.projection.trim(&mut row.document));
        Some(rows)
    }

    fn lacks_some_of_the_page(&self) -> bool {
        let (wanted, read) = (&self.page.projection, &self.projection);
        wanted.vectors != read.vectors
            || wanted.attributes.iter().any(|it| !read.attributes.contains(it))
    }

    /// The page, with the documents that were `found` for its ids.
    fn fill(&mut self, found: Vec<Row>) -> Vec<Row> {
        let by_id = found.into_iter().map(|row| (row.document.id.clone(), row.document));
        let mut documents = BTreeMap::from_iter(by_id);
        let filled = |row: Row| Some(Row { document: documents.remove(&row.document.id)?, ..row });
        std::mem::take(&mut self.rows).into_iter().filter_map(filled).collect()
    }
}

fn is_approximate(ranking: &Ranking) -> bool {
    matches!(ranking, Ranking::Nearest { effort, .. } if effort.may_miss())
}

/// What reading `rows` was charged.
fn resident_bytes(rows: &[Row]) -> u64 {
    rows.iter().map(|row| row.document.resident_bytes()).sum()
}

/// `rows` are in order of the first key. Those that tie with the last may not be the right ones, so
/// this gives the others, fully sorted, and the filter for finding the rest by the remaining keys.
fn sort(
    keys: &mut Vec<(Field, bool)>,
    mut rows: Vec<Row>,
    needed: usize,
) -> (Vec<Row>, Option<Filter>) {
    let (field, _) = keys.remove(0);
    let mut narrowing = None;
    if rows.len() == needed && !keys.is_empty() && field != Field::Id {
        let last = rows[needed - 1].document.scalar(field).cloned();
        rows.retain(|row| row.document.scalar(field) != last.as_ref());
        narrowing = Some(Filter::equal_to(field, last));
    }
    let compare = |left: &Row, right: &Row| {
        let by_key = keys.iter().map(|&(field, descending)| {
            let order = left.document.scalar(field).cmp(&right.document.scalar(field));
            if descending { order.reverse() } else { order }
        });
        by_key.fold(Ordering::Equal, Ordering::then)
    };
    // The sort is stable, and ties come in order of id.
    rows.chunk_by_mut(|left, right| left.document.scalar(field) == right.document.scalar(field))
        .for_each(|tied| tied.sort_by(compare));
    (rows, narrowing)
}

impl PerGroup {
    /// The filter that leaves out the groups which have filled up, however large those are.
    fn outside_full_groups(&self) -> Option<Filter> {
        let full = self.counts.iter().filter(|(_, count)| **count == self.limit);
        let full = Vec::from_iter(full.map(|(values, _)| values.as_slice()));
        (!full.is_empty()).then(|| Filter::Not(Box::new(in_groups(&self.fields, &full, 0))))
    }

    /// The new rows whose groups have room, and whether they are the last that are needed or can be found.
    fn thin(&mut self, found: Vec<Row>, needed: usize) -> (Vec<Row>, bool) {
        let is_all = found.len() < self.asked;
        let mut rows = Vec::new();
        let mut has_filled = false;
        for row in found {
            let value = |field: &Field| row.document.scalar(*field).cloned();
            let count = self.counts.entry(self.fields.iter().map(value).collect()).or_insert(0);
            if *count == self.limit || !self.kept.insert(row.document.id.clone()) {
                continue;
            }
            *count += 1;
            has_filled |= *count == self.limit;
            rows.push(row);
            if rows.len() == needed {
                return (rows, true);
            }
        }
        // Once it has asked for more rows than an answer holds, some group has just filled up. Only an
        // index that disagrees with its rows could make that untrue, and must not cause a loop.
        let is_all = is_all || !has_filled && self.asked >= MOST_ROWS_ASKED;
        self.asked = self.asked.max(MOST_ROWS_ASKED.min(self.asked.saturating_mul(2)));
        (rows, is_all)
    }
}

/// Passes the rows of the ascending `groups`, which agree on the fields before `depth`. It is a tree of sorted
/// lists, so a row takes a few lookups however many groups there are.
fn in_groups(fields: &[Field], groups: &[&[Option<Scalar>]], depth: usize) -> Filter {
    let Some(&field) = fields.get(depth) else { return Filter::And(Vec::new()) };
    let runs = Vec::from_iter(groups.chunk_by(|left, right| left[depth] == right[depth]));
    let mut has_value =
        Filter::In(field, runs.iter().filter_map(|run| run[0][depth].clone()).collect());
    if groups[0][depth].is_none() {
        has_value = Filter::Or(vec![Filter::IsNull(field), has_value]);
    }
    let rest = match runs.len() {
        _ if depth + 1 == fields.len() => return has_value,
        1 => in_groups(fields, groups, depth + 1),
        count => {
            let branches = runs.chunks(count.div_ceil(BRANCHES));
            Filter::Or(branches.map(|runs| in_groups(fields, &runs.concat(), depth)).collect())
        }
    };
    Filter::And(vec![has_value, rest])
}
