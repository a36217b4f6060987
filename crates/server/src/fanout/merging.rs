//! What a coordinator makes of its parts' replies. It does no I/O, and its result does not depend on
//! the order in which they come.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use freshet_cluster::{Incarnation, Wire};
use freshet_governor::Reservation;
use freshet_model::request::{
    AggregateRequest, JointSchema, NamespaceKeys, OutputRequest, QueryRequest,
};
use freshet_model::{
    Aggregated, Answer, Computed, Error, Id, NAMESPACE, Name, Notes, Profile, Query, QueryOutcome,
    Row, ScalarType, Schema, Size, Stamps,
};
use freshet_namespace::{Found, Task};
use freshet_search::{Hit, Merged, Partial, Statistics};

use super::narrowing::narrowed;
use crate::step::{Done, Handle, Opened, OwnSchema, Step};

/// Decoded, a byte of a schema or of a partial answer may come to this many.
const RESIDENT_PER_BYTE: u64 = 8;

pub(super) struct Merging {
    request: Arc<QueryRequest>,
    names: Vec<Name>,
    /// One for each query, if any speaks of `$namespace`.
    namespace_keys: Option<Vec<NamespaceKeys>>,
    memory: Arc<Reservation>,
    /// Those that exist, by number.
    parts: BTreeMap<usize, Part>,
    /// Each different schema, by its encoding, with the first part that has it.
    schemas: BTreeMap<Bytes, (usize, Arc<Schema>)>,
    /// The queries, under the joint schema once that is known, and until then under some part's.
    bound: Option<(Arc<Schema>, Vec<Query>)>,
    /// What the parts that need the joint schema are sent of it.
    joint: Option<Arc<Schema>>,
    statistics: Statistics,
    /// One for each query, until they become the `merged`.
    partials: Vec<Partial>,
    partial_bytes: u64,
    merged: Vec<Merged>,
    pub profile: Profile,
    /// The fetched rows, by query, part and id.
    rows: BTreeMap<(usize, usize, Id), Row>,
}

struct Part {
    handle: Handle,
    schema: Arc<Schema>,
    size: Size,
    updated_at: i64,
    /// The least of its steps'.
    cache_hit_ratio: f64,
    needs_schema: bool,
    is_counted: bool,
}

impl Merging {
    pub fn new(
        request: Arc<QueryRequest>,
        names: Vec<Name>,
        namespace_keys: Option<Vec<NamespaceKeys>>,
        memory: Arc<Reservation>,
    ) -> Self {
        Self {
            partials: request.0.iter().map(|_| Partial::default()).collect(),
            request,
            names,
            namespace_keys,
            memory,
            parts: BTreeMap::new(),
            schemas: BTreeMap::new(),
            bound: None,
            joint: None,
            statistics: Statistics::default(),
            partial_bytes: 0,
            merged: Vec::new(),
            profile: Profile::default(),
            rows: BTreeMap::new(),
        }
    }

    /// The size of a body that takes about as long to parse as the next piece of work here.
    pub fn working_bytes(&self) -> usize {
        // A few bytes of patterns can take long to bind.
        if self.bound.is_none() { usize::MAX } else { self.partial_bytes as usize }
    }

    /// The same for [joining the schemas](Self::join_schemas).
    pub fn joining_bytes(&self) -> usize {
        if self.schemas.len() > 1 { usize::MAX } else { 0 }
    }

    pub fn holders(&self) -> BTreeSet<Incarnation> {
        self.parts.values().map(|part| part.handle.node).collect()
    }

    pub fn statistics(&self) -> &Statistics {
        &self.statistics
    }

    /// Those that have given their statistics, and wait to be searched.
    pub fn counted_parts(&self) -> impl Iterator<Item = usize> {
        self.parts.iter().filter(|(_, part)| part.is_counted).map(|(number, _)| *number)
    }

    pub fn step(&self, run: u64, number: usize, task: Task) -> Step {
        let part = self.parts.get(&number);
        let joint = self.joint.clone().filter(|_| part.is_some_and(|it| it.needs_schema));
        let namespace = self.namespace_keys.as_ref().map(|_| self.names[number].clone());
        Step { run, handle: part.map(|it| it.handle), joint, task, skips_hold: false, namespace }
    }

