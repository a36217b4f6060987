//! Decides which batches go into the log, and in which slots. It does no I/O and reads no clock.
//!
//! Entries are committed well after they are sequenced, so the replica alone would show a batch a
//! past state: a condition could hold twice, and a patch could undo the one before it. The sequencer
//! therefore keeps what it has sequenced until the replica has it, and shows each batch both.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Instant, planted};
use freshet_model::{Changes, Error, Schema, WriteOutcome};
use freshet_search::Snapshot;
use freshet_storage::age::Age;
use freshet_storage::log::Entry;
use freshet_storage::position::{Position, Slot};
use freshet_storage::receipts::Receipt;

use super::duplicates::{Attempt, Receipts};
use super::resolve::{Resolved, Sequenced, Writes};
use crate::backlog::Backlog;
use crate::state::{State, backlog_bytes};

/// An entry takes no more batches past this size, so that one PUT stays near one round trip.
const FULL_ENTRY_BYTES: u64 = 4 << 20;

/// What has been sequenced, committed or not.
pub(super) struct Sequencer {
    /// The slot that the open group will get.
    next: Position,
    /// `None` if the namespace does not exist.
    schema: Option<Arc<Schema>>,
    /// The entries that may not be in the replica yet, oldest first.
    pending: VecDeque<(Position, Arc<Writes>)>,
    group: Group,
    pub receipts: Receipts,
}

/// The batches that will make up the next entry. A batch is never split between entries.
#[derive(Default)]
struct Group {
    writes: Arc<Writes>,
    schema_changed: bool,
    receipts: Vec<Receipt>,
    reserved_bytes: u64,
    /// The part of that which is for null vectors.
    null_bytes: u64,
}

/// A batch that was resolved against all that is sequenced, and asks to come next.
pub(super) struct Candidate {
    /// The schema after it.
    pub schema: Arc<Schema>,
    pub resolved: Resolved,
    pub attempt: Attempt,
}

/// An entry that has its slot.
pub(super) struct Draft {
    pub position: Position,
    pub schema: Arc<Schema>,
    /// The room that its batches took in the backlog.
    pub reserved_bytes: u64,
    null_bytes: u64,
    committed: Slot,
    schema_changed: bool,
    writes: Arc<Writes>,
    receipts: Vec<Receipt>,
}

impl Sequencer {
    /// Goes on from `state`.
    pub fn new(state: &State, receipt_window: Duration) -> Self {
        let mut receipts = Receipts::new(receipt_window);
        state.tail_receipts().cloned().for_each(|receipt| receipts.remember(receipt));
        Self {
            next: state.end,
            schema: state.documents.snapshot().map(|snapshot| snapshot.schema().clone()),
            pending: VecDeque::new(),
            group: Group::default(),
            receipts,
        }
    }

    /// The schema that the next batch must be bound to.
    pub fn schema(&self) -> &Option<Arc<Schema>> {
        &self.schema
    }

    /// Whether that is the very same as `schema`. Binding makes a new one only to change it.
    pub fn has_schema(&self, schema: Option<&Arc<Schema>>) -> bool {
        self.schema.as_ref().map(Arc::as_ptr) == schema.map(Arc::as_ptr)
    }

    /// What the next batch finds, given a snapshot of the log before `applied`.
    pub fn view(&mut self, committed: Option<Snapshot>, applied: Position) -> Sequenced {
        self.pending.retain(|(position, _)| *position >= applied);
        let pending = self.pending.iter().map(|(_, writes)| writes).chain([&self.group.writes]);
        Sequenced { committed, pending: pending.cloned().collect() }
    }

