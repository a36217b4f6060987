//! The shape of one run, drawn from its seed.
//!
//! Each seed leaves out about half of the kinds of fault and operation and takes settings to
//! extremes (swarm testing): a run that has everything a little has nothing often enough to matter.
//! Most seeds also have a theme or two, each of which gathers what one family of races needs.

mod setup;
mod spreading;
mod themes;

use std::time::Duration;

use freshet_format::Feature;
use freshet_namespace::Settings;

pub(crate) use self::setup::Setup;
pub(crate) use self::spreading::spread;
use crate::faults::Fault;
use crate::reference::Shape;
use crate::workload::Action;
use crate::world::{Delays, Dice, Step, Temper, Weather, default_sponsors, ms};

/// More than an ordinary row counts for in the backlog.
const MAX_ROW_BYTES: u64 = 200;

const UNDOING_CHANCE: f64 = 0.2;

/// What a run consists of.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Nodes at the start.
    pub nodes: usize,
    /// Indexers.
    pub indexers: usize,
    /// Every indexer's memory. With very little, merges of a few rows are split.
    pub indexer_memory_bytes: u64,
    /// How many sponsors a node takes.
    pub sponsors: usize,
    /// Whether a node that is alone is its own sponsor.
    pub vouches_when_alone: bool,
    /// Whether evicted processes are soon taken for dead.
    pub presumes_death: bool,
    /// Whether faults may stop clocks. Then no evidence may be wrong, and no process need notice a pause.
    pub(crate) stops_clocks: bool,
    /// Those that every process has.
    pub features: &'static [Feature],
    /// Every node's settings.
    pub settings: Settings,
    /// Every node's memory cache.
    pub cache_bytes: u64,
    /// Whether nodes have a cache disk.
    pub has_disks: bool,
    /// The size of each, unless it is drawn.
    pub disk_bytes: Option<u64>,
    /// What a process may be started with, in place of the settings above.
    pub(crate) other_setups: Vec<Setup>,
    /// Every machine's temper, but for its clock.
    pub temper: Temper,
    /// Each machine's clock runs at one of these rates.
    pub clock_rates: Vec<f64>,
    /// The bucket's conduct while faults last.
    pub weather: Weather,
    pub(crate) network_trouble: f64,
    pub(crate) delays: Delays,
    pub(crate) length: Duration,
    pub(crate) faults: Vec<Fault>,
    pub(crate) fault_gap: Duration,
    pub(crate) max_faults_at_once: usize,
    /// The steps that ambushes wait for.
    pub(crate) targets: Vec<Step>,
    /// About how often an owner is made to give its namespaces up, if ever.
    pub(crate) move_gap: Option<Duration>,
    /// About how often a node starts or stops following a namespace, if ever.
    pub(crate) follow_gap: Option<Duration>,
    /// The chance that clients write around a fault's victim, and that they ask again straight after an acknowledgment.
    pub(crate) probe_chance: f64,
    /// Namespaces in use at any one time.
    pub(crate) namespaces: usize,
    /// Further namespaces, which take their places one by one.
    pub(crate) later_namespaces: usize,
    /// The chance that a read goes to any namespace, even one that is idle or does not exist yet.
    pub(crate) stray_read_chance: f64,
    /// Writes choose among this many ids.
    pub(crate) ids: u64,
    /// Whether namespaces start as copies of a template with one very large row.
    pub(crate) has_ballast: bool,
    pub(crate) shape: Shape,
    pub(crate) actions: Vec<Action>,
    /// The chance that a deletion or a copy is carried out when it is drawn.
    pub(crate) replacement_chance: f64,
    /// For how long writers may all keep to one action.
    pub(crate) longest_streak: Duration,
    /// The chance that a writer with a key gives up if its first attempt is refused.
    pub(crate) belief_chance: f64,
    pub(crate) writers: usize,
    pub(crate) write_gap: Duration,
    pub(crate) read_gap: Duration,
    /// Whether most queries are sent as queries across namespaces.
    pub(crate) has_queries_across: bool,
    /// Whether clients send texts, of which a model makes their vectors.
    pub(crate) embeds: bool,
}

impl Default for Plan {
    /// Three nodes and an indexer, with the default settings, the reference bucket and no faults.
    fn default() -> Self {
        Self {
            nodes: 3,
            indexers: 1,
            indexer_memory_bytes: 1 << 30,
            sponsors: default_sponsors(),
            vouches_when_alone: false,
            presumes_death: false,
            stops_clocks: false,
            features: freshet_storage::features::ALL,
            settings: Settings::default(),
            cache_bytes: 64 << 20,
            has_disks: true,
            disk_bytes: None,
            other_setups: Vec::new(),
            temper: Temper::default(),
            clock_rates: vec![1.0],
            weather: Weather::fair(100..=200),
            network_trouble: 0.0,
            delays: Delays::default(),
            length: ms(10_000),
            faults: Vec::new(),
            fault_gap: ms(1_000),
            max_faults_at_once: usize::MAX,
            targets: Step::ALL.to_vec(),
            move_gap: None,
            follow_gap: None,
            probe_chance: 0.0,
            namespaces: 1,
            later_namespaces: 0,
            stray_read_chance: 0.05,
            ids: 12,
            has_ballast: false,
            shape: Shape::default(),
            actions: vec![Action::Upsert],
            replacement_chance: 0.3,
            longest_streak: Duration::ZERO,
            belief_chance: 0.0,
            writers: 2,
            write_gap: ms(100),
            read_gap: ms(50),
            has_queries_across: false,
            embeds: false,
        }
    }
}

