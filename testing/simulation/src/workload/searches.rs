//! Queries by vector and by text, and the changes of schema that decide how texts are searched.

use super::{SCORES, Workload};
use crate::reference::{
    Batch, Operation, Options, Query, Related, Shaped, Space, TextSearch, TokenFilter, TokenRule,
    WORDS,
};

/// With more rows than this, an approximate search may differ from the reference.
const MAX_ROWS_FOR_EXACT_ANN: u64 = 40;

pub(super) const USUAL_OPTIONS: Options =
    Options { text_search: Some(TextSearch::Words), is_stamp_unfilterable: false, has_path: false };

impl Workload {
    /// Has every kind of index that the rows have answer for every namespace.
    pub(crate) async fn search_every_index(&self) {
        for namespace in &self.namespaces {
            self.client.perform(namespace, Operation::Read(self.vector_query())).await;
            if self.plan().shape.has_text {
                self.client.perform(namespace, Operation::Read(self.text_query())).await;
            }
        }
    }

    pub(super) fn vector_query(&self) -> Query {
        let (dice, plan) = (self.dice(), self.plan());
        let is_second = plan.shape.has_second_vector && dice.chance(0.6);
        let space = if is_second { Space::Second } else { Space::First };
        Query::Nearest {
            space,
            to: space.vector(dice.within(0..=999), 0),
            limit: dice.within(1..=6) as usize,
            below: dice.chance(0.6).then(|| dice.within(1..=SCORES)),
            is_exact: plan.ids > MAX_ROWS_FOR_EXACT_ANN || dice.chance(0.5),
        }
    }

    pub(super) fn text_query(&self) -> Query {
        let dice = self.dice();
        if dice.chance(0.35) {
            return Query::Shaped(self.shaped_query());
        }
        if dice.chance(0.35) {
            return Query::Containing(self.token_filter());
        }
        Query::Keywords {
            words: self.words(dice.within(1..=3)),
            limit: dice.pick(&[1, 3, 6, 300]),
            below: dice.chance(0.3).then(|| dice.within(1..=SCORES)),
        }
    }

    pub(super) fn related_query(&self) -> Query {
        let dice = self.dice();
        Query::Related(match dice.within(0..=3) {
            0 => Related::OnPage(dice.within(0..=3)),
            1 if self.plan().shape.has_weight => Related::Heavier(dice.within(0..=3)),
            2 => Related::Weighing(dice.within(0..=3)),
            _ => Related::PeersOf(self.ids()),
        })
    }

    /// `batch` under a condition, or with a delete by a subquery.
    pub(super) fn with_guard_or_subquery(&self, batch: Batch) -> Batch {
        let (dice, id) = (self.dice(), self.ids()[0]);
        match dice.chance(0.7) {
            true => Batch { unless: Some((id, self.score())), ..batch },
            false => Batch { delete_peers_of: Some(id), ..batch },
        }
    }

    fn shaped_query(&self) -> Shaped {
        let dice = self.dice();
        let (word, limit) = (dice.pick(&WORDS), dice.within(1..=6) as usize);
        match dice.within(0..=9) {
            0 => Shaped::Glob(dice.within(0..=9)),
            1 => Shaped::Regex(dice.pick(&["law", "court", "fact"])),
            2 => Shaped::Fuzzy,
            3 => Shaped::Sorted { limit, per_score: dice.pick(&[None, Some(1), Some(2)]) },
            4 => Shaped::Largest(limit),
            5 => Shaped::Groups,
            7 => Shaped::Different { to: Space::First.vector(dice.within(0..=999), 0), limit },
            6 => Shaped::Highlights(word),
            _ => Shaped::Hybrid { to: Space::First.vector(dice.within(0..=999), 0), word, limit },
        }
    }

    /// Some upserts bring a schema, which turns text search on in a namespace that is new.
    pub(super) fn incidental_options(&self) -> Option<Options> {
        (self.plan().shape.has_text && self.dice().chance(0.1)).then_some(USUAL_OPTIONS)
    }

    pub(super) fn any_options(&self) -> Options {
        let dice = self.dice();
        Options {
            text_search: dice.chance(0.85).then(|| dice.pick(&TextSearch::ALL)),
            is_stamp_unfilterable: dice.chance(0.2),
            has_path: self.plan().shape.has_metadata && dice.chance(0.7),
        }
    }

    /// The batch brings its own setting, so it is never refused, and often finds no index for it.
    pub(super) fn with_delete_by_tokens(&self, batch: Batch) -> Batch {
        let text_search = Some(self.dice().pick(&TextSearch::ALL));
        let options = Some(Options { text_search, ..USUAL_OPTIONS });
        Batch { options, delete_containing: Some(self.token_filter()), ..batch }
    }

    fn token_filter(&self) -> TokenFilter {
        use TokenRule::{ContainsAllTokens, ContainsAnyToken, ContainsTokenSequence};
        let rule = self.dice().pick(&[ContainsAnyToken, ContainsAllTokens, ContainsTokenSequence]);
        TokenFilter(rule, self.words(2))
    }

    fn words(&self, count: u64) -> String {
        Vec::from_iter((0..count).map(|_| self.dice().pick(&WORDS))).join(" ")
    }
}
