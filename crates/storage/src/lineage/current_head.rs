//! Reading a head that can be believed.
//!
//! A missing head looks like a name that was never used, and an old one like the latest. Whoever
//! claimed either would answer wrongly, and would then collect the newer objects as orphans. So the
//! head is held against its [floor](crate::lineage::floor). Where there is neither, only a listing can tell.
//! That is slow, so the first claim also leaves a tiny object, which says that one is worth making.

use freshet_bucket::{Bucket, Precondition};
use freshet_format::DecodeError;
use freshet_format::envelope::{self, Stored};
use freshet_model::{Error, Name};
use serde::{Deserialize, Serialize};

use crate::errors::{damaged, missing, read_twice_if_damaged, unreachable, unreadable};
use crate::head::{Aspect, Head, SavedHead};
use crate::lineage::floor::Floor;
use crate::paths::{self, Part};

/// Heads, floors and the notes of names all begin with this.
const MAGIC_START: &[u8] = b"FR";

/// Only its existence counts. But its key ends in a user's name, from which a restore may guess the type
/// of a web page, and only an envelope is then taken for an object.
#[derive(Serialize, Deserialize)]
struct UsedName {}

impl Stored for UsedName {
    const MAGIC: [u8; 4] = *b"FRUN";
}

/// What is found where a name is noted to be in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NameNote {
    /// The name was never claimed, or the note is lost.
    Absent,
    /// It still shows that the name was claimed.
    Corrupt,
    /// It is as it was written.
    Sound,
}

/// The head, or `None` if there is no floor either. One that is lost or old is damage.
/// Its `stored` and `ahead_of_floor` say how it compares with the floor.
pub async fn read_current_head(bucket: &Bucket, name: &Name) -> Result<Option<SavedHead>, Error> {
    let (found, floor) =
        futures::try_join!(SavedHead::read(bucket, name), read_floor(bucket, name))?;
    let is_current = |saved: &SavedHead| floor.is_none_or(|floor| reaches(&saved.head, floor));
    let mut saved = match found {
        Some(saved) if is_current(&saved) => saved,
        None if floor.is_none() => return Ok(None),
        // It may have been saved since it was read. By now it must be there.
        _ => SavedHead::read(bucket, name).await?.ok_or_else(|| missing(&paths::head(name)))?,
    };
    if floor.is_some_and(|floor| floor.revision == Floor::HIGHEST.revision) {
        let reason = "a node has found a head here that rules out one of the namespace's objects";
        return Err(damaged(&paths::head(name), reason));
    }
    if !is_current(&saved) {
        return Err(damaged(&paths::head(name), "it is not the latest head that was saved"));
    }
    // The floor may have been read before it was raised. By now it must have been.
    let is_out_of_reach =
        |floor: Option<Floor>| floor.is_some_and(|it| has_outrun(&saved.head, it));
    if floor.is_some_and(|floor| has_other_history(&saved.head, floor))
        || is_out_of_reach(floor) && is_out_of_reach(read_floor(bucket, name).await?)
    {
        let reason = format!("either it or {} is from another cluster", paths::floor(name));
        return Err(damaged(&paths::head(name), reason));
    }
    saved.head.stored = floor.filter(|floor| *floor != Floor::LOWEST).map(|floor| floor.applied);
    saved.head.ahead_of_floor = find_lead(&saved.head, floor);
    Ok(Some(saved))
}

/// What an older head that `floor` accepts might undo. No floor can speak of a head without a name.
fn find_lead(head: &Head, floor: Option<Floor>) -> Option<Aspect> {
    match floor {
        _ if head.name.is_none() => None,
        Some(floor) if floor.revision == head.revision => None,
        Some(floor) if floor.replacements == Some(head.replacements()) => Some(Aspect::Settings),
        // Its first entry has created it, which any older head's log would do too.
        Some(floor) if floor.is_new && head.replacements() == 1 && !head.log_ends.is_empty() => {
            Some(Aspect::Settings)
        }
        _ => Some(Aspect::Contents),
    }
}

/// Notes that the name is in use. Call it before its first floor can be written.
pub async fn note_used(bucket: &Bucket, name: &Name) -> Result<(), Error> {
    bucket.put(&paths::used_name(name), envelope::encode(&UsedName {})).await.map_err(unreachable)
}

/// The same in one request, which succeeds only if there was no note. False if there was, or if that is unknown.
pub async fn note_first_use(bucket: &Bucket, name: &Name) -> bool {
    let (key, note) = (paths::used_name(name), envelope::encode(&UsedName {}));
    bucket.put_once(&key, note, Precondition::Absent).await.is_ok()
}

