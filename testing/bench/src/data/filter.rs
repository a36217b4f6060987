//! The classes of filter that queries are drawn from, with their JSON and their meaning side by side.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use rand::RngExt;
use rand::rngs::SmallRng;

use super::attributes::{Attributes, CLIENTS, COURTS, FILING_TIMES, TAG_FAMILIES};
use super::metric::squared_distance;
use super::{Dataset, RowKey, TOPICS};

/// A family of filters of one shape and selectivity.
pub struct Class {
    pub name: &'static str,
    draw: fn(&mut Drawing) -> Filter,
}

/// Each name ends in the share of rows that its filters match.
pub const CLASSES: [Class; 17] = [
    Class { name: "none", draw: |_| Filter::All },
    Class { name: "equal-50%", draw: |with| Filter::Public(with.rng.random()) },
    Class { name: "equal-10%", draw: |with| with.court() },
    Class { name: "equal-0.1%", draw: |with| Filter::Client(with.rng.random_range(0..CLIENTS)) },
    Class { name: "range-50%", draw: |with| with.filed(0.5) },
    Class { name: "range-10%", draw: |with| with.filed(0.1) },
    Class { name: "range-1%", draw: |with| with.filed(0.01) },
    Class { name: "range-0.1%", draw: |with| with.filed(0.001) },
    Class { name: "contains-10%", draw: |with| with.tag(0) },
    Class { name: "contains-1%", draw: |with| with.tag(1) },
    Class { name: "and-5%", draw: |with| Filter::And([with.court(), with.filed(0.5)].into()) },
    Class { name: "and-1%", draw: |with| Filter::And([with.tag(0), with.filed(0.1)].into()) },
    Class { name: "or-not-19%", draw: |with| Filter::Or([with.court(), with.outside(0.9)].into()) },
    Class { name: "correlated", draw: |with| with.source() },
    Class { name: "away-50%", draw: |with| with.away(0) },
    Class { name: "away-10%", draw: |with| with.away(1) },
    Class { name: "away-1%", draw: |with| with.away(2) },
];

/// Some of the [`CLASSES`].
#[derive(Clone, Copy, Debug)]
pub enum Filters {
    All,
    /// Those that match some of the rows around the query.
    Near,
    /// The `away` classes, which match none of them.
    Away,
}

impl Filters {
    pub fn classes(self) -> Range<u8> {
        let (first_away, end) =
            ((CLASSES.len() - FAR_TOPIC_COUNTS.len()) as u8, CLASSES.len() as u8);
        match self {
            Self::All => 0..end,
            Self::Near => 0..first_away,
            Self::Away => first_away..end,
        }
    }
}

/// How many of the topics farthest from the query each of the `away` classes keeps.
const FAR_TOPIC_COUNTS: [usize; 3] = [TOPICS / 2, TOPICS / 10, 3];

#[derive(Clone, Debug)]
pub enum Filter {
    All,
    Ids(Vec<u32>),
    Public(bool),
    Court(u32),
    Client(u32),
    Source(u32),
    Filed(Range<u32>),
    Tag { family: usize, tag: u32 },
    Topics(Arc<TopicSet>),
    Not(Box<Filter>),
    And(Box<[Filter; 2]>),
    Or(Box<[Filter; 2]>),
}

impl Filter {
    pub fn matches(&self, id: u32, row: &Attributes) -> bool {
        match self {
            Self::All => true,
            Self::Ids(ids) => ids.contains(&id),
            Self::Public(public) => row.public == *public,
            Self::Court(court) => row.court == *court,
            Self::Client(client) => row.client == *client,
            Self::Source(source) => row.source == *source,
            Self::Filed(range) => range.contains(&row.filed),
            Self::Tag { family, tag } => row.tags[*family] == *tag,
            Self::Topics(set) => set.members[usize::from(row.topic)],
            Self::Not(filter) => !filter.matches(id, row),
            Self::And(both) => both.iter().all(|filter| filter.matches(id, row)),
            Self::Or(either) => either.iter().any(|filter| filter.matches(id, row)),
        }
    }
}

