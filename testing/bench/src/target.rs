//! What a benchmark is aimed at: the nodes, the namespaces there, and what each should hold.

use std::str::FromStr;

use parking_lot::RwLock;

use crate::check::ledger::Ledger;
use crate::check::statistics::Statistics;
use crate::client::nodes::Nodes;
use crate::client::wire::Wire;
use crate::data::Dataset;

pub struct Target {
    pub nodes: Nodes,
    pub wire: Wire,
    pub data: Dataset,
    /// One for each namespace.
    pub ledgers: Vec<RwLock<Ledger>>,
    /// The same, if their text is searched.
    pub statistics: Vec<Statistics>,
    pub shard: Shard,
}

impl Target {
    /// The namespaces that this process writes and queries.
    pub fn own_namespaces(&self) -> impl Iterator<Item = usize> + use<> {
        (self.shard.index..self.ledgers.len()).step_by(self.shard.count)
    }
}

/// One of several generators that share a load. Each namespace belongs to one of them, which
/// therefore knows every write to it.
#[derive(Clone, Copy, Debug)]
pub struct Shard {
    pub index: usize,
    pub count: usize,
}

impl Shard {
    pub fn owns(self, namespace: usize) -> bool {
        namespace % self.count == self.index
    }
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('/').map(|(index, count)| (index.parse(), count.parse())) {
            Some((Ok(index), Ok(count))) if index < count => Ok(Self { index, count }),
            _ => Err("expected INDEX/COUNT with the index from 0, such as 0/4"),
        }
    }
}
