//! Queries that rise in steps at fixed times. Unlike a sweep it never reacts to the answers, so
//! several generators can offer it together.

use anyhow::Result;

use crate::load::{Popularity, Stream, Work};
use crate::plan::Plan;
use crate::session::Session;

pub const PLAN: Plan = Plan { write_rate: 400.0, seconds: 120.0, ..Plan::HEADLINE };

/// The warm-up has this share of the plan's queries, and the last step has all of them.
const WARM_UP_SHARE: f64 = 0.4;
const STEPS: u32 = 12;

pub async fn play(session: &mut Session) -> Result<()> {
    let (target, plan) = (session.populate().await?, session.plan);
    let step = |step: u32| {
        let [before, after] = [step, step + 1].map(|it| f64::from(it) / f64::from(STEPS));
        let start = plan.warm_up_seconds + before * plan.seconds;
        (start, WARM_UP_SHARE + after * (1.0 - WARM_UP_SHARE))
    };
    let shares = Vec::from_iter([(0.0, WARM_UP_SHARE)].into_iter().chain((0..STEPS).map(step)));
    let rise = |stream: Stream| match stream.work {
        Work::Writes { .. } => stream,
        _ => {
            let (shares, inner) = (shares.clone(), Box::new(stream.popularity));
            Stream { popularity: Popularity::Stepped { shares, inner }, ..stream }
        }
    };
    let streams = plan.traffic().into_iter().map(rise).collect();
    session.measure("ramp", &target, streams).await.map(drop)
}
