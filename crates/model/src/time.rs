//! Times that are finer than a millisecond.
//!
//! A `datetime` attribute has one [precision](TimePrecision) for all its life. One that has cut its rows' times
//! must cut its operands too, or `Lt` of the time that a row was written with would find that very row.

use std::fmt;

use jiff::SignedDuration;
use jiff::civil::DateTime;
use serde::{Deserialize, Serialize};

pub(crate) const UNIX_EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);
pub(crate) const MILLISECOND_NS: i128 = 1_000_000;
/// About 282 years. Beyond so many nanoseconds from 1970, a tick is a microsecond.
const EXACT_NS: i128 = 8_900_000_000_000_000_000;
const FAR_TICK_NS: i128 = 1000;

/// The date and time in UTC, that many milliseconds since 1970.
pub(crate) fn civil_time(milliseconds: i64) -> DateTime {
    UNIX_EPOCH.saturating_add(SignedDuration::from_millis(milliseconds))
}

/// How much of a time an attribute keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum TimePrecision {
    /// Whole milliseconds. Every attribute from before `format-9` has it.
    #[serde(rename = "ms")]
    Milliseconds,
    /// All that a [`FineTime`] holds.
    #[serde(rename = "ns")]
    Nanoseconds,
}

/// A time in *ticks* since 1970, which order as times do. Nanoseconds for ten thousand years would not fit an
/// index's 64 bits. So it has those from 1688 to 2251, which covers every clock, and elsewhere microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FineTime(pub i64);

impl FineTime {
    /// The last one that is not after so many nanoseconds since 1970.
    pub(crate) fn of_nanoseconds(time_ns: i128) -> Self {
        let exact = time_ns.clamp(-EXACT_NS, EXACT_NS);
        let ticks = exact + (time_ns - exact).div_euclid(FAR_TICK_NS);
        Self(ticks.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
    }

    pub(crate) fn nanoseconds(self) -> i128 {
        let exact = i128::from(self.0).clamp(-EXACT_NS, EXACT_NS);
        exact + (i128::from(self.0) - exact) * FAR_TICK_NS
    }

    /// The whole milliseconds since 1970, and the nanoseconds beyond those.
    pub(crate) fn split(self) -> (i64, i64) {
        const UNIT: i64 = MILLISECOND_NS as i64;
        // Division in 128 bits is slow, and this runs for every row that is scored or grouped.
        if i128::from(self.0).abs() <= EXACT_NS {
            return (self.0.div_euclid(UNIT), self.0.rem_euclid(UNIT));
        }
        let time_ns = self.nanoseconds();
        (time_ns.div_euclid(MILLISECOND_NS) as i64, time_ns.rem_euclid(MILLISECOND_NS) as i64)
    }
}

/// As the API writes it: `2024-03-02T00:00:00.123456789Z`.
impl fmt::Display for FineTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (whole_ms, rest_ns) = self.split();
        let since = SignedDuration::from_millis(whole_ms) + SignedDuration::from_nanos(rest_ns);
        write!(formatter, "{:.9}Z", UNIX_EPOCH.saturating_add(since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_keep_their_order_and_all_digits_that_their_years_have_room_for() {
        let cases = [
            ("0000-01-01T00:00:00.000001", "999", "000"),
            ("1492-10-12T00:00:00.123456", "789", "000"),
            ("1688-01-01T00:00:00.123456", "789", "789"),
            ("1969-12-31T23:59:59.999999", "999", "999"),
            ("1970-01-01T00:00:00.000000", "001", "001"),
            ("2251-12-31T23:59:59.123456", "789", "789"),
            ("9999-12-31T23:59:59.999999", "999", "000"),
        ];
        let times = cases.map(|(start, given, kept)| {
            let time: DateTime = format!("{start}{given}").parse().unwrap();
            let time_ns = time.duration_since(UNIX_EPOCH).as_nanos();
            let time = FineTime::of_nanoseconds(time_ns);
            assert_eq!(time.to_string(), format!("{start}{kept}Z"));
            time
        });
        assert!(times.is_sorted_by(|earlier, later| earlier < later));
    }
}
