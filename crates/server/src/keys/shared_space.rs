//! Keeps apart the customers from before tenants had ids, who divide the *shared space* of plain names by prefixes.
//!
//! There, keys of one name are one customer's, and two rules make [exceptions](Grant::exceptions) to a key's
//! prefixes unless its entry says `allow_overlap`. Another customer's longer prefix is closed to it. And so
//! is a prefix that was [noted](super::owner_notes) as that of a customer who has left.
//!
//! A tenant with an id needs none of this, and neither does a key that `freshet key --shared` makes.

use std::collections::BTreeMap;
use std::ops::Bound;

use freshet_api::PrefixHolder;
use freshet_governor::Tenant;

use super::grant::{Access, Grant, beginnings, may_begin_a_name, tenant_named};

/// Each prefix, with the customers that have had it. None is forgotten while the process runs, so an entry
/// that is spoiled or cut off opens nothing.
#[derive(Default)]
pub(super) struct Holders(BTreeMap<String, BTreeMap<Tenant, Terms>>);

#[derive(Default)]
struct Terms {
    /// Whether one of its entries has not allowed overlaps.
    is_exclusive: bool,
    /// How often the prefix had been handed over when it was noted as this customer's, if it was.
    handovers: Option<u32>,
    /// Whether the key file gives it a key to the prefix that is in force.
    is_present: bool,
    /// Whether such a key may write.
    writes: bool,
}

/// Those since the last handover.
fn last(holders: &BTreeMap<Tenant, Terms>) -> impl Iterator<Item = (&Tenant, &Terms)> {
    let most = holders.values().filter_map(|it| it.handovers).max();
    holders.iter().filter(move |(_, terms)| terms.handovers.is_none_or(|it| Some(it) == most))
}

/// A note is named `<prefix>-<tenant>`, perhaps with `.<handovers>` and `.shared`.
fn parse_note(name: &str) -> Option<(&str, Tenant, u32, bool)> {
    let (prefix, rest) = name.rsplit_once('-')?;
    let (rest, is_exclusive) = rest.strip_suffix(".shared").map_or((rest, true), |it| (it, false));
    let (tenant, handovers) = rest.split_once('.').unwrap_or((rest, "0"));
    let tenant = u64::from_str_radix(tenant, 16).ok().filter(|_| tenant.len() == 16)?;
    Some((prefix, Tenant(tenant), handovers.parse().ok()?, is_exclusive))
}

