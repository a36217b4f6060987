//! The folder of an export: a file for each namespace, and a manifest.
//!
//! The manifest is a [`Journal`]. A line is added only once the bytes that it
//! counts are on the disk, so an export can go on from each namespace's last one.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use freshet_model::Name;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use xxhash_rust::xxh3::Xxh3;

use super::journal::Journal;

/// A plain import of the folder passes over names that start so.
pub(crate) const MANIFEST: &str = "_export.jsonl";

/// What an export keeps of a namespace's metadata, beside its schema.
pub(crate) type Settings = Map<String, Value>;

/// A line of the manifest.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Line {
    /// Which namespaces were asked for: a name, or a prefix and `*`.
    Began(String),
    Wrote(Name, Exported),
    /// It was deleted before its export ended.
    Gone(Name),
    Finished,
}

/// One namespace's file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Exported {
    pub bytes: u64,
    pub settings: Settings,
    /// Where the export is to go on, unless the file is whole.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<Value>,
}

/// What the lines come to.
#[derive(Default)]
pub(crate) struct Manifest {
    pub selection: Option<String>,
    pub namespaces: BTreeMap<Name, Exported>,
    pub is_finished: bool,
}

impl Manifest {
    pub fn of(lines: Vec<Line>) -> Self {
        let mut manifest = Self::default();
        for line in lines {
            match line {
                Line::Began(selection) => manifest.selection = Some(selection),
                Line::Wrote(name, exported) => drop(manifest.namespaces.insert(name, exported)),
                Line::Gone(name) => drop(manifest.namespaces.remove(&name)),
                Line::Finished => manifest.is_finished = true,
            }
        }
        manifest
    }

    /// That of an export which has finished.
    pub fn read(folder: &Path) -> Result<Self> {
        let (path, shown) = (folder.join(MANIFEST), folder.display());
        ensure!(
            path.exists(),
            "{shown} has no {MANIFEST}, so `freshet export --to` did not make it"
        );
        let manifest = Self::of(Journal::read(&path)?);
        ensure!(manifest.is_finished, "the export to {shown} has not finished: run it again");
        Ok(manifest)
    }
}

/// Some file systems ignore case, so the places of any capitals follow the name, as a mask.
pub(crate) fn file_of(folder: &Path, name: &Name) -> PathBuf {
    let bits = name.as_str().bytes().rev().map(|byte| u128::from(byte.is_ascii_uppercase()));
    folder.join(match bits.fold(0, |mask, bit| mask << 1 | bit) {
        0 => format!("{name}.ndjson"),
        capitals => format!("{name}@{capitals:x}.ndjson"),
    })
}

/// A hash of all that the file at `path` holds.
pub(crate) fn digest_of(path: &Path) -> Result<String> {
    let (mut file, mut hasher) =
        (BufReader::with_capacity(1 << 18, File::open(path)?), Xxh3::new());
    while let bytes @ [_, ..] = file.fill_buf()? {
        hasher.update(bytes);
        let length = bytes.len();
        file.consume(length);
    }
    Ok(format!("{:032x}", hasher.digest128()))
}
