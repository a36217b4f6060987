//! Sizes as people write them in flags.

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

#[cfg(test)]
mod tests {
    use super::*;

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