/// The size of every such note.
pub(crate) fn name_note_bytes() -> u64 {
    envelope::encode(&UsedName {}).len() as u64
}

/// Whether all that has this name is a stranger's, such as a `.DS_Store` among the heads. If it were a
/// namespace, with every such object damaged beyond recognition, it would have no rows either.
pub async fn is_foreign(bucket: &Bucket, name: &Name) -> Result<bool, Error> {
    for key in [paths::head(name), paths::floor(name), paths::used_name(name)] {
        let start = bucket.get_range(&key, 0..MAGIC_START.len() as u64).await;
        if start.map_err(unreachable)?.is_some_and(|start| start == MAGIC_START) {
            return Ok(false);
        }
    }
    Ok(!has_any_part(bucket, name).await?)
}

/// Whether the name was noted, and so whether a missing head is suspect.
pub async fn read_name_note(bucket: &Bucket, name: &Name) -> Result<NameNote, Error> {
    Ok(match bucket.get(&paths::used_name(name)).await.map_err(unreachable)? {
        None => NameNote::Absent,
        Some(object) => match envelope::decode::<UsedName>(&object.body) {
            Err(DecodeError::Damaged(_)) => NameNote::Corrupt,
            Ok(_) | Err(DecodeError::Unsupported(_)) => NameNote::Sound,
        },
    })
}

/// Fails if that note is missing or corrupt.
pub(crate) async fn check_used(bucket: &Bucket, name: &Name) -> Result<(), Error> {
    let key = paths::used_name(name);
    let object = bucket.get(&key).await.map_err(unreachable)?.ok_or_else(|| missing(&key))?;
    envelope::decode::<UsedName>(&object.body).map(drop).map_err(|error| unreadable(&key, error))
}

/// For a name that was found to have neither a head nor a floor: `None` if a listing shows that it has
/// no other object of ours either. A head is saved before all those, and is never deleted.
pub async fn look_for_head(bucket: &Bucket, name: &Name) -> Result<Option<SavedHead>, Error> {
    if !has_any_part(bucket, name).await? {
        return Ok(None);
    }
    read_current_head(bucket, name).await?.map(Some).ok_or_else(|| missing(&paths::head(name)))
}

/// Whether anything under the namespace's prefix is ours. Among very many strays, it assumes so.
async fn has_any_part(bucket: &Bucket, name: &Name) -> Result<bool, Error> {
    const MAX_STRAYS: usize = 1000;
    let listed = bucket.list(&paths::prefix(name), None, MAX_STRAYS).await.map_err(unreachable)?;
    let is_ours = |key| Part::parse_with_uploads(name, key).is_some();
    Ok(listed.len() == MAX_STRAYS || listed.iter().any(|it| is_ours(&it.key)))
}

/// Only a build that names its heads writes floors, so a head without a name is older than any that
/// an owner wrote.
fn reaches(head: &Head, floor: Floor) -> bool {
    (head.name.is_some() || floor == Floor::LOWEST)
        && head.revision >= floor.revision
        && floor.applied <= head.epoch.next().start()
}

/// A restored copy of the cluster has the same origin, but claims of its own.
fn has_other_history(head: &Head, floor: Floor) -> bool {
    let claims = floor.claim.zip(head.claims.stamp_at(floor.revision));
    floor.origin.is_some_and(|origin| head.origin != Some(origin))
        || claims.is_some_and(|(floors, heads)| floors != heads)
        || head.claims.rule_out(floor.applied)
}

/// Whether the floor is from before all the claims that the head remembers, although the head says that
/// it was raised since. Nothing then shows that the two belong together.
fn has_outrun(head: &Head, floor: Floor) -> bool {
    floor.claim.is_some()
        && head.claims.stamp_at(floor.revision).is_none()
        && head.floor_revision > Some(floor.revision)
}

/// A floor holds no data, so a damaged one fails nothing, and the next owner replaces it. It still shows
/// that there has been a head.
async fn read_floor(bucket: &Bucket, name: &Name) -> Result<Option<Floor>, Error> {
    match read_twice_if_damaged(|| Floor::read(bucket, name)).await {
        Err(error @ Error::Damaged(_)) => {
            tracing::warn!(namespace = %name, %error, "going on without the floor");
            Ok(Some(Floor::LOWEST))
        }
        floor => floor,
    }
}
