//! The values that folders such as `matter=12` give to the rows of a file.

use std::path::Path;

use anyhow::{Context, Result, bail};
use percent_encoding::percent_decode_str;
use serde_json::value::to_raw_value;

use super::record::{Record, reading};

/// What Hive, Spark and Arrow name the folder of the rows that have no value.
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

#[derive(Default)]
pub(super) struct Partition {
    /// From the folders inside the one that the user named.
    inner: Record,
    /// From the named folder and those just above it.
    outer: Record,
    /// From folders beyond a plain one, which may have nothing to do with the rows.
    distant: Record,
}

impl Partition {
    /// That of a file which the user named. A pipe has none.
    pub fn of_file(path: &Path) -> Result<Self> {
        if path == "-" || !path.is_file() {
            return Ok(Self::default());
        }
        Self::within(std::path::absolute(path)?.parent().unwrap_or(path), Path::new(""))
    }

    /// That of the file at `path` within a `folder` which the user named.
    pub fn within(folder: &Path, path: &Path) -> Result<Self> {
        let inner = values(&names(path.parent().unwrap_or(path)))?;
        let mut partition = Self { inner, ..Self::default() };
        let real = folder.canonicalize().with_context(|| reading(folder))?;
        // A link may lead to a partition, or have the name of one.
        for folder in [real, std::path::absolute(folder)?] {
            let names = names(&folder);
            let start = names.iter().rposition(|name| !name.contains('=')).unwrap_or(0);
            partition.distant.extend(values(&names[..start])?);
            partition.outer.extend(values(&names[start..])?);
        }
        Ok(partition)
    }

    pub fn has(&self, name: &str) -> bool {
        [&self.inner, &self.outer, &self.distant].iter().any(|it| it.contains_key(name))
    }

    pub fn text(&self, name: &str) -> Option<String> {
        serde_json::from_str(self.inner.get(name).or(self.outer.get(name))?.get()).ok()
    }

    /// For a column that the file has itself, whose empty cells stay null.
    pub fn leave_out(&mut self, name: &str) {
        for values in [&mut self.inner, &mut self.outer, &mut self.distant] {
            values.retain(|it, _| it != name);
        }
    }

    /// For an export, whose rows are whole wherever it is kept.
    pub fn keep_only_inner(&mut self) {
        self.outer.clear();
        self.distant.clear();
    }

    pub fn give(&self, row: &mut Record, dropped: &[String]) -> Result<()> {
        for (name, value) in self.inner.iter().chain(&self.outer) {
            // Some writers keep the column in the files too, where it has its proper type.
            row.entry(name.clone()).or_insert_with(|| value.clone());
        }
        let is_settled = |name: &&String| row.contains_key(*name) || dropped.contains(name);
        if let Some(name) = self.distant.keys().find(|name| !is_settled(name)) {
            bail!(
                "a folder further up may give its rows `{name}`: import that folder, or leave the \
                 attribute out with --drop-column"
            );
        }
        Ok(())
    }
}

/// The folders that `folder` is plainly in, outermost first, and itself. Any before a `..` are not.
fn names(folder: &Path) -> Vec<&str> {
    let names = folder.ancestors().map_while(Path::file_name);
    let mut names = Vec::from_iter(names.map(|name| name.to_str().unwrap_or_default()));
    names.reverse();
    names
}

fn values(folders: &[&str]) -> Result<Record> {
    let column = |(name, value): (&str, &str)| {
        let [name, value] = [name, value].map(|text| percent_decode_str(text).decode_utf8());
        Ok((name?.into_owned(), to_raw_value(&Some(value?).filter(|it| it != NULL_PARTITION))?))
    };
    folders.iter().filter_map(|folder| folder.split_once('=')).map(column).collect()
}
