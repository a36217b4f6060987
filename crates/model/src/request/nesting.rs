//! One name has one meaning: a name that leads into a `json` attribute is a path of it, and nothing else.
//!
//! Otherwise a filter would test one value while its author meant another. No write makes such an *ambiguous* name.
//! Earlier releases allowed it, so a namespace or an export may have one. It is kept and returned, but never tested.

use super::excerpt;
use crate::{Error, ScalarType, Schema};

/// Why an ambiguous name cannot be used.
pub(super) const AMBIGUOUS: &str = "its nesting is ambiguous, since it names an attribute and also leads into a \
     json attribute: keep its values under another name, drop it, and declare the path";

/// The `json` attribute that `name` leads into without being a path of it.
fn shadowed<'a>(schema: &'a Schema, name: &str) -> Option<&'a str> {
    let wholes = name.match_indices('.').filter_map(|(dot, _)| {
        freshet_governor::spend(schema.attributes.len() as u64);
        schema.attribute(&name[..dot])
    });
    let mut wholes = wholes.map(|(_, it)| it).filter(|it| it.element == ScalarType::Json);
    let own = || Some(schema.attribute(name)?.1.as_path()?.0);
    wholes.find(|whole| own() != Some(&whole.name)).map(|whole| &*whole.name)
}

/// Whether `name` is in use, and also leads into a `json` attribute.
pub(super) fn is_ambiguous(schema: &Schema, name: &str) -> bool {
    name.contains('.') && is_in_use(schema, name) && shadowed(schema, name).is_some()
}

fn is_in_use(schema: &Schema, name: &str) -> bool {
    schema.attribute(name).is_some() || schema.vector_named(name).is_some()
}

/// Refuses a write that would make a name ambiguous, or that has one among those which are `patched`. It found the
/// schema `before`, which its declarations made `declared`, and its values then made `after`.
pub(super) fn check_nesting<'a>(
    [before, declared, after]: [&Schema; 3],
    patched: impl Iterator<Item = &'a str>,
) -> Result<(), Error> {
    for name in patched {
        if let Some(whole) = shadowed(after, name) {
            return Err(leads_into(name, whole));
        }
    }
    let sizes = |it: &Schema| (it.attributes.len(), it.vectors.len());
    if sizes(after) == sizes(before) && !before.unsettled {
        return Ok(());
    }
    for name in after.names_in_use() {
        let Some(whole) = shadowed(after, name) else { continue };
        // So an export that has both can be imported.
        let are_declared_together =
            is_ambiguous(declared, name) && [name, whole].iter().all(|it| !is_in_use(before, it));
        if !are_declared_together && !is_ambiguous(before, name) {
            return Err(leads_into(name, whole));
        }
    }
    Ok(())
}

fn leads_into(name: &str, whole: &str) -> Error {
    Error::Invalid(format!(
        "`{}` leads into the json attribute `{whole}`, so it cannot be an attribute beside that: write \
         `{whole}` whole, and declare its `paths`",
        excerpt(name)
    ))
}