    /// Adds a batch to the open group, and gives its outcome and any receipt that it leaves. After
    /// an error nothing has changed. `confirm` is asked last, because it cannot be taken back.
    pub fn admit(
        &mut self,
        Candidate { schema, resolved: Resolved { writes, outcome }, attempt }: Candidate,
        backlog: &mut Backlog,
        (now, age): (Instant, Age),
        confirm: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(WriteOutcome, Option<Receipt>), Error> {
        let schema_changed = !self.has_schema(Some(&schema));
        let null_bytes = self.null_bytes(&schema, &writes);
        let bytes = writes.iter().map(|(id, document)| backlog_bytes(id, document.as_ref()));
        let bytes = bytes.sum::<u64>() + null_bytes;
        if !writes.is_empty() || schema_changed || attempt.may_leave_receipt() {
            backlog.reserve(bytes, now)?;
        }
        confirm().inspect_err(|_| backlog.unreserve(bytes))?;

        self.group.reserved_bytes += bytes;
        self.group.null_bytes += null_bytes;
        self.group.schema_changed |= schema_changed;
        Arc::make_mut(&mut self.group.writes).extend(writes);
        self.schema = Some(schema);
        let receipt = self.receipts.issue(attempt, &outcome, age);
        if let Some(receipt) = &receipt {
            self.receipts.remember(receipt.clone());
            self.group.receipts.push(receipt.clone());
        }
        Ok((outcome, receipt))
    }

    /// What stand-ins will take for a batch's `writes`, and if it adds a vector, for the group's others.
    fn null_bytes(&self, schema: &Schema, writes: &Writes) -> u64 {
        let adds_vector =
            self.schema.as_ref().is_some_and(|old| old.vectors.len() < schema.vectors.len());
        let earlier = adds_vector.then(|| self.group.writes.values()).into_iter().flatten();
        writes.values().chain(earlier).flatten().map(|document| schema.null_bytes(document)).sum()
    }

    /// Whether the open group should take no more batches.
    pub fn is_full(&self) -> bool {
        self.group.reserved_bytes >= FULL_ENTRY_BYTES
    }

    /// Closes the open group, and gives it a slot if it has anything to write. The slots before
    /// `committed` are known to be in the bucket.
    pub fn close(&mut self, committed: Slot, backlog: &mut Backlog, now: Instant) -> Option<Draft> {
        let Group { writes, schema_changed, receipts, reserved_bytes, null_bytes } =
            std::mem::take(&mut self.group);
        if writes.is_empty() && !schema_changed && receipts.is_empty() {
            return None;
        }
        let schema = self.schema.clone().expect("a batch that is admitted brings its schema");
        let position = self.next;
        assert!(committed <= position.slot, "only what is sequenced can be committed");
        self.next = position.next();
        self.pending.push_back((position, writes.clone()));
        backlog.add_entry(writes.values().flatten().count(), now);
        Some(Draft {
            position,
            committed,
            schema,
            schema_changed,
            writes,
            receipts,
            reserved_bytes,
            null_bytes,
        })
    }

    /// Whether a replica that has the log before `applied` has all that was sequenced.
    pub fn is_settled(&mut self, applied: Position) -> bool {
        self.pending.retain(|(position, _)| *position >= applied);
        applied == self.next
    }

    /// Goes on from documents that have replaced everything sequenced so far.
    pub fn restart(&mut self, schema: Option<Arc<Schema>>) {
        assert!(self.pending.is_empty(), "writes are settled before they are replaced");
        self.schema = schema;
    }
}

impl Draft {
    pub fn into_entry(self, written_at: i64) -> Entry {
        let Self { position, committed, schema, mut schema_changed, writes, receipts, .. } = self;
        if planted("schema-change-unlogged") && writes.is_empty() {
            schema_changed = false;
        }
        let mut changes = Changes::default();
        for (id, document) in writes.iter() {
            match document {
                Some(document) => changes.upserts.push(document.clone()),
                None => changes.deletes.push(id.clone()),
            }
        }
        Entry {
            position,
            committed,
            written_at,
            schema: schema_changed.then_some(schema),
            changes,
            receipts,
            null_bytes: self.null_bytes.try_into().ok(),
            namespace: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_governor::Governor;
    use freshet_model::{Id, Scalar, ScalarType};
    use freshet_storage::errors::unavailable;
    use freshet_storage::position::Epoch;
    use freshet_storage::receipts::RequestHash;

    use super::super::duplicates::Verdict;
    use super::*;
    use freshet_storage::head::Head;

    use crate::settings::Settings;
    use crate::state::Documents;

    const START: Position = Position { epoch: Epoch(1), slot: Slot(0) };

    /// A new namespace, whose backlog has room for three deletes.
    struct Fixture {
        sequencer: Sequencer,
        backlog: Backlog,
        schema: Arc<Schema>,
    }

    fn id(number: u64) -> Id {
        Id(Scalar::Uint(number))
    }

    impl Fixture {
        fn new() -> Self {
            let state = State {
                end: START,
                ..State::under(&Head::unwritten(), Documents::Absent, VecDeque::new())
            };
            let backlog_limit_bytes = 3 * backlog_bytes(&id(0), None);
            let settings = Settings { backlog_limit_bytes, ..Settings::default() };
            Self {
                sequencer: Sequencer::new(&state, settings.idempotency_window),
                backlog: Backlog::new(
                    &settings,
                    &Governor::new(0, 1 << 20),
                    &state.tail,
                    Instant::default(),
                ),
                schema: Arc::new(Schema::new(ScalarType::Uint, vec![], vec![])),
            }
        }

        fn offer(
            &mut self,
            deletes: &[u64],
            attempt: Attempt,
            confirm: impl FnOnce() -> Result<(), Error>,
        ) -> Result<(), Error> {
            let writes = deletes.iter().map(|number| (id(*number), None)).collect();
            let resolved = Resolved { writes, outcome: WriteOutcome::default() };
            let candidate = Candidate { schema: self.schema.clone(), resolved, attempt };
            self.sequencer
                .admit(candidate, &mut self.backlog, Default::default(), confirm)
                .map(drop)
        }

        fn delete(&mut self, ids: &[u64]) {
            self.offer(ids, Attempt::Unmatched, || Ok(())).unwrap();
        }

        fn close(&mut self) -> Option<Entry> {
            let draft = self.sequencer.close(START.slot, &mut self.backlog, Instant::default());
            draft.map(|draft| draft.into_entry(0))
        }
    }

    #[test]
    fn batches_share_an_entry_and_only_the_first_entry_logs_the_schema() {
        let mut fixture = Fixture::new();
        fixture.delete(&[1]);
        fixture.delete(&[2]);
        let first = fixture.close().unwrap();
        assert_eq!((first.position, first.changes.deletes), (START, vec![id(1), id(2)]));
        fixture.delete(&[3]);
        let second = fixture.close().unwrap();
        assert_eq!(second.position, START.next());
        assert!(first.schema.is_some() && second.schema.is_none());
    }

    #[test]
    fn a_batch_that_changes_nothing_takes_a_slot_only_for_its_receipt() {
        let mut fixture = Fixture::new();
        fixture.delete(&[1]);
        fixture.close().unwrap();
        fixture.delete(&[]);
        assert!(fixture.close().is_none());

        let keyed = Attempt::Keyed(RequestHash(7));
        fixture.offer(&[], keyed, || Ok(())).unwrap();
        let verdict = fixture.sequencer.receipts.judge(keyed, Age::default());
        assert_eq!(verdict, Ok(Verdict::Repeat(WriteOutcome::default())));
        let entry = fixture.close().unwrap();
        assert_eq!((entry.position, entry.receipts.len()), (START.next(), 1));
    }

    #[test]
    fn a_batch_sees_what_was_sequenced_until_the_replica_has_it() {
        let mut fixture = Fixture::new();
        fixture.delete(&[1]);
        fixture.close().unwrap();
        fixture.delete(&[2]);
        let mut pending = |applied| -> Vec<Id> {
            let layers = fixture.sequencer.view(None, applied).pending;
            layers.iter().flat_map(|writes| writes.keys().cloned()).collect()
        };
        assert_eq!(pending(START), [id(1), id(2)]);
        assert_eq!(pending(START.next()), [id(2)]);
        fixture.close().unwrap();
        assert!(!fixture.sequencer.is_settled(START.next()));
        assert!(fixture.sequencer.is_settled(START.advance(2)));
    }

    #[test]
    fn a_withdrawn_batch_leaves_no_row_schema_receipt_or_reservation() {
        let mut fixture = Fixture::new();
        let keyed = Attempt::Keyed(RequestHash(7));
        assert!(fixture.offer(&[1, 2, 3], keyed, || Err(unavailable("withdrawn"))).is_err());
        assert!(fixture.close().is_none() && fixture.sequencer.schema().is_none());
        let verdict = fixture.sequencer.receipts.judge(keyed, Age::default());
        assert_eq!(verdict, Ok(Verdict::Apply(keyed)));
        fixture.delete(&[1, 2, 3]);
    }

    #[test]
    fn a_batch_that_does_not_fit_is_refused_before_it_is_confirmed() {
        let mut fixture = Fixture::new();
        fixture.delete(&[1, 2]);
        let refused = fixture.offer(&[3, 4], Attempt::Unmatched, || panic!("confirmed too early"));
        assert!(matches!(refused, Err(Error::Overloaded { .. })));
        assert_eq!(fixture.close().unwrap().changes.deletes, [id(1), id(2)]);
    }
}
