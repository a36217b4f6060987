//! When a namespace last changed, which shows whether the repeat of a request could undo anything.
//!
//! None of this is stored. A new owner takes everything to have changed since each receipt that it inherits.

use freshet_model::Id;
use freshet_storage::age::Age;
use freshet_storage::receipts::RequestHash;

use super::identity::Reach;
use super::refusals::Refusals;

#[derive(Default)]
pub(crate) struct LastChanges {
    contents: Option<Age>,
    settings: Option<Age>,
    /// When the last receipt of an earlier owner was issued.
    pub unknown_until: Option<Age>,
    /// The request that made the very last change, if it may be applied twice in a row.
    repeatable: Option<RequestHash>,
    pub refusals: Refusals,
}

impl LastChanges {
    pub fn note(&mut self, reach: Reach, repeatable: Option<RequestHash>, now: Age) {
        if reach != Reach::Settings {
            (self.contents, self.refusals) = (Some(now), Refusals::default());
        }
        if reach != Reach::Contents {
            self.settings = Some(now);
        }
        self.repeatable = repeatable;
    }

    /// The same, for a change of nothing but these rows.
    pub fn note_rows<'a>(
        &mut self,
        ids: impl ExactSizeIterator<Item = &'a Id>,
        repeatable: Option<RequestHash>,
        now: Age,
    ) {
        (self.contents, self.repeatable) = (Some(now), repeatable);
        repeatable.into_iter().for_each(|request| self.refusals.forget(request));
        self.refusals.note_rows(ids, now);
    }

    pub fn is_repeatable(&self, request: RequestHash) -> bool {
        self.repeatable == Some(request)
    }

    /// As [`Self::any_since`], but counting what earlier owners may have changed.
    pub fn may_be_any_since(&self, reach: Reach, since: Age) -> bool {
        self.any_since(reach, since) || self.unknown_until >= Some(since)
    }

    pub fn any_since(&self, reach: Reach, since: Age) -> bool {
        reach != Reach::Settings && self.contents >= Some(since)
            || reach != Reach::Contents && self.settings >= Some(since)
    }
}
