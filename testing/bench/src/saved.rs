//! What a later command needs to carry on with namespaces that are already loaded.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::check::ledger::Ledger;
use crate::data::Source;
use crate::data::metric::Metric;

/// A family of namespaces, as a scenario asks for it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Corpus {
    /// Starts the name of each namespace.
    pub label: String,
    pub source: Source,
    pub sizes: Vec<u32>,
    pub metric: Metric,
}

#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub corpus: Corpus,
    pub seed: u32,
    pub ledgers: Vec<Ledger>,
}

impl Saved {
    pub fn unwritten(corpus: Corpus, seed: u32) -> Self {
        Self { ledgers: corpus.sizes.iter().copied().map(Ledger::new).collect(), corpus, seed }
    }

    /// Reads the file and removes it: it is untrue from the next write on, and a command that dies
    /// must not leave it behind.
    pub fn take(path: &Path, wanted: &Corpus) -> Result<Option<Self>> {
        if !path.exists() {
            return Ok(None);
        }
        let mut saved: Self = postcard::from_bytes(&fs::read(path)?)?;
        ensure!(saved.corpus == *wanted, "{} describes other data than this", path.display());
        fs::remove_file(path)?;
        saved.ledgers.iter_mut().for_each(Ledger::forget_times);
        Ok(Some(saved))
    }

    pub fn put(&self, path: &Path) -> Result<()> {
        Ok(fs::write(path, postcard::to_stdvec(self)?)?)
    }
}
