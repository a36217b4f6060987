//! A query on a spread namespace, at the replica that coordinates it.
//!
//! The replica takes one fresh snapshot and divides it by holder, keeping the tail and the small segments.
//! Each segment is in exactly one part, and each part gives exactly one result: its holder's, or else
//! that of its standbys and of a search here, from the bucket. So no row is missed or counted twice, whatever moves meanwhile.

use std::sync::Arc;

use freshet_cache::State;
use freshet_cluster::Incarnation;
use freshet_model::{Error, Id, Query, Selected};
use freshet_search::{Partial, Proximity, Seat, Snapshot, Statistics};
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::delegation::{Delegation, Outcome};
use super::sum::{is_count, sum};
use crate::call::Call;
use crate::replica::Replica;
use crate::replica::subqueries::{Filled, fill};
use crate::replica::work::{Site, unusable};
use crate::spread::layout::Layout;
use crate::task::{Found, Task};

/// One query's use of a spread namespace. To its caller, that is one part.
pub(crate) struct Divided {
    delegation: Delegation,
    /// These two are fixed, so that all of its tasks number the parts alike.
    layout: Arc<Layout>,
    me: Option<Incarnation>,
    /// For each query, the part and the id of each row that the last search gave.
    origins: Mutex<Vec<Vec<(u32, Id)>>>,
}

/// One node's segments, as of the query's snapshot.
struct Portion {
    number: u32,
    /// `None` for this node.
    holder: Option<Incarnation>,
    snapshot: Snapshot,
}

impl Divided {
    /// `None` unless the namespace is spread.
    pub(crate) fn of(replica: &Replica, call: &Call) -> Option<Box<Self>> {
        let spread = replica.context().spreads.get(replica.name())?;
        let layout = Some(spread.layout()).filter(|layout| layout.has_holders())?;
        let me = replica.context().cluster.view().me;
        let delegation = Delegation::new(spread, call.text.clone());
        Some(Box::new(Self { delegation, layout, me, origins: Mutex::default() }))
    }

    /// Answers the subqueries of `bound` from all the parts.
    pub(crate) async fn fill(
        &self,
        site: Site<'_>,
        snapshot: &Snapshot,
        bound: &[Query],
    ) -> Result<Filled, Error> {
        let search = move |selected, stage: Vec<Query>, task: Task| async move {
            self.after(selected).perform(site, snapshot, &stage, &task).await
        };
        fill(&site.context.host, snapshot, bound, search).await
    }

    /// The same use, for the [stage](super::subqueries) that follows these values.
    pub(crate) fn after(&self, selected: Arc<Selected>) -> Box<Self> {
        let (delegation, layout) = (self.delegation.after(selected), self.layout.clone());
        Box::new(Self { delegation, layout, me: self.me, origins: Mutex::default() })
    }

    /// Roughly the memory that it keeps between tasks.
    pub(crate) fn resident_bytes(&self) -> u64 {
        let bytes = |origin: &(u32, Id)| size_of_val(origin) as u64 + origin.1.0.logical_bytes();
        self.delegation.text_bytes() + self.origins.lock().iter().flatten().map(bytes).sum::<u64>()
    }

    /// Does `task` on every part of `snapshot`, and merges what they find.
    pub(crate) async fn perform(
        &self,
        site: Site<'_>,
        snapshot: &Snapshot,
        queries: &[Query],
        task: &Task,
    ) -> Outcome {
        let _running = site.usage.begin_search();
        let (own, others) = self.divide(snapshot);
        // The calls go first, since a brief search runs on this very thread.
        let portions =
            others.into_iter().map(|(holder, it)| (Some(holder), it)).chain([(None, own)]);
        let portion = |((holder, snapshot), number)| Portion { number, holder, snapshot };
        let portions = Vec::from_iter(portions.zip(0..).map(portion));
        let all = match task {
            // These are only for its own portions.
            Task::Locate | Task::SearchWithin(..) | Task::Read(..) => return Err(unusable()),
            Task::CountOrSearch(seats) | Task::Search(seats, _)
                if !is_count(task, queries) && self.shares_bound(queries) =>
            {
                let statistics = task.statistics().cloned().unwrap_or_default();
                self.nearest_first(site, portions, queries, seats, statistics).await?
            }
            _ => self.on_each(site, &portions, queries, task).await?,
        };

        let (mut sum, ratio) = sum(site, all, (queries, snapshot), task).await?;
        if let (Found::Partials(partials), Task::CountOrSearch(seats) | Task::Search(seats, _)) =
            (&mut sum, task)
        {
            let origins = partials.iter_mut().zip(seats).map(|(it, seat)| it.renumber(seat.number));
            *self.origins.lock() = origins.collect();
        }
        Ok((sum, ratio))
    }

