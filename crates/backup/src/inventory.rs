//! What an archive holds of each namespace, as listings show it.

use std::collections::{BTreeMap, BTreeSet};

use freshet_bucket::{Bucket, Listed, is_partial_file, parse_upload_note};
use freshet_model::{Error, Name};
use freshet_storage::list::{list_all, list_where, pages};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::image::File;
use crate::layout::{self, CopyId, DATA};
use crate::pieces::{Pieces, checksum_bytes};
use crate::placeholder;

/// A listing is split at every so many namespaces, and so many of its parts are read at once.
const NAMES_PER_RANGE: usize = 500;
const CONCURRENT_RANGES: usize = 32;

pub(crate) type Inventory = BTreeMap<Name, Folder>;

/// The size of each key of one copy that is there.
pub(crate) type Sizes = BTreeMap<String, u64>;

/// What is in one namespace's folder. A stranger's objects are left out, and so are never deleted.
#[derive(Clone, Default)]
pub(crate) struct Folder {
    pub files: BTreeMap<File, BTreeMap<CopyId, Sizes>>,
    /// The keys of what interrupted uploads have left.
    pub unfinished: Vec<String>,
}

impl Folder {
    /// Lists that of `name`.
    pub async fn list(bucket: &Bucket, name: &Name) -> Result<Self, Error> {
        Self::list_without(bucket, name, &BTreeSet::new()).await
    }

    /// The same, but for the `doomed` keys.
    pub async fn list_without(
        bucket: &Bucket,
        name: &Name,
        doomed: &BTreeSet<String>,
    ) -> Result<Self, Error> {
        let mut inventory = Inventory::new();
        for listed in
            list_where(bucket, &layout::folder(name), |it| !doomed.contains(&it.key)).await?
        {
            add(&mut inventory, listed);
        }
        Ok(inventory.remove(name).unwrap_or_default())
    }

    /// The copies of `file` that have every piece. An image's size in `bytes` need not be known.
    pub fn whole_copies(&self, name: &Name, file: File, bytes: Option<u64>) -> Vec<CopyId> {
        let is_whole = |(copy, sizes): &(&CopyId, &Sizes)| match bytes {
            Some(bytes) => has_all(sizes, &layout::pieces(name, file, **copy, bytes)),
            None => sizes.values().all(|size| *size != placeholder::BYTES),
        };
        self.files.get(&file).into_iter().flatten().filter(is_whole).map(|(it, _)| *it).collect()
    }

    /// The copies to read `file` from. If none is whole it is any one, whose reading says what is wrong.
    pub fn sources(&self, name: &Name, file: File, bytes: Option<u64>) -> Vec<CopyId> {
        let whole = self.whole_copies(name, file, bytes);
        let any = self.files.get(&file).and_then(|copies| *copies.keys().next()?);
        let unlisted = layout::may_be_unlisted(name).then_some(None);
        if whole.is_empty() { [any].into_iter().chain(unlisted).collect() } else { whole }
    }
}

fn has_all(sizes: &Sizes, pieces: &Pieces) -> bool {
    let has = |(key, bytes): &(String, u64)| {
        sizes.get(key).is_some_and(|it| [*bytes, bytes + checksum_bytes(pieces)].contains(it))
    };
    sizes.len() == pieces.len() && pieces.iter().all(has)
}

fn add(inventory: &mut Inventory, Listed { key, bytes }: Listed) {
    if let Some((name, file, copy)) = layout::parse_key(&key) {
        let copies = inventory.entry(name).or_default().files.entry(file).or_default();
        copies.entry(copy).or_default().insert(key, bytes);
    } else if let Some((name, _)) = layout::parse_folder(&key).filter(|_| is_unfinished(&key)) {
        inventory.entry(name).or_default().unfinished.push(key);
    }
}

/// Lists every folder, but for the `doomed` keys. The `likely` names only serve to split that work.
pub(crate) async fn list(
    bucket: &Bucket,
    likely: impl Iterator<Item = &Name>,
    doomed: &BTreeSet<String>,
) -> Result<Inventory, Error> {
    let mut ranges = list_in_ranges(bucket, DATA, likely.map(layout::folder));
    let mut inventory = Inventory::new();
    while let Some(listed) = ranges.try_next().await? {
        for object in listed.into_iter().filter(|it| !doomed.contains(&it.key)) {
            add(&mut inventory, object);
        }
    }
    Ok(inventory)
}

/// Adds what an earlier build stored of `name`. Some stores show that only in a listing of that very folder.
pub(crate) async fn add_unlisted(
    inventory: &mut Inventory,
    bucket: &Bucket,
    name: &Name,
) -> Result<(), Error> {
    for listed in list_all(bucket, &layout::plain_folder(name)).await? {
        add(inventory, listed);
    }
    Ok(())
}

/// Lists all under `prefix`, in ranges side by side, which may overlap. The `likely` keys only serve to choose those.
pub(crate) fn list_in_ranges<'a, Keys: Iterator<Item = String>>(
    bucket: &'a Bucket,
    prefix: &'a str,
    likely: Keys,
) -> impl Stream<Item = Result<Vec<Listed>, Error>> + use<'a, Keys> {
    let cuts = BTreeSet::from_iter(likely.step_by(NAMES_PER_RANGE).skip(1)).into_iter().map(Some);
    let cuts = Vec::from_iter(cuts);
    let ranges = [None].into_iter().chain(cuts.clone()).zip(cuts.into_iter().chain([None]));
    let list = move |(after, until)| pages(bucket, prefix, after, until).try_concat();
    stream::iter(ranges).map(list).buffer_unordered(CONCURRENT_RANGES)
}

pub(crate) fn is_unfinished(key: &str) -> bool {
    is_partial_file(key) || parse_upload_note(key).is_some()
}
