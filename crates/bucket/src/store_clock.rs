//! The store's time of day, from the `Date` of its replies. All nodes share it, so it can overrule one node's clock.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use http::HeaderMap;
use http::header::DATE;
use parking_lot::Mutex;

/// A date has whole seconds, and servers keep one for a while.
const TOLERANCE: Duration = Duration::from_secs(2);

/// What the latest reply to a PUT has shown, or else the first to a GET. A node makes a PUT every second.
#[derive(Clone, Debug, Default)]
pub(crate) struct StoreClock(Arc<Mutex<Option<Reading>>>);

#[derive(Clone, Copy, Debug)]
struct Reading {
    /// Since 1970.
    date: Duration,
    sent: Instant,
    answered: Instant,
}

#[expect(clippy::disallowed_methods, reason = "a real store never runs under simulation")]
impl StoreClock {
    /// Call it as a request is sent, and the result with the headers of its reply.
    pub(crate) fn begin_reading(&self) -> impl FnOnce(&HeaderMap) + use<> {
        let (clock, sent) = (self.clone(), Instant::now());
        move |headers| {
            let date =
                headers.get(DATE).and_then(|it| httpdate::parse_http_date(it.to_str().ok()?).ok());
            if let Some(Ok(date)) = date.map(|it| it.duration_since(UNIX_EPOCH)) {
                *clock.0.lock() = Some(Reading { date, sent, answered: Instant::now() });
            }
        }
    }

    /// See [`Store::time_of_day`](crate::Store::time_of_day).
    pub(crate) fn time_of_day(&self) -> Option<RangeInclusive<i64>> {
        let Reading { date, sent, answered } = (*self.0.lock())?;
        let now = Instant::now();
        let (least, most) =
            (date.saturating_sub(TOLERANCE) + (now - answered), date + (now - sent) + TOLERANCE);
        Some(least.as_millis() as i64..=most.as_millis() as i64)
    }
}
