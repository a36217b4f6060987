//! Keeping the tiers in line with the [plan](crate::plan), several times a second.
//!
//! Each pass first frees what is dead, then ranks the namespaces, evicts what has lost its place,
//! and starts fills for what has gained one. So live data never makes way while dead data is held.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use freshet_format::{ObjectId, Tier};
use freshet_governor::Tenant;
use freshet_host::Instant;
use metrics::{counter, gauge};

use crate::entry::Entry;
use crate::fill::{self, Fill};
use crate::holdings::{CachedPart, CachedSegment, Filling, Holdings, InMemory};
use crate::part::Part;
use crate::plan::{Candidate, Heat, Level, Place, Rent, allot, usable_bytes};
use crate::report::{Load, OwnLoad, State, TierLoad};
use crate::space::Space;
use crate::standby::Standby;
use crate::tiers::Tiers;

/// The fills that a pass may leave under way from each tier, for each kind of part. Each has a task,
/// and may have a file open. Which of them goes first is for the [queues](freshet_bucket::queue) to say.
const MAX_FILLS: u64 = 128;
/// Those of standby copies are slow on purpose, and so have turns of their own.
const MAX_STANDBY_FILLS: u64 = 16;
/// A few seconds of reading. The queries of a namespace that lacks more do not wait for it.
const MAX_SOON_BYTES: u64 = 2 << 30;

/// A namespace that is no longer open here loses its heat this many times as fast.
const DEPARTED_COOLING: i32 = 24;

/// The state that passes share.
pub(crate) struct Keeper {
    tiers: Arc<Tiers>,
    last_pass: Instant,
    turns: Turns,
    standby_turns: Turns,
}

/// By the tier that a fill reads from and by its part, so that nothing waits for a slower kind.
pub(crate) type Turns = [[Space; Part::ALL.len()]; 3];

/// Who a fill is for.
#[derive(Clone, Copy)]
pub(crate) enum Occasion<'a> {
    /// It must have been paid for, and waits for one of these turns.
    Background(&'a Turns),
    /// Somebody has asked for it and is waiting.
    Requested,
    /// The process is stopping. Only what is in memory is worth writing to disk.
    Closing,
}

impl Keeper {
    pub(crate) fn new(tiers: Arc<Tiers>) -> Self {
        let [turns, standby_turns] = [MAX_FILLS, MAX_STANDBY_FILLS]
            .map(|most| [(); 3].map(|()| Part::ALL.map(|_| Space::new(most))));
        Self { last_pass: tiers.host.now(), tiers, turns, standby_turns }
    }

