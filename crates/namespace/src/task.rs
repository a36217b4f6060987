//! The steps of a query whose answer is [merged](freshet_search::Partial) from several parts.

use std::sync::Arc;

use freshet_format::packed;
use freshet_model::{Id, Row};
use freshet_search::{Bound, Partial, Seat, Statistics};
use serde::{Deserialize, Serialize};

/// What a part is asked to do for each of a request's queries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    /// Count the keywords. If there are none, there is nothing to wait for, so search.
    CountOrSearch(Vec<Seat>),
    /// Search, with the statistics of all the parts.
    Search(Vec<Seat>, Arc<Statistics>),
    /// Say how near its clusters come to the vector.
    Locate,
    /// As `Search`, with approximate searches kept within the bounds that another part has reached.
    SearchWithin(Vec<Seat>, Vec<Option<Bound>>, Arc<Statistics>),
    /// Read the rows at these positions of the last search.
    Fetch(Vec<Vec<u32>>, Arc<Statistics>),
    /// Read the rows with these ids.
    Read(Vec<Vec<Id>>, Arc<Statistics>),
}

/// The result of a [`Task`].
#[derive(Serialize, Deserialize)]
pub enum Found {
    /// The part has no rows, so nothing more need be asked of it.
    Nothing,
    /// The request does not fit the part's own schema. It may fit that of all the parts together.
    NeedsSchema,
    /// The counts of the keywords.
    Statistics(Statistics),
    /// See [`freshet_search::Proximity`].
    Distance(f32),
    /// One for each query.
    Partials(Vec<Partial>),
    /// Those of each query, in any order.
    Rows(#[serde(with = "packed")] Vec<Vec<Row>>),
}

impl Task {
    /// Those of all the parts, unless it comes before they are known.
    pub(crate) fn statistics(&self) -> Option<&Arc<Statistics>> {
        match self {
            Self::CountOrSearch(_) | Self::Locate => None,
            Self::Search(_, it) | Self::SearchWithin(.., it) => Some(it),
            Self::Fetch(_, it) | Self::Read(_, it) => Some(it),
        }
    }

    /// Whether it is the bulk of a query's work, and not a brief step before or after that.
    pub(crate) fn is_search(&self) -> bool {
        matches!(self, Self::CountOrSearch(_) | Self::Search(..) | Self::SearchWithin(..))
    }
}

impl Found {
    /// Roughly the memory that it takes.
    pub(crate) fn resident_bytes(&self) -> u64 {
        let of_row = |row: &Row| row.document.resident_bytes().max(row.logical_bytes());
        match self {
            Self::Partials(partials) => partials.iter().map(Partial::resident_bytes).sum(),
            Self::Rows(rows) => rows.iter().flatten().map(of_row).sum(),
            Self::Nothing | Self::NeedsSchema | Self::Statistics(_) | Self::Distance(_) => 0,
        }
    }
}
