//! Which namespaces have a place in a tier, and for which parts. No I/O.
//!
//! A query needs rows from all of its namespace's segments, so a namespace that is half cached is
//! about as slow as one that is not. Places therefore go to whole namespaces, and to those with the
//! most recent use for their bytes. Memory and disk are planned by the same rules.
//!
//! Three things keep a tier from thrashing when more is in use than it holds. A namespace that has
//! a place keeps it against any that is not much busier. The tier is filled to less than it may
//! hold before anything is evicted. And a place must be paid for first: see [`Rent`].

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_bucket::PART_BYTES;
use freshet_governor::Tenant;

use crate::part::Part;

/// A newcomer is admitted only if the tier would then be at most this full.
const ADMIT_SHARE: f64 = 0.86;
/// Places are taken away only beyond this. The rest is for merges, whose output is cached while
/// their inputs are still in use.
const KEEP_SHARE: f64 = 0.92;
/// A tier that has room only for indexes needs less for merges, and this is added to both shares.
const INDEXES_ONLY_SHARE: f64 = 0.07;
/// This much of a tier is divided equally among the keys in use. What they leave, and the rest, goes by heat alone.
const ASSURED_SHARE: f64 = 0.5;
/// To take a namespace's place, another must be this many times as busy for its bytes.
const INCUMBENT_WEIGHT: f64 = 2.0;
/// A query saves about this many times as much by finding its index in a tier as by finding its
/// rows there. Being small as well, indexes nearly always come first.
const INDEX_WEIGHT: f64 = 16.0;
/// The same for its codes, of which it would otherwise read megabytes (journal/beyond-memory.md).
const CODES_WEIGHT: f64 = 128.0;
const DETAIL_WEIGHT: f64 = 32.0;
/// An index that holds no sieve saves far less while it is on disk, since the block cache keeps the few of its
/// blocks that most queries read. So nearly all detail comes first.
const INDEX_BESIDE_DETAIL_WEIGHT: f64 = 3.0;

/// A query that lacks its codes reads them all, and one that lacks its sieve scores them all. So from these sizes on,
/// what they save grows as they do, and a large namespace ranks by its queries alone.
const SCANNED_CODE_BYTES: u64 = 16 << 20;
const SCANNED_DETAIL_BYTES: u64 = 64 << 20;

/// Uses count for half as much after this long.
const HALF_LIFE: Duration = Duration::from_secs(120);
/// A namespace is idle below this heat, which one query leaves behind for a quarter of an hour.
const IDLE_HEAT: f64 = 0.005;
/// A query that reads its rows from the bucket makes at least about as many requests as it takes to
/// download this much.
const RENT_BYTES: u64 = 64 << 20;

/// How much of a namespace belongs in a tier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Level {
    #[default]
    Nothing,
    Codes,
    /// With the codes.
    Detail,
    /// The codes and the index, without the detail.
    BareIndex,
    Index,
    Everything,
}

impl Level {
    /// The level that has `part` and all before it.
    pub(crate) fn of(part: Part) -> Self {
        match part {
            Part::Codes => Self::Codes,
            Part::Detail => Self::Detail,
            Part::Index => Self::Index,
            Part::Rows => Self::Everything,
        }
    }

    pub(crate) fn includes(self, part: Part) -> bool {
        match (self, part) {
            (Self::BareIndex, Part::Detail | Part::Index) => part == Part::Index,
            _ => self >= Self::of(part),
        }
    }
}

/// The uses of a namespace since it was last idle or evicted.
///
/// Whether to download a namespace is the ski-rental problem: buy once the rent paid equals the
/// price, and the total is never more than twice the best possible, whatever comes next.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Rent {
    pub queries: u64,
    /// New segments. Writes read only the index.
    pub writes: u64,
    /// Those that the queries have made of the bucket for rows. Hard queries make many times the usual number.
    pub requests: u64,
}

impl Rent {
    /// The number of queries that pays for `bytes` of any part.
    pub(crate) fn price(bytes: u64) -> u64 {
        bytes / RENT_BYTES + 2
    }

    /// Whether `bytes` of the part are worth downloading. One query never pays for rows.
    pub(crate) fn pays_for(self, part: Part, bytes: u64) -> bool {
        let uses = match part {
            Part::Codes | Part::Index => self.queries.saturating_add(self.writes),
            Part::Detail => self.queries,
            Part::Rows => self.queries.saturating_sub(1),
        };
        let paid_bytes = uses.saturating_mul(RENT_BYTES);
        uses > 0 && paid_bytes.max(self.requests.saturating_mul(PART_BYTES)) >= bytes
    }
}

/// A count of uses in which older ones count for less.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Heat(pub f64);

impl Heat {
    /// What is left of a use after `elapsed`.
    pub(crate) fn decay(elapsed: Duration) -> f64 {
        (-elapsed.div_duration_f64(HALF_LIFE)).exp2()
    }

