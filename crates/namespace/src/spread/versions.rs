//! The recent states of a holder's part, which both ends remember so that a call need give only a [`Delta`].
//!
//! A version's number stands for one state for ever. So either end may forget any of them at any time:
//! the call is then made again, with the whole description.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use freshet_cluster::Incarnation;
use freshet_search::{Delta, Segment, SegmentInfo, Snapshot};

use super::messages::Described;

/// There is a version for each commit at most, so these cover a second or more.
const MAX_SENT: usize = 24;
/// Enough for the versions of several replicas.
const MAX_RECEIVED: usize = 128;

/// A replica's end: what it has described to each holder, newest first.
#[derive(Default)]
pub(crate) struct Sent(BTreeMap<Incarnation, VecDeque<Version>>);

struct Version {
    number: u64,
    part: Snapshot,
    has_arrived: bool,
}

impl Sent {
    /// Describes `part`, under the `unused` number if it is new.
    pub(crate) fn describe(
        &mut self,
        holder: Incarnation,
        part: &Snapshot,
        unused: u64,
    ) -> Described {
        let versions = self.0.entry(holder).or_default();
        let same = versions.iter().find(|it| Delta::is_none_between(&it.part, part));
        let version = match same {
            Some(same) if same.has_arrived => {
                return Described { version: same.number, delta: None };
            }
            Some(same) => same.number,
            None => {
                versions.truncate(MAX_SENT - 1);
                versions.push_front(Version {
                    number: unused,
                    part: part.clone(),
                    has_arrived: false,
                });
                unused
            }
        };
        let base = versions.iter().find(|it| it.has_arrived);
        let delta = Delta::between(base.map(|it| &it.part), part);
        Described { version, delta: Some((base.map(|it| it.number), delta)) }
    }

    pub(crate) fn note_arrival(&mut self, holder: Incarnation, number: u64) {
        let versions = self.0.get_mut(&holder).into_iter().flatten();
        versions.for_each(|it| it.has_arrived |= it.number == number);
    }

    pub(crate) fn forget(&mut self, holder: Incarnation) {
        self.0.remove(&holder);
    }

    pub(crate) fn retain(&mut self, keeps: impl Fn(&Snapshot) -> bool) {
        self.0.values_mut().for_each(|versions| versions.retain(|it| keeps(&it.part)));
    }

    pub(crate) fn retain_holders(&mut self, keeps: impl Fn(Incarnation) -> bool) {
        self.0.retain(|holder, _| keeps(*holder));
    }
}

/// A holder's end, most recently used first.
#[derive(Default)]
pub(crate) struct Received(VecDeque<(u64, Snapshot)>);

impl Received {
    pub(crate) fn get(&mut self, number: u64) -> Option<Snapshot> {
        let (_, part) = self.0.remove(self.0.iter().position(|it| it.0 == number)?)?;
        self.0.push_front((number, part.clone()));
        Some(part)
    }

    pub(crate) fn insert(&mut self, number: u64, part: Snapshot) {
        self.0.retain(|it| it.0 != number);
        self.0.truncate(MAX_RECEIVED - 1);
        self.0.push_front((number, part));
    }

    /// The segment, if some version has opened it.
    pub(crate) fn opened(&self, info: &SegmentInfo) -> Option<Arc<Segment>> {
        let mut segments = self.0.iter().flat_map(|(_, part)| part.segments());
        segments.find(|(it, _)| it.info() == info).map(|(it, _)| it.clone())
    }

    pub(crate) fn retain(&mut self, keeps: impl Fn(&Snapshot) -> bool) {
        self.0.retain(|(_, part)| keeps(part));
    }
}