/// The filter as JSON.
impl fmt::Display for Filter {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::All => out.write_str(r#"["And",[]]"#),
            Self::Ids(ids) => write!(out, r#"["id","In",{ids:?}]"#),
            Self::Public(public) => write!(out, r#"["public","Eq",{public}]"#),
            Self::Court(court) => write!(out, r#"["court","Eq","court-{court}"]"#),
            Self::Client(client) => write!(out, r#"["client","Eq",{client}]"#),
            Self::Source(source) => write!(out, r#"["source","Eq",{source}]"#),
            Self::Filed(Range { start, end }) => {
                write!(out, r#"["And",[["filed","Gte",{start}],["filed","Lt",{end}]]]"#)
            }
            Self::Tag { family, tag } => {
                write!(out, r#"["tags","Contains","{}-{tag}"]"#, TAG_FAMILIES[*family].0)
            }
            Self::Topics(set) => out.write_str(&set.json),
            Self::Not(filter) => write!(out, r#"["Not",{filter}]"#),
            Self::And(both) => write!(out, r#"["And",[{},{}]]"#, both[0], both[1]),
            Self::Or(either) => write!(out, r#"["Or",[{},{}]]"#, either[0], either[1]),
        }
    }
}

impl Class {
    /// A new filter for a query on `topic`.
    pub fn draw(&self, data: &Dataset, namespace: usize, topic: u8, rng: &mut SmallRng) -> Filter {
        (self.draw)(&mut Drawing { data, namespace, topic, rng })
    }
}

struct Drawing<'a> {
    data: &'a Dataset,
    namespace: usize,
    topic: u8,
    rng: &'a mut SmallRng,
}

impl Drawing<'_> {
    fn court(&mut self) -> Filter {
        Filter::Court(self.rng.random_range(0..COURTS))
    }

    fn filed(&mut self, share: f64) -> Filter {
        let width = (share * f64::from(FILING_TIMES)) as u32;
        let start = self.rng.random_range(0..FILING_TIMES - width);
        Filter::Filed(start..start + width)
    }

    fn outside(&mut self, share: f64) -> Filter {
        Filter::Not(self.filed(share).into())
    }

    fn tag(&mut self, family: usize) -> Filter {
        Filter::Tag { family, tag: self.rng.random_range(0..TAG_FAMILIES[family].1) }
    }

    fn source(&mut self) -> Filter {
        let id = self.data.any_id(self.namespace, self.rng);
        let row = self.data.attributes(RowKey { namespace: self.namespace, id, version: 0 });
        Filter::Source(row.source)
    }

    fn away(&self, size: usize) -> Filter {
        Filter::Topics(self.data.far_topics.0[usize::from(self.topic)][size].clone())
    }
}

#[derive(Debug)]
pub struct TopicSet {
    members: [bool; TOPICS],
    json: String,
}

/// For each topic, the sets of topics farthest from it.
pub(super) struct FarTopics(Vec<[Arc<TopicSet>; 3]>);

impl FarTopics {
    pub fn new(centres: &[Vec<f32>]) -> Self {
        let sets = |centre: &Vec<f32>| {
            let mut topics: Vec<usize> = (0..TOPICS).collect();
            topics
                .sort_by_cached_key(|topic| !squared_distance(centre, &centres[*topic]).to_bits());
            FAR_TOPIC_COUNTS.map(|count| {
                let farthest = &topics[..count];
                let members = std::array::from_fn(|topic| farthest.contains(&topic));
                let json = format!(r#"["topic","In",{farthest:?}]"#).replace(' ', "");
                Arc::new(TopicSet { members, json })
            })
        };
        Self(centres.iter().map(sets).collect())
    }
}
