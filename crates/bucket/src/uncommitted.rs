//! Makes Azure's listings show the blobs that have only uncommitted blocks.
//!
//! Azure takes the parts of an upload even after it was aborted, and keeps them for a week. If their
//! sender then dies, no upload note leads to them. Listed as an empty object, they are an orphan like any
//! other, and deleting that discards them. The client library cannot ask for such a listing, or read one.

use object_store::client::HttpRequest;

/// What the library requires of every blob, and Azure leaves out for those. Nothing uses the values.
const REQUIRED: [(&str, &str); 3] = [
    ("Last-Modified", "Thu, 01 Jan 1970 00:00:00 GMT"),
    ("Content-Length", "0"),
    ("Content-Type", "application/octet-stream"),
];

/// Changes a request for a listing, which must then be signed again.
pub(crate) fn ask_for(request: &mut HttpRequest) -> Result<(), http::uri::InvalidUri> {
    *request.uri_mut() = format!("{}&include=uncommittedblobs", request.uri()).parse()?;
    Ok(())
}

/// Gives every blob of a listing the properties that it lacks.
pub(crate) fn complete(listing: &str) -> String {
    let mut completed = String::with_capacity(listing.len());
    for blob in listing.split_inclusive("</Properties>") {
        let Some(open) = blob.strip_suffix("</Properties>") else { return completed + blob };
        completed += open;
        for (name, value) in REQUIRED {
            if !open.contains(&format!("<{name}")) {
                completed += &format!("<{name}>{value}</{name}>");
            }
        }
        completed += "</Properties>";
    }
    completed
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Azurite gives such a blob every property, so this follows Azure's documents.
    #[test]
    fn only_a_blob_that_lacks_properties_gets_them() {
        let blob = |inner: &str| format!("<Blob><Properties>{inner}</Properties></Blob>");
        let whole = blob(
            "<Last-Modified>a</Last-Modified><Content-Length>7</Content-Length><Content-Type />",
        );
        let bare = blob("<Content-Length>0</Content-Length>");
        assert_eq!(complete(&whole), whole);
        let completed = complete(&format!("{whole}{bare}"));
        let added = completed.strip_prefix(&whole).unwrap();
        assert!(REQUIRED.iter().all(|(name, _)| added.matches(&format!("<{name}>")).count() == 1));
    }
}
