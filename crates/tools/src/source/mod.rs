//! Files as streams of records. No reader holds more than a row, or a page of each Parquet column.

mod csv;
mod ndjson;
mod npy;
mod parquet;
mod record;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use freshet_model::request::VECTOR;
use indicatif::ProgressBar;

pub use self::npy::Npy;
pub(crate) use self::record::{Declarations, Declared, EXPORT_FAILED, Record, SCHEMA_KEY, Source};
use self::record::{
    check_columns, check_is_plain_file, encode_vector, repeated_column, vector_declaration,
};

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Format {
    Ndjson,
    Parquet,
    Csv,
    Npy,
}

/// The flags that say what to read.
#[derive(clap::Args)]
pub(crate) struct Input {
    /// The file to read; `-` is NDJSON on standard input.
    file: PathBuf,
    /// The file's format [default: by its extension].
    #[arg(long)]
    format: Option<Format>,
    /// For .npy: an NDJSON, Parquet or CSV file with one row for each vector, in the same order.
    #[arg(long, value_name = "FILE")]
    attributes: Option<PathBuf>,
    /// A column that holds a vector [default: `vector`, or Parquet's only list of floats]. May be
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
}

impl Format {
    fn of(path: &Path) -> Result<Self> {
        match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            _ if path == "-" => Ok(Self::Ndjson),
            Some("ndjson" | "jsonl" | "json") => Ok(Self::Ndjson),
            Some("parquet") => Ok(Self::Parquet),
            Some("csv") => Ok(Self::Csv),
            Some("npy") => Ok(Self::Npy),
            _ => bail!("cannot tell the format of {} from its name", path.display()),
        }
    }
}

impl Input {
    pub fn format(&self) -> Result<Format> {
        self.format.map_or_else(|| Format::of(&self.file).context("give --format"), Ok)
    }

    /// Reading moves `bar`. Where text could mean several things, it is read as `declared`.
    pub fn open(&self, declared: &Declared, bar: &ProgressBar) -> Result<Source> {
        let format = self.format()?;
        let mut source = match (format, &self.attributes) {
            (Format::Npy, _) => self.open_vectors(declared, bar)?,
            (_, None) => self.open_table(&self.file, format, declared, bar)?,
            (_, Some(_)) => bail!("--attributes goes only with a .npy file"),
        };
        for name in &self.vector_column {
            source.implied.insert(name.clone(), vector_declaration());
        }
        Ok(source)
    }

    fn open_table(
        &self,
        path: &Path,
        format: Format,
        declared: &Declared,
        bar: &ProgressBar,
    ) -> Result<Source> {
        // Parquet may guess which column is the vector, but only if nothing else says so.
        let may_guess = self.vector_column.is_empty() && self.format()? != Format::Npy;
        let vectors = self.vector_names();
        let opened = match format {
            Format::Ndjson => ndjson::open(path, &self.drop_column, bar),
            Format::Parquet => parquet::open(
                path,
                &declared.all,
                (!may_guess).then_some(vectors),
                &self.drop_column,
                &self.id_column,
                self.lossy,
                bar,
            ),
            Format::Csv => csv::open(path, declared, &vectors, &self.drop_column, bar),
            Format::Npy => bail!("attributes cannot come from a .npy file"),
        };
        let Source { mut implied, records } =
            opened.with_context(|| format!("reading {}", path.display()))?;
        let dropped = self.drop_column.clone();
        implied.retain(|name, _| !dropped.contains(name));
        let records = records.map(move |record| {
            let mut record = record?;
            record.retain(|name, _| !dropped.contains(name));
            Ok(record)
        });
        Ok(Source { implied, records: Box::new(records) })
    }

    fn open_vectors(&self, declared: &Declared, bar: &ProgressBar) -> Result<Source> {
        let (vectors, name) = (Npy::open(&self.file)?, self.vector_names().swap_remove(0));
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
        let open = || self.open_table(path, Format::of(path)?, declared, &ProgressBar::hidden());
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
