//! The parameters of a listing. A cursor is the last name of the page before.

use freshet_model::request::excerpt;
use freshet_model::request::limits::MAX_PAGE_SIZE;
use freshet_model::{Error, Name, refuse};

use crate::json::count;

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
            "page_size" => match value.parse() {
                Ok(size) => request.limit = count("page_size", size, MAX_PAGE_SIZE)?,
                Err(_) => refuse!(
                    "`page_size` must be from 1 to {MAX_PAGE_SIZE}, not '{}'",
                    excerpt(&value)
                ),
            },
            // The SDKs add parameters of their own.
            _ => {}
        }
    }
    Ok(request)
}
