//! Decides which batches go into the log, and in which slots. It does no I/O and reads no clock.
//!
//! Entries are committed well after they are sequenced, so the replica alone would show a batch a
//! past state: a condition could hold twice, and a patch could undo the one before it. The sequencer
//! therefore keeps what it has sequenced until the replica has it, and shows each batch both.

use std::collections::VecDeque;
use std::sync::Arc;

use freshet_host::Instant;
use freshet_model::{Changes, Error, Schema};
use freshet_search::Snapshot;
use freshet_storage::age::Age;
use freshet_storage::log::Entry;
use freshet_storage::position::{Position, Slot};
use freshet_storage::receipts::Receipt;

use super::resolve::Resolved;
use super::sequenced::{Sequenced, Writes};
use crate::owner::backlog::Backlog;
use crate::receipts::duplicates::Answer;
use crate::receipts::identity::Identity;
use crate::receipts::ledger::{Issued, Ledger, Place};
use crate::state::{Documents, State, backlog_bytes, schema_backlog_bytes};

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
    pub ledger: Ledger,
    /// The commit stamp of the last change of the rows or the schema, be that a deletion.
    pub updated_at: i64,
    /// No further change may get this commit stamp, or an earlier one.
    pub closed_stamp: i64,
}

/// The batches that will make up the next entry. A batch is never split between entries.
#[derive(Default)]
struct Group {
    writes: Arc<Writes>,
    schema_changed: bool,
    reserved_bytes: u64,
    /// The part of that which is for null vectors.
    null_bytes: u64,
}

/// A batch that was resolved against all that is sequenced, and asks to come next.
pub(super) struct Candidate {
    /// The schema after it.
    pub schema: Arc<Schema>,
    pub resolved: Resolved,
    pub identity: Identity,
}

/// An entry that has its slot.
pub(super) struct Draft {
    pub position: Position,
    pub schema: Arc<Schema>,
    /// The room that its batches took in the backlog.
    pub reserved_bytes: u64,
    null_bytes: u64,
    pub written_at: i64,
    committed: Slot,
    schema_changed: bool,
    writes: Arc<Writes>,
    receipts: Vec<Receipt>,
}