    /// Whether this many queries pay for so many bytes of rows.
    pub(crate) fn pays_for(self, row_bytes: u64) -> bool {
        Rent { queries: self.0 as u64, ..Rent::default() }.pays_for(Part::Rows, row_bytes)
    }

    pub(crate) fn is_idle(self) -> bool {
        self.0 < IDLE_HEAT
    }
}

/// A namespace's standing in one tier.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Place {
    pub level: Level,
    pub rent: Rent,
}

/// What planning one tier needs to know of a namespace.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub place: Place,
    pub heat: Heat,
    /// The size of each part.
    pub bytes: [u64; Part::ALL.len()],
    pub tenant: Tenant,
    /// For a standby copy, how much of it is wanted. Its heat is then its owner's.
    pub standby: Option<Level>,
    /// Whether the disk supplies its index if this tier does not.
    pub is_index_on_disk: bool,
}

/// Every claim of one class is met before any of the next.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    InUse,
    Standby,
    Idle,
}

impl Candidate {
    /// A claim for the codes and the detail of the namespace's new segments, as far as it has a place for those.
    /// It only makes room, and only at the cost of what is worth much less.
    pub(crate) fn for_new_segments(&self, lacking_bytes: impl Fn(Part) -> u64) -> Option<Self> {
        let is_claimed = |part| part <= Part::Detail && self.place.level.includes(part);
        let bytes = Part::ALL.map(|part| if is_claimed(part) { lacking_bytes(part) } else { 0 });
        // Their download is under way already. One query never pays for rows.
        let rent = Rent { queries: 1, writes: 0, requests: u64::MAX };
        let place = Place { level: Level::Nothing, rent };
        bytes.iter().any(|bytes| *bytes > 0).then_some(Self { place, bytes, ..*self })
    }

    fn class(&self) -> Class {
        match self.standby {
            Some(_) => Class::Standby,
            None if self.heat.is_idle() => Class::Idle,
            None => Class::InUse,
        }
    }

    fn bytes(&self, part: Part) -> u64 {
        self.bytes[part as usize]
    }

    fn bytes_up_to(&self, part: Part) -> u64 {
        self.bytes[..=part as usize].iter().copied().fold(0, u64::saturating_add)
    }

    /// What keeping the part is worth for each byte. Never more than for a part that it [needs](Self::raise).
    pub(crate) fn value(&self, part: Part) -> f64 {
        let (weight, last) = match part {
            Part::Codes => (CODES_WEIGHT, part),
            Part::Detail if self.is_index_on_disk => (DETAIL_WEIGHT, part),
            // It saves only CPU, where the index saves round trips.
            Part::Detail => (INDEX_WEIGHT / 4.0, Part::Index),
            Part::Index if self.is_index_on_disk && self.has(Part::Detail) => {
                (INDEX_BESIDE_DETAIL_WEIGHT, part)
            }
            Part::Index => (INDEX_WEIGHT, part),
            Part::Rows => (1.0, part),
        };
        let bonus = if self.place.level.includes(part) { INCUMBENT_WEIGHT } else { 1.0 };
        let most_bytes = match last {
            Part::Codes => SCANNED_CODE_BYTES,
            Part::Detail => SCANNED_DETAIL_BYTES,
            Part::Index | Part::Rows => u64::MAX,
        };
        self.heat.0 * weight * bonus / self.bytes_up_to(last).clamp(1, most_bytes) as f64
    }

    fn may_have(&self, part: Part) -> bool {
        let is_paid = self.place.rent.pays_for(part, self.bytes(part))
            || self.standby.is_some_and(|level| level.includes(part));
        self.has(part) && (self.place.level.includes(part) || is_paid)
    }

    /// `level` with `part` too, unless it lacks what that needs. All need the codes, and the rows need all.
    fn raise(&self, level: Level, part: Part) -> Option<Level> {
        let lacks = |part| self.has(part) && !level.includes(part);
        match part {
            Part::Codes => Some(Level::Codes),
            _ if lacks(Part::Codes) => None,
            Part::Detail if level == Level::BareIndex => Some(Level::Index),
            Part::Index if lacks(Part::Detail) => Some(Level::BareIndex),
            Part::Rows if level != Level::Index => None,
            _ => Some(Level::of(part)),
        }
    }

    fn has(&self, part: Part) -> bool {
        part >= Part::Index || self.bytes(part) > 0
    }
}

