//! A bucket that half works: it harms a share of the requests, and serves the rest as usual.

use std::time::Duration;

use freshet_bucket::StoreError;

use super::{Dice, Verb, ms};

/// What becomes of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// A 500, with nothing done.
    Fails,
    /// It is told to slow down, however few are sent.
    IsRefused,
    /// It takes 5 to 20 s longer.
    Hangs,
    /// It takes 1 to 2 s longer.
    Lags,
}

/// Which kinds of request are harmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// Every kind.
    All,
    /// GETs and listings.
    Reads,
    /// PUTs, copies and deletions.
    Writes,
}

/// Which requests are harmed, and how.
#[derive(Clone, Copy, Debug)]
pub struct Brownout {
    /// What becomes of them.
    pub harm: Harm,
    /// The chance for each.
    pub share: f64,
    /// Their kinds.
    pub traffic: Traffic,
    /// Of their keys.
    pub prefix: &'static str,
    /// The address of their process, or `None` for all.
    pub sender: Option<usize>,
}

impl Brownout {
    /// For any request of any process.
    pub fn of(harm: Harm, share: f64) -> Self {
        Self { harm, share, traffic: Traffic::All, prefix: "", sender: None }
    }

    /// One that all processes share.
    pub(crate) fn draw(dice: &Dice) -> Self {
        let harm = dice.pick(&[Harm::Fails, Harm::IsRefused, Harm::Hangs, Harm::Lags]);
        Self {
            traffic: dice.pick(&[Traffic::All, Traffic::All, Traffic::Reads, Traffic::Writes]),
            prefix: dice.pick(&["", "", "", "namespaces/"]),
            ..Self::of(harm, dice.pick(&[0.3, 0.55, 0.7, 0.85, 0.95, 1.0]))
        }
    }

    /// How much longer a request takes, or why it fails.
    pub(super) fn strike(
        &self,
        dice: &Dice,
        (sender, verb, key): (usize, Verb, &str),
    ) -> Result<Duration, StoreError> {
        let kind = match verb {
            Verb::Get | Verb::List => Traffic::Reads,
            Verb::Put | Verb::Delete => Traffic::Writes,
        };
        let is_harmed = [Traffic::All, kind].contains(&self.traffic)
            && key.starts_with(self.prefix)
            && self.sender.is_none_or(|it| it == sender)
            && dice.chance(self.share);
        match self.harm {
            _ if !is_harmed => Ok(ms(0)),
            Harm::Fails => Err(StoreError::Failed("500".into())),
            Harm::IsRefused => Err(StoreError::Throttled("503 SlowDown".into())),
            Harm::Hangs => Ok(dice.millis(5_000..=20_000)),
            Harm::Lags => Ok(dice.millis(1_000..=2_000)),
        }
    }
}
