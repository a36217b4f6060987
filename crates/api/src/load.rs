//! The `load` field of a write, which makes that a step of a bulk load, and the replies to those steps.

use std::sync::Arc;
use std::time::Duration;

use freshet_model::request::{LoadId, LoadPart, LoadStatus, LoadStep, LoadTerms, WriteRequest};
use freshet_model::{Error, refuse};
use serde::Deserialize;
use serde_json::json;

use crate::json::first_given;

/// The most for a label or a digest, which an owner keeps in memory.
const MAX_TEXT_BYTES: usize = 128;

#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum Step {
    Begin,
    Stage,
    Finish,
    Commit,
    Abort,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LoadBody {
    step: Step,
    id: Option<String>,
    label: Option<String>,
    replace: Option<bool>,
    since: Option<i64>,
    start: Option<u64>,
    end: Option<u64>,
    digest: Option<String>,
}

impl LoadBody {
    /// Whether the rest of its write has rows. Otherwise that must have nothing.
    pub fn has_rows(&self) -> bool {
        self.step == Step::Stage
    }

    pub fn into_step(mut self, rows: Option<WriteRequest>) -> Result<LoadStep, Error> {
        if [&self.label, &self.digest].into_iter().flatten().any(|it| it.len() > MAX_TEXT_BYTES) {
            refuse!("`load.label` and `load.digest` may have at most {MAX_TEXT_BYTES} bytes");
        }
        let step = match self.step {
            Step::Begin => LoadStep::Begin(LoadTerms {
                label: self.label.take(),
                replaces: self.replace.take().unwrap_or(false),
                since: self.since.take(),
            }),
            Step::Stage => {
                let span = required("start", &mut self.start)?..required("end", &mut self.end)?;
                if span.is_empty() {
                    refuse!("`load.end` must be greater than `load.start`");
                }
                let Some(rows) = rows.filter(WriteRequest::only_upserts).map(Arc::new) else {
                    refuse!(
                        "a part of a load may only upsert, with no condition, and drop nothing"
                    );
                };
                LoadStep::Stage(
                    self.take_id()?,
                    LoadPart { span, digest: self.digest.take(), rows },
                )
            }
            Step::Finish => LoadStep::Finish(self.take_id()?, required("end", &mut self.end)?),
            Step::Commit => LoadStep::Commit(self.take_id()?),
            Step::Abort => LoadStep::Abort(self.take_id()?),
        };
        let left = [
            ("id", self.id.is_some()),
            ("label", self.label.is_some()),
            ("replace", self.replace.is_some()),
            ("since", self.since.is_some()),
            ("start", self.start.is_some()),
            ("end", self.end.is_some()),
            ("digest", self.digest.is_some()),
        ];
        if let Some(name) = first_given(left) {
            refuse!("this step of a load takes no `{name}`");
        }
        Ok(step)
    }

    fn take_id(&mut self) -> Result<LoadId, Error> {
        let id = u64::from_str_radix(&required("id", &mut self.id)?, 16).map(LoadId);
        id.map_err(|_| Error::Invalid("`load.id` must be the one that `begin` gave".into()))
    }
}

fn required<T>(name: &str, field: &mut Option<T>) -> Result<T, Error> {
    field.take().ok_or_else(|| Error::Invalid(format!("this step of a load needs `load.{name}`")))
}

/// The reply to any step but a commit, which is answered as a write. An abort leaves no `status`.
pub fn render_load(status: Option<&LoadStatus>, total: Duration) -> Vec<u8> {
    let load = status.map(|LoadStatus { id, since, end, digest, rows, indexed_rows, is_ready }| {
        json!({
            "id": format!("{:016x}", id.0),
            "since": since,
            "end": end,
            "digest": digest,
            "rows": rows,
            "indexed_rows": indexed_rows,
            "ready": is_ready,
        })
    });
    let reply = json!({
        "status": "OK",
        "message": "nothing is committed",
        "rows_affected": 0,
        "billing": {"billable_logical_bytes_written": 0},
        "performance": {"server_total_ms": total.as_millis() as u64},
        "load": load,
    });
    reply.to_string().into_bytes()
}