    /// One pass over all the entries. The disk is planned only once its old files are known.
    pub(crate) fn pass(&mut self, entries: &[Arc<Entry>], is_disk_known: bool) -> (Load, OwnLoad) {
        let (tiers, now) = (&*self.tiers, self.tiers.host.now());
        let decay = Heat::decay(now - std::mem::replace(&mut self.last_pass, now));
        let mut for_new_segments = Vec::new();
        let (mut for_memory, mut for_disk): (Vec<_>, Vec<_>) =
            entries.iter().map(|entry| survey(entry, decay, now, &mut for_new_segments)).unzip();
        for_memory.append(&mut for_new_segments);
        let (standing_by, mut claims): (Vec<&Arc<Entry>>, Vec<_>) = entries
            .iter()
            .filter_map(|entry| Some((entry, standby_claim(&entry.holdings())?)))
            .unzip();
        for_disk.append(&mut claims);
        let memory_levels = allot(tiers.memory.resident.capacity_bytes(), &for_memory);
        let disk_levels = is_disk_known.then(|| {
            tiers.disk.update_capacity();
            allot(tiers.disk.space.capacity_bytes(), &for_disk)
        });

        let standby_levels = disk_levels.iter().flat_map(|levels| &levels[entries.len()..]);
        for (entry, level) in standing_by.iter().zip(standby_levels) {
            entry.holdings_mut().standby_disk.level = *level;
        }

        let mut states = BTreeMap::from(State::ALL.map(|state| (state, 0_u32)));
        let mut load = idle_load(tiers);
        let mut own = OwnLoad { load, largest_bytes: 0 };
        let (mut standby_bytes, mut wanted_standby_bytes) = (0, 0);
        for (index, entry) in entries.iter().enumerate() {
            let mut holdings = entry.holdings_mut();
            assign(&mut holdings.memory, for_memory[index].place.level, memory_levels[index]);
            if let Some(levels) = &disk_levels {
                assign(&mut holdings.disk, for_disk[index].place.level, levels[index]);
            }
            evict(tiers, &mut holdings);
            if let Some(standby) = holdings.standby {
                for part in Part::ALL.into_iter().filter(|part| standby.level.includes(*part)) {
                    standby_bytes += holdings.bytes(part, |it| it.file.is_some());
                    wanted_standby_bytes += holdings.bytes(part, |_| true);
                }
            }
            if holdings.is_held() {
                holdings.confirmed_at = Some(now);
                let residency = holdings.residency();
                *states.entry(residency.state).or_default() += 1;
                if residency.is_in_use() {
                    load.add(&residency);
                }
                if residency.is_in_use() && !holdings.is_followed() {
                    own.load.add(&residency);
                    own.largest_bytes = own.largest_bytes.max(residency.bytes());
                }
            }
        }
        tiers.memory.free_retired();
        tiers.memory.resize_block_cache();

        let mut busiest_first: Vec<_> = entries.iter().zip(&for_disk).collect();
        busiest_first.sort_by(|(_, a), (_, b)| b.value(Part::Rows).total_cmp(&a.value(Part::Rows)));
        for (entry, candidate) in busiest_first {
            let turns = if candidate.standby.is_some() { &self.standby_turns } else { &self.turns };
            start_fills(entry, Occasion::Background(turns), None);
        }
        for entry in standing_by {
            start_fills_of(entry, Occasion::Background(&self.standby_turns), Chosen::OnStandby);
            let holdings = entry.holdings();
            for part in Part::ALL {
                standby_bytes += holdings.standby_bytes(part, |it| it.file.is_some());
                wanted_standby_bytes += holdings.standby_bytes(part, |_| true);
            }
        }
        gauge!("freshet_cache_standby_bytes").set(standby_bytes as f64);
        gauge!("freshet_cache_standby_demand_bytes").set(wanted_standby_bytes as f64);
        report(tiers, load, &states);
        (load, own)
    }
}

