//! The parameters of a listing, and its reply. A cursor is the last name of the page before.

use freshet_model::request::limits::{MAX_LISTED_NAMES, MAX_PAGE_SIZE};
use freshet_model::request::{excerpt, format_datetime, parse_datetime};
use freshet_model::{Error, Name, NamePage, Overview, TenantId, refuse};
use serde_json::{Value, json};

use crate::json::count;
use crate::purge::time_or_null;

pub const DEFAULT_PAGE_SIZE: usize = 100;

/// The parameters of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListRequest {
    /// Only names that start with this. It is any text, and need not be the start of a valid name.
    pub prefix: String,
    /// Only names after this one.
    pub after: Option<String>,
    /// At most this many.
    pub limit: usize,
}

/// Parses a listing's query string, still percent-encoded and without its `?`.
pub fn parse_list(query_string: &str) -> Result<ListRequest, Error> {
    let mut request = ListRequest { prefix: String::new(), after: None, limit: DEFAULT_PAGE_SIZE };
    for (name, value) in form_urlencoded::parse(query_string.as_bytes()) {
        match &*name {
            "prefix" => request.prefix = value.into(),
            "cursor" if value.is_empty() => request.after = None,
            "cursor" if Name::new(&value).is_ok() => request.after = Some(value.into()),
            "cursor" => refuse!("`cursor` must be the `next_cursor` of an earlier page"),
            "page_size" => request.limit = size("page_size", &value, MAX_PAGE_SIZE)?,
            "limit" => request.limit = size("limit", &value, MAX_LISTED_NAMES)?,
            // The SDKs add parameters of their own.
            _ => {}
        }
    }
    Ok(request)
}

fn size(name: &str, value: &str, most: usize) -> Result<usize, Error> {
    match value.parse() {
        Ok(size) => count(name, size, most),
        Err(_) => refuse!("`{name}` must be from 1 to {most}, not '{}'", excerpt(value)),
    }
}

/// What a listing says besides names. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Include {
    /// Nothing.
    Nothing,
    /// Sizes and properties.
    Usage,
    /// Also the names of deleted namespaces.
    Deleted,
}

/// Finds that in the same query string.
pub fn parse_include(query_string: &str) -> Result<Include, Error> {
    let mut include = Include::Nothing;
    for (_, value) in form_urlencoded::parse(query_string.as_bytes()).filter(|it| it.0 == "include")
    {
        for word in value.split(',') {
            include = include.max(match word {
                "usage" => Include::Usage,
                "deleted" => Include::Deleted,
                "holds" => Include::Nothing,
                _ => refuse!(
                    "`include` must be `usage`, `deleted` or `holds`, not '{}'",
                    excerpt(word)
                ),
            });
        }
    }
    Ok(include)
}

/// Whether the same query string asks for legal holds among the changed namespaces.
pub fn includes_holds(query_string: &str) -> bool {
    form_urlencoded::parse(query_string.as_bytes())
        .any(|(name, value)| name == "include" && value.split(',').any(|it| it == "holds"))
}

/// Finds `changed_since` in the same query string.
pub fn parse_changed_since(query_string: &str) -> Result<Option<i64>, Error> {
    let given =
        form_urlencoded::parse(query_string.as_bytes()).filter(|it| it.0 == "changed_since");
    let Some((_, value)) = given.last() else { return Ok(None) };
    // The `+` of an offset is a space, unless it was escaped.
    match parse_datetime(&value).or_else(|| parse_datetime(&value.replace(' ', "+"))) {
        None => refuse!(
            "`changed_since` must be a time such as 2027-01-08T09:30:00Z, not '{}'",
            excerpt(&value)
        ),
        time => Ok(time),
    }
}

/// The reply to a listing.
pub fn render_list(page: &NamePage) -> Vec<u8> {
    render_changed(page, None)
}

/// The same, with the `changed_since` of the next poll if there is one.
pub fn render_changed(page: &NamePage, next_since: Option<i64>) -> Vec<u8> {
    render(page, page.names.iter().map(|name| json!({"id": name})).collect(), next_since)
}

/// The same with an overview of each name, or the error of its head.
pub fn render_overviews(
    page: &NamePage,
    overviews: &[Result<Overview, Error>],
    next_since: Option<i64>,
) -> Vec<u8> {
    let entry = |(name, overview): (&Name, &Result<Overview, Error>)| match overview {
        Ok(overview) => describe(name, overview),
        Err(error) => json!({"id": name, "error": TenantId::remove_all_from(&error.to_string())}),
    };
    render(page, page.names.iter().zip(overviews).map(entry).collect(), next_since)
}

fn describe(name: &Name, overview: &Overview) -> Value {
    let mut entry = if overview.is_deleted {
        let [deleted_at, purged_at] = [overview.deleted_at, overview.purged_at].map(time_or_null);
        json!({"id": name, "deleted": true, "deleted_at": deleted_at, "purged_at": purged_at})
    } else {
        json!({
            "id": name,
            "approx_row_count": overview.rows,
            "approx_logical_bytes": overview.logical_bytes,
            "stored_bytes": overview.stored_bytes,
            "updated_at": time_or_null(overview.updated_at),
            "read_only": overview.properties.read_only,
        })
    };
    if let Some(branching) = &overview.properties.branching {
        entry["branching"] = json!(branching);
    }
    entry
}

fn render(page: &NamePage, entries: Value, next_since: Option<i64>) -> Vec<u8> {
    let next = next_since.map(|it| ("next_changed_since", json!(format_datetime(it).to_string())));
    let cursor = page.names.last().filter(|_| page.more).map(|it| ("next_cursor", json!(it)));
    Value::from_iter([("namespaces", entries)].into_iter().chain(cursor).chain(next))
        .to_string()
        .into_bytes()
}
