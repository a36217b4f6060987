//! What the reply to an update of a schema or of settings says of the namespace.
//!
//! Once the update is committed, every later state of the owner's replica was the current one at
//! some moment of the request. So the reply needs no second proof. A replica also keeps the summary
//! of its last state, since a handover may stop it between the commit and the reply.

use freshet_format::ObjectId;
use freshet_model::{Error, Metadata, Pinning};

use crate::state::{Live, State};

#[derive(Clone)]
pub(crate) struct Summary {
    /// It says nothing of recall or of the status of any pinning, which the state does not hold.
    pub metadata: Metadata,
    pub with_hidden_rows: Vec<ObjectId>,
}

/// `None` if the namespace does not exist.
pub(crate) type Summarised = Result<Option<Summary>, Error>;

impl Summary {
    pub fn of(state: &State) -> Summarised {
        let Some(live @ Live { snapshot, created_at, updated_at, .. }) =
            state.documents.existing()?
        else {
            return Ok(None);
        };
        let (schema, replicas) = (snapshot.schema(), state.pinned_replicas.into());
        let metadata = Metadata {
            schema: schema.clone(),
            size: snapshot.size(),
            up_to_date: state.tail.is_empty()
                && !snapshot.segments().any(|(it, _)| {
                    it.info().lender.is_some()
                        || it.needs_text_index(schema)
                        || it.has_outdated_text_index(schema)
                }),
            life: Some(live.life()),
            created_at: *created_at,
            updated_at: *updated_at,
            pinning: (replicas > 0).then_some(Pinning { replicas, status: Default::default() }),
            recall: Vec::new(),
            properties: state.properties.clone(),
        };
        Ok(Some(Self { metadata, with_hidden_rows: state.documents.with_hidden_rows() }))
    }
}
