//! The reads that a write makes before it is logged: for conditions, patches and filters.

use freshet_format::{ReadError, Reader, Round};
use freshet_model::{Document, Field, Filter, Id, Projection};

use super::ordered::ByField;
use super::rows::{Place, count_kept};
use super::scope::Scope;
use crate::Snapshot;
use crate::key::Key;
use crate::scan::Window;

impl Snapshot {
    /// The whole live document of each id.
    pub fn documents(
        &self,
        ids: &[Id],
        reader: &Reader,
    ) -> Result<Vec<Option<Document>>, ReadError> {
        let mut documents = vec![None; ids.len()];
        let mut sought = Vec::new();
        for (index, id) in ids.iter().enumerate() {
            match self.tail().get(id) {
                Some(document) => documents[index] = document.inspect(|it| count_kept(it)).cloned(),
                None => sought.push((Key::of(&id.0), index)),
            }
        }
        sought.sort_unstable();
        let keys: Vec<_> = sought.iter().map(|(key, _)| *key).collect();
        let mut round = Round::default();
        let mut found = Vec::new();
        for (live, segment) in self.live_segments().iter().zip(0..) {
            let blocks = live.segment.through(reader);
            round.attempt(live.segment.ids().find_ids(&keys, blocks, |index, row| {
                if !live.hidden.contains(row) {
                    found.push((sought[index].1, Place::in_segment(segment, row)));
                }
            }))?;
        }
        let whole = Projection {
            vectors: self.schema().vector_ids().collect(),
            attributes: self.schema().stored_attributes().collect(),
            computed: Vec::new(),
        };
        for (index, place) in found {
            documents[index] = round.attempt(place.document(self, &whole, reader))?;
        }
        round.finish().map(|()| documents)
    }

    /// The ids of up to `limit` live documents that match: the lowest, in ascending order.
    pub fn matching_ids(
        &self,
        filter: &Filter,
        limit: usize,
        reader: &Reader,
    ) -> Result<Vec<Id>, ReadError> {
        // The caller keeps no place between rounds, so no block may be let go of.
        let mut scope = Scope::new(self.clone(), Some(filter.clone()));
        scope.window = Window::UNBOUNDED;
        let mut search = ByField::new(Field::Id, false, limit.max(1), scope.selections.len());
        let mut ids = search.ids(&mut scope, reader)?;
        ids.truncate(limit);
        Ok(ids)
    }
}
