//! Making unfinished multipart uploads visible.
//!
//! Their parts hold data, but no listing of objects shows them. So before it sends any part, a store
//! saves an empty *upload note* beside the object, whose key holds the upload's id. Deleting the note
//! aborts the upload, which also stops a paused uploader from completing it.

const SEPARATOR: &str = ".upload-";

/// The key of the note for the upload `id` of the object at `key`.
pub(crate) fn key(key: &str, id: &str) -> String {
    let id: String = id.bytes().map(|byte| format!("{byte:02x}")).collect();
    format!("{key}{SEPARATOR}{id}")
}

/// If `key` is an upload note's, the key of the object and the id of its upload.
pub fn parse_upload_note(key: &str) -> Option<(&str, String)> {
    let (object, digits) = key.rsplit_once(SEPARATOR)?;
    let byte = |start| u8::from_str_radix(digits.get(start..start + 2)?, 16).ok();
    let id: Vec<u8> = (0..digits.len()).step_by(2).map(byte).collect::<Option<_>>()?;
    Some((object, String::from_utf8(id).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_notes_own_key_parses() {
        assert_eq!(parse_upload_note(&key("a/b", "x/+y")), Some(("a/b", "x/+y".into())));
        assert_eq!(parse_upload_note("namespaces/a.upload-00/segments/1-00"), None);
    }
}
