//! The bounds on a request. The first group is turbopuffer's; the second keeps the memory and time
//! that a request takes in proportion to what an honest one would.

/// The length of a string id, which is also the most that a build from before `format-8` takes.
pub const MAX_SHORT_ID_BYTES: usize = 64;
/// The length of an attribute's name.
pub const MAX_ATTRIBUTE_NAME_BYTES: usize = 128;
/// Attributes in a namespace, beside the id and the vectors.
pub const MAX_ATTRIBUTES: usize = 1024;
/// The characters of one number. Parsers cap an exponent at about 65,536, and so misread a number
/// that has as many digits to make up for it. The longest exact `f64` has about 1,100.
pub const MAX_NUMBER_CHARS: usize = 10_000;
/// Vector attributes in a namespace.
pub const MAX_VECTORS: usize = 8;
/// Those of them that a model makes.
pub const MAX_EMBEDDED_VECTORS: usize = 4;
/// The length of a vector.
pub const MAX_DIMENSIONS: usize = 10_752;
/// A query's offset plus its limit.
pub const MAX_QUERY_ROWS: usize = 10_000;
/// Queries in a multi-query.
pub const MAX_SUBQUERIES: usize = 16;
/// Aggregates in a query.
pub const MAX_AGGREGATES: usize = 8;
/// The keys of a sort or a grouping, and the attributes of a `limit.per`.
pub const MAX_KEYS: usize = 8;
/// Entries in `compute_attributes`.
pub const MAX_COMPUTED: usize = 256;
/// The fragments of one highlight.
pub const MAX_FRAGMENTS: usize = 1024;
/// A value of the type `bytes`, decoded.
pub const MAX_BYTES_VALUE: usize = 8 << 20;
/// Rows that one `patch_by_filter` touches.
pub const MAX_PATCH_BY_FILTER_ROWS: usize = 50_000;
/// Rows that one `delete_by_filter` touches.
pub const MAX_DELETE_BY_FILTER_ROWS: usize = 5_000_000;
/// The entries of a sparse vector.
pub const MAX_SPARSE_ENTRIES: usize = 4096;
/// The characters of a text to search for.
pub const MAX_QUERY_TEXT_CHARS: usize = 8192;
/// The Greek words that end with a sigma in one token of such a text, as in a URL. Each doubles the
/// spellings that are looked up.
pub const MAX_FINAL_SIGMAS: usize = 6;
/// Names in a page of the listing.
pub const MAX_PAGE_SIZE: usize = 1000;
/// The same with `limit`. A bucket takes over a second to list, so only longer pages can be faster.
pub const MAX_LISTED_NAMES: usize = 20_000;