/// Frees a namespace's dead segments, brings its heat up to date, and describes it for the plans
/// of memory and of the disk. It adds a claim for any new segments that lack room in memory.
fn survey(
    entry: &Entry,
    decay: f64,
    now: Instant,
    claims: &mut Vec<Candidate>,
) -> (Candidate, Candidate) {
    let mut dead = Vec::new();
    let mut holdings = entry.holdings_mut();
    // A busy namespace that has moved to another node must soon make way for those that stayed.
    let bytes = Part::ALL.map(|part| holdings.bytes(part, |_| true));
    let expected_heat = Rent::price(bytes.into_iter().fold(0, u64::saturating_add)) as f64;
    let has_left = holdings.heat.0 > expected_heat && !holdings.is_held();
    holdings.heat.0 *= if has_left { decay.powi(DEPARTED_COOLING) } else { decay };
    holdings.note_uses(entry.new_queries.swap(0, Ordering::Relaxed), 0);
    holdings.standby.take_if(|it| now >= it.until);
    holdings.note_requests(entry.new_requests.swap(0, Ordering::Relaxed));
    // Of a closed namespace with no part cached, only blocks are left, which nothing would confirm.
    let is_wanted = !holdings.heat.is_idle() || holdings.standby.is_some() || holdings.is_held();
    if !is_wanted && !holdings.has_parts() {
        holdings.segments.values_mut().for_each(|segment| segment.is_listed = false);
    }
    dead.extend(holdings.segments.extract_if(.., |_, it| !it.is_live() && !it.is_filling()));
    if holdings.heat.is_idle() {
        holdings.memory.rent = Rent::default();
        holdings.disk.rent = Rent::default();
    }
    let tenant = Tenant(entry.tenant.load(Ordering::Relaxed));
    let candidate = |place| Candidate {
        place,
        heat: holdings.heat,
        bytes,
        tenant,
        standby: None,
        is_index_on_disk: false,
    };
    let mut candidates = (candidate(holdings.memory), candidate(holdings.disk));
    candidates.0.is_index_on_disk = holdings.disk.level.includes(Part::Index);
    claims
        .extend(candidates.0.for_new_segments(|part| holdings.unpublished_bytes_off_memory(part)));
    if let Some(Standby { level, heat, .. }) = holdings.standby {
        (candidates.1.standby, candidates.1.heat) = (Some(level), heat);
    }
    for (_, segment) in &dead {
        let files = Part::ALL.into_iter().filter_map(|part| segment.part(part).file.as_ref());
        files.for_each(|file| entry.tiers.disk.remove(&file.name));
    }
    drop(holdings);
    for (id, mut segment) in dead {
        let loose = segment.take_loose(id, 0..u64::MAX);
        entry.remove_loose(&loose);
    }
    candidates
}

/// The claim on the disk of those segments of a spread namespace that are on standby here, if any are.
fn standby_claim(holdings: &Holdings) -> Option<Candidate> {
    holdings.segments.values().any(|it| it.placed.is_on_standby()).then(|| Candidate {
        place: holdings.standby_disk,
        heat: holdings.heat,
        bytes: Part::ALL.map(|part| holdings.standby_bytes(part, |_| true)),
        tenant: Tenant::NOBODY,
        standby: Some(Level::Everything),
        is_index_on_disk: false,
    })
}

/// Moves a namespace from the level that it had when it was surveyed to the one allotted.
fn assign(place: &mut Place, surveyed: Level, allotted: Level) {
    if allotted < surveyed {
        // It must pay for the place again, which bounds what losing it over and over can cost.
        place.rent = Rent::default();
        counter!("freshet_cache_evictions_total").increment(1);
    }
    // A namespace that got its first segment meanwhile has a level that this plan knew nothing of.
    if place.level == surveyed {
        place.level = allotted;
    }
}

/// Takes out of each tier what has no place there.
pub(crate) fn evict(tiers: &Tiers, holdings: &mut Holdings) {
    let levels = (holdings.memory.level, holdings.disk.level);
    let standby_levels = (Level::Nothing, holdings.standby_disk.level);
    for segment in holdings.segments.values_mut() {
        let (memory, disk) = match segment.placed {
            placed if placed.has_left(|| tiers.host.now()) => Default::default(),
            placed if placed.is_on_standby() => standby_levels,
            _ => levels,
        };
        for part in Part::ALL {
            let cached = segment.part_mut(part);
            if let Some(file) = cached.file.take_if(|_| !disk.includes(part)) {
                tiers.disk.remove(&file.name);
            }
            let is_young = cached.memory.as_ref().is_some_and(|memory| memory.is_young);
            if is_young && memory.includes(part) {
                cached.memory = reserve_resident(tiers, cached).or(cached.memory.take());
            }
            // A part that is moving from memory to disk stays readable all the way.
            let awaits_disk = disk.includes(part)
                && cached.file.is_none()
                && (cached.filling.is_some() || tiers.disk.reserve(cached.bytes()).is_some());
            if !memory.includes(part) && !awaits_disk {
                segment.remove_from_memory(part);
            }
        }
    }
}

