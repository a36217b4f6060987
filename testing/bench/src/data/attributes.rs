//! A row's attributes. `topic` and `source` follow its vector; the rest are independent of it.

use std::fmt;

use super::Draws;

pub const COURTS: u32 = 10;
pub const CLIENTS: u32 = 1_000;
pub const FILING_TIMES: u32 = 1_000_000;
/// A row has one tag of each family: the family's prefix, and how many tags it has.
pub const TAG_FAMILIES: [(&str, u32); 2] = [("area", 10), ("issue", 100)];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Attributes {
    pub topic: u8,
    pub source: u32,
    pub public: bool,
    pub court: u32,
    pub client: u32,
    pub filed: u32,
    pub tags: [u32; 2],
}

impl Attributes {
    pub(super) fn draw(topic: u8, source: u32, draws: &mut Draws) -> Self {
        let mut bits = draws.next();
        // Each value takes the leading digit of a 64-bit fraction, in its own base.
        let mut below = |bound: u32| {
            let product = u128::from(bits) * u128::from(bound);
            bits = product as u64;
            (product >> 64) as u32
        };
        Self {
            topic,
            source,
            public: below(2) == 1,
            court: below(COURTS),
            client: below(CLIENTS),
            filed: below(FILING_TIMES),
            tags: TAG_FAMILIES.map(|(_, count)| below(count)),
        }
    }
}

/// The attributes as members of a JSON object.
impl fmt::Display for Attributes {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { topic, source, public, court, client, filed, tags: [area, issue] } = self;
        let [(area_prefix, _), (issue_prefix, _)] = TAG_FAMILIES;
        write!(out, r#""topic":{topic},"source":{source},"public":{public},"#)?;
        write!(out, r#""court":"court-{court}","client":{client},"filed":{filed},"#)?;
        write!(out, r#""tags":["{area_prefix}-{area}","{issue_prefix}-{issue}"]"#)
    }
}