impl Holders {
    /// Takes in the notes that have these names.
    pub fn learn<'a>(&mut self, notes: impl Iterator<Item = &'a str>) {
        for (prefix, tenant, handovers, is_exclusive) in notes.filter_map(parse_note) {
            let terms = self.terms(prefix, tenant);
            terms.handovers = terms.handovers.max(Some(handovers));
            // A present customer's entries say what its terms are now.
            terms.is_exclusive |= is_exclusive && !terms.is_present;
        }
    }

    /// Takes in the `grants` of a key file. Only one that `is_sound` can loosen a customer's terms.
    pub fn update(&mut self, grants: &[&Grant], is_sound: bool, wall_time_ms: i64) {
        for terms in self.0.values_mut().flat_map(BTreeMap::values_mut) {
            (terms.is_present, terms.writes) = (false, false);
        }
        let given =
            grants.iter().flat_map(|grant| grant.shared_prefixes().map(move |it| (grant, it)));
        let given = Vec::from_iter(given.filter(|(_, prefix)| may_begin_a_name(prefix)));
        for (grant, prefix) in &given {
            let terms = self.terms(prefix, grant.tenant);
            let is_in_force = grant.is_in_force(|| wall_time_ms);
            terms.is_present |= is_in_force;
            terms.writes |= is_in_force && grant.access.includes(Access::Write);
            terms.is_exclusive &= !is_sound;
        }
        let mut is_let_in = BTreeMap::new();
        for (grant, prefix) in given {
            self.terms(prefix, grant.tenant).is_exclusive |= !grant.allow_overlap;
            *is_let_in.entry((prefix, grant.tenant)).or_insert(false) |=
                grant.allow_overlap || !self.is_abandoned_by_others(grant, prefix);
        }
        // One that never reached a prefix has nothing there to keep from others.
        for ((prefix, tenant), _) in is_let_in.into_iter().filter(|(_, is_let_in)| !is_let_in) {
            let holders = self.0.entry(prefix.clone()).or_default();
            holders.retain(|other, terms| *other != tenant || terms.handovers.is_some());
        }
    }

    /// The names of the notes that are yet to be made: those of present customers, and those of others. Each joins
    /// its prefix's last holders. One that allows overlaps closes nothing, and needs none.
    pub fn unnoted(&self) -> [Vec<String>; 2] {
        let mut notes = [Vec::new(), Vec::new()];
        for (prefix, holders) in &self.0 {
            let most = holders.values().filter_map(|it| it.handovers).max().filter(|it| *it > 0);
            let ending = most.map_or(String::new(), |handovers| format!(".{handovers}"));
            for (Tenant(tenant), terms) in holders {
                if terms.is_exclusive && terms.handovers.is_none() {
                    notes[usize::from(!terms.is_present)]
                        .push(format!("{prefix}-{tenant:016x}{ending}"));
                }
            }
        }
        notes
    }

    fn terms(&mut self, prefix: &str, tenant: Tenant) -> &mut Terms {
        self.0.entry(prefix.into()).or_default().entry(tenant).or_default()
    }

    /// Whether the names under `prefix` were noted as those of other customers, none of whom still writes.
    fn is_abandoned_by_others(&self, grant: &Grant, prefix: &str) -> bool {
        let is_noted = |terms: &Terms| terms.handovers.is_some();
        // Those that only read, as a support desk may, neither close a prefix nor pass it on.
        let counts = |(tenant, terms): (&Tenant, &Terms)| {
            is_noted(terms) && (!terms.is_present || terms.writes || *tenant == grant.tenant)
        };
        let mut around = beginnings(prefix).filter_map(|it| self.0.get(it));
        around.find(|holders| holders.iter().any(counts)).is_some_and(|holders| {
            let mut noted = last(holders).filter(|(_, terms)| is_noted(terms));
            !noted.any(|(tenant, terms)| terms.writes || grant.is_or_inherits(*tenant))
        })
    }

    /// The exceptions that these make to the prefixes of `outer`. Only its own entry can open names: another
    /// key of its customer may have less access, or none.
    pub fn exceptions_to(&self, outer: &Grant) -> BTreeMap<String, bool> {
        let mut exceptions = BTreeMap::new();
        let is_held_to = |it: &&String| !outer.allow_overlap && outer.prefixes.contains(it);
        for short in outer.shared_prefixes().filter(is_held_to) {
            if self.is_abandoned_by_others(outer, short) {
                let (key, prefix) = (&outer.name, short);
                tracing::warn!(key, prefix, "a key's prefix was another customer's, and is closed");
                exceptions.insert(short.clone(), false);
            }
            let later = self.0.range::<str, _>((Bound::Excluded(&**short), Bound::Unbounded));
            for (long, holders) in later.take_while(|(long, _)| long.starts_with(short)) {
                let own_handovers = last(holders).find(|it| *it.0 == outer.tenant);
                let own_handovers = own_handovers.and_then(|(_, terms)| terms.handovers);
                let closes = |(&tenant, terms): (&Tenant, &Terms)| {
                    let is_forebear = terms.handovers.is_some() && terms.handovers < own_handovers;
                    let is_inherited = is_forebear || outer.is_or_inherits(tenant);
                    tenant != outer.tenant
                        && terms.is_exclusive
                        && (terms.is_present || !is_inherited)
                };
                if outer.inner_prefixes.contains(long) {
                    exceptions.insert(long.clone(), !self.is_abandoned_by_others(outer, long));
                } else if holders.iter().any(closes) {
                    exceptions.insert(long.clone(), false);
                }
            }
        }
        exceptions
    }

    /// The last holders of every prefix, in its order.
    pub fn last_of_each(&self) -> Vec<PrefixHolder> {
        let of_prefix = self.0.iter().flat_map(|(prefix, holders)| {
            last(holders).map(|(tenant, terms)| PrefixHolder {
                prefix: prefix.clone(),
                tenant: tenant.0,
                allows_overlap: !terms.is_exclusive,
            })
        });
        of_prefix.collect()
    }
}

impl Grant {
    pub(super) fn shared_prefixes(&self) -> impl Iterator<Item = &String> {
        let all = self.prefixes.iter().chain(&self.inner_prefixes);
        all.filter(|prefix| self.tenant_id.is_none() && !prefix.is_empty())
    }

    fn is_or_inherits(&self, tenant: Tenant) -> bool {
        self.tenant == tenant || self.inherits.iter().any(|name| tenant_named(name) == tenant)
    }
}
