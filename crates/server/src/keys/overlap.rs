//! Keeps tenants apart whose prefixes are nested: the longest decides, unless the overlap is meant.
//!
//! `acme-` covers `acme-labs-deals`, though both prefixes end with a separator. Keys of one name are
//! one tenant's. Equal prefixes, and keys to all namespaces, say in so many words what they share.
//! But one cannot share with a tenant that has left, so its names stay closed to newcomers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use freshet_governor::Tenant;
use jiff::Timestamp;

use super::file;
use super::grant::{Access, Grant, KeyError, beginnings, may_begin_a_name, tenant_named};

/// A tenant has had a prefix.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Claim {
    pub prefix: String,
    pub tenant: Tenant,
    /// Whether it has not allowed overlaps.
    pub is_exclusive: bool,
    /// How often the prefix had been handed over when the tenant got it.
    pub handovers: u32,
}

/// The prefixes of some grants, each with the tenants that have had it.
#[derive(Default)]
pub(super) struct Prefixes(BTreeMap<String, BTreeMap<Tenant, Terms>>);

#[derive(Default)]
struct Terms {
    /// Whether one of its entries has not allowed overlaps.
    is_exclusive: bool,
    /// Whether the last key file gave it a key that is not revoked.
    is_present: bool,
    /// Whether such a key may write.
    writes: bool,
    /// See [`Claim::handovers`]. Only tenants with the most can come back, or be inherited from.
    handovers: u32,
}

impl Terms {
    fn note(&mut self, grant: &Grant) {
        self.is_present |= grant.is_valid();
        self.writes |= grant.may_write();
    }
}

/// Those since the last handover.
fn last_holders(holders: &BTreeMap<Tenant, Terms>) -> impl Iterator<Item = (&Tenant, &Terms)> {
    let most = most_handovers(holders);
    holders.iter().filter(move |(_, terms)| terms.handovers == most)
}

fn most_handovers(holders: &BTreeMap<Tenant, Terms>) -> u32 {
    holders.values().map(|it| it.handovers).max().unwrap_or(0)
}

impl Prefixes {
    /// Takes in those `claims` that are news.
    pub fn learn(&mut self, claims: &BTreeSet<Claim>) {
        let is_known =
            |it: &Claim| self.0.get(&it.prefix).is_some_and(|all| all.contains_key(&it.tenant));
        for claim in Vec::from_iter(claims.iter().filter(|it| !is_known(it))) {
            self.terms(&claim.prefix, claim.tenant).is_exclusive |= claim.is_exclusive;
        }
        for claim in claims {
            let terms = self.terms(&claim.prefix, claim.tenant);
            terms.handovers = terms.handovers.max(claim.handovers);
        }
    }

    fn terms(&mut self, prefix: &str, tenant: Tenant) -> &mut Terms {
        self.0.entry(prefix.into()).or_default().entry(tenant).or_default()
    }

    /// Makes the tenant of `grant` a holder of `prefix`, and counts a handover if it inherits from the latest.
    /// A revoked entry does not say whether it could write, but its tenant's other `entries` for the prefix may show that it only reads.
    /// It does still say whom it inherits from, so any of them will do for that.
    fn admit(&mut self, grant: &Grant, prefix: &str, entries: &[&Grant]) {
        let holders = self.0.entry(prefix.into()).or_default();
        let (handovers, is_new) = (most_handovers(holders), !holders.contains_key(&grant.tenant));
        holders.entry(grant.tenant).or_insert(Terms { handovers, ..Terms::default() }).note(grant);
        let hands_over = |(tenant, terms): (_, &Terms)| {
            let has_left = terms.handovers == handovers && !terms.is_present;
            has_left
                && tenant != &grant.tenant
                && (entries.iter().any(|it| it.is_or_inherits(tenant))
                    || is_new && grant.overwrites())
        };
        let only_reads =
            || entries.iter().any(|it| it.is_valid()) && !entries.iter().any(|it| it.may_write());
        // An heir that only reads is a guest. As the last holder, it would keep the prefix open to newcomers.
        let takes_over =
            if grant.is_valid() { holders[&grant.tenant].writes } else { is_new && !only_reads() };
        if takes_over && holders.iter().any(hands_over) {
            for (_, terms) in
                holders.iter_mut().filter(|it| it.1.is_present || *it.0 == grant.tenant)
            {
                terms.handovers = handovers.saturating_add(1);
            }
        }
    }

