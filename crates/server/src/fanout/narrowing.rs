//! Cuts the joint schema down to what a query names, since a copy of it goes to each part with each step.

use std::collections::BTreeSet;

use freshet_model::Schema;
use freshet_model::request::QueryRequest;

/// The vectors of `joint`, and those of its attributes whose names are among the strings of `body`, which is
/// the JSON of `request`. `None` if the request cannot do without the others.
pub(super) fn narrowed(joint: &Schema, request: &QueryRequest, body: &[u8]) -> Option<Schema> {
    let mut unnamed = BTreeSet::from_iter(joint.live_attributes().map(|(_, it)| it.name.as_str()));
    let mut rest = body;
    while let Some(start) = rest.iter().position(|byte| *byte == b'"') {
        let mut strings =
            serde_json::Deserializer::from_slice(&rest[start..]).into_iter::<String>();
        unnamed.remove(strings.next()?.ok()?.as_str());
        rest = &rest[start + strings.byte_offset()..];
    }
    let mut named = joint.clone();
    named.attributes.retain(|it| !unnamed.contains(it.name.as_str()));
    let empty = Schema { attributes: Vec::new(), vectors: Vec::new(), ..named.clone() };
    Some(empty.extended_to(&named)).filter(|narrowed| request.bind(narrowed).is_ok())
}