    /// Takes in the `body` of a reply from the part with that `number`.
    pub fn absorb(&mut self, number: usize, body: &Bytes) -> Result<(), Error> {
        let Done { found, cache_hit_ratio, opened } = Done::decode(body).map_err(unusable)?;
        if let Some(opened) = opened {
            self.add_part(number, opened)?;
        }
        let part = self.parts.get_mut(&number).ok_or_else(|| unusable("it names no snapshot"))?;
        part.cache_hit_ratio = part.cache_hit_ratio.min(cache_hit_ratio);
        if matches!(found, Found::Nothing | Found::NeedsSchema) {
            part.needs_schema = matches!(found, Found::NeedsSchema);
            return Ok(());
        }
        let (schema, queries) = match &mut self.bound {
            Some(bound) => bound,
            unset => {
                let queries = self.memory.cover(|| self.request.bind(&part.schema))??;
                unset.insert((part.schema.clone(), queries))
            }
        };
        match found {
            Found::Statistics(statistics) => {
                part.is_counted = true;
                self.statistics.merge(&statistics);
            }
            Found::Partials(mut partials) if partials.len() == queries.len() => {
                for (partial, keys) in partials.iter_mut().zip(self.namespace_keys.iter().flatten())
                {
                    partial.add_namespace(&self.names[number], *keys);
                }
                for ((ours, theirs), query) in self.partials.iter_mut().zip(partials).zip(queries) {
                    ours.merge(theirs, query, schema);
                }
                self.memory.shrink(self.partial_bytes);
                self.partial_bytes = self.partials.iter().map(Partial::resident_bytes).sum();
                self.memory.grow(self.partial_bytes)?;
            }
            Found::Rows(rows) => {
                // The part read them under this schema, and so also at paths that only others declare.
                let joint = self.joint.as_ref().filter(|_| part.needs_schema);
                let extended = joint.map(|joint| part.schema.extended_to(joint));
                let theirs = extended.as_ref().unwrap_or(&part.schema);
                for (query, rows) in rows.into_iter().enumerate() {
                    for mut row in rows {
                        self.memory.grow(row.document.resident_bytes().max(row.logical_bytes()))?;
                        schema.adopt(&mut row.document, theirs);
                        self.rows.insert((query, number, row.document.id.clone()), row);
                    }
                }
            }
            _ => return Err(unusable("it is for other queries")),
        }
        Ok(())
    }

    fn add_part(&mut self, number: usize, opened: Opened) -> Result<(), Error> {
        let Opened { handle, schema: encoded, size, updated_at } = opened;
        let schema = match self.schemas.get_mut(&encoded) {
            Some((first, schema)) => {
                *first = number.min(*first);
                schema.clone()
            }
            None => {
                self.memory.grow(encoded.len() as u64 * RESIDENT_PER_BYTE)?;
                let OwnSchema(schema) = OwnSchema::decode(&encoded).map_err(unusable)?;
                self.schemas.insert(encoded, (number, schema.clone()));
                schema
            }
        };
        let (cache_hit_ratio, needs_schema, is_counted) = (1.0, false, false);
        let part =
            Part { handle, schema, size, updated_at, cache_hit_ratio, needs_schema, is_counted };
        self.parts.insert(number, part);
        Ok(())
    }

    /// Checks the request against all the schemas together, once every part has given its own. Gives
    /// the parts that could do nothing without the joint schema. `body` is the request's JSON, and `may_widen` says that
    /// every part's build can read integers as floats.
    pub fn join_schemas(&mut self, body: &[u8], may_widen: bool) -> Result<Vec<usize>, Error> {
        if self.bound.is_none() || self.schemas.len() > 1 {
            let schemas = self.schemas.values().map(|(first, it)| (&self.names[*first], &**it));
            let bind = || {
                let mut joint = JointSchema::new(schemas.collect())?;
                let reads_widened = may_widen && joint.widen(&self.request);
                joint.bind(&self.request).map(|bound| (bound, reads_widened))
            };
            let ((schema, queries), reads_widened) = self.memory.cover(bind)??;
            if reads_widened {
                self.forget_results();
            }
            // No part has searched yet if an attribute is unknown.
            for (keys, query) in self.namespace_keys.iter_mut().flatten().zip(&self.request.0) {
                *keys = keys.under(query, &schema);
            }
            self.bound = Some((Arc::new(schema), queries));
        }
        if let Some((joint, _)) = &self.bound
            && self.parts.values().any(|part| part.needs_schema)
        {
            let narrow = || narrowed(joint, &self.request, body);
            self.joint = Some(self.memory.cover(narrow)?.map_or_else(|| joint.clone(), Arc::new));
        }
        Ok(self.parts.iter().filter(|(_, part)| part.needs_schema).map(|it| *it.0).collect())
    }

    /// Has every part begin again, under the joint schema.
    fn forget_results(&mut self) {
        self.parts.values_mut().for_each(|it| (it.needs_schema, it.is_counted) = (true, false));
        self.partials.fill_with(Partial::default);
        self.statistics = Statistics::default();
        self.memory.shrink(std::mem::take(&mut self.partial_bytes));
    }

