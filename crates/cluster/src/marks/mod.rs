//! How sponsors stand in for a namespace's floor, in the second before that has caught up with a write.
//!
//! If the bucket lost both keys of a log's last entry, the log would just look shorter. The floor shows such
//! a loss, but to raise it takes a second round trip. So the roll call that a write needs anyway tells the
//! sponsors how far the log goes. That is a *mark*, and the write is acknowledged once a quorum holds it.
//!
//! The guarantee: whoever claims the namespace finds the mark, in the floor or in its own [`Marks`], unless
//! the owner and a quorum of its sponsors are lost first. A claim may come long after the fence, when nobody
//! knows any more whom to ask. So:
//!
//! - A sponsor hands its marks over with its word, and whoever takes that word then holds them too.
//! - A mark falls *due* once its node is evicted, or its holder is evicted or stops. The holder then raises the floor.
//! - A process has no strike and no end [recorded](Marks::allows) in the roster while that would lose a due mark.
//! - A node names other sponsors only once a quorum of those holds all that it has relied on.
//!
//! [`Marks`] does no I/O, and trusts no clock.

mod table;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use freshet_model::Name;

pub(crate) use self::table::Note;
pub use self::table::{LogEnd, Mark};
use self::table::{Places, Table};
use crate::roster::Change;
use crate::{Incarnation, Sponsorship, Standing, View};

/// All the marks that a process holds: one table for each node that it has answered for, and its own.
#[derive(Default)]
pub(crate) struct Marks {
    tables: BTreeMap<Incarnation, Table>,
    me: Option<Incarnation>,
    own: Own,
}

/// What a node knows about its own table, for one incarnation.
#[derive(Default)]
struct Own {
    places: Places,
    /// The serial up to which each peer holds it.
    told: BTreeMap<Incarnation, u64>,
    /// The highest on whose strength a write was acknowledged.
    relied_on: u64,
    /// The sponsors of a change that is held back, until they have been told.
    nominees: Option<Vec<Incarnation>>,
}

/// As an owner.
impl Marks {
    /// Has the next roll calls carry `mark`, and gives its serial. `None` if there is no room for it.
    pub(crate) fn put(&mut self, node: Incarnation, mark: Mark) -> Option<u64> {
        self.me.filter(|me| *me == node)?;
        self.own.places.put(self.tables.entry(node).or_default(), mark)
    }

    /// What a call to `sponsor` must carry, and the serial that its yes then stands for.
    pub(crate) fn news_for(&self, node: Incarnation, sponsor: Incarnation) -> (Vec<Note>, u64) {
        let Some(table) = self.tables.get(&node) else { return (Vec::new(), 0) };
        (table.changed_since(self.told(sponsor)), table.serial())
    }

    pub(crate) fn on_told(&mut self, node: Incarnation, sponsor: Incarnation, serial: u64) {
        if self.me == Some(node) && serial > self.told(sponsor) {
            self.own.told.insert(sponsor, serial);
        }
    }

    /// Whether a `quorum` of the `sponsors` that count now holds `serial`. If so, a write may rest on that.
    pub(crate) fn rely_on(
        &mut self,
        (node, serial): (Incarnation, u64),
        sponsors: impl Iterator<Item = Incarnation>,
        quorum: usize,
    ) -> bool {
        let is_held = self.me == Some(node) && self.holders(sponsors, serial) >= quorum;
        if is_held {
            self.own.relied_on = self.own.relied_on.max(serial);
        }
        is_held
    }

    /// The floor has reached `mark`.
    pub(crate) fn settle(&mut self, mark: &Mark) {
        if let Some(table) = self.me.and_then(|me| self.tables.get_mut(&me)) {
            self.own.places.settle(table, &mark.namespace, mark.end);
        }
    }

    /// Nothing else is going to raise the floor of `namespace`. Says whether that makes a mark due.
    pub(crate) fn abandon(&mut self, namespace: &Name) -> bool {
        let table = self.me.and_then(|me| self.tables.get_mut(&me));
        let note = table.and_then(|table| self.own.places.note_of(table, namespace));
        note.filter(|it| !it.is_settled).map(|it| it.is_due = true).is_some()
    }

    /// Who must be told before a change of sponsors can go on, if one is held back.
    pub(crate) fn take_nominees(&mut self) -> Option<(Incarnation, Vec<Incarnation>)> {
        self.me.zip(self.own.nominees.take())
    }

