//! The store's time of day, from the `Date` of its replies. All nodes share it, so it can overrule one node's clock.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use http::HeaderMap;
use http::header::{AGE, DATE};
use parking_lot::Mutex;

/// A date has whole seconds, and servers keep one for a while.
const TOLERANCE: Duration = Duration::from_secs(2);

/// What the latest reply to a GET or a PUT has shown. So a clock that drifts or stands still is soon put right.
#[derive(Clone, Debug, Default)]
pub(crate) struct StoreClock(Arc<Mutex<Option<Reading>>>);

#[derive(Clone, Copy, Debug)]
struct Reading {
    /// Since 1970.
    date: Duration,
    sent: Instant,
    answered: Instant,
}

impl Reading {
    /// In milliseconds.
    fn range_at(self, now: Instant) -> RangeInclusive<i64> {
        let least = self.date.saturating_sub(TOLERANCE) + (now - self.answered);
        let most = self.date + (now - self.sent) + TOLERANCE;
        least.as_millis() as i64..=most.as_millis() as i64
    }

    /// A reply that was slow, or that another has overtaken, may say less than the `earlier` one.
    fn improves_on(self, earlier: Self) -> bool {
        let (new, old) = (self.range_at(self.answered), earlier.range_at(self.answered));
        let is_vaguer = new.start() <= old.start() && old.end() <= new.end();
        let is_overtaken = self.sent < earlier.answered && self.date < earlier.date;
        !is_vaguer && !is_overtaken
    }
}

#[expect(clippy::disallowed_methods, reason = "a real store never runs under simulation")]
impl StoreClock {
    /// Call it as a request is sent, and the result with the headers of its reply.
    pub(crate) fn begin_reading(&self) -> impl FnOnce(&HeaderMap) + use<> {
        let (clock, sent) = (self.clone(), Instant::now());
        move |headers| {
            let date =
                headers.get(DATE).and_then(|it| httpdate::parse_http_date(it.to_str().ok()?).ok());
            // A cache gives the date of the reply that it has kept.
            let date = date.filter(|_| headers.get(AGE).is_none_or(|age| age == "0"));
            let Some(Ok(date)) = date.map(|it| it.duration_since(UNIX_EPOCH)) else { return };
            let mut latest = clock.0.lock();
            let reading = Reading { date, sent, answered: Instant::now() };
            if latest.is_none_or(|earlier| reading.improves_on(earlier)) {
                *latest = Some(reading);
            }
        }
    }

    /// See [`Store::time_of_day`](crate::Store::time_of_day).
    pub(crate) fn time_of_day(&self) -> Option<RangeInclusive<i64>> {
        let reading = (*self.0.lock())?;
        Some(reading.range_at(Instant::now()))
    }
}