/// Starts bringing the listed segments, or `only` one, into the tiers where their namespace has a place, as far as
/// there is room. Gives all their fills that are under way.
pub(crate) fn start_fills(
    entry: &Arc<Entry>,
    occasion: Occasion<'_>,
    only: Option<ObjectId>,
) -> Vec<Filling> {
    start_fills_of(entry, occasion, only.map_or(Chosen::Listed, Chosen::Only))
}

/// Some of a namespace's segments.
#[derive(Clone, Copy)]
enum Chosen {
    Listed,
    Only(ObjectId),
    OnStandby,
}

fn start_fills_of(entry: &Arc<Entry>, occasion: Occasion<'_>, chosen: Chosen) -> Vec<Filling> {
    let (tiers, now) = (&*entry.tiers, entry.tiers.host.now());
    let mut holdings = entry.holdings_mut();
    let mut fillings = Vec::new();
    let is_chosen = |id, it: &CachedSegment| match chosen {
        Chosen::Listed => it.is_wanted(),
        Chosen::Only(only) => only == id && it.placed.is_wanted(true),
        Chosen::OnStandby => it.placed.is_on_standby(),
    };
    for part in Part::ALL {
        let (wanted, rank) = match chosen {
            Chosen::Listed => (Wanted::of(&holdings, part, occasion), rank(&holdings, part)),
            Chosen::Only(id) => (
                Wanted::of(&holdings, part, occasion),
                holdings.segments.get(&id).map_or(0, rank_of_new),
            ),
            Chosen::OnStandby => (Wanted::on_standby(&holdings, part), u64::MAX),
        };
        let is_soon = !matches!(chosen, Chosen::OnStandby)
            && wanted.lacking_bytes(&holdings, part) <= MAX_SOON_BYTES;
        for (id, segment) in holdings.segments.iter_mut().filter(|(id, it)| is_chosen(**id, it)) {
            let (is_young, is_described) = (
                now < segment.young_until && !segment.placed.is_on_standby(),
                !segment.keys.is_empty(),
            );
            let cached = segment.part_mut(part);
            let mut fill =
                Fill { segment: *id, part, rank, is_soon, memory: None, disk: None, turn: None };
            let has_source = is_described || cached.file.is_some();
            if has_source && cached.filling.is_none() && !cached.range.is_empty() {
                wanted.reserve(tiers, cached, is_young, &mut fill);
            }
            if let Occasion::Background(turns) = occasion {
                fill.turn = turns[cached.tier() as usize][part as usize].reserve(1);
                if fill.turn.is_none() || now < cached.retry_at {
                    continue;
                }
            }
            fillings.extend(fill::start(entry, cached, fill));
        }
    }
    fillings
}

/// Indexing waits for a new segment, whose fill would otherwise be overtaken for ever. Writes wait too if it is a
/// flush's, so those of about that size go before the outputs of merges.
fn rank_of_new(segment: &CachedSegment) -> u64 {
    const RANK_BYTES: u64 = 64 << 20;
    Part::ALL.iter().map(|it| segment.part(*it).bytes()).sum::<u64>() / RANK_BYTES
}

/// Orders fills by the misses that they end for each byte: indexes, and then the busiest rows.
fn rank(holdings: &Holdings, part: Part) -> u64 {
    let queries_a_byte = holdings.heat.0 / holdings.bytes(part, |_| true).max(1) as f64;
    // The bits of a float that is not negative sort as it does.
    let idleness = u32::MAX - (queries_a_byte as f32).to_bits();
    let urgency: u64 = match part {
        Part::Codes | Part::Index => 0,
        Part::Detail => 1,
        Part::Rows => 2,
    };
    urgency << u32::BITS | u64::from(idleness)
}

/// Where one part of a namespace's segments belongs.
struct Wanted {
    in_memory: bool,
    on_disk: bool,
    /// Whether what each tier lacks is worth downloading. A namespace may have kept its place while
    /// another node replaced its segments, and one query must not then download them all.
    is_memory_paid: bool,
    is_disk_paid: bool,
    may_read_disk: bool,
}

