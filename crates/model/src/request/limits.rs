//! The bounds on a request. The first group is turbopuffer's; the second keeps the memory and time
//! that a request takes in proportion to what an honest one would.

/// The length of a string id.
pub const MAX_ID_BYTES: usize = 64;
/// The length of an attribute's name.
pub const MAX_ATTRIBUTE_NAME_BYTES: usize = 128;
/// Attributes in a namespace, beside the id and the vectors.
pub const MAX_ATTRIBUTES: usize = 1024;
/// Vector attributes in a namespace.
pub const MAX_VECTORS: usize = 8;
/// The length of a vector.
pub const MAX_DIMENSIONS: usize = 10_752;
/// A query's offset plus its limit.
pub const MAX_QUERY_ROWS: usize = 10_000;
/// Queries in a multi-query.
pub const MAX_SUBQUERIES: usize = 16;
/// Aggregates in a query.
pub const MAX_AGGREGATES: usize = 8;
/// Rows that one `patch_by_filter` touches.
pub const MAX_PATCH_BY_FILTER_ROWS: usize = 50_000;
/// Rows that one `delete_by_filter` touches.
pub const MAX_DELETE_BY_FILTER_ROWS: usize = 5_000_000;
/// The characters of a text to search for.
pub const MAX_QUERY_TEXT_CHARS: usize = 8192;
/// Names in a page of the listing.
pub const MAX_PAGE_SIZE: usize = 1000;

/// `And`, `Or` and `Not` inside one another.
pub const MAX_FILTER_DEPTH: usize = 32;
/// Comparisons and connectives in a filter, each of which may cost a pass over the namespace.
pub const MAX_FILTER_CLAUSES: usize = 16_384;
/// The parts of a score expression, counting a filter as one.
pub const MAX_SCORE_CLAUSES: usize = 256;
/// Phrases in a `ContainsNear`, whose cost doubles with each.
pub const MAX_NEAR_PHRASES: usize = 8;
/// The `within` of a `ContainsNear`: far less than the gap between two elements' positions.
pub const MAX_NEAR_WITHIN: u32 = 1_000_000;
/// The JSON text of a query request, or of one filter in a write.
pub const MAX_QUERY_BYTES: usize = 16 << 20;
/// The JSON text of one string: the 8 MiB that a value may hold, with every byte escaped.
pub const MAX_STRING_TEXT_BYTES: usize = 48 << 20;
/// Elements in an array: as many of the shortest strings as fit the 8 MiB that a value may hold.
pub const MAX_ARRAY_ELEMENTS: usize = 2 << 20;
/// Rows in one list of upserts, patches or deletes.
pub const MAX_WRITE_ROWS: usize = 2 << 20;
/// Values and array elements in one such list. Two bytes of JSON can become 32 in memory, so the
/// body's own limit is not enough. The elements of vectors do not count.
pub const MAX_WRITE_VALUES: usize = 16 << 20;
/// The JSON text of a `full_text_search` setting, which every head carries.
pub const MAX_FULL_TEXT_SEARCH_BYTES: usize = 1024;
/// Queries in one measurement of recall, each of which is an exact search.
pub const MAX_RECALL_SAMPLES: usize = 1000;
/// The rows of all the exact answers that one measurement of recall returns.
pub const MAX_GROUND_TRUTH_ROWS: usize = 100_000;

// An `AttributeId` has 16 bits and a `VectorId` has 8.
const _: () = assert!(MAX_ATTRIBUTES <= 1 << 16 && MAX_VECTORS <= 1 << 8);
// One query of a measurement of recall can always return its exact answer.
const _: () = assert!(MAX_QUERY_ROWS <= MAX_GROUND_TRUTH_ROWS);