    /// Counts a handover of each longer prefix that is inherited with one of those `given`.
    fn inherit_within(&mut self, given: &[(&Grant, &String)]) {
        let mut heirs = Vec::new();
        for (grant, short) in given.iter().filter(|(grant, _)| grant.may_write()) {
            let handovers_of = |tenant| Some(self.0.get(*short)?.get(&tenant)?.handovers);
            let has_replaced = |tenant| {
                handovers_of(tenant).is_some_and(|it| Some(it) < handovers_of(grant.tenant))
            };
            let hands_over = |(&tenant, _): (&Tenant, _)| {
                tenant != grant.tenant
                    && (grant.is_or_inherits(&tenant) || grant.overwrites() && has_replaced(tenant))
            };
            for (long, holders) in self.within(short) {
                if last_holders(holders).any(hands_over)
                    && last_holders(holders).filter(|(_, it)| it.is_exclusive).all(hands_over)
                    && holders.values().all(|it| !it.is_present)
                {
                    // A tenant that shared it may only be between two keys.
                    let sharers =
                        last_holders(holders).filter(|it| !hands_over(*it)).map(|it| *it.0);
                    let next = sharers.chain([grant.tenant]);
                    heirs.extend(next.map(|it| (long.clone(), it, most_handovers(holders))));
                }
            }
        }
        for (long, heir, handovers) in heirs {
            self.terms(&long, heir).handovers = handovers.saturating_add(1);
        }
    }

    /// The prefixes that are longer than `short`, and start with it.
    fn within(&self, short: &str) -> impl Iterator<Item = (&String, &BTreeMap<Tenant, Terms>)> {
        let later = self.0.range::<str, _>((Bound::Excluded(short), Bound::Unbounded));
        later.take_while(move |(long, _)| long.starts_with(short))
    }

    /// Takes in the `grants` of a key file. Only one that `is_sound` can loosen a tenant's terms.
    pub fn update(&mut self, grants: &[&Grant], is_sound: bool) {
        let all = grants.iter().flat_map(|grant| grant.all_prefixes().map(move |it| (*grant, it)));
        let mut given =
            Vec::from_iter(all.filter(|(_, it)| !it.is_empty() && may_begin_a_name(it)));
        self.0
            .values_mut()
            .flat_map(BTreeMap::values_mut)
            .for_each(|it| (it.is_present, it.writes) = (false, false));
        for (grant, prefix) in &given {
            let Some(holders) = self.0.get_mut(*prefix) else { continue };
            let most = most_handovers(holders);
            if let Some(terms) = holders.get_mut(&grant.tenant).filter(|it| it.handovers == most) {
                terms.note(grant);
            }
        }
        given.retain(|(grant, prefix)| !self.would_inherit(grant, prefix));
        given.sort_by_key(|(grant, _)| (!grant.inherits.is_empty(), grant.is_valid()));
        let mut entries = BTreeMap::<_, Vec<&Grant>>::new();
        for &(grant, prefix) in &given {
            entries.entry((grant.tenant, prefix)).or_default().push(grant);
        }
        for &(grant, prefix) in &given {
            self.admit(grant, prefix, &entries[&(grant.tenant, prefix)]);
        }
        self.inherit_within(&given);
        for (grant, prefix) in given.iter().filter(|_| is_sound) {
            self.terms(prefix, grant.tenant).is_exclusive = false;
        }
        for (grant, prefix) in given {
            self.terms(prefix, grant.tenant).is_exclusive |= !grant.allow_overlap;
        }
    }

    /// Whether `prefix` is new to the tenant of `grant`, and its names are those of a tenant that has left.
    fn would_inherit(&self, grant: &Grant, prefix: &str) -> bool {
        // Those that only read, as a support desk may, keep nothing open for a tenant that has left.
        let has_only_guests = |holders: &&BTreeMap<Tenant, Terms>| {
            holders
                .iter()
                .all(|(tenant, it)| it.is_present && !it.writes && *tenant != grant.tenant)
        };
        let mut around =
            beginnings(prefix).filter_map(|it| self.0.get(it)).skip_while(has_only_guests);
        let Some(last) = around.next() else { return false };
        let was_shared_with_it = last.values().all(|it| !it.is_exclusive)
            && around.any(|it| it.contains_key(&grant.tenant));
        let is_in_use = last.values().any(|it| it.writes) || last.values().all(|it| it.is_present);
        let is_heir = last_holders(last).any(|(tenant, _)| grant.is_or_inherits(tenant));
        !(grant.allow_overlap || was_shared_with_it || is_in_use || is_heir)
    }

