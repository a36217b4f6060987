//! An index that an earlier build made, which serves after an upgrade until it has been rebuilt.
//!
//! It is right for most rows, but does not say which. So the first query reads the rows, and
//! notes those whose tokens have not changed. Later ones read only the rest.

use freshet_format::ReadError;
use freshet_model::Bm25;
use freshet_model::text::{Analysis, TokenTest, has_earlier_tokens, has_unrevised_tokens};

use super::matching::matching;
use super::stored::{StoredText, Version};
use super::view::{Terms, TextView};
use crate::blocks::Blocks;
use crate::{Hidden, bitmap};

#[derive(Clone, Copy)]
pub(crate) struct OutdatedText<'a> {
    pub(super) index: &'a StoredText,
    pub(super) analysis: Analysis,
    pub(super) version: Version,
}

impl OutdatedText<'_> {
    /// The rows that it is known to answer for, in a query with or without prefixes.
    pub fn answered_rows(&self, has_prefix: bool) -> Vec<u64> {
        let rows = self.index.rows();
        if has_prefix && self.analysis.stems() && self.version != Version::Unrevised {
            vec![0; bitmap::words_for(rows)]
        } else {
            self.index.unchanged.to_bitmap(rows)
        }
    }

    /// How many of the rows that are not `hidden` such a query must read.
    pub fn unanswered_count(&self, has_prefix: bool, hidden: &Hidden) -> u32 {
        let mut rows = hidden.live(self.index.rows());
        bitmap::subtract(&mut rows, &self.answered_rows(has_prefix));
        bitmap::count(&rows)
    }

    /// Those of `rows` that it may yet prove to answer for.
    pub fn untested_among(&self, rows: &[u64]) -> Vec<u64> {
        let mut untested = rows.to_vec();
        bitmap::subtract(&mut untested, &self.index.unchanged.tested(self.index.rows()));
        untested
    }

    /// Finds out from the `texts` of `row` whether it answers for that.
    pub fn test<'t>(&self, row: u32, texts: impl IntoIterator<Item = &'t str>) {
        let is_same = if self.version == Version::Earlier {
            has_earlier_tokens
        } else {
            has_unrevised_tokens
        };
        let is_unchanged = || texts.into_iter().all(|it| is_same(&self.analysis, it));
        self.index.unchanged.test(row, self.index.rows(), is_unchanged);
    }

    /// The rows that pass `test`, if those that it cannot answer for go as `unanswered` says.
    pub fn matching(
        &self,
        test: &TokenTest,
        unanswered: bool,
        blocks: Blocks<'_>,
    ) -> Result<Vec<u64>, ReadError> {
        let answered = self.answered_rows(!test.prefixes.is_empty());
        let mut matched = answered.clone();
        if !bitmap::is_empty(&answered) {
            bitmap::intersect(&mut matched, &matching(TextView::Stored(self.index, blocks), test)?);
        }
        if unanswered {
            let mut others = Hidden::default().live(self.index.rows());
            bitmap::subtract(&mut others, &answered);
            bitmap::unite(&mut matched, &others);
        }
        Ok(matched)
    }

    /// What it has for `query`, which is right only for the rows that it answers for.
    pub fn terms(
        &self,
        query: &Bm25,
        hidden: &Hidden,
        blocks: Blocks<'_>,
    ) -> Result<Terms, ReadError> {
        TextView::Stored(self.index, blocks).terms(query, hidden)
    }
}
