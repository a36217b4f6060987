//! Files as streams of records. No reader holds more than a few megabytes of rows, and a page of each Parquet column.

mod ahead;
mod csv;
mod embeddings;
mod files;
mod ndjson;
mod npy;
mod parquet;
mod partition;
mod record;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use freshet_model::request::VECTOR;
use indicatif::ProgressBar;
use serde_json::value::to_raw_value;

use self::ahead::ahead;
pub(crate) use self::embeddings::NO_VECTOR;
use self::files::{File, Format};
pub use self::npy::Npy;
use self::partition::Partition;
pub(crate) use self::record::{
    Declarations, Declared, EXPORT_FAILED, EXPORT_KEY, ExportMark, METRIC_KEY, Record, Records,
    SCHEMA_KEY, Source, is_nested, significant_digits, vector_declaration,
};
use self::record::{
    Reader, check_columns, check_is_plain_file, encode_vector, reading, record_bytes,
    repeated_column,
};
use crate::declarations::meanings;

/// The flags that say what to read.
#[derive(clap::Args)]
pub(crate) struct Input {
    /// The files or folders to read, all of one format; `-` is JSON on standard input. JSON and
    /// CSV may be compressed, as .gz.
    #[arg(required_unless_present = "all", value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// The files' format [default: by their extension].
    #[arg(long)]
    format: Option<Format>,
    /// For .npy: an NDJSON, Parquet or CSV file with one row for each vector, in the same order.
    #[arg(long, value_name = "FILE")]
    attributes: Option<PathBuf>,
    /// A column that holds a vector [default: `vector`, or the only list of floats]. May be
    /// repeated. A .npy file's vectors take the first name.
    #[arg(long, value_name = "NAME")]
    vector_column: Vec<String>,
    /// Leave this column out. May be repeated.
    #[arg(long, value_name = "NAME")]
    drop_column: Vec<String>,
    /// The column that holds the ids.
    #[arg(long, default_value = "id", value_name = "NAME", conflicts_with = "first_id")]
    pub id_column: String,
    /// Cut times to milliseconds, and take Parquet's NaN for null. Otherwise the import stops at them.
    // It admits many files that pandas or Spark wrote; how many was not measured. It is off because
    // it changes values. Turn it on when neither finer times nor NaN matter. See
    // journal/bugs/import_changes_values.md.
    #[arg(long)]
    pub lossy: bool,
    /// Make each field of a struct or an inner object an attribute, named like `metadata.page`.
    // It admits files with nested metadata; how many was not measured. It is off because it makes up
    // names. Turn it on when those fields are wanted. See journal/reading-files.md.
    #[arg(long)]
    pub flatten: bool,
    #[command(flatten)]
    dialect: csv::Dialect,
}

impl Input {
    /// Whether it is a .npy file, whose rows need not have ids.
    pub fn is_matrix(&self) -> bool {
        self.format.or(Format::of(&self.paths[0])) == Some(Format::Npy)
    }

    /// Whether none of it comes from a pipe.
    pub fn can_be_read_again(&self) -> bool {
        self.paths
            .iter()
            .chain(&self.attributes)
            .all(|path| path != "-" && (path.is_file() || path.is_dir()))
    }

    /// The size of its files, as far as that can be told without reading them.
    pub fn bytes(&self) -> u64 {
        let files = self.find(&self.paths, self.format).map_or_else(|_| Vec::new(), |it| it.0);
        files.iter().filter_map(|file| file.path.metadata().ok()).map(|it| it.len()).sum()
    }

    /// What tells it from the input of most other imports.
    pub fn label(&self) -> String {
        let paths = Vec::from_iter(self.paths.iter().map(|it| it.canonicalize().ok()));
        format!("{:016x}", xxhash_rust::xxh3::xxh3_64(format!("{paths:?}").as_bytes()))
    }