impl Wanted {
    fn of(holdings: &Holdings, part: Part, occasion: Occasion<'_>) -> Self {
        let download_bytes = holdings.bytes(part, |it| it.tier() == Tier::Bucket);
        let is_paid = |place: Place| match occasion {
            Occasion::Background(_) => place.rent.pays_for(part, download_bytes),
            Occasion::Requested => true,
            Occasion::Closing => false,
        };
        let is_standby = matches!(occasion, Occasion::Background(_))
            && holdings.standby.is_some_and(|it| it.level.includes(part));
        Self {
            in_memory: holdings.memory.level.includes(part),
            on_disk: holdings.disk.level.includes(part),
            is_memory_paid: is_paid(holdings.memory),
            is_disk_paid: is_paid(holdings.disk) || is_standby,
            may_read_disk: !matches!(occasion, Occasion::Closing),
        }
    }

    fn on_standby(holdings: &Holdings, part: Part) -> Self {
        let on_disk = holdings.standby_disk.level.includes(part);
        Self {
            in_memory: false,
            on_disk,
            is_memory_paid: false,
            is_disk_paid: true,
            may_read_disk: false,
        }
    }

    /// How much has yet to reach the fastest tier where it belongs.
    fn lacking_bytes(&self, holdings: &Holdings, part: Part) -> u64 {
        let fastest = if self.in_memory { Tier::Memory } else { Tier::Disk };
        holdings.bytes(part, |it| it.tier() > fastest)
    }

    fn reserve(&self, tiers: &Tiers, cached: &CachedPart, is_young: bool, fill: &mut Fill) {
        let lacks_file = self.on_disk && cached.file.is_none();
        if let Some(memory) = &cached.memory {
            let can_wait = is_young && (self.in_memory || memory.is_young);
            if lacks_file && !can_wait {
                fill.disk = tiers.disk.reserve(cached.bytes());
            }
            return;
        }
        let may_read = if cached.file.is_some() { self.may_read_disk } else { self.is_memory_paid };
        if self.in_memory && may_read {
            fill.memory = reserve_resident(tiers, cached);
        }
        // What goes into memory is written to disk by a later fill, so that its misses end sooner.
        if fill.memory.is_some() || !lacks_file || !self.is_disk_paid {
            return;
        }
        if is_young {
            let reserved = tiers.memory.young.reserve(cached.bytes());
            fill.memory = reserved.map(|_reservation| InMemory { _reservation, is_young });
        }
        if fill.memory.is_none() {
            fill.disk = tiers.disk.reserve(cached.bytes());
        }
    }
}

fn reserve_resident(tiers: &Tiers, cached: &CachedPart) -> Option<InMemory> {
    let _reservation = tiers.memory.resident.reserve(cached.bytes())?;
    Some(InMemory { _reservation, is_young: false })
}

/// The load of a cache of which nothing is demanded yet.
fn idle_load(tiers: &Tiers) -> Load {
    let of = |space: &Space| TierLoad {
        capacity_bytes: usable_bytes(space.capacity_bytes()),
        used_bytes: space.used_bytes(),
        demand_bytes: 0,
    };
    Load { memory: of(&tiers.memory.resident), disk: of(&tiers.disk.space) }
}

fn report(tiers: &Tiers, load: Load, states: &BTreeMap<State, u32>) {
    gauge!("freshet_cache_memory_bytes").set(tiers.memory.used_bytes() as f64);
    gauge!("freshet_cache_disk_bytes").set(load.disk.used_bytes as f64);
    for (tier, load) in [("memory", load.memory), ("disk", load.disk)] {
        gauge!("freshet_cache_capacity_bytes", "tier" => tier).set(load.capacity_bytes as f64);
        gauge!("freshet_cache_demand_bytes", "tier" => tier).set(load.demand_bytes as f64);
    }
    for (state, count) in states {
        gauge!("freshet_cache_namespaces", "state" => state.label()).set(*count);
    }
}
