//! `freshet embed`: gives old rows the vector of a model that came after them.
//!
//! It first declares the embedding, and from then on every write of a text fills the vector, whatever its writer
//! knows. So a row that lacks the vector has not had its text changed since, and a patch on that condition can
//! never undo a write. The rows themselves say what is left to do, so a run that was stopped is simply run again.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use freshet_model::Name;
use freshet_model::request::EMBED;
use freshet_model::request::limits::MAX_EMBEDDED_TEXTS;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{HumanCount, ProgressBar};
use serde_json::{Value, json};

use crate::progress;
use crate::remote::{Connection, Life, NOT_A_NODE, Remote, accepted};

/// The flags of `freshet embed`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The namespace.
    #[arg(value_parser = Name::new, required_unless_present = "prefix")]
    namespace: Option<Name>,
    /// In its place, all that start with this. Those that are read-only or lack the text are passed over.
    #[arg(long, conflicts_with = "namespace")]
    prefix: Option<String>,
    /// The string to embed.
    #[arg(long, value_name = "ATTRIBUTE")]
    text: String,
    /// The model, as the nodes' --models names it.
    #[arg(long)]
    model: String,
    /// The vector to fill. It is added if there is none.
    #[arg(long, value_name = "ATTRIBUTE")]
    into: String,
    /// Its length [default: the model's].
    #[arg(long)]
    dims: Option<u32>,
    /// The rows of one write.
    #[arg(long, value_name = "ROWS", default_value_t = 128)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=MAX_EMBEDDED_TEXTS as i64))]
    batch_rows: u16,
    /// How many writes are in flight.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    concurrency: u8,
    #[command(flatten)]
    connection: Connection,
}

/// Ends once every row that has the text has the vector too.
pub fn run(arguments: Arguments) -> Result<()> {
    arguments.connection.run(async |remote| {
        let names = match &arguments.prefix {
            Some(prefix) => remote.list(prefix).await?,
            None => Vec::from_iter(arguments.namespace.clone()),
        };
        ensure!(!names.is_empty(), "no namespace starts with that prefix");
        let mut failures = 0;
        for name in &names {
            let bar = progress::bar(name.as_str());
            let filling = Filling { arguments: &arguments, remote: &remote, name, bar: &bar };
            let ending = filling.run().await;
            bar.finish_and_clear();
            failures += usize::from(ending.is_err());
            eprintln!("{name}: {}", ending.unwrap_or_else(|error| format!("{error:#}")));
        }
        let all = names.len();
        ensure!(
            failures == 0,
            "{failures} of {all} are unfinished: the same command goes on from there"
        );
        Ok(())
    })
}

struct Filling<'a> {
    arguments: &'a Arguments,
    remote: &'a Remote,
    name: &'a Name,
    bar: &'a ProgressBar,
}

impl Filling<'_> {
    /// Says what it did.
    async fn run(&self) -> Result<String> {
        let (Arguments { text, prefix, concurrency, .. }, began) = (self.arguments, Instant::now());
        let metadata = self.remote.metadata(self.name).await?;
        let obstacle = match &metadata {
            None => Some("it does not exist".into()),
            Some(it) if it["read_only"] == true => Some("it is read-only".into()),
            Some(it) => it["schema"].get(text).is_none().then(|| format!("it has no `{text}`")),
        };
        if let Some(obstacle) = obstacle {
            ensure!(prefix.is_some(), obstacle);
            return Ok(format!("passed over, since {obstacle}"));
        }
        let life = &Life::of(&metadata.unwrap_or_default());
        self.write(json!({})).await.context("declaring the embedding")?;
        let counting = json!({"aggregate_by": {"n": ["Count"]}, "filters": self.lacks_vector()});
        let lacking =
            self.query(&counting).await?["aggregations"]["n"].as_u64().context(NOT_A_NODE)?;
        self.bar.set_length(lacking);

        let pages = stream::try_unfold(None, |after| self.next_page(after));
        let mut writes = pages
            .map_ok(|rows| self.fill(rows, life))
            .try_buffered((*concurrency).into())
            .boxed_local();
        let mut filled = 0;
        while let Some(rows) = writes.next().await {
            filled += rows.with_context(|| format!("stopped after {} rows", HumanCount(filled)))?;
            self.bar.set_message(format!("{} of {} rows", HumanCount(filled), HumanCount(lacking)));
        }
        self.check_life(life).await?;
        Ok(format!("embedded {} rows in {:.1?}", HumanCount(filled), began.elapsed()))
    }

    /// A namespace that has taken its place has other texts under the same ids, and rows before the cursor.
    async fn check_life(&self, life: &Life) -> Result<()> {
        let metadata = self.remote.metadata(self.name).await?.unwrap_or_default();
        ensure!(
            life.clone().goes_on_in(&metadata),
            "it was deleted or replaced meanwhile. If it has other texts now, some may have got the old ones' vectors: drop `{}` first",
            self.arguments.into
        );
        Ok(())
    }

    fn lacks_vector(&self) -> Value {
        json!([self.arguments.into, "Eq", null])
    }

    /// The rows that lack the vector and follow the id `after`, and the last of their ids.
    async fn next_page(&self, after: Option<Value>) -> Result<Option<(Vec<Value>, Option<Value>)>> {
        let later = after.map(|id| json!(["id", "Gt", id]));
        let filters = Vec::from_iter(later.into_iter().chain([self.lacks_vector()]));
        let query = json!({
            "rank_by": ["id", "asc"], "filters": ["And", filters],
            "limit": self.arguments.batch_rows, "include_attributes": [self.arguments.text],
        });
        let rows: Vec<Value> =
            serde_json::from_value(self.query(&query).await?["rows"].take()).context(NOT_A_NODE)?;
        let last = rows.last().map(|row| row["id"].clone());
        Ok(last.is_some().then_some((rows, last)))
    }

    /// Gives how many it changed.
    async fn fill(&self, rows: Vec<Value>, life: &Life) -> Result<u64> {
        self.check_life(life).await?;
        let Arguments { text, into, .. } = self.arguments;
        let patch = |row: &Value| Some(json!({"id": row["id"], into: [EMBED, row.get(text)?]}));
        let patches = Vec::from_iter(rows.iter().filter_map(patch));
        let mut filled = 0;
        if !patches.is_empty() {
            // A write that has cleared the text leaves no vector either.
            let condition = json!(["And", [self.lacks_vector(), [text, "NotEq", null]]]);
            filled =
                self.write(json!({"patch_rows": patches, "patch_condition": condition})).await?;
        }
        self.bar.inc(rows.len() as u64);
        Ok(filled)
    }

    /// Each repeats the declaration, so that no row gets another model's vector if the schema is changed meanwhile.
    async fn write(&self, mut body: Value) -> Result<u64> {
        let Arguments { text, model, into, dims, .. } = self.arguments;
        body["schema"] =
            json!({text: {"embed": {"model": model, "attribute": into, "dims": dims}}});
        body["create_namespace"] = false.into();
        let reply = accepted(self.remote.write(self.name, body.to_string().into()).await?)?;
        serde_json::from_slice::<Value>(&reply)?["rows_affected"].as_u64().context(NOT_A_NODE)
    }

    async fn query(&self, query: &Value) -> Result<Value> {
        serde_json::from_slice(&accepted(self.remote.query(self.name, query).await?)?)
            .context(NOT_A_NODE)
    }
}
