//! What one process is started with.
//!
//! Operators change flags by restarting one process at a time, and some never finish. So in half of
//! the runs processes disagree, and each restart may bring other settings.

use freshet_namespace::Settings;

use super::Plan;
use crate::world::{Dice, ms};

/// The chance that a varied setup differs in any one setting.
const VARIATION_CHANCE: f64 = 0.35;

/// One process's flags.
#[derive(Clone, Debug)]
pub(crate) struct Setup {
    pub(crate) sponsors: usize,
    pub(crate) settings: Settings,
    pub(crate) cache_bytes: u64,
    pub(crate) has_disk: bool,
    pub(crate) indexer_memory_bytes: u64,
}

impl Setup {
    pub(super) fn draw(dice: &Dice) -> Self {
        Self {
            sponsors: dice.pick(&[0, 0, 2, 3, 3, 3, 3, 3]),
            settings: draw_settings(dice),
            cache_bytes: dice.pick(&[1, 4 << 10, 4 << 10, 64 << 10, 64 << 20, 64 << 20, 64 << 20]),
            has_disk: dice.chance(0.7),
            indexer_memory_bytes: dice.pick(&[12 << 10, 32 << 10, 1 << 30, 1 << 30, 1 << 30]),
        }
    }

    /// The same, with some settings drawn again.
    pub(super) fn varied(mut self, dice: &Dice) -> Self {
        fn vary<T>(dice: &Dice, setting: &mut T, other: T) {
            if dice.chance(VARIATION_CHANCE) {
                *setting = other;
            }
        }
        let other = Self::draw(dice);
        vary(dice, &mut self.sponsors, other.sponsors);
        vary(dice, &mut self.cache_bytes, other.cache_bytes);
        vary(dice, &mut self.has_disk, other.has_disk);
        vary(dice, &mut self.indexer_memory_bytes, other.indexer_memory_bytes);

        let (settings, other) = (&mut self.settings, other.settings);
        // The workload is sized for the plan's limit, so none may be lower.
        let backlog_limit_bytes = other.backlog_limit_bytes.max(settings.backlog_limit_bytes);
        vary(dice, &mut settings.backlog_limit_bytes, backlog_limit_bytes);
        vary(dice, &mut settings.grace, other.grace);
        vary(dice, &mut settings.purge_within, other.purge_within);
        vary(dice, &mut settings.idle_release, other.idle_release);
        vary(dice, &mut settings.max_open_namespaces, other.max_open_namespaces);
        vary(dice, &mut settings.commit_interval, other.commit_interval);
        vary(dice, &mut settings.checkpoint_lookups, other.checkpoint_lookups);
        vary(dice, &mut settings.steady_requests_per_second, other.steady_requests_per_second);
        self
    }
}

impl Plan {
    /// What the process that creates the cluster is started with, and in many runs every other.
    pub(crate) fn setup(&self) -> Setup {
        Setup {
            sponsors: self.sponsors,
            settings: self.settings.clone(),
            cache_bytes: self.cache_bytes,
            has_disk: self.has_disks,
            indexer_memory_bytes: self.indexer_memory_bytes,
        }
    }

    /// The greatest value that any process may have for a setting.
    pub(crate) fn greatest<T: Ord>(&self, setting: impl Fn(&Settings) -> T) -> T {
        let others = self.other_setups.iter().map(|setup| setting(&setup.settings));
        others.fold(setting(&self.settings), T::max)
    }
}

fn draw_settings(dice: &Dice) -> Settings {
    let usual = Settings::default();
    Settings {
        backlog_limit_bytes: dice.pick(&[8 << 10, 24 << 10, usual.backlog_limit_bytes]),
        grace: ms(dice.pick(&[0, 200, 3_000])),
        purge_within: ms(dice.pick(&[2_000, 20_000, 60_000])),
        idle_release: ms(dice.pick(&[100, 2_000, 900_000])),
        max_open_namespaces: dice.pick(&[2, usual.max_open_namespaces, usual.max_open_namespaces]),
        commit_interval: dice.pick(&[ms(1), usual.commit_interval]),
        checkpoint_lookups: dice.pick(&[0, 2, usual.checkpoint_lookups]),
        steady_requests_per_second: dice.pick(&[0.1, usual.steady_requests_per_second]),
        idempotency_window: crate::client::RESEND_LIMIT * 2,
        ..usual
    }
}