    /// A bound spares most reads of rows. If those are in memory, its two further steps cost more than
    /// that saves. And parts that are cold had better wait for the bucket together.
    fn shares_bound(&self, queries: &[Query]) -> bool {
        let mut held =
            self.layout.segments.iter().filter(|it| it.is_published && it.holder.is_some());
        Proximity::matters_to(queries)
            && held.any(|it| matches!(it.state, State::Index | State::Disk))
    }

    /// Searches the portion whose clusters are nearest to the vector, and then the others within its bound.
    async fn nearest_first(
        &self,
        site: Site<'_>,
        mut portions: Vec<Portion>,
        queries: &[Query],
        seats: &[Seat],
        statistics: Arc<Statistics>,
    ) -> Result<Vec<(Found, f64)>, Error> {
        let located = self.on_each(site, &portions, queries, &Task::Locate).await?;
        // The bits of a float that is not negative sort as it does.
        let distance = |place: &usize| match located[*place].0 {
            Found::Distance(distance) => distance.to_bits(),
            _ => u32::MAX,
        };
        let nearest = [portions.remove((0..portions.len()).min_by_key(distance).unwrap_or(0))];
        let within = |bounds| Task::SearchWithin(seats.to_vec(), bounds, statistics.clone());
        let mut all =
            self.on_each(site, &nearest, queries, &within(vec![None; seats.len()])).await?;
        let [(Found::Partials(first), _)] = &all[..] else { return Err(unusable()) };
        let task = within(first.iter().map(Partial::bound).collect());
        all.extend(self.on_each(site, &portions, queries, &task).await?);
        Ok(all)
    }

    /// The results, in order, of those `portions` that have a share in `task`.
    async fn on_each(
        &self,
        site: Site<'_>,
        portions: &[Portion],
        queries: &[Query],
        task: &Task,
    ) -> Result<Vec<(Found, f64)>, Error> {
        let mut runs = Vec::new();
        for Portion { number, holder, snapshot } in portions {
            let Some(task) = self.task_of(*number, task) else { continue };
            runs.push(async move {
                match *holder {
                    Some(holder) => {
                        self.delegation.perform(site, holder, snapshot, queries, &task).await
                    }
                    None => {
                        site.perform(snapshot.clone(), &Mutex::default(), queries.to_vec(), &task)
                            .await
                    }
                }
            });
        }
        try_join_all(runs).await
    }

    /// This node's part, and each other holder's.
    pub(super) fn divide(&self, snapshot: &Snapshot) -> (Snapshot, Vec<(Incarnation, Snapshot)>) {
        snapshot.divide(|info| self.layout.holder(info.contents).filter(|it| Some(*it) != self.me))
    }

    /// The share of `task` that falls to the part with this `number`, if any does.
    fn task_of(&self, number: u32, task: &Task) -> Option<Task> {
        let own = |seats: &[Seat]| seats.iter().map(|seat| Seat { number, ..*seat }).collect();
        Some(match task {
            Task::CountOrSearch(seats) => Task::CountOrSearch(own(seats)),
            Task::Search(seats, statistics) => Task::Search(own(seats), statistics.clone()),
            Task::SearchWithin(seats, bounds, statistics) => {
                Task::SearchWithin(own(seats), bounds.clone(), statistics.clone())
            }
            // By their ids, any node can read the winners, and so no holder keeps anything for a query.
            Task::Fetch(positions, statistics) => {
                let origins = self.origins.lock();
                let ids =
                    Vec::from_iter(positions.iter().zip(&*origins).map(|(positions, origins)| {
                        let won =
                            positions.iter().filter_map(|position| origins.get(*position as usize));
                        Vec::from_iter(
                            won.filter(|(part, _)| *part == number).map(|(_, id)| id.clone()),
                        )
                    }));
                ids.iter()
                    .any(|ids| !ids.is_empty())
                    .then(|| Task::Read(ids, statistics.clone()))?
            }
            Task::Locate | Task::Read(..) => task.clone(),
        })
    }
}