/// The level of each candidate in a tier of `capacity_bytes`.
pub(crate) fn allot(capacity_bytes: u64, candidates: &[Candidate]) -> Vec<Level> {
    let mut claims = Vec::new();
    for (index, candidate) in candidates.iter().enumerate() {
        let parts = Part::ALL.into_iter().filter(|part| candidate.may_have(*part));
        claims.extend(parts.map(|part| (candidate.value(part), part, index)));
    }
    claims.sort_by(|left, right| right.0.total_cmp(&left.0).then(left.1.cmp(&right.1)));
    claims.sort_by_key(|(_, _, index)| candidates[*index].class());
    let mut shares = assured_shares(capacity_bytes, candidates);
    let (assured, others): (Vec<_>, Vec<_>) = claims.into_iter().partition(|(_, part, index)| {
        let candidate = &candidates[*index];
        let left = shares.get_mut(&candidate.tenant).filter(|_| candidate.class() == Class::InUse);
        left.is_some_and(|left| {
            *left = left.saturating_sub(candidate.bytes(*part));
            *left > 0
        })
    });

    let (mut levels, mut used_bytes) = (vec![Level::Nothing; candidates.len()], 0_u64);
    let (mut has_rows, mut largest_in_use) = (false, 0);
    for (_, part, index) in assured.into_iter().chain(others) {
        let candidate = &candidates[index];
        let share = if candidate.place.level.includes(part) { KEEP_SHARE } else { ADMIT_SHARE };
        let share =
            if part != Part::Rows && !has_rows { share + INDEXES_ONLY_SHARE } else { share };
        let with_it = used_bytes.saturating_add(candidate.bytes(part));
        // Standby copies leave room for any one namespace in use to be rewritten whole.
        let spare_bytes = if candidate.class() == Class::Standby { largest_in_use } else { 0 };
        let fits = with_it as f64 <= capacity_bytes as f64 * share
            && with_it.saturating_add(spare_bytes) <= capacity_bytes;
        if fits && let Some(level) = candidate.raise(levels[index], part) {
            if candidate.class() == Class::InUse {
                largest_in_use = largest_in_use.max(candidate.bytes_up_to(part));
            }
            (levels[index], used_bytes) = (level, with_it);
            has_rows |= part == Part::Rows;
        }
    }
    levels
}

/// How much of a tier each key gets for its best claims, however busy other keys are.
fn assured_shares(capacity_bytes: u64, candidates: &[Candidate]) -> BTreeMap<Tenant, u64> {
    let in_use = candidates.iter().filter(|it| it.class() == Class::InUse);
    let mut shares = BTreeMap::from_iter(in_use.map(|it| (it.tenant, 0)));
    shares.remove(&Tenant::NOBODY);
    let each = (capacity_bytes as f64 * ASSURED_SHARE) as u64 / shares.len().max(1) as u64;
    shares.values_mut().for_each(|share| *share = each);
    shares
}

/// What a tier of `capacity_bytes` admits before it has to evict.
pub(crate) fn usable_bytes(capacity_bytes: u64) -> u64 {
    (capacity_bytes as f64 * ADMIT_SHARE) as u64
}

#[cfg(test)]
mod tests {
    use super::Level::{Everything, Index, Nothing};
    use super::*;

    const GIB: u64 = 1 << 30;

    /// A namespace of 1 GiB of rows, which has paid for them.
    fn busy(heat: f64, level: Level) -> Candidate {
        let place = Place { level, rent: Rent { queries: 1000, ..Rent::default() } };
        Candidate {
            place,
            heat: Heat(heat),
            bytes: [0, 0, GIB / 20, GIB],
            tenant: Tenant(1),
            standby: None,
            is_index_on_disk: true,
        }
    }

    #[test]
    fn every_index_comes_before_the_rows_of_the_busiest() {
        let candidates = [busy(10.0, Nothing), busy(500.0, Nothing), busy(20.0, Nothing)];
        assert_eq!(allot(GIB / 2, &candidates), [Index; 3]);
        assert_eq!(allot(2 * GIB, &candidates), [Index, Everything, Index]);
        assert_eq!(allot(GIB / 8, &candidates), [Nothing, Index, Index]);
    }

    #[test]
    fn all_codes_come_before_the_rest_of_any_index_and_that_before_the_rows() {
        let bytes = [GIB / 20, GIB / 20, GIB / 20, GIB];
        let candidates = [10.0, 30.0].map(|heat| Candidate { bytes, ..busy(heat, Nothing) });
        assert_eq!(allot(GIB / 8, &candidates), [Level::Codes; 2]);
        assert_eq!(allot(GIB / 5, &candidates), [Level::Codes, Level::Detail]);
        assert_eq!(allot(GIB * 3 / 10, &candidates), [Level::Detail, Index]);
        assert_eq!(allot(2 * GIB, &candidates), [Index, Everything]);
    }

    #[test]
    fn the_detail_of_a_quieter_namespace_comes_before_an_index_that_is_on_disk() {
        let bytes = [GIB / 20, GIB / 20, GIB / 40, GIB];
        let candidates = [(10.0, Level::Codes), (40.0, Index)]
            .map(|(heat, level)| Candidate { bytes, ..busy(heat, level) });
        assert_eq!(allot(GIB * 22 / 100, &candidates), [Level::Detail; 2]);
    }