impl Plan {
    /// For how long a deletion is kept, whichever node makes it.
    pub(crate) fn time_to_undelete(&self) -> Duration {
        let others = self.other_setups.iter().map(|it| it.settings.time_to_undelete());
        others.fold(self.settings.time_to_undelete(), Duration::min)
    }

    pub(crate) fn draw(dice: &Dice) -> Self {
        let plan = themes::apply_any(Self::draw_without_theme(dice), dice);
        let plan = if dice.chance(UNDOING_CHANCE) { plan.with_undoing(dice) } else { plan };
        let proof =
            if plan.has_sponsors() { "runs with sponsors" } else { "runs without sponsors" };
        metrics::counter!(proof).increment(1);
        let count = dice.pick(&[0, 0, 1, 3]);
        let other_setups = (0..count).map(|_| plan.setup().varied(dice)).collect();
        Self { other_setups, ..plan }
    }

    /// Adds clients that go back in time, to whatever else the run is about.
    fn with_undoing(mut self, dice: &Dice) -> Self {
        self.settings.retention =
            dice.pick(&[None, Some(5_000), Some(40_000), Some(200_000)]).map(ms);
        self.actions.push(Action::Rewind);
        self.actions.extend(dice.chance(0.6).then_some(Action::Undelete));
        self.actions.extend(dice.chance(0.25).then_some(Action::Purge));
        self
    }

    pub(crate) fn goes_back(&self) -> bool {
        self.actions.iter().any(|action| matches!(action, Action::Rewind))
    }

    pub(crate) fn has_sponsors(&self) -> bool {
        self.sponsors > 0
    }

    /// Whether a batch that touches every row fits the backlog. One that does not gets a 413, as
    /// documented, and the reference knows nothing of sizes.
    pub(crate) fn has_room_for_filters(&self) -> bool {
        self.ids * MAX_ROW_BYTES <= self.settings.backlog_limit_bytes
    }

    pub(crate) fn deletes_namespaces(&self) -> bool {
        self.actions.iter().any(|action| {
            matches!(
                action,
                Action::DeleteNamespace | Action::Restore | Action::Undelete | Action::Load
            )
        })
    }

    fn draw_without_theme(dice: &Dice) -> Self {
        let Setup { sponsors, settings, cache_bytes, has_disk, indexer_memory_bytes } =
            Setup::draw(dice);
        let weather = draw_weather(dice);
        let mut actions = vec![Action::Upsert; 3];
        actions.extend(Action::ALL.iter().filter(|_| dice.chance(0.5)));
        let mut faults = vec![dice.pick(&Fault::ALL)];
        faults.extend(Fault::ALL.iter().filter(|_| dice.chance(0.3)));
        let writers = dice.pick(&[1, 2, 4, 5]);
        let presumes_death = sponsors > 0 && dice.chance(0.15);
        Self {
            nodes: dice.pick(&[1, 2, 3, 3, 3, 4, 5]),
            indexers: dice.pick(&[1, 1, 2]),
            sponsors,
            vouches_when_alone: dice.chance(0.5),
            presumes_death,
            stops_clocks: !presumes_death && dice.chance(0.5),
            settings,
            cache_bytes,
            has_disks: has_disk,
            indexer_memory_bytes,
            temper: Temper {
                delay_chance: dice.pick(&[0.0, 0.0, 0.01, 0.1]),
                longest_delay: ms(dice.pick(&[10, 100])),
                longest_computation: ms(dice.pick(&[1, 10, 100])),
                ..Temper::default()
            },
            clock_rates: dice.pick(&[vec![1.0], vec![0.9, 1.0, 1.1], vec![0.9, 1.1]]),
            weather,
            network_trouble: dice.pick(&[0.0, 0.0, 0.002, 0.02]),
            length: dice.millis(10_000..=40_000),
            faults,
            follow_gap: dice.chance(0.3).then_some(ms(1_500)),
            fault_gap: ms(dice.pick(&[500, 2_000, 5_000])),
            namespaces: dice.pick(&[1, 1, 2, 4]),
            ids: dice.pick(&[3, 12, 40]),
            has_ballast: dice.chance(0.2),
            actions,
            writers,
            write_gap: ms(dice.pick(&[20, 200, 200, 2_000])),
            read_gap: ms(dice.pick(&[30, 30, 100, 1_000])),
            shape: Shape {
                has_text: dice.chance(0.4),
                has_second_vector: dice.chance(0.3),
                ..Shape::default()
            },
            ..Self::default()
        }
    }
}

fn draw_weather(dice: &Dice) -> Weather {
    let chance = || dice.pick(&[0.0, 0.0, 0.01, 0.1]);
    Weather {
        latency_ms: dice.pick(&[1..=5, 1..=5, 5..=50, 100..=200]),
        slow: chance(),
        unavailable: chance(),
        conflict: chance(),
        lost_reply: chance(),
        late_landing: chance(),
        bytes_per_second: dice.pick(&[None, None, Some(4 << 20), Some(20 << 20)]),
        total_bytes_per_second: None,
    }
}