impl Sequencer {
    /// Goes on from `state`. The receipts of its tail must be added to the `ledger` before any is judged.
    pub fn new(state: &State, ledger: Ledger) -> Self {
        let (pending, group) = Default::default();
        let mut sequencer = Self {
            next: state.end,
            schema: None,
            pending,
            group,
            ledger,
            updated_at: 0,
            closed_stamp: 0,
        };
        sequencer.restart(&state.documents);
        sequencer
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

    /// Adds a batch to the open group, with its receipt, and gives its outcome. After
    /// an error nothing has changed. `confirm` is asked last, because it cannot be taken back.
    pub fn admit(
        &mut self,
        Candidate { schema, resolved: Resolved { writes, outcome }, identity }: Candidate,
        backlog: &mut Backlog,
        (now, age): (Instant, Age),
        confirm: impl FnOnce() -> Result<(), Error>,
    ) -> Answer {
        let schema_changed = !self.has_schema(Some(&schema));
        let null_bytes = self.null_bytes(&schema, &writes);
        let bytes = writes.iter().map(|(id, document)| backlog_bytes(id, document.as_ref()));
        let is_change = !writes.is_empty() || schema_changed;
        let issued = Issued::new(identity, Ok(&outcome), is_change, age);
        let schema_bytes = if schema_changed { schema_backlog_bytes(&schema) } else { 0 };
        let bytes = bytes.sum::<u64>() + null_bytes + schema_bytes + issued.backlog_bytes();
        if is_change || identity.may_be_resend() {
            backlog.reserve(bytes, now)?;
        }
        confirm().inspect_err(|_| backlog.unreserve(bytes))?;

        self.group.reserved_bytes += bytes;
        self.group.null_bytes += null_bytes;
        self.group.schema_changed |= schema_changed;
        Arc::make_mut(&mut self.group.writes).extend(writes);
        self.schema = Some(schema);
        self.ledger.record(issued, Place::Log);
        Ok(outcome)
    }

    /// Adds to the open group the receipt of an attempt that changes nothing, if it leaves one.
    pub fn record(
        &mut self,
        identity: Identity,
        answer: Answer,
        backlog: &mut Backlog,
        (now, age): (Instant, Age),
    ) -> Answer {
        let issued = Issued::new(identity, answer.as_ref(), false, age);
        let bytes = issued.backlog_bytes();
        // Even if the namespace has been deleted, a later batch of this group may create it again.
        if !issued.is_empty() && (self.schema.is_some() || bytes > 0) {
            backlog.reserve(bytes, now)?;
            self.group.reserved_bytes += bytes;
        }
        self.ledger.record(issued, Place::Log);
        answer
    }

    /// The open group's receipts that are kept out of the log. If there is no namespace, that is all of them.
    pub fn take_unlogged_receipts(&mut self) -> Vec<Receipt> {
        let mut receipts = self.ledger.take(Place::Head);
        if self.schema.is_none() {
            receipts.extend(self.ledger.take(Place::Log));
        }
        receipts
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
    pub fn close(
        &mut self,
        committed: Slot,
        backlog: &mut Backlog,
        (now, wall_time): (Instant, i64),
    ) -> Option<Draft> {
        let Group { writes, schema_changed, reserved_bytes, null_bytes } =
            std::mem::take(&mut self.group);
        let receipts = self.ledger.take(Place::Log);
        if !writes.is_empty() || schema_changed {
            self.stamp(wall_time);
        } else if receipts.is_empty() {
            // Room may have been taken for receipts that were saved outside the log.
            backlog.unreserve(reserved_bytes);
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
            written_at: self.updated_at,
            committed,
            schema,
            schema_changed,
            writes,
            receipts,
            reserved_bytes,
            null_bytes,
        })
    }

    /// Gives the next change its commit stamp: the time of day, but later than every earlier stamp.
    pub fn stamp(&mut self, wall_time: i64) -> i64 {
        self.updated_at = wall_time.max(self.updated_at.max(self.closed_stamp).saturating_add(1));
        self.updated_at
    }

    /// Whether a replica that has the log before `applied` has all that was sequenced.
    pub fn is_settled(&mut self, applied: Position) -> bool {
        self.pending.retain(|(position, _)| *position >= applied);
        applied == self.next
    }

    /// Goes on from documents that have replaced everything sequenced so far.
    pub fn restart(&mut self, documents: &Documents) {
        assert!(self.pending.is_empty(), "writes are settled before they are replaced");
        let live = documents.existing().ok().flatten();
        self.schema = live.map(|live| live.snapshot.schema().clone());
        self.updated_at = live.map_or(self.updated_at, |live| live.updated_at);
    }
}

impl Draft {
    /// Whether it changes the rows or the schema.
    pub fn is_change(&self) -> bool {
        self.schema_changed || !self.writes.is_empty()
    }

