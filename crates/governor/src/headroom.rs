//! Keeps the replays of logs within what the process really has left.
//!
//! A backlog cannot be reserved like a request: it is acknowledged already, and shows its size only as it
//! is read. So a replay goes in *steps*, such as decoding one entry, and asks before each. What earlier
//! steps have left behind is measured, and those under way count for the most that they can take.

use std::sync::Arc;

use parking_lot::Mutex;

/// How the process's memory is measured, and how far replays may take it.
#[derive(Clone, Copy)]
pub struct Gauge {
    /// Reads what is resident now.
    pub resident_bytes: fn() -> Option<u64>,
    /// While other replays, backlogs or requests will give memory back.
    pub crowded_limit_bytes: u64,
    /// For a replay that has nothing to wait for.
    pub limit_bytes: u64,
}

/// What one step takes.
#[derive(Clone, Copy)]
pub struct StepCost {
    /// For ordinary rows. It is refused only if this does not fit.
    pub likely_bytes: u64,
    /// For any rows. It runs beside other steps only if this fits.
    pub most_bytes: u64,
}

/// Why a step cannot begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// There may be room once those under way have ended.
    OtherSteps,
    /// There may be room once other replays or requests have ended, or other backlogs are indexed.
    OtherBacklogs,
    /// The node is too small for this backlog.
    Memory,
}

#[derive(Default)]
pub(crate) struct Headroom {
    /// Without one, as in the simulation, every step may begin.
    pub gauge: Option<Gauge>,
    stepping_bytes: u64,
    /// So much may still be granted before the memory is measured again, which takes a system call.
    pub unmeasured_bytes: u64,
}

/// A step that is under way, until this is dropped.
pub struct Step {
    headroom: Arc<Mutex<Headroom>>,
    bytes: u64,
}

impl Step {
    pub(crate) fn begin(
        shared: &Arc<Mutex<Headroom>>,
        StepCost { likely_bytes, most_bytes }: StepCost,
        is_crowded: bool,
    ) -> Result<Self, Lack> {
        let mut headroom = shared.lock();
        if let Some(gauge) = headroom.gauge.filter(|_| most_bytes > headroom.unmeasured_bytes) {
            let used_bytes = (gauge.resident_bytes)().unwrap_or(0) + headroom.stepping_bytes;
            headroom.unmeasured_bytes = gauge.crowded_limit_bytes.saturating_sub(used_bytes);
            let (limit_bytes, lack) = match is_crowded {
                true => (gauge.crowded_limit_bytes, Lack::OtherBacklogs),
                false => (gauge.limit_bytes, Lack::Memory),
            };
            let room_bytes = limit_bytes.saturating_sub(used_bytes);
            if headroom.stepping_bytes > 0 && most_bytes > room_bytes {
                return Err(Lack::OtherSteps);
            }
            if likely_bytes > room_bytes {
                return Err(lack);
            }
        }
        headroom.unmeasured_bytes = headroom.unmeasured_bytes.saturating_sub(most_bytes);
        headroom.stepping_bytes += most_bytes;
        Ok(Self { headroom: shared.clone(), bytes: most_bytes })
    }
}

impl Drop for Step {
    fn drop(&mut self) {
        self.headroom.lock().stepping_bytes -= self.bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_run_side_by_side_only_if_their_worst_cases_fit_and_are_refused_only_for_the_likely() {
        let gauge =
            Gauge { resident_bytes: || Some(500), crowded_limit_bytes: 800, limit_bytes: 1000 };
        let headroom = Arc::new(Mutex::new(Headroom { gauge: Some(gauge), ..Headroom::default() }));
        let begin = |likely_bytes, most_bytes, is_crowded| {
            Step::begin(&headroom, StepCost { likely_bytes, most_bytes }, is_crowded)
        };
        let under_way = [(); 2].map(|()| begin(10, 200, false).unwrap());
        assert_eq!(begin(10, 200, false).err(), Some(Lack::OtherSteps));
        drop(under_way);
        assert!(begin(400, 9000, false).is_ok());
        assert_eq!(begin(400, 400, true).err(), Some(Lack::OtherBacklogs));
        assert_eq!(begin(600, 600, false).err(), Some(Lack::Memory));
    }
}