    #[test]
    fn a_large_namespace_has_its_codes_and_detail_before_small_ones_that_are_less_busy() {
        let sized = |share: u64, heat| Candidate {
            bytes: [11, 17, 48, 420].map(|it| it * share * GIB / 1000),
            ..busy(heat, Nothing)
        };
        let candidates = [&[sized(20, 100.0)][..], &[sized(2, 20.0); 12]].concat();
        let levels = allot(GIB, &candidates);
        assert_eq!((levels[0], levels[12]), (Level::Detail, Level::Codes));
    }

    #[test]
    fn detail_never_takes_the_room_of_an_index_that_would_be_read_from_the_bucket() {
        let bytes = [GIB / 20, GIB / 20, GIB / 20, GIB];
        for level in [Nothing, Level::Detail, Index] {
            let alone = [Candidate { bytes, is_index_on_disk: false, ..busy(10.0, level) }];
            assert_eq!(allot(GIB / 8, &alone), [Level::BareIndex]);
            assert_eq!(allot(GIB / 5, &alone), [Index]);
        }
        assert_eq!(
            Part::ALL.map(|part| Level::BareIndex.includes(part)),
            [true, false, true, false]
        );
    }

    #[test]
    fn indexes_leave_room_for_merges_only_where_there_are_rows() {
        let indexes = [busy(0.001, Index); 19];
        assert_eq!(allot(GIB, &indexes), [Index; 19]);
        let with_rows = [&[busy(9.0, Everything)][..], &indexes].concat();
        assert_eq!(allot(2 * GIB + 1, &with_rows)[16..], [Nothing; 4]);
    }

    #[test]
    fn only_a_much_busier_namespace_takes_a_place() {
        let contest = |heat| allot(2 * GIB, &[busy(100.0, Everything), busy(heat, Index)]);
        assert_eq!(contest(190.0), [Everything, Index]);
        assert_eq!(contest(210.0), [Index, Everything]);
    }

    #[test]
    fn a_namespace_that_barely_fits_is_neither_evicted_nor_admitted() {
        let capacity_bytes = GIB * 118 / 100;
        assert_eq!(allot(capacity_bytes, &[busy(9.0, Everything)]), [Everything]);
        assert_eq!(allot(capacity_bytes, &[busy(9.0, Index)]), [Index]);
    }

    #[test]
    fn rows_are_bought_once_queries_have_paid_for_them_and_writes_buy_only_the_index() {
        let after = |queries, writes| {
            let place = Place { level: Nothing, rent: Rent { queries, writes, requests: 0 } };
            allot(100 * GIB, &[Candidate { place, ..busy(1.0, Nothing) }])[0]
        };
        assert_eq!([after(0, 0), after(1, 0), after(0, 99)], [Nothing, Index, Index]);
        assert_eq!([after(16, 0), after(17, 0)], [Index, Everything]);
    }

    #[test]
    fn a_standby_copy_takes_the_room_of_idle_namespaces_and_none_that_one_in_use_may_need() {
        let standby = |level| Candidate { standby: Some(Everything), ..busy(1e6, level) };
        assert_eq!(allot(2 * GIB, &[busy(0.0, Everything), standby(Nothing)]), [Index, Everything]);
        let contest = |bytes| allot(bytes, &[busy(0.01, Nothing), standby(Everything)]);
        assert_eq!(contest(2 * GIB), [Everything, Nothing]);
        assert_eq!(contest(3 * GIB), [Everything, Index]);
        assert_eq!(contest(4 * GIB), [Everything, Everything]);
    }

    #[test]
    fn a_flood_of_one_key_leaves_another_its_share() {
        let mut candidates = [busy(1e6, Nothing); 9];
        candidates[..3].fill(Candidate { tenant: Tenant(2), ..busy(1.0, Everything) });
        assert_eq!(
            allot(11 * GIB / 2, &candidates)[..5],
            [Everything, Index, Index, Everything, Everything]
        );
    }

    #[test]
    fn queries_that_make_many_requests_buy_the_rows_sooner_but_one_alone_never_does() {
        let pays =
            |queries, requests| Rent { queries, writes: 0, requests }.pays_for(Part::Rows, GIB);
        assert_eq!([pays(1, 9_999), pays(2, 511), pays(2, 512)], [false, false, true]);
    }

    #[test]
    fn an_idle_namespace_keeps_its_place_until_another_needs_it() {
        assert_eq!(allot(2 * GIB, &[busy(0.0, Everything)]), [Everything]);
        assert_eq!(allot(2 * GIB, &[busy(0.0, Everything), busy(1.0, Index)]), [Index, Everything]);
    }
}