    /// Reading moves `bar`. Where text could mean several things, it is read as `declared`.
    /// Spreadsheets leave rows of empty cells. Such a row has its place only where rows `are_counted`.
    pub fn open(
        &self,
        declared: &Declared,
        are_counted: bool,
        bar: &ProgressBar,
    ) -> Result<Source> {
        let mut source = match (&self.paths[..], &self.attributes) {
            ([path], _) if self.is_matrix() => self.open_vectors(path, declared, bar)?,
            (paths, None) => self.open_tables(paths, self.format, declared, are_counted, bar)?,
            (_, Some(_)) => bail!("--attributes goes only with one .npy file"),
        };
        for name in &self.vector_column {
            source.implied.insert(name.clone(), vector_declaration());
        }
        // The rows of a pipe must not wait for later ones.
        if self.can_be_read_again() {
            source.records = Box::new(ahead(source.records, record_bytes));
        }
        Ok(source)
    }

    /// The distinct texts of one column. There are none unless the files are CSV.
    pub fn values_in_csv(&self, column: &str) -> Result<BTreeSet<String>> {
        let (files, format) = match &self.attributes {
            Some(path) => self.find(std::slice::from_ref(path), None)?,
            None => self.find(&self.paths, self.format)?,
        };
        let mut values = BTreeSet::new();
        for File { path, partition } in files.iter().filter(|_| format == Format::Csv) {
            let own = csv::values(path, &self.dialect, column).with_context(|| reading(path))?;
            values.extend(partition.text(column));
            values.extend(own);
        }
        Ok(values)
    }

    /// A row of CSV has no entry for a null, so only its header tells what a folder may add.
    fn find(&self, paths: &[PathBuf], format: Option<Format>) -> Result<(Vec<File>, Format)> {
        let (mut files, format) = files::find(paths, format)?;
        for File { path, partition } in files.iter_mut().filter(|_| format == Format::Csv) {
            let names = csv::names(path, &self.dialect).with_context(|| reading(path))?;
            let kept = names.iter().filter(|name| !self.drop_column.contains(name));
            kept.for_each(|name| partition.leave_out(name));
        }
        Ok((files, format))
    }

    /// The rows of one file after another. Only one is open at a time.
    fn open_tables(
        &self,
        paths: &[PathBuf],
        format: Option<Format>,
        declared: &Declared,
        are_counted: bool,
        bar: &ProgressBar,
    ) -> Result<Source> {
        let (files, format) = self.find(paths, format)?;
        let Reader { mut implied, open } = self.survey(&files, format, declared)?;
        // The readers are not told to drop a name that a folder gives.
        implied.retain(|name, _| !self.drop_column.contains(name));
        let (dropped, id_column, bar) =
            (self.drop_column.clone(), self.id_column.clone(), bar.clone());
        let records = files.into_iter().flat_map(move |File { path, mut partition }| {
            bar.set_position(0);
            let records =
                open(&path, &bar).unwrap_or_else(|error| Box::new(std::iter::once(Err(error))));
            let dropped = dropped.clone();
            let may_be_blank = !are_counted && !partition.has(&id_column);
            let records = records.filter({
                let dropped = dropped.clone();
                let is_blank = move |row: &Record| row.keys().all(|name| dropped.contains(name));
                move |row| !(may_be_blank && row.as_ref().is_ok_and(&is_blank))
            });
            records.map(move |record| {
                record
                    .and_then(|it| complete(it, &mut partition, &dropped))
                    .with_context(|| reading(&path))
            })
        });
        Ok(Source { implied, records: Box::new(records) })
    }

    fn survey(&self, files: &[File], format: Format, declared: &Declared) -> Result<Reader> {
        let paths = Vec::from_iter(files.iter().map(|file| &*file.path));
        let mut dropped = self.drop_column.clone();
        dropped.retain(|name| files.iter().all(|file| !file.partition.has(name)));
        ensure!(
            format == Format::Csv || self.dialect == csv::Dialect::default(),
            "--delimiter, --quotes, --null and --trim go only with CSV"
        );
        let vectors = self.vector_names();
        match format {
            Format::Ndjson => ndjson::survey(&paths, &dropped, declared, self.flatten),
            Format::Csv => {
                csv::survey(&paths, &self.dialect, declared, &self.id_column, &vectors, &dropped)
            }
            Format::Parquet => {
                // Parquet may guess which column is the vector, but only if nothing else says so.
                let may_guess = self.vector_column.is_empty() && !self.is_matrix();
                let options = parquet::Options {
                    declared: declared.all.clone(),
                    by_user: declared.by_user.clone(),
                    vectors: (!may_guess).then_some(vectors),
                    dropped,
                    id_column: self.id_column.clone(),
                    is_lossy: self.lossy,
                    flattens: self.flatten,
                };
                parquet::survey(&paths, options)
            }
            Format::Npy => bail!("a .npy file is imported by itself, and holds no attributes"),
        }
    }

