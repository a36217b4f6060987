//! From the paths that the user gave to the files that are read, and their bytes.

use std::collections::BTreeSet;
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use flate2::read::MultiGzDecoder;
use indicatif::ProgressBar;
use walkdir::WalkDir;

use super::partition::Partition;
use super::record::reading;

const BUFFER_BYTES: usize = 256 << 10;
/// Where Delta Lake and Hudi say which of a table's files still count.
const TABLE_LOGS: [&str; 2] = ["_delta_log", ".hoodie"];

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Format {
    Ndjson,
    Parquet,
    Csv,
    Npy,
}

impl Format {
    pub(super) fn of(path: &Path) -> Option<Self> {
        match &*extension(path) {
            _ if path == "-" => Some(Self::Ndjson),
            "ndjson" | "jsonl" | "json" => Some(Self::Ndjson),
            "csv" | "tsv" => Some(Self::Csv),
            "parquet" => Some(Self::Parquet),
            "npy" => Some(Self::Npy),
            _ => None,
        }
    }
}

pub(super) struct File {
    pub path: PathBuf,
    pub partition: Partition,
}

/// The files that `paths` name or hold, in order, and their one format.
pub(super) fn find(paths: &[PathBuf], chosen: Option<Format>) -> Result<(Vec<File>, Format)> {
    let mut files = Vec::new();
    for path in paths {
        if path != "-" && path.is_dir() {
            files.extend(find_in(path, chosen)?);
        } else {
            files.push(File { path: path.clone(), partition: Partition::of_file(path)? });
        }
    }
    let format_of = |File { path, .. }: &File| {
        chosen.or(Format::of(path)).with_context(|| {
            format!("cannot tell the format of {} from its name: give --format", path.display())
        })
    };
    let first = files.first().context("no file was given")?;
    let format = format_of(first)?;
    for file in &files {
        if format_of(file)? != format {
            let [one, other] = [first, file].map(|file| file.path.display());
            bail!("{one} and {other} differ in format: name the files of one format");
        }
    }
    if format == Format::Parquet {
        check_are_no_table(&files)?;
    }
    Ok((files, format))
}

fn check_are_no_table(files: &[File]) -> Result<()> {
    let mut paths = Vec::new();
    for File { path, .. } in files {
        // A link may lead into a table, or out of one.
        paths.push(path.canonicalize().with_context(|| reading(path))?);
        paths.push(std::path::absolute(path)?);
    }
    let folders =
        BTreeSet::from_iter(paths.iter().flat_map(|path| {
            path.ancestors().skip(1).take_while(|folder| !folder.ends_with(".."))
        }));
    for log in folders.iter().flat_map(|folder| TABLE_LOGS.map(|name| folder.join(name))) {
        ensure!(
            !log.is_dir(),
            "{} shows a table whose files still hold deleted and replaced rows: write its present \
             rows to plain Parquet, and import that",
            log.display()
        );
    }
    Ok(())
}

/// Passes over hidden files, markers such as `_SUCCESS`, and Markdown. Any other file is read or named.
fn find_in(folder: &Path, chosen: Option<Format>) -> Result<Vec<File>> {
    let is_hidden = |name: &str| name.starts_with(['.', '_']) && !name.contains('=');
    let entries = WalkDir::new(folder).min_depth(1).follow_links(true).sort_by_file_name();
    let mut files = Vec::new();
    for entry in
        entries.into_iter().filter_entry(|it| !is_hidden(&it.file_name().to_string_lossy()))
    {
        let path = entry?.into_path();
        if path.is_dir() || extension(&path) == "md" {
            continue;
        }
        if chosen.is_some() && Format::of(&path) != chosen && !extension(&path).is_empty() {
            eprintln!("passing over {}, which is of another format", path.display());
            continue;
        }
        files
            .push(File { partition: Partition::within(folder, path.strip_prefix(folder)?)?, path });
    }
    ensure!(!files.is_empty(), "{} holds no file to import", folder.display());
    Ok(files)
}

fn is_gzip(path: &Path) -> bool {
    path.extension().is_some_and(|it| it.eq_ignore_ascii_case("gz"))
}

/// In lower case, and before any `.gz`.
pub(super) fn extension(path: &Path) -> String {
    let inner = if is_gzip(path) { &path.with_extension("") } else { path };
    inner.extension().unwrap_or_default().to_string_lossy().to_lowercase()
}

pub(super) type Text = BufReader<Box<dyn Read + Send>>;

/// A file of text, or for `-` standard input. Reading moves `bar`.
pub(super) fn open_text(path: &Path, bar: &ProgressBar) -> Result<Text> {
    if path == "-" {
        return Ok(buffered(bar.wrap_read(std::io::stdin())));
    }
    let file = std::fs::File::open(path)?;
    if file.metadata()?.is_file() {
        bar.set_length(file.metadata()?.len());
    }
    let file = bar.wrap_read(file);
    Ok(if is_gzip(path) { buffered(MultiGzDecoder::new(file)) } else { buffered(file) })
}

pub(super) fn buffered(bytes: impl Read + Send + 'static) -> Text {
    BufReader::with_capacity(BUFFER_BYTES, Box::new(bytes))
}