    fn told(&self, sponsor: Incarnation) -> u64 {
        self.own.told.get(&sponsor).copied().unwrap_or(0)
    }

    fn holders(&self, sponsors: impl Iterator<Item = Incarnation>, serial: u64) -> usize {
        sponsors.filter(|it| self.told(*it) >= serial).count()
    }

    /// Call it once those that `record` drops have stopped counting, so that nothing more can rest on them.
    fn may_name(&mut self, record: &Sponsorship) -> bool {
        let may = self.own.relied_on == 0
            || self.unsettled(record.node).next().is_none()
            || self.holders(record.sponsors.iter().copied(), self.own.relied_on) >= record.quorum;
        self.own.nominees = (!may).then(|| record.sponsors.clone());
        may
    }
}

/// As a holder.
impl Marks {
    pub(crate) fn on_view(&mut self, view: &View) {
        if self.me != view.me {
            // The end of our last incarnation will strike it from every record.
            self.make_all_due();
            (self.me, self.own) = (view.me, Own::default());
        }
        self.own.told.retain(|peer, _| view.member(*peer).is_some());
        self.tables.retain(|node, table| {
            let is_evicted = view.standing(*node) == Standing::Evicted;
            if is_evicted {
                table.make_due();
            }
            // Followers ask for as long as the record stands.
            let is_wanted = view.roster.sponsorship(*node).is_some();
            !is_evicted || is_wanted || table.unsettled().next().is_some()
        });
    }

    /// `node` has sent these with a roll call, to which we say yes.
    pub(crate) fn hold(&mut self, node: Incarnation, notes: Vec<Note>) {
        self.tables.entry(node).or_default().merge(notes);
    }

    /// A sponsor has given these with its word about the evicted `node`.
    pub(crate) fn take_over(&mut self, node: Incarnation, notes: Vec<Note>) {
        let table = self.tables.entry(node).or_default();
        table.merge(notes);
        table.make_due();
    }

    /// What goes with our word about the evicted `node`. We go on holding it.
    pub(crate) fn hand_over(&mut self, node: Incarnation) -> Vec<Note> {
        self.tables.get_mut(&node).into_iter().for_each(Table::make_due);
        self.unsettled(node).cloned().collect()
    }

    /// This process says yes no more.
    pub(crate) fn make_all_due(&mut self) {
        self.tables.values_mut().for_each(Table::make_due);
    }

    /// The marks whose floors this process must raise, each after its node.
    pub(crate) fn due(&self) -> impl Iterator<Item = (Incarnation, &Note)> {
        let each = |(&node, table)| Table::unsettled(table).map(move |note| (node, note));
        self.tables.iter().flat_map(each).filter(|(_, note)| note.is_due)
    }

    pub(crate) fn on_raised(&mut self, node: Incarnation, note: &Note) {
        self.tables.get_mut(&node).into_iter().for_each(|table| table.on_raised(note));
    }

    /// The mark that `node` made for `namespace`, unless the floor is known to have it.
    pub(crate) fn unsettled_end(&self, node: Incarnation, namespace: &Name) -> Option<LogEnd> {
        self.tables.get(&node)?.end_of(namespace, |it| !it.is_settled)
    }

    /// The last that we still have, even if the floor has it too.
    pub(crate) fn last_end(&self, node: Incarnation, namespace: &Name) -> Option<LogEnd> {
        self.tables.get(&node)?.end_of(namespace, |_| true)
    }

    /// Whether this process may ask for `change` now.
    pub(crate) fn allows(&mut self, change: &Change) -> bool {
        match change {
            Change::Strike { node, .. } => self.unsettled(*node).next().is_none(),
            Change::Ended(_) => self.due().next().is_none(),
            Change::Sponsor(record) => self.may_name(record),
            _ => true,
        }
    }

    /// Whether [`Self::due`] or [`Self::take_nominees`] has anything.
    pub(crate) fn has_work(&self) -> bool {
        self.own.nominees.is_some() || self.due().next().is_some()
    }

    fn unsettled(&self, node: Incarnation) -> impl Iterator<Item = &Note> {
        self.tables.get(&node).into_iter().flat_map(Table::unsettled)
    }
}