    /// Ends the merging. For each part that has rows to read, it gives their positions in each query.
    pub fn choose(&mut self) -> Result<BTreeMap<usize, Vec<Vec<u32>>>, Error> {
        let (schema, queries) = self.bound.as_ref().expect("the schemas have been joined");
        let mut winners = BTreeMap::new();
        for (index, (mut partial, query)) in self.partials.drain(..).zip(queries).enumerate() {
            self.profile.merge(std::mem::take(&mut partial.profile));
            let merged = self.memory.cover(|| partial.finish(query, schema))?.map_err(unusable)?;
            if let (Merged::Hits(hits), true) = (&merged, Hit::lacks_attributes(query)) {
                for hit in hits {
                    let positions = winners.entry(hit.part as usize);
                    positions.or_insert_with(|| vec![Vec::new(); queries.len()])[index]
                        .push(hit.position);
                }
            }
            self.merged.push(merged);
        }
        Ok(winners)
    }

    /// The answers, once the winners have been read.
    pub fn finish(&mut self) -> Result<QueryOutcome, Error> {
        let (schema, queries) = self.bound.take().expect("the schemas have been joined");
        let (label, mut answers) = (Arc::<str>::from(NAMESPACE), Vec::new());
        for (index, (merged, query)) in self.merged.drain(..).zip(&queries).enumerate() {
            let row = |hit: Hit| {
                let part = hit.part as usize;
                let row = hit.into_row(query, |id| self.rows.remove(&(index, part, id)));
                let mut row = row.ok_or_else(|| unusable("it lacks a row that it had ranked"))?;
                let name = Computed::Namespace(self.names[part].clone());
                row.computed.insert(0, (label.clone(), name));
                Ok(row)
            };
            answers.push(match merged {
                Merged::Hits(hits) => {
                    Answer::Rows(hits.into_iter().map(row).collect::<Result<_, Error>>()?)
                }
                Merged::Answer(answer) => answer,
            });
        }
        let parts = self.parts.values();
        let sum = |of: fn(&Size) -> u64| parts.clone().map(|part| of(&part.size)).sum();
        let size = Size {
            rows: sum(|size| size.rows),
            logical_bytes: sum(|size| size.logical_bytes),
            unindexed_rows: sum(|size| size.unindexed_rows),
            unindexed_bytes: sum(|size| size.unindexed_bytes),
        };
        let hits: f64 = parts.clone().map(|part| part.cache_hit_ratio).sum();
        let cache_hit_ratio = hits / parts.len() as f64;
        let stamps =
            self.parts.iter().map(|(number, it)| (self.names[*number].clone(), it.updated_at));
        let stamps = Stamps::Each(stamps.collect());
        let lacks = |part: &Part| {
            let mut all = self.request.0.iter().zip(&queries);
            all.any(|(asked, bound)| !asked.can_rank(bound, &schema, &part.schema))
        };
        let lacking = self.parts.iter().filter(|(_, part)| lacks(part));
        let lacking = lacking.map(|(number, _)| self.names[*number].clone()).collect();
        let notes = Notes::of(&self.request, std::mem::take(&mut self.profile));
        Ok(QueryOutcome { schema, answers, size, cache_hit_ratio, stamps, lacking, notes })
    }
}

/// The answers over no namespace at all, where there is no schema to check `request` against.
pub(super) fn outcome_of_nothing(request: &QueryRequest) -> QueryOutcome {
    let zero = |(label, aggregate): &(String, AggregateRequest)| {
        use AggregateRequest::{
            Count, CountDistinct, Distinct, Max, Mean, Min, Percentile, Present, Sum,
        };
        let value = match aggregate {
            Count | Present(_) | Sum(_) | CountDistinct(_) => Aggregated::Integer(0),
            Min(_) | Max(_) | Mean(_) | Percentile(..) => Aggregated::Value(None),
            Distinct(_) => Aggregated::Values(Vec::new()),
        };
        (label.clone(), value)
    };
    let answers = request.0.iter().map(|query| match &query.output {
        OutputRequest::Rows { .. } => Answer::Rows(Vec::new()),
        OutputRequest::Aggregates(all, None) => Answer::Aggregates(all.iter().map(zero).collect()),
        OutputRequest::Aggregates(_, Some(_)) => Answer::Groups { groups: Vec::new(), more: false },
    });
    QueryOutcome {
        schema: Arc::new(Schema::new(ScalarType::Uint, Vec::new(), Vec::new())),
        answers: answers.collect(),
        size: Size::default(),
        cache_hit_ratio: 1.0,
        stamps: Stamps::Each(Vec::new()),
        lacking: Vec::new(),
        notes: Notes::of(request, Profile::default()),
    }
}

fn unusable(reason: impl std::fmt::Display) -> Error {
    Error::Unavailable(format!("the reply for one of the namespaces cannot be used: {reason}"))
}
