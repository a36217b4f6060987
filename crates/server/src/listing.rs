//! Lists the namespaces that a key may see. Neither the names nor the cursor tell of any other.

use freshet_api::ListRequest;
use freshet_model::{Error, Name, NamePage};
use freshet_ownership::Namespaces;
use freshet_storage::list::Wanted;

use crate::keys::Grant;

pub(crate) async fn list(
    namespaces: &Namespaces,
    grant: &Grant,
    request: &ListRequest,
) -> Result<NamePage, Error> {
    let after = request.after.as_deref();
    let is_passed =
        |prefix: &str| after.is_some_and(|after| after > prefix && !after.starts_with(prefix));
    let prefixes = Vec::from_iter(prefixes(grant, &request.prefix).filter(|it| !is_passed(it)));
    let wanted = Wanted { prefixes: &prefixes, filter: &|name| grant.covers(name) };
    namespaces.list(wanted, after, request.limit).await
}

/// How many namespaces the key may see, up to `limit`.
pub(crate) async fn count(
    namespaces: &Namespaces,
    grant: &Grant,
    limit: usize,
) -> Result<usize, Error> {
    let prefixes = Vec::from_iter(prefixes(grant, ""));
    namespaces
        .count(Wanted { prefixes: &prefixes, filter: &|name| grant.covers(name) }, limit)
        .await
}

/// The prefixes of the names that the key may see and that start with `wanted`, in order.
fn prefixes<'a>(grant: &'a Grant, wanted: &'a str) -> impl Iterator<Item = &'a str> {
    let narrowed = grant.prefixes.iter().filter_map(|allowed| narrower(allowed, wanted));
    narrowed.filter(|prefix| may_begin_a_name(prefix))
}

/// The store may refuse any other prefix, which would pass for an outage and be tried again and again.
fn may_begin_a_name(prefix: &str) -> bool {
    ["", ".", ".."].contains(&prefix) || Name::new(prefix).is_ok()
}

/// The prefix of the names that have both.
fn narrower<'a>(one: &'a str, other: &'a str) -> Option<&'a str> {
    let (short, long) = if one.len() <= other.len() { (one, other) } else { (other, one) };
    long.starts_with(short).then_some(long)
}
