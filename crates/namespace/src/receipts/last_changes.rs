//! When a namespace last changed, which shows whether the repeat of a request could undo anything.
//!
//! None of this is stored. A new owner takes everything to have changed just before it came.

use freshet_storage::age::Age;
use freshet_storage::receipts::RequestHash;

use super::identity::Reach;

#[derive(Default)]
pub(crate) struct LastChanges {
    contents: Age,
    settings: Age,
    /// The request that made the very last change, if it may be applied twice in a row.
    repeatable: Option<RequestHash>,
}

impl LastChanges {
    pub fn note(&mut self, reach: Reach, repeatable: Option<RequestHash>, now: Age) {
        if reach != Reach::Settings {
            self.contents = now;
        }
        if reach != Reach::Contents {
            self.settings = now;
        }
        self.repeatable = repeatable;
    }

    pub fn is_repeatable(&self, request: RequestHash) -> bool {
        self.repeatable == Some(request)
    }

    pub fn any_since(&self, reach: Reach, since: Age) -> bool {
        reach != Reach::Settings && self.contents >= since
            || reach != Reach::Contents && self.settings >= since
    }
}
