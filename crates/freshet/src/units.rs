//! Sizes and durations as people write them in flags.

use std::time::Duration;

use jiff::Timestamp;

/// A number of bytes: plain, or with a unit such as `KB`, `MiB` or `G` (which is `GiB`).
pub fn bytes(text: &str) -> Result<u64, String> {
    let digits = text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len());
    let (number, unit) = text.split_at(digits);
    let refusal = || format!("`{text}` is not a size such as 1048576, 512MB or 4GiB");
    let unit = unit.trim().to_ascii_lowercase();
    if unit.is_empty() || unit == "b" {
        return number.parse().map_err(|_| refusal());
    }
    let power = "kmgt".find(|prefix| unit.starts_with(prefix)).ok_or_else(refusal)?;
    let base: f64 = match &unit[1..] {
        "b" => 1000.0,
        "" | "i" | "ib" => 1024.0,
        _ => return Err(refusal()),
    };
    let number: f64 = number.parse().map_err(|_| refusal())?;
    Ok((number * base.powi(power as i32 + 1)) as u64)
}

/// A duration with units, such as `500ms`, `30s` or `1h 30m`. A bare number is milliseconds.
pub fn duration(text: &str) -> Result<Duration, String> {
    let refusal = |_| format!("`{text}` is not a duration such as 500ms, 30s, 15m or 1h");
    match text.parse() {
        Ok(milliseconds) => Ok(Duration::from_millis(milliseconds)),
        Err(_) => humantime::parse_duration(text).map_err(refusal),
    }
}

/// A [`duration`] that must have a unit unless it is 0, for a flag at which a few milliseconds would do harm
/// unnoticed. A retention of `30` would keep nothing.
pub fn period(text: &str) -> Result<Duration, String> {
    match text.parse::<f64>() {
        Ok(number) if number != 0.0 => Err(format!("`{text}` needs a unit, as in 500ms or 1s")),
        _ => duration(text),
    }
}

/// A time with its offset, or a date, which stands for its start in UTC.
pub fn time_of_day(text: &str) -> Option<Timestamp> {
    text.parse().or_else(|_| format!("{text}T00:00:00Z").parse()).ok()
}

/// A duration as [`duration`] reads it.
pub fn duration_text(duration: Duration) -> String {
    humantime::format_duration(duration).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_have_units_or_are_milliseconds() {
        assert_eq!(duration("1500"), Ok(Duration::from_millis(1500)));
        assert_eq!(duration("0"), Ok(Duration::ZERO));
        assert_eq!(duration("1h 30m"), Ok(Duration::from_secs(5400)));
        assert_eq!(duration(&duration_text(Duration::from_millis(1500))), duration("1.5s"));
        for wrong in ["", "s", "-1", "1.5", "3 parsecs"] {
            assert!(duration(wrong).is_err(), "{wrong}");
        }
    }

    #[test]
    fn a_period_needs_a_unit_unless_it_is_zero() {
        assert_eq!(period("0"), Ok(Duration::ZERO));
        assert_eq!(period(&duration_text(Duration::ZERO)), Ok(Duration::ZERO));
        assert_eq!(period("1s"), Ok(Duration::from_secs(1)));
        for wrong in ["1", "1000", "1.0", "+1", ""] {
            assert!(period(wrong).is_err(), "{wrong}");
        }
    }

    #[test]
    fn sizes_are_plain_numbers_or_have_units() {
        assert_eq!(bytes("12345"), Ok(12345));
        assert_eq!(bytes("512MB"), Ok(512_000_000));
        assert_eq!(bytes("1.5 GiB"), Ok(3 << 29));
        assert_eq!(bytes("4k"), Ok(4096));
        for wrong in ["", "GiB", "-1", "1.5", "3 parsecs", "1é"] {
            assert!(bytes(wrong).is_err(), "{wrong}");
        }
    }
}
