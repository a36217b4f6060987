//! Leaves out of a listing the keys that the client library cannot name. Freshet writes none of them.
//!
//! Consoles and copying tools mark a folder by an empty object whose key ends with a slash. The library
//! drops that slash, so a listing that resumed after such a key would find it again, for ever. A key
//! with two slashes in a row would make the library fail the whole page.

use object_store::path::Path;

/// `listing` without those of its `object` elements whose `key` element holds such a key.
pub(crate) fn leave_out(listing: &str, (object, key): (&str, &str)) -> String {
    let [(object_start, object_end), (key_start, key_end)] =
        [object, key].map(|name| (format!("<{name}>"), format!("</{name}>")));
    let is_foreign = |element: &str| {
        let escaped = element.split_once(&key_start)?.1.split_once(&key_end)?.0;
        let key = quick_xml::escape::unescape(escaped).ok()?;
        Some(!Path::parse(&key).is_ok_and(|path| path.as_ref() == key))
    };
    let pieces = listing.split_inclusive(&object_end);
    String::from_iter(pieces.map(|piece| match piece.rsplit_once(&object_start) {
        Some((before, element)) if is_foreign(element) == Some(true) => before,
        _ => piece,
    }))
}
