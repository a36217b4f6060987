//! The heat of each cached namespace, as it is left on the disk for the next process. No I/O.
//!
//! It is a line of text for each namespace, and only a hint: it decides what is read into memory
//! first. So it has no checksum and no version, and a line that makes no sense is skipped.

use std::fmt::Write;

use bytes::Bytes;
use freshet_model::Name;

use crate::plan::Heat;

/// About what a million queries a second would leave. A damaged figure is no greater than a real one.
const MAX_HEAT: f64 = 2e8;

pub(crate) fn encode<'a>(heats: impl Iterator<Item = (&'a Name, Heat)>) -> Bytes {
    let mut text = String::new();
    for (name, Heat(heat)) in heats {
        writeln!(text, "{heat:.3} {name}").expect("a string can grow");
    }
    text.into()
}

pub(crate) fn decode(bytes: &[u8]) -> Vec<(Name, Heat)> {
    let parse = |line: &str| {
        let (heat, name) = line.split_once(' ')?;
        let heat = heat.parse().ok().filter(|heat| (0.0..=MAX_HEAT).contains(heat))?;
        Some((Name::new(name).ok()?, Heat(heat)))
    };
    String::from_utf8_lossy(bytes).lines().filter_map(parse).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_loses_only_its_own_lines() {
        let name = Name::new("a-b.c").unwrap();
        let sound = encode([(&name, Heat(12.5))].into_iter());
        let damaged = [b"NaN x\ninf x\n-1 x\n7 \xff\0\n\0\0\n", &sound[..], b"3."].concat();
        let [(found, heat)] = &decode(&damaged)[..] else { panic!("expected one line") };
        assert_eq!((found, heat.0), (&name, 12.5));
    }
}
