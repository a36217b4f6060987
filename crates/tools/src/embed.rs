//! `freshet embed`: gives old rows the vector of a model that came after them.
//!
//! It first declares the embedding, and from then on every write of a text fills the vector, whatever its writer
//! knows. Each patch then sets the vector only of a row that lacks it and still has the text that was read, so it
//! can never undo a write. The rows themselves say what is left to do, so a run that was stopped is simply run again.

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use freshet_model::Name;
use freshet_model::request::limits::MAX_EMBEDDED_TEXTS;
use freshet_model::request::{EMBED, IF_STORED};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{HumanCount, ProgressBar};
use serde_json::{Value, json};

use crate::declarations::embedded_vectors;
use crate::progress;
use crate::remote::{Connection, Life, NOT_A_NODE, Remote, accepted};

/// The last pass must find nothing to do. Only another writer can leave work for a second.
const MAX_PASSES: usize = 5;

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
        let (Arguments { text, prefix, .. }, began) = (self.arguments, Instant::now());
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
        let life = Life::of(&metadata.unwrap_or_default());
        let Arguments { model, into, dims, .. } = self.arguments;
        let embed = json!({"model": model, "attribute": into, "dims": dims});
        let declaring = json!({"create_namespace": false, "schema": {text: {"embed": embed}}});
        let declared = self.remote.write(self.name, declaring.to_string().into()).await;
        declared.and_then(accepted).context("declaring the embedding")?;
        let counting = json!({"aggregate_by": {"n": ["Count"]}, "filters": self.lacks_vector()});
        let lacking =
            self.query(&counting).await?["aggregations"]["n"].as_u64().context(NOT_A_NODE)?;
        self.bar.set_length(lacking);

        let mut filled = 0;
        for _ in 0..MAX_PASSES {
            let found_any = self.pass(&mut filled, lacking).await;
            if !found_any.with_context(|| format!("stopped after {} rows", HumanCount(filled)))? {
                self.check_still_embeds(life).await?;
                return Ok(format!(
                    "embedded {} rows in {:.1?}",
                    HumanCount(filled),
                    began.elapsed()
                ));
            }
        }
        bail!("another writer keeps leaving texts without `{into}`")
    }

    /// Goes once through the rows that lack the vector, and says whether any of them had a text.
    async fn pass(&self, filled: &mut u64, lacking: u64) -> Result<bool> {
        let Arguments { text, into, concurrency, .. } = self.arguments;
        let patch =
            |row: &Value| Some(json!({"id": row["id"], into: [EMBED, row.get(text)?, IF_STORED]}));
        let mut writes = stream::try_unfold(None, |after| self.next_page(after))
            .map_ok(async |rows| {
                let patches = Vec::from_iter(rows.iter().filter_map(patch));
                let changed = self.fill(&patches).await?;
                self.bar.inc(rows.len() as u64);
                Ok((changed, !patches.is_empty()))
            })
            .try_buffered((*concurrency).into())
            .boxed_local();
        let mut found_any = false;
        while let Some((changed, has_texts)) = writes.try_next().await? {
            *filled += changed;
            found_any |= has_texts;
            self.bar.set_message(format!(
                "{} of {} rows",
                HumanCount(*filled),
                HumanCount(lacking)
            ));
        }
        Ok(found_any)
    }

    /// Otherwise later texts would get no vector, or another model's.
    async fn check_still_embeds(&self, mut life: Life) -> Result<()> {
        let Arguments { model, into, .. } = self.arguments;
        let metadata = self.remote.metadata(self.name).await?.unwrap_or_default();
        ensure!(life.goes_on_in(&metadata), "it was deleted or replaced meanwhile");
        let mut embedded = metadata["schema"].as_object().into_iter().flat_map(embedded_vectors);
        ensure!(
            embedded.any(|it| (&it.0, &it.1) == (into, model)),
            "`{model}` has ceased to fill `{into}` meanwhile"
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

    /// Gives how many rows it changed. Those that are too many for one write, or for the model, go in halves.
    async fn fill(&self, patches: &[Value]) -> Result<u64> {
        let Arguments { text, model, into, .. } = self.arguments;
        if patches.is_empty() {
            return Ok(0);
        }
        // This declares nothing new. It has the write refused if the vector has gone, or is another model's.
        let body = json!({
            "create_namespace": false, "schema": {into: {"ann": true, "model": model}},
            "patch_rows": patches, "patch_condition": ["And", [self.lacks_vector(), [text, "NotEq", null]]],
        });
        let reply =
            self.remote.write_rows(self.name, body.to_string().into(), patches.len()).await?;
        // Halving also finds the one text that a model refuses.
        if matches!(reply.status, 400 | 413) && patches.len() > 1 {
            let (first, second) = patches.split_at(patches.len() / 2);
            return Ok(Box::pin(self.fill(first)).await? + Box::pin(self.fill(second)).await?);
        }
        let reply = accepted(reply).with_context(|| format!("at the row {}", patches[0]["id"]))?;
        serde_json::from_slice::<Value>(&reply)?["rows_affected"].as_u64().context(NOT_A_NODE)
    }

    async fn query(&self, query: &Value) -> Result<Value> {
        serde_json::from_slice(&accepted(self.remote.query(self.name, query).await?)?)
            .context(NOT_A_NODE)
    }
}
