//! Weighted rendezvous hashing: who *should* own a namespace.
//!
//! A change of membership moves only the namespaces that the changed member gains or loses. Nodes
//! of different builds must agree during an upgrade, so the hash is spelled out here and pinned by
//! a test, not borrowed from a library that is free to change it.

use std::collections::BTreeMap;

use crate::{Member, Role};

/// The members of one role that have weight. Among equal weights the highest draw wins outright,
/// so a lookup costs one multiply-and-shift for each member and one logarithm for each weight.
pub(crate) struct Placement {
    by_weight: BTreeMap<u32, Vec<Candidate>>,
}

struct Candidate {
    seed: u64,
    index: usize,
}

impl Placement {
    pub(crate) fn new(members: &[Member], role: Role) -> Self {
        let mut by_weight = BTreeMap::<_, Vec<_>>::new();
        for (index, member) in members.iter().enumerate() {
            if member.role == role && member.weight > 0 {
                let seed = mix(hash(&member.name));
                by_weight.entry(member.weight).or_default().push(Candidate { seed, index });
            }
        }
        Self { by_weight }
    }

    /// The index of the best member for `name`.
    pub(crate) fn best(&self, name: &str) -> Option<usize> {
        let key = hash(name);
        let winners = self.by_weight.iter().filter_map(|(&weight, candidates)| {
            let (draw, index) = draws(candidates, key).max_by_key(|&(draw, _)| draw)?;
            Some((score(weight, draw), index))
        });
        winners.max().map(|(_, index)| index)
    }

    /// The indexes of all members, best first.
    pub(crate) fn ranked(&self, name: &str) -> impl Iterator<Item = usize> + use<> {
        let key = hash(name);
        let mut scores = Vec::new();
        for (&weight, candidates) in &self.by_weight {
            scores.extend(draws(candidates, key).map(|(draw, index)| (score(weight, draw), index)));
        }
        scores.sort_unstable();
        scores.into_iter().rev().map(|(_, index)| index)
    }
}

fn draws(candidates: &[Candidate], key: u64) -> impl Iterator<Item = (u64, usize)> {
    candidates.iter().map(move |candidate| (mix(candidate.seed ^ key), candidate.index))
}

/// `weight / -ln(u)` is highest for each member in proportion to its weight. Positive floats order
/// as their bits do, and the draw breaks ties.
fn score(weight: u32, draw: u64) -> (u64, u64) {
    let uniform = ((draw >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
    ((f64::from(weight) / -uniform.ln()).to_bits(), draw)
}

/// FNV-1a, finished by [`mix`].
fn hash(text: &str) -> u64 {
    let step = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3);
    mix(text.bytes().fold(0xcbf2_9ce4_8422_2325, step))
}

/// SplitMix64's finaliser.
fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::tests::roster_of;

    fn owners(members: &[Member], namespaces: usize) -> Vec<usize> {
        let placement = Placement::new(members, Role::Node);
        let owner = |name: String| {
            assert_eq!(placement.best(&name), placement.ranked(&name).next());
            placement.best(&name).unwrap()
        };
        (0..namespaces).map(|n| owner(format!("tenant-{n}"))).collect()
    }

    #[test]
    fn shares_follow_weights() {
        let mut members = roster_of(5).members;
        members.iter_mut().zip([1, 1, 2, 4, 0]).for_each(|(member, weight)| member.weight = weight);
        let owners = owners(&members, 80_000);
        for (index, member) in members.iter().enumerate() {
            let share = owners.iter().filter(|&&owner| owner == index).count() as u32;
            assert!(share.abs_diff(member.weight * 10_000) <= member.weight * 300, "{share}");
        }
    }

    #[test]
    fn a_join_moves_namespaces_only_to_the_newcomer() {
        let (before, after) = (roster_of(8).members, roster_of(9).members);
        let mut moves = owners(&before, 5_000).into_iter().zip(owners(&after, 5_000));
        assert!(moves.all(|(from, to)| to == from || to == 8));
    }

    #[test]
    fn placement_is_the_same_in_every_build() {
        assert_eq!(owners(&roster_of(256).members, 6), [249, 204, 81, 16, 153, 23]);
    }
}
