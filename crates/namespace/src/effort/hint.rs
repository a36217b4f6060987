//! Evidence as the head stores it, so that a follower or a new owner need not learn it again.
//!
//! It holds sums of losses and steps of effort, and no query. A hint that cannot be read is ignored.

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_model::request::limits::MAX_VECTORS;
use freshet_search::{Effort, QueryClass};

use super::controller::Controller;

/// Raise it when a step or a class changes its meaning, or a controller its fields.
const VERSION: u8 = 3;
/// What a hint starts with.
const LAYOUT: [u8; 3] = [VERSION, Effort::STEPS as u8, QueryClass::COUNT as u8];
/// A difference of fewer steps than this is not worth a request to the bucket.
const MATERIAL_STEPS: u8 = 2;

/// The controller of each vector attribute that has been audited, by the attribute's number.
pub(super) type Hint = BTreeMap<usize, Controller>;

pub(super) fn encode(hint: &Hint) -> Option<Bytes> {
    let encoded = postcard::to_extend(hint, LAYOUT.to_vec()).ok()?;
    (!hint.is_empty()).then(|| encoded.into())
}

pub(super) fn decode(stored: Option<&[u8]>) -> Hint {
    let encoded = stored.and_then(|stored| stored.strip_prefix(&LAYOUT)).unwrap_or_default();
    let mut hint: Hint = postcard::from_bytes(encoded).unwrap_or_default();
    hint.retain(|&attribute, controller| attribute < MAX_VECTORS && controller.is_sound());
    hint
}

/// Whether a node that had only `saved` would search much harder, or much less hard.
pub(super) fn differs_materially(current: &Hint, saved: &Hint) -> bool {
    let unknown = Controller::default();
    current.iter().any(|(attribute, current)| {
        let saved = saved.get(attribute).unwrap_or(&unknown);
        let classes = current.classes().map(|(class, _)| class);
        let mut steps = classes.flat_map(|it| saved.steps(it).into_iter().zip(current.steps(it)));
        steps.any(|(old, new)| old.abs_diff(new) >= MATERIAL_STEPS)
    })
}
