//! Where things are in an archive.
//!
//! Each namespace has a folder of its own and shares nothing with another, so it can be erased alone.
//!
//! A deletion may land at any later time, so no key is used twice. Each upload of a file makes a *copy* of it, with a
//! random id in its keys. A large copy is stored in *pieces*, so that each is one conditional PUT.

use freshet_model::Name;

use crate::image::File;
use crate::pieces::Pieces;

pub(crate) const CATALOGS: &str = "catalogs/";
pub(crate) const DATA: &str = "data/";
pub(crate) const READERS: &str = "readers/";
pub(crate) const REMOVALS: &str = "removals/";

/// The last piece also has what is left over, so no piece is tiny. This is part of the stored format.
const PIECE_BYTES: u64 = 4 << 20;

/// In a folder's name, stands before a letter that is a capital in the namespace's, since some file systems
/// ignore case. It also follows an ending that some store would drop or hide.
const ESCAPE: char = '~';
/// Begins the folder of a name with no small letter, for which one escape for each would be too long.
const ALL_CAPITALS: &str = "~~";
const MAX_FILE_NAME_BYTES: usize = 255;

/// Tells one upload of a file from another. Earlier builds stored a file whole, and with none.
pub(crate) type CopyId = Option<u64>;

/// Each tenant has a folder of its own, since one part of a key has no room for an id beside every spelling.
fn parent_folder(name: &Name) -> String {
    name.tenant().map_or(DATA.into(), |id| format!("{DATA}@{id}/"))
}

/// A namespace's folder as earlier builds spelled it. That is [`folder`] for all but a few names.
pub(crate) fn plain_folder(name: &Name) -> String {
    let mut folder = parent_folder(name);
    for letter in name.plain().as_str().chars() {
        folder.extend(letter.is_ascii_uppercase().then_some(ESCAPE));
        folder.push(letter.to_ascii_lowercase());
    }
    // Azure drops a final dot.
    folder.extend(folder.ends_with('.').then_some(ESCAPE));
    folder + "/"
}

pub(crate) fn folder(name: &Name) -> String {
    let (parent, plain) = (parent_folder(name), plain_folder(name));
    let spelling = &plain[parent.len()..plain.len() - 1];
    if spelling.len() > MAX_FILE_NAME_BYTES {
        let end = if spelling.ends_with(ESCAPE) { "~" } else { "" };
        format!("{parent}{ALL_CAPITALS}{}{end}/", name.plain().as_str().to_ascii_lowercase())
    } else if spelling.ends_with(".versions") || spelling == ".uploads" {
        // SeaweedFS lists nothing in such a folder.
        format!("{parent}{spelling}{ESCAPE}/")
    } else {
        plain
    }
}

/// Whether a listing may miss what earlier builds stored of this namespace.
pub(crate) fn may_be_unlisted(name: &Name) -> bool {
    folder(name).len() > plain_folder(name).len()
}

/// The namespace in whose folder `key` lies, and the rest of the key.
pub(crate) fn parse_folder(key: &str) -> Option<(Name, &str)> {
    let (mut tenant, mut within) = (None, key.strip_prefix(DATA)?);
    if let Some((id, rest)) = within.strip_prefix('@').and_then(|it| it.split_once('/')) {
        (tenant, within) = (Some(id.parse().ok()?), rest);
    }
    let spelling = within.split_once('/')?.0;
    let mut parts = spelling.split(ESCAPE);
    let mut name = String::from(parts.next()?);
    for mut letters in parts.map(str::chars) {
        name.extend(letters.next().map(|first| first.to_ascii_uppercase()));
        name.extend(letters);
    }
    if spelling.starts_with(ALL_CAPITALS) {
        name.make_ascii_uppercase();
    }
    let name = Name::within(tenant, &name).ok()?;
    let rest = key.strip_prefix(&folder(&name)).or(key.strip_prefix(&plain_folder(&name)))?;
    Some((name, rest))
}

pub(crate) fn key(name: &Name, file: File, copy: CopyId, piece: u64) -> String {
    match (copy, piece) {
        (None, _) => format!("{}{file}", plain_folder(name)),
        (Some(copy), 0) => format!("{}{file}.{copy:016x}", folder(name)),
        (Some(copy), _) => format!("{}{file}.{copy:016x}.{piece}", folder(name)),
    }
}

/// What `key` is a piece of. `None` unless it is spelled just as we write it.
pub(crate) fn parse_key(text: &str) -> Option<(Name, File, CopyId)> {
    let (name, rest) = parse_folder(text)?;
    let mut parts = rest.split('.');
    let file = File::parse(parts.next()?)?;
    let copy = parts.next().map(|it| u64::from_str_radix(it, 16)).transpose().ok()?;
    let piece = parts.next().map_or(Ok(0), str::parse).ok()?;
    (key(&name, file, copy, piece) == text).then_some((name, file, copy))
}

/// Those of a copy of a file of so many `bytes`.
pub(crate) fn pieces(name: &Name, file: File, copy: CopyId, bytes: u64) -> Pieces {
    // No catalog has the size of an image.
    let is_whole = copy.is_none() || matches!(file, File::Image(_));
    let last = if is_whole { 0 } else { (bytes / PIECE_BYTES).saturating_sub(1) };
    let size = |piece| if piece == last { bytes - last * PIECE_BYTES } else { PIECE_BYTES };
    (0..=last).map(|piece| (key(name, file, copy, piece), size(piece))).collect()
}

pub(crate) fn catalog_key(time: i64) -> String {
    format!("{CATALOGS}{time:015}")
}

pub(crate) fn parse_catalog_key(key: &str) -> Option<i64> {
    key.strip_prefix(CATALOGS)?.parse().ok().filter(|time| catalog_key(*time) == key)
}

#[cfg(test)]
mod tests {
    use freshet_format::ObjectId;

    use super::*;

    #[test]
    fn names_that_differ_only_in_case_or_a_final_dot_have_folders_of_their_own() {
        let names = ["ab", "Ab", "aB", "AB", "ab.", "aB.."].map(|it| Name::new(it).unwrap());
        for name in names {
            let key = key(&name, File::Image(ObjectId(7)), None, 0);
            assert!(key == key.to_lowercase() && !key.contains("./"), "{key}");
            let (parsed, file) = parse_folder(&key).unwrap();
            assert_eq!((parsed, File::parse(file)), (name, Some(File::Image(ObjectId(7)))));
        }
        assert_eq!(parse_folder("data/Ab/x"), None);
        assert_eq!(File::parse("image-7"), None);
    }

    #[test]
    fn every_name_has_a_folder_that_every_store_takes_and_lists() {
        let (most, file) = ("A".repeat(127), File::Segment(ObjectId(7)));
        let long = ["A", "a", ".", "1"].map(|last| format!("{most}{last}"));
        let names = long.iter().map(String::as_str).chain(["docs.versions", ".uploads"]);
        let tenants = [None, Some(freshet_model::TenantId::new(1))];
        for name in names.flat_map(|name| tenants.map(|it| Name::within(it, name).unwrap())) {
            for (key, _) in pieces(&name, file, Some(3), 3 * PIECE_BYTES + 1) {
                assert!(key.split('/').all(|part| part.len() <= 255), "{key}");
                assert!(![".versions/", "/.uploads/", "./"].iter().any(|it| key.contains(it)));
                assert_eq!(parse_key(&key), Some((name.clone(), file, Some(3))));
            }
        }
    }
}