    /// The [exceptions](Grant::exceptions) that these make to the prefixes of `outer`. Only its own
    /// entry can open names: another key of its tenant may have less access, or none.
    pub fn exceptions_to(&self, outer: &Grant) -> BTreeMap<String, bool> {
        let mut exceptions = BTreeMap::new();
        for short in outer.prefixes.iter().filter(|it| !it.is_empty() && !outer.allow_overlap) {
            if self.would_inherit(outer, short) {
                let (key, prefix) = (&outer.name, short);
                tracing::warn!(key, prefix, "a prefix was another tenant's, and takes `inherits`");
                exceptions.insert(short.clone(), false);
            }
            for (long, holders) in self.within(short) {
                let is_own = outer.inner_prefixes.contains(long);
                let (most, is_heir) = (
                    most_handovers(holders),
                    last_holders(holders).any(|(it, _)| *it == outer.tenant),
                );
                let closes = |(tenant, terms): (_, &Terms)| {
                    let is_rival = terms.is_present && tenant != &outer.tenant;
                    let is_forebear = is_heir && terms.handovers < most;
                    terms.is_exclusive
                        && (is_rival || !is_forebear && !outer.is_or_inherits(tenant))
                };
                if is_own || holders.iter().any(closes) {
                    exceptions.insert(long.clone(), is_own && !self.would_inherit(outer, long));
                }
            }
        }
        exceptions
    }

    /// The claims of the past tenants, and those of the present ones.
    pub fn claims(&self) -> [Vec<Claim>; 2] {
        let mut claims = [Vec::new(), Vec::new()];
        for (prefix, holders) in &self.0 {
            for (&tenant, &Terms { is_exclusive, is_present, handovers, .. }) in holders {
                claims[usize::from(is_present)].push(Claim {
                    prefix: prefix.clone(),
                    tenant,
                    is_exclusive,
                    handovers,
                });
            }
        }
        claims
    }
}

impl Grant {
    fn is_valid(&self) -> bool {
        self.is_in_force(|| Timestamp::now().as_millisecond())
    }

    fn may_write(&self) -> bool {
        self.is_valid() && self.access.includes(Access::Write)
    }

    fn overwrites(&self) -> bool {
        self.allow_overlap && self.may_write()
    }

    fn is_or_inherits(&self, tenant: &Tenant) -> bool {
        self.tenant == *tenant || self.inherits.iter().any(|name| tenant_named(name) == *tenant)
    }

    /// Fails if one of its prefixes lies within one of another tenant's in `key_file`, or around one,
    /// or would pass to its tenant from another whose key is revoked or has expired.
    pub fn check_apart_from(&self, key_file: &str) -> Result<(), KeyError> {
        let mut all = Vec::from_iter(file::parse(key_file).into_iter().flatten().map(|it| it.1));
        // New entries go at the end of the file, so an heir comes after those that it inherits from.
        let mut handed_over = self.inherits.clone();
        all.reverse();
        all.retain(|it| {
            if it.may_write() || !it.is_valid() {
                handed_over.extend_from_slice(&it.inherits);
            }
            it.is_valid() || !handed_over.contains(&it.name)
        });
        all.reverse();
        let mut others = all.iter().filter(|it| it.name != self.name);
        let overlap = others.find_map(|other| other.around(self).or_else(|| self.around(other)));
        overlap.or_else(|| self.inherited_from(&all)).map_or(Ok(()), Err)
    }

    fn around(&self, inner: &Self) -> Option<KeyError> {
        inner.prefixes.iter().find_map(|long| {
            let short =
                beginnings(long).skip(1).find(|it| self.all_prefixes().any(|own| own == it))?;
            Some(KeyError(format!(
                "the prefix `{short}` of key `{}` overlaps the prefix `{long}` of key `{}`",
                self.name, inner.name
            )))
        })
    }

    fn inherited_from(&self, others: &[Self]) -> Option<KeyError> {
        self.prefixes.iter().filter(|it| !it.is_empty()).find_map(|prefix| {
            let holders = || others.iter().filter(|it| it.prefixes.contains(prefix));
            let last = &holders().find(|it| !it.is_valid())?.name;
            let message =
                format!("the prefix `{prefix}` belongs to the revoked or expired key `{last}` (see --inherits)");
            holders().all(|it| it.name != self.name).then_some(KeyError(message))
        })
    }
}
