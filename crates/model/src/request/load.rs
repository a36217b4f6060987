//! Bulk loads: rows that are staged and indexed apart from the log, and then take a namespace's place all at once.

use std::ops::Range;
use std::sync::Arc;

use super::WriteRequest;

/// Names one attempt at a load. Its owner draws it, so no late request can reach a later attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LoadId(pub u64);

/// One request of a load.
#[derive(Clone, Debug)]
pub enum LoadStep {
    /// Begins a load, or takes up one that was left.
    Begin(LoadTerms),
    /// Adds rows.
    Stage(LoadId, LoadPart),
    /// Says where the parts end, and asks whether all are indexed.
    Finish(LoadId, u64),
    /// Swaps a finished load in.
    Commit(LoadId),
    /// Gives it up.
    Abort(LoadId),
}

/// What a load is to do.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LoadTerms {
    /// An unfinished load on the same terms with this label is taken up.
    pub label: Option<String>,
    /// Whether it takes the place of rows and their schema. Otherwise there must be no rows.
    pub replaces: bool,
    /// The [`LoadStatus::since`] of an earlier attempt, whose condition is to hold for this one too.
    pub since: Option<i64>,
}

/// Some of a load's rows.
#[derive(Clone, Debug)]
pub struct LoadPart {
    /// Its place, in units of the client's choice. Parts must adjoin from 0, and a later one's rows win.
    pub span: Range<u64>,
    /// The client's digest of the load up to its end, by which a later run knows its own input.
    pub digest: Option<String>,
    /// Only upserts and a schema.
    pub rows: Arc<WriteRequest>,
}

/// How far a load has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoadStatus {
    /// For its further steps.
    pub id: LoadId,
    /// The commit stamp of the namespace's last change before it, or 0 if there was no namespace.
    pub since: i64,
    /// Every part before this place is staged.
    pub end: u64,
    /// That of the part which ends there.
    pub digest: Option<String>,
    /// The rows of those parts.
    pub rows: u64,
    /// How many of them are in segments.
    pub indexed_rows: u64,
    /// Whether it can be committed.
    pub is_ready: bool,
}

/// Why a load cannot begin or go on. Nothing of it has been applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LoadRefusal {
    /// Loads are kept only in their owner's memory.
    #[error("the load is not known: it has ended, or its namespace has changed owner")]
    Unknown,
    /// To commit it would lose that write.
    #[error("the namespace has been written to since the load began, so nothing was loaded")]
    Overtaken,
    /// It must not bring back what was erased.
    #[error("the namespace has been deleted or purged since the load began, so nothing was loaded")]
    Cancelled,
    /// It is not a replacement.
    #[error("the namespace has rows: a load must `replace` them")]
    HasRows,
    /// Earlier builds know neither its objects nor its jobs.
    #[error("a load needs a feature that is off: run `freshet features --enable format-8`")]
    FeatureOff,
    /// The owner's log says why.
    #[error("the load could not be indexed, so nothing was loaded")]
    Failed,
}

impl LoadRefusal {
    /// A client tells them apart by their text.
    pub const ALL: [Self; 6] = [
        Self::Unknown,
        Self::Overtaken,
        Self::Cancelled,
        Self::HasRows,
        Self::FeatureOff,
        Self::Failed,
    ];
}
