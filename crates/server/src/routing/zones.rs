//! Whether a query goes to a replica in its router's own zone, or to one in another.
//!
//! Clouds charge for the bytes that cross zones, so the own zone is preferred. But its replica may be
//! the slower one, as when it has less of the namespace cached. So each side's usual time is kept, and
//! a few queries go to the side that is not preferred, to see how that is doing.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// One query in so many goes to the side that is not preferred.
const TRIAL_ONE_IN: u64 = 64;
/// A side's usual time is a moving average over about this many queries.
const AVERAGED_QUERIES: u64 = 16;
/// The own zone is slower if it takes half as long again as the others, and this much more. Queries
/// differ, and the others' time rests on few.
const TOLERANCE_MICROS: u64 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Side {
    Near,
    Far,
}

/// The usual time of one namespace's queries on each side. It is zero until there has been one.
#[derive(Default)]
pub(super) struct Sides {
    usual_micros: [AtomicU64; 2],
}

impl Sides {
    pub fn choose(&self, random: u64) -> Side {
        let [near, far] = self.usual_micros.each_ref().map(|it| it.load(Relaxed));
        let is_near_slower = far > 0 && near > far + far / 2 + TOLERANCE_MICROS;
        if is_near_slower == random.is_multiple_of(TRIAL_ONE_IN) { Side::Near } else { Side::Far }
    }

    /// Concurrent calls may lose a sample, which an average can afford.
    pub fn note_latency(&self, side: Side, latency: Duration) {
        let (usual, sample) = (&self.usual_micros[side as usize], latency.as_micros() as u64);
        let before = Some(usual.load(Relaxed)).filter(|it| *it > 0).unwrap_or(sample);
        usual.store((before * (AVERAGED_QUERIES - 1) + sample) / AVERAGED_QUERIES, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queries_stay_in_their_zone_except_while_it_is_slower() {
        let sides = Sides::default();
        let crossing = |near_ms, far_ms| {
            let ask = |random| {
                let side = sides.choose(random);
                sides.note_latency(side, Duration::from_millis([near_ms, far_ms][side as usize]));
                side
            };
            (1..=6_400).map(ask).skip(5_760).filter(|side| *side == Side::Far).count()
        };
        assert_eq!([crossing(4, 3), crossing(12, 3), crossing(3, 3)], [10, 630, 10]);
    }
}