    pub fn into_entry(self) -> Entry {
        let Self { position, committed, schema, schema_changed, writes, receipts, .. } = self;
        let mut changes = Changes::default();
        for (id, document) in writes.iter() {
            match document {
                Some(document) if schema.stamps_rows => {
                    changes.upserts.push(document.stamped(self.written_at));
                }
                Some(document) => changes.upserts.push(document.clone()),
                None => changes.deletes.push(id.clone()),
            }
        }
        Entry {
            position,
            committed,
            written_at: self.written_at,
            schema: schema_changed.then_some(schema),
            changes,
            receipts,
            null_bytes: self.null_bytes.try_into().ok(),
            namespace: None,
            claim: None,
            old_checksum: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_governor::Governor;
    use freshet_model::{Id, Scalar, ScalarType, WriteOutcome};
    use freshet_storage::errors::unavailable;
    use freshet_storage::position::Epoch;
    use freshet_storage::receipts::RequestHash;

    use super::*;
    use crate::receipts::duplicates::Verdict;
    use crate::receipts::identity::KeyOrigin;
    use freshet_storage::head::Head;

    use crate::settings::Settings;

    const START: Position = Position { epoch: Epoch(1), slot: Slot(0) };

    const FIRST_ATTEMPT: Identity = Identity::Numbered {
        request: RequestHash(1),
        retry_count: 0,
        may_be_copied: false,
        mark: None,
    };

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
                sequencer: Sequencer::new(&state, Ledger::new(settings.idempotency_window)),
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
            identity: Identity,
            confirm: impl FnOnce() -> Result<(), Error>,
        ) -> Result<(), Error> {
            let writes = deletes.iter().map(|number| (id(*number), None)).collect();
            let resolved = Resolved { writes, outcome: WriteOutcome::default() };
            let candidate = Candidate { schema: self.schema.clone(), resolved, identity };
            self.sequencer
                .admit(candidate, &mut self.backlog, Default::default(), confirm)
                .map(drop)
        }

        fn delete(&mut self, ids: &[u64]) {
            self.offer(ids, FIRST_ATTEMPT, || Ok(())).unwrap();
        }

        fn close(&mut self) -> Option<Entry> {
            let draft = self.sequencer.close(START.slot, &mut self.backlog, Default::default());
            draft.map(Draft::into_entry)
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

        let keyed = Identity::Keyed {
            key: RequestHash(7),
            is_key_random: false,
            request: RequestHash(8),
            origin: KeyOrigin::Client,
        };
        fixture.offer(&[], keyed, || Ok(())).unwrap();
        let verdict = fixture.sequencer.ledger.judge(keyed, &Ok(None), Age::default());
        assert_eq!(verdict, Ok(Verdict::Repeat(Ok(WriteOutcome::default()))));
        let entry = fixture.close().unwrap();
        assert_eq!((entry.position, entry.receipts.len()), (START.next(), 1));
    }

    #[test]
    fn a_description_that_finds_its_namespace_deleted_takes_room_only_if_it_is_logged() {
        let keyed = Identity::Keyed {
            key: RequestHash(7),
            is_key_random: false,
            request: RequestHash(8),
            origin: KeyOrigin::Client,
        };
        for is_created_again in [false, true] {
            let mut fixture = Fixture::new();
            let outcome =
                WriteOutcome { description: Some(vec![0; 1000].into()), ..Default::default() };
            let Fixture { sequencer, backlog, .. } = &mut fixture;
            sequencer.record(keyed, Ok(outcome), backlog, Default::default()).unwrap();
            if !is_created_again {
                assert_eq!(fixture.sequencer.take_unlogged_receipts().len(), 2);
                assert!(fixture.close().is_none());
                fixture.delete(&[1, 2, 3]);
                continue;
            }
            fixture.delete(&[]);
            let draft =
                fixture.sequencer.close(START.slot, &mut fixture.backlog, Default::default());
            let draft = draft.unwrap();
            let logged: u64 = draft.receipts.iter().map(Receipt::backlog_bytes).sum();
            assert!(logged > 0 && draft.reserved_bytes == logged);
        }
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
        let keyed = Identity::Keyed {
            key: RequestHash(7),
            is_key_random: false,
            request: RequestHash(8),
            origin: KeyOrigin::Client,
        };
        assert!(fixture.offer(&[1, 2, 3], keyed, || Err(unavailable("withdrawn"))).is_err());
        assert!(fixture.close().is_none() && fixture.sequencer.schema().is_none());
        let verdict = fixture.sequencer.ledger.judge(keyed, &Ok(None), Age::default());
        assert_eq!(verdict, Ok(Verdict::Apply));
        fixture.delete(&[1, 2, 3]);
    }

    #[test]
    fn a_batch_that_does_not_fit_is_refused_before_it_is_confirmed() {
        let mut fixture = Fixture::new();
        fixture.delete(&[1, 2]);
        let refused = fixture.offer(&[3, 4], FIRST_ATTEMPT, || panic!("confirmed too early"));
        assert!(matches!(refused, Err(Error::Overloaded { .. })));
        assert_eq!(fixture.close().unwrap().changes.deletes, [id(1), id(2)]);
    }
}