/// The length of a string id, which has room for a file's path.
pub const MAX_ID_BYTES: usize = 512;
/// The text of a `json` value. A path's array can take sixteen times that size.
pub const MAX_JSON_BYTES: usize = 1 << 20;
/// Its objects and arrays inside one another. Many clients' parsers stop at 64.
pub const MAX_JSON_DEPTH: usize = 32;
/// The text of an array of arrays of numbers, which may be a multi-vector: 20 bytes for each number of the largest of
/// `f16`. No reply has more, so whatever is read can be written.
pub const MAX_MATRIX_TEXT_BYTES: usize = 80 << 20;
/// The vectors of a query to a multi-vector, each of which is compared with every stored one.
pub const MAX_QUERY_VECTORS: usize = 256;
/// A key of a sparse vector. With the longest, one still fits the text of a `json` value.
pub const MAX_SPARSE_KEY_BYTES: usize = 128;
/// The declared paths of one `json` attribute.
pub const MAX_PATHS: usize = 64;
/// The `$select`s in a request, each of which may cost as much as an aggregate.
pub const MAX_SELECTS: usize = 32;
pub use crate::select::MAX_SELECTED_VALUES;
/// `And`, `Or`, `Not` and `$select` inside one another.
pub const MAX_FILTER_DEPTH: usize = 32;
/// Comparisons and connectives in a filter, each of which may cost a pass over the namespace.
pub const MAX_FILTER_CLAUSES: usize = 16_384;
/// The parts of a score expression, counting a filter as one.
pub const MAX_SCORE_CLAUSES: usize = 256;
/// The functions in one expression of an aggregate or a group, each of which is applied to every row.
pub const MAX_TERM_FUNCTIONS: usize = 32;
/// The attributes that a score expression reads, each of which takes eight bytes for every row.
pub const MAX_SCORED_ATTRIBUTES: usize = 8;
/// Highlights in a query, each of which may return a whole text again.
pub const MAX_HIGHLIGHTS: usize = 8;
/// Attributes that a namespace has ever had, since a dropped one keeps its place in the schema.
pub const MAX_ATTRIBUTES_EVER: usize = 4 * MAX_ATTRIBUTES;
/// The same for vectors.
pub const MAX_VECTORS_EVER: usize = 4 * MAX_VECTORS;
/// Of those, so that two writers who add and drop one name in turn cannot use them all up.
pub const MAX_VECTORS_OF_ONE_NAME: usize = MAX_VECTORS_EVER / 4;
/// Phrases in a `ContainsNear`.
pub const MAX_NEAR_PHRASES: usize = crate::text::MAX_OPERANDS;
/// The alternatives that may stand in the place of one of them.
pub const MAX_NEAR_ALTERNATIVES: usize = 16;
/// The tokens of all those phrases together, each of which has its positions read.
pub const MAX_NEAR_TOKENS: usize = 256;
/// Glob, regex and fuzzy filters in a request, each of which may take milliseconds to compile.
pub const MAX_PATTERNS: usize = 32;
/// The characters of a fuzzy filter's text. At worst, each is compared with every stored character.
pub const MAX_FUZZY_CHARS: usize = 256;
/// The `within` of a `ContainsNear`: far less than the gap between two elements' positions.
pub const MAX_NEAR_WITHIN: u32 = 1_000_000;
/// The JSON text of a query request, or of one filter in a write.
pub const MAX_QUERY_BYTES: usize = 16 << 20;
/// Parsed, bound and planned, each byte of a long filter comes to about this many.
pub const RESIDENT_PER_QUERY_BYTE: u64 = 32;
/// The JSON text of one string: the 8 MiB that a value may hold, with every byte escaped.
pub const MAX_STRING_TEXT_BYTES: usize = 48 << 20;
/// What Unicode's NFKC may add to one string. Any string can be given the `legal` tokenizer later,
/// which holds two copies of the result, and a few characters grow elevenfold.
pub const MAX_NORMALIZED_GROWTH_BYTES: usize = 8 << 20;
/// All the strings of one row, and the different words in them. An indexer cannot divide a row, each
/// word takes it about a hundred bytes, and any string can be made searchable later.
pub const MAX_ROW_TEXT_BYTES: usize = 64 << 20;
/// See [`MAX_ROW_TEXT_BYTES`].
pub const MAX_ROW_WORDS: usize = 2 << 20;
/// A token that a query gives for a `pre_tokenized_array`. Stored ones may be longer, but an index
/// keeps only enough of them to tell that they are, since its directory stays in memory.
pub const MAX_GIVEN_TOKEN_BYTES: usize = 1024;
/// Elements in an array: as many of the shortest strings as fit the 8 MiB that a value may hold.
pub const MAX_ARRAY_ELEMENTS: usize = 2 << 20;
/// Rows in one list of upserts, patches or deletes.
pub const MAX_WRITE_ROWS: usize = 2 << 20;
/// Values and array elements in one such list. Two bytes of JSON can become 32 in memory, so the
/// body's own limit is not enough. The elements of vectors do not count.
pub const MAX_WRITE_VALUES: usize = 16 << 20;
/// The JSON text of a `full_text_search` setting, which every head carries.
pub const MAX_FULL_TEXT_SEARCH_BYTES: usize = 1024;
/// The different texts that one write embeds for one vector. A model must finish them within the write's time.
pub const MAX_EMBEDDED_TEXTS: usize = 1024;
/// The rows that a model reranks for one request.
pub const MAX_RERANKED_ROWS: usize = 1000;
/// The groups among which `order_by` chooses, all of which are in memory at once.
pub const MAX_ORDERED_GROUPS: usize = 1_000_000;
/// The rows that one query's `limit.distinct` looks at, each with its vector.
pub const MAX_CANDIDATES: usize = MAX_QUERY_ROWS;
/// The offset plus the limit under it. Each candidate may be compared with so many rows.
pub const MAX_DISTINCT_ROWS: usize = 1000;
/// The fewest candidates by default.
pub const LEAST_CANDIDATES: usize = 100;
/// The rows, vectors and texts of one query's `like` and `unlike`.
pub const MAX_EXAMPLES: usize = 100;
/// The namespaces of one query across namespaces.
pub const MAX_QUERIED_NAMESPACES: usize = 1000;
/// Queries in one measurement of recall, each of which is an exact search.
pub const MAX_RECALL_SAMPLES: usize = 1000;
/// The rows of all the exact answers that one measurement of recall returns.
pub const MAX_GROUND_TRUTH_ROWS: usize = 100_000;

// An `AttributeId` has 16 bits and a `VectorId` has 8.
const _: () = assert!(MAX_ATTRIBUTES_EVER <= 1 << 16 && MAX_VECTORS_EVER <= 1 << 8);
// One query of a measurement of recall can always return its exact answer.
const _: () = assert!(MAX_QUERY_ROWS <= MAX_GROUND_TRUTH_ROWS);
