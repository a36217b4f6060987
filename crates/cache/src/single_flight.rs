//! Loads under way, so that concurrent requests for the same bytes wait for one load.
//!
//! Any of its waiters drives a load, so one that leaves strands nobody. A load that all have left
//! while it was still queueing is dropped: an overloaded node does no work for clients long gone.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use freshet_format::ObjectId;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::{Mutex, MutexGuard};

use crate::fetched::{Blocks, FetchError};

type Loading = BoxFuture<'static, Result<Blocks, FetchError>>;

/// A waiter's handle on a load.
pub(crate) type Load = Shared<Loading>;

/// Tells loads apart. They are numbered in the order they start.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LoadId(u64);

/// Something that a load will bring.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Wanted {
    /// The block at an offset of the object.
    Block(ObjectId, u64),
    Range(ObjectId, Range<u64>),
}

#[derive(Default)]
struct Table {
    loads: HashMap<Wanted, (LoadId, WeakShared<Loading>)>,
    latest: LoadId,
}

#[derive(Clone, Default)]
pub(crate) struct Loads(Arc<Mutex<Table>>);

impl Loads {
    /// Holds off other callers, so that finding no load and starting one are a single step.
    /// No [`Load`] may be dropped meanwhile: the last handle takes this lock.
    pub(crate) fn lock(&self) -> LockedLoads<'_> {
        LockedLoads { loads: self, table: self.0.lock() }
    }
}

pub(crate) struct LockedLoads<'a> {
    loads: &'a Loads,
    table: MutexGuard<'a, Table>,
}

impl LockedLoads<'_> {
    pub(crate) fn join(&self, wanted: &Wanted) -> Option<(LoadId, Load)> {
        let (id, load) = self.table.loads.get(wanted)?;
        Some((*id, load.upgrade()?))
    }

    /// Offers a load to later callers, for as long as it keeps the [`Offer`] that it is given.
    pub(crate) fn start(
        &mut self,
        brings: Vec<Wanted>,
        load: impl FnOnce(Offer) -> Loading,
    ) -> (LoadId, Load) {
        self.table.latest.0 += 1;
        let id = self.table.latest;
        let load = load(Offer { loads: self.loads.clone(), id, brings: brings.clone() }).shared();
        let weak = load.downgrade().expect("it has not been polled yet");
        self.table.loads.extend(brings.into_iter().map(|wanted| (wanted, (id, weak.clone()))));
        (id, load)
    }
}

/// A load's entries in the table, withdrawn when this is dropped.
pub(crate) struct Offer {
    loads: Loads,
    id: LoadId,
    brings: Vec<Wanted>,
}

impl Drop for Offer {
    fn drop(&mut self) {
        let mut table = self.loads.0.lock();
        for wanted in &self.brings {
            if table.loads.get(wanted).is_some_and(|(id, _)| *id == self.id) {
                table.loads.remove(wanted);
            }
        }
    }
}