    fn open_vectors(&self, path: &Path, declared: &Declared, bar: &ProgressBar) -> Result<Source> {
        let (vectors, name) = (Npy::open(path)?, self.vector_names().swap_remove(0));
        bar.set_length(vectors.rows());
        let Source { implied, mut records } = self.open_attributes(vectors.rows(), declared)?;
        let mut vectors = bar.wrap_iter(vectors);
        let mut next = move || -> Result<Option<Record>> {
            let record = records.next().transpose()?;
            if record.as_ref().is_some_and(|it| it.contains_key(SCHEMA_KEY)) {
                return Ok(record);
            }
            match (record, vectors.next()) {
                (Some(mut record), Some(vector)) => {
                    let earlier = record.insert(name.clone(), encode_vector(&vector?)?);
                    ensure!(earlier.is_none(), repeated_column(&name));
                    Ok(Some(record))
                }
                (None, None) => Ok(None),
                _ => bail!("the file of attributes changed meanwhile"),
            }
        };
        Ok(Source { implied, records: Box::new(std::iter::from_fn(move || next().transpose())) })
    }

    /// One row for each of so many `vectors`, and any schema lines.
    fn open_attributes(&self, vectors: u64, declared: &Declared) -> Result<Source> {
        let Some(path) = &self.attributes else {
            check_columns([], &self.drop_column)?;
            let records = Box::new((0..vectors).map(|_| Ok(Record::new())));
            return Ok(Source { implied: Declarations::new(), records });
        };
        check_is_plain_file(path)?;
        let open = || {
            self.open_tables(
                std::slice::from_ref(path),
                None,
                declared,
                true,
                &ProgressBar::hidden(),
            )
        };
        // Files of unequal length are out of step, so no row of theirs should be written.
        let mut rows = 0;
        for record in open()?.records {
            rows += u64::from(!record?.contains_key(SCHEMA_KEY));
        }
        ensure!(rows == vectors, "there are {rows} rows of attributes for {vectors} vectors");
        open()
    }

    /// At least one.
    fn vector_names(&self) -> Vec<String> {
        if self.vector_column.is_empty() { vec![VECTOR.into()] } else { self.vector_column.clone() }
    }
}

/// The schema lines and the rows that `freshet export` wrote.
pub(crate) fn open_export(path: &Path) -> Result<Records> {
    (ndjson::survey(&[path], &[], &Declared::default(), false)?.open)(path, &ProgressBar::hidden())
}

/// Gives a row the values of its file's `partition`. Takes what is `dropped` out of a row or a schema line.
fn complete(mut record: Record, partition: &mut Partition, dropped: &[String]) -> Result<Record> {
    if let Some(schema) = record.get_mut(SCHEMA_KEY) {
        let mut kept: Declarations =
            serde_json::from_str(schema.get()).context("in a schema line")?;
        // Every export starts so, including those of releases that wrote no mark.
        if kept.get("id").is_some_and(|id| id.is_object()) {
            partition.keep_only_inner();
        }
        let metric =
            meanings(&kept).filter(|it| dropped.contains(&it.name)).find_map(|it| it.metric);
        kept.retain(|name, _| !dropped.contains(name));
        *schema = to_raw_value(&kept)?;
        if let Some(metric) = metric {
            record.insert(METRIC_KEY.into(), to_raw_value(metric.name())?);
        }
        return Ok(record);
    }
    partition.give(&mut record, dropped)?;
    record.retain(|name, _| !dropped.contains(name));
    Ok(record)
}
