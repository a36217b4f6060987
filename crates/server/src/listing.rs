//! Lists the namespaces that a key may see. Neither the names nor the cursor tell of any other.

use freshet_api::ListRequest;
use freshet_model::{Error, Name, NamePage};
use freshet_ownership::Namespaces;

use crate::keys::Grant;

pub(crate) async fn list(
    namespaces: &Namespaces,
    grant: &Grant,
    request: &ListRequest,
) -> Result<NamePage, Error> {
    let after = request.after.as_deref();
    let mut names = Vec::new();
    for allowed in &grant.prefixes {
        let Some(prefix) = narrower(allowed, &request.prefix) else { continue };
        // The store may refuse such a prefix, which would pass for an outage and be tried again and again.
        if !may_begin_a_name(prefix) {
            continue;
        }
        if after.is_some_and(|after| after > prefix && !after.starts_with(prefix)) {
            continue;
        }
        // Once the page is full, one more name is enough to know that there is a next page.
        let room = request.limit - names.len();
        let page = namespaces.list(prefix, after, room.max(1)).await?;
        if room == 0 && !page.names.is_empty() {
            return Ok(NamePage { names, more: true });
        }
        names.extend(page.names);
        if page.more {
            return Ok(NamePage { names, more: true });
        }
    }
    Ok(NamePage { names, more: false })
}

fn may_begin_a_name(prefix: &str) -> bool {
    ["", ".", ".."].contains(&prefix) || Name::new(prefix).is_ok()
}

/// The prefix of the names that have both.
fn narrower<'a>(one: &'a str, other: &'a str) -> Option<&'a str> {
    let (short, long) = if one.len() <= other.len() { (one, other) } else { (other, one) };
    long.starts_with(short).then_some(long)
}
