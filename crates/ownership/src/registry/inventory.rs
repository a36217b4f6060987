//! What this node has learnt, before anybody asked, of the namespaces that placement gives it. No I/O.
//!
//! A first request would otherwise have to read a head before it could do anything else, and after a full stop wait
//! for a listing too. So each node [takes stock](crate::stocktaking) in the background. What it lacks here only costs that time.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use freshet_bucket::may_be_hidden;
use freshet_cluster::{Role, View};
use freshet_model::Name;
use freshet_storage::paths;
use parking_lot::Mutex;

/// They take about 20 bytes each. A node with more knows nothing of the names that it has not seen.
const MAX_NAMES: usize = 1 << 20;

/// What is known of a name, the least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Finding {
    /// It has a head, or this node has tried to give it one.
    Used,
    /// It has objects, which may rule its head out.
    Doubted,
    /// Its head was closed, and agreed with a listing that this process made.
    Cleared,
}

#[derive(Default)]
pub(crate) struct Inventory(Mutex<Stock>);

#[derive(Default)]
struct Stock {
    /// The names that this view gives the node called so are the ones that count. It only ever gains nodes.
    share: Option<(Arc<View>, String)>,
    /// By the hash of the name.
    findings: BTreeMap<u64, Finding>,
    has_every_head: bool,
    has_every_folder: bool,
}

impl Inventory {
    /// Begins anew with the names that `view` gives this node, if it is a member.
    pub fn begin(&self, view: Arc<View>) {
        let mut stock = self.0.lock();
        let me = view.me.and_then(|me| view.member(me)).map(|me| me.name.clone());
        (stock.share, stock.has_every_head, stock.has_every_folder) =
            (me.map(|me| (view, me)), false, false);
    }

    /// Whether `view` gives this node no name that did not count. If so, those that it gives to others stop counting,
    /// since this node will not hear of their creation.
    pub fn narrow_to(&self, view: Arc<View>) -> bool {
        let Some((known, _)) = &mut self.0.lock().share else { return false };
        let is_narrower = weights(known).is_subset(&weights(&view));
        if is_narrower {
            *known = view;
        }
        is_narrower
    }

    pub fn finish(&self, has_listed_folders: bool) {
        let mut stock = self.0.lock();
        (stock.has_every_head, stock.has_every_folder) = (true, has_listed_folders);
    }

    pub fn counts(&self, name: &Name) -> bool {
        self.0.lock().counts(name)
    }

    pub fn note(&self, name: &Name, finding: Finding) {
        let findings = &mut self.0.lock().findings;
        if findings.len() < MAX_NAMES {
            let known = findings.entry(hash(name)).or_insert(finding);
            *known = finding.max(*known);
        }
    }

    /// Whether `name` probably has no head.
    pub fn seems_unused(&self, name: &Name) -> bool {
        let stock = self.0.lock();
        stock.has_every_head && stock.would_have(name) && !stock.findings.contains_key(&hash(name))
    }

    /// Whether a listing since this process began has shown nothing that could rule out the head of `name`, or its absence.
    pub fn is_cleared(&self, name: &Name) -> bool {
        let stock = self.0.lock();
        match stock.findings.get(&hash(name)) {
            Some(Finding::Cleared) => true,
            Some(Finding::Doubted) => false,
            Some(Finding::Used) | None => {
                stock.has_every_folder
                    && stock.would_have(name)
                    && !may_be_hidden(&paths::prefix(name))
            }
        }
    }
}

impl Stock {
    fn counts(&self, name: &Name) -> bool {
        let is_ours = |(view, me): &(Arc<View>, String)| {
            view.preferred(name).is_some_and(|node| node.name == *me)
        };
        self.share.as_ref().is_some_and(is_ours)
    }

    /// Whether anything that was found of `name` has been kept.
    fn would_have(&self, name: &Name) -> bool {
        self.counts(name) && self.findings.len() < MAX_NAMES
    }
}

/// All that placement goes by.
fn weights(view: &View) -> BTreeSet<(&str, u32)> {
    let nodes = view.roster.members.iter().filter(|it| it.role == Role::Node && it.weight > 0);
    nodes.map(|it| (it.name.as_str(), it.weight)).collect()
}

fn hash(name: &Name) -> u64 {
    let mut hasher = DefaultHasher::new();
    name.as_str().hash(&mut hasher);
    hasher.finish()
}
