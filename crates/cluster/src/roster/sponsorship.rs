//! The roster's records of [sponsors](crate::freshness), and the changes that they allow.
//!
//! A record outlives its node's eviction, since the node and its sponsors may all be frozen, and would
//! go on where they left off. It is dropped once the node is *fenced*: the node has ended, or too few
//! sponsors are left to make its quorum. Only then may others claim what the node owned.

use std::collections::BTreeMap;

use crate::{Incarnation, Member, Roster, Sponsorship};

/// How many nodes one process answers for. Otherwise all would choose the only process of a new zone.
pub(crate) const MAX_SPONSORED: usize = 16;

impl Roster {
    /// The sponsors of a member, or of an evicted node that is not known to be fenced.
    pub fn sponsorship(&self, node: Incarnation) -> Option<&Sponsorship> {
        self.sponsorships.iter().find(|it| it.node == node)
    }

    /// The records of the evicted nodes that are not known to be fenced.
    pub fn unfenced(&self) -> impl Iterator<Item = &Sponsorship> {
        self.sponsorships.iter().filter(|it| self.member(it.node).is_none())
    }

    /// An evicted process that a record still names.
    pub fn former_member(&self, process: Incarnation) -> Option<&Member> {
        self.former_members.iter().find(|it| it.incarnation == process)
    }

    pub(crate) fn is_in_sponsorship(&self, process: Incarnation) -> bool {
        self.sponsorships.iter().any(|it| it.node == process || it.sponsors.contains(&process))
    }

    /// For how many members other than `node` each process answers.
    pub(crate) fn sponsored_beside(&self, node: Incarnation) -> BTreeMap<Incarnation, usize> {
        let is_counted = |it: &&Sponsorship| it.node != node && self.member(it.node).is_some();
        let mut counts = BTreeMap::new();
        for sponsor in self.sponsorships.iter().filter(is_counted).flat_map(|it| &it.sponsors) {
            *counts.entry(*sponsor).or_default() += 1;
        }
        counts
    }

    pub(super) fn set_sponsors(&mut self, next: &Sponsorship) {
        let present = self.sponsorship(next.node).map_or(0, |it| it.revision);
        let is_next = present.checked_add(1) == Some(next.revision);
        let are_in = next.sponsors.iter().chain([&next.node]).all(|it| self.member(*it).is_some());
        let sponsored = self.sponsored_beside(next.node);
        let has_room = |it| sponsored.get(it).is_none_or(|count| *count < MAX_SPONSORED);
        if is_next && are_in && next.sponsors.iter().all(has_room) {
            self.sponsorships.retain(|it| it.node != next.node);
            self.sponsorships.push(next.clone());
        }
    }

    pub(super) fn strike(&mut self, node: Incarnation, sponsor: Incarnation) {
        if let Some(record) = self.sponsorships.iter_mut().find(|it| it.node == node) {
            record.sponsors.retain(|it| *it != sponsor);
        }
    }

    pub(super) fn record_end(&mut self, process: Incarnation) {
        self.sponsorships.retain(|it| it.node != process);
        self.sponsorships.iter_mut().for_each(|record| record.sponsors.retain(|it| *it != process));
    }

    /// Drops the records of fenced nodes, and the former members that no record names any more.
    pub fn forget_fenced(&mut self) {
        let mut records = std::mem::take(&mut self.sponsorships);
        records.retain(|it| self.member(it.node).is_some() || it.sponsors.len() >= it.quorum);
        self.sponsorships = records;
        let mut former = std::mem::take(&mut self.former_members);
        former.retain(|it| self.is_in_sponsorship(it.incarnation));
        self.former_members = former;
    }
}
