//! Checking what the bucket holds of a namespace. It only reads, so it claims and disturbs nothing.
//!
//! An owner may publish and collect meanwhile. So an object that cannot be read counts as damage
//! only if a head read *afterwards* still needs it, and its contents have not been replaced since.
//! Otherwise the check goes on with that head.
//! Objects are immutable, and none that was found sound is read twice.

mod log;
pub mod scrub;
mod segment;

use std::collections::{BTreeMap, BTreeSet};

use freshet_bucket::{Bucket, Listed, parse_upload_note};
use freshet_cluster::Incarnation;
use freshet_host::Host;
use freshet_model::{Error, Name};
use futures::{StreamExt, TryStreamExt, stream};

use crate::errors::{missing, not_found, read_twice_if_damaged, unavailable, unreachable};
use crate::head::checkpoint::read_checkpoint;
use crate::head::{Head, ReceiptsInfo, SavedHead};
use crate::lineage::current_head::{check_used, is_foreign, look_for_head, read_current_head};
use crate::lineage::floor::Floor;
use crate::lineage::newer_objects::{find_newer, parse_listing, rules_out};
use crate::list::{CONCURRENT_READS, list_all, live_keys};
use crate::log::{Room, SEAL_BYTES, Slots};
use crate::paths::{self, FLOORS, HEADS, NAMESPACES, Part};
use crate::position::Position;
use crate::receipts::read_receipts;

/// Each round reads only what is new, so a second or third is nearly always the last.
const MAX_ROUNDS: usize = 32;

/// Each takes a round trip to find. Any further ones are named once these have been moved.
const MAX_RULED_OUT: usize = 256;

/// What was found of one namespace.
#[derive(Clone, Debug, Default)]
pub struct Verification {
    /// False if the namespace was deleted, and not written since.
    pub exists: bool,
    /// Who the head names.
    pub owner: Option<Incarnation>,
    /// How many segments the head names.
    pub segments: usize,
    /// How many committed entries follow them in the log.
    pub entries: usize,
    /// How many objects of receipts the head names.
    pub receipt_objects: usize,
    /// The size of all those.
    pub bytes: u64,
    /// Each needed object that is missing or corrupt, with the reason.
    pub damage: Vec<String>,
    /// The same for those that fail no request, but without which a further loss could go unnoticed,
    /// or could not be repaired.
    pub lost_safeguards: Vec<String>,
    /// The same for those that are kept only for undoing. Only a request that needs that part of the past fails.
    pub lost_history: Vec<String>,
    /// The same for the digests by which old resends are recognised, each with the time when it would have ended.
    /// Until then, a change that would have to be looked for there is refused.
    pub lost_digests: Vec<(String, i64)>,
    /// Its [live keys](live_keys), if it has lost all, so that a listing may leave it out.
    pub lost_live_keys: Vec<String>,
    /// What no head can need again, and so awaits collection.
    pub orphans: Vec<Listed>,
    /// What an owner may yet commit or publish.
    pub unfinished: Vec<Listed>,
    /// What lies under the namespace's prefix but is not ours.
    pub foreign: Vec<Listed>,
}

/// Checks namespaces in a bucket.
pub struct Verifier<'a> {
    /// Time and threads.
    pub host: &'a Host,
    /// Only read from.
    pub bucket: &'a Bucket,
    /// Told of the bytes of segments checked so far, and of all that are to be.
    pub progress: &'a dyn Fn(u64, u64),
}

/// One pass over what one head needs.
struct Round<'a> {
    verifier: &'a Verifier<'a>,
    name: &'a Name,
    head: &'a Head,
    /// Listed after the head was read.
    sizes: BTreeMap<Part, u64>,
    /// What the head needs, and was read without fault.
    sound: BTreeSet<Part>,
    faults: BTreeMap<Part, String>,
    /// Those of the faults for which a node refuses the head, whether or not it needs their objects.
    ruled_out: BTreeSet<Part>,
    /// The entries that have lost one of their two keys, and how.
    single_copies: BTreeMap<Position, String>,
}

impl Verifier<'_> {
    /// Every name that has any object of ours, those of deleted namespaces included. Its head may be the
    /// very thing that is lost.
    pub async fn names(&self) -> Result<Vec<Name>, Error> {
        let objects = list_all(self.bucket, NAMESPACES).await?;
        let owner_of = |Listed { key, .. }: &Listed| {
            paths::namespace_of(key).filter(|name| Part::parse_with_uploads(name, key).is_some())
        };
        let mut names = BTreeSet::from_iter(objects.iter().filter_map(owner_of));
        let mut without_parts = BTreeSet::new();
        for folder in [HEADS, FLOORS] {
            let name = |object: &Listed| Name::new(object.key.strip_prefix(folder)?).ok();
            let listed = list_all(self.bucket, folder).await?;
            without_parts.extend(listed.iter().filter_map(name).filter(|it| !names.contains(it)));
        }
        let judge = |name| async { Ok::<_, Error>((is_foreign(self.bucket, &name).await?, name)) };
        let mut judged = stream::iter(without_parts).map(judge).buffered(CONCURRENT_READS);
        while let Some((is_foreign, name)) = judged.try_next().await? {
            names.extend((!is_foreign).then_some(name));
        }
        Ok(Vec::from_iter(names))
    }

    /// Each namespace whose segments a legal hold has borrowed, with that hold. Only the borrower's head is
    /// asked, since the lender's may be what is lost.
    pub async fn loans(&self) -> Result<BTreeSet<(Name, Name)>, Error> {
        let read = |Listed { key, .. }| async move {
            let Ok(name) = Name::new(&key[HEADS.len()..]) else { return Ok(Vec::new()) };
            let head = match SavedHead::read(self.bucket, &name).await {
                Ok(Some(saved)) => saved.head,
                Ok(None) | Err(Error::Damaged(_)) => return Ok(Vec::new()),
                Err(error) => return Err(error),
            };
            let kept = head.restore_points.all().iter().flat_map(|it| &it.past.contents.segments);
            let lenders = kept.chain(head.segments()).filter_map(|info| info.lender.clone());
            Ok(lenders.map(|lender| (lender, name.clone())).collect())
        };
        let heads = stream::iter(list_all(self.bucket, HEADS).await?);
        let loans = heads.map(read).buffered(CONCURRENT_READS).try_concat().await?;
        Ok(BTreeSet::from_iter(loans))
    }

    /// Reads all that the namespace needs. An error means that nothing can be said of it.
    pub async fn verify(&self, name: &Name) -> Result<Verification, Error> {
        let mut found = match self.follow_head(name).await {
            Err(Error::Damaged(reason)) => {
                Verification { damage: vec![reason], ..Verification::default() }
            }
            other => other?,
        };
        match read_twice_if_damaged(|| Floor::read(self.bucket, name)).await {
            Err(Error::Damaged(reason)) => found.damage.push(reason),
            other => drop(other?),
        }
        Ok(found)
    }

    async fn follow_head(&self, name: &Name) -> Result<Verification, Error> {
        let (mut head, mut known_sound) = (self.read_head(name).await?, BTreeSet::new());
        for _ in 0..MAX_ROUNDS {
            let listed = list_all(self.bucket, &paths::prefix(name)).await?;
            let (sizes, (sound, faults, ruled_out, single_copies)) =
                (parse_listing(name, &listed), Default::default());
            let mut round = Round {
                verifier: self,
                name,
                head: &head,
                sizes,
                sound,
                faults,
                ruled_out,
                single_copies,
            };
            // The log goes first, since it is collected soonest.
            let open_end = round.check_log().await?;
            let after_log = self.read_head(name).await?;
            round.check_objects(&known_sound).await?;
            let latest = self.read_head(name).await?;
            // What looked like the log's end may have been an entry that was collected.
            let outrun = open_end.is_some_and(|end| end < after_log.position);
            // A copy replaces the contents and leaves the position alone. The entries after it were
            // then held against the wrong schema, though both heads need them.
            let is_replaced = latest.replacements() != head.replacements();
            if !outrun && round.faults.keys().all(|part| !is_replaced && latest.needs(*part)) {
                // A lost entry may be all that is wrong, and that has been found already.
                let present = head.without_history();
                if !round.faults.keys().any(|part| present.needs(*part)) {
                    round.check_none_is_newer(&latest).await?;
                }
                let mut lost_safeguards = self.find_lost_safeguards(name, &latest).await?;
                lost_safeguards
                    .extend(round.single_copies.split_off(&latest.position).into_values());
                let (lost_digests, lost_live_keys) = futures::try_join!(
                    self.find_lost_digests(&latest),
                    live_keys::find_lost(self.bucket, name, &latest)
                )?;
                return Ok(Verification {
                    lost_safeguards,
                    lost_digests,
                    lost_live_keys,
                    ..round.conclude(listed)
                });
            }
            known_sound.append(&mut round.sound);
            head = latest;
        }
        Err(unavailable("the namespace changes faster than it can be read"))
    }

    async fn find_lost_digests(&self, head: &Head) -> Result<Vec<(String, i64)>, Error> {
        let mut lost = Vec::new();
        for info in head.digests.current(self.bucket.time_of_day()) {
            match read_twice_if_damaged(|| info.read(self.bucket)).await {
                Err(Error::Damaged(reason)) => lost.push((reason, info.until)),
                other => drop(other?),
            }
        }
        Ok(lost)
    }

    /// Earlier builds wrote neither object, so one is lost only if `head` shows that there was a floor.
    async fn find_lost_safeguards(&self, name: &Name, head: &Head) -> Result<Vec<String>, Error> {
        if head.floor_revision.is_none() {
            return Ok(Vec::new());
        }
        let floor = paths::floor(name);
        let is_floor_lost = self.bucket.get(&floor).await.map_err(unreachable)?.is_none();
        let mut lost = Vec::from_iter(is_floor_lost.then(|| missing(&floor)));
        match read_twice_if_damaged(|| check_used(self.bucket, name)).await {
            Err(error @ Error::Damaged(_)) => lost.push(error),
            other => other?,
        }
        let reason = |error| if let Error::Damaged(reason) = error { Some(reason) } else { None };
        Ok(lost.into_iter().filter_map(reason).collect())
    }

    fn slots<'a>(&'a self, name: &'a Name, head: &'a Head, room: &'a Room) -> Slots<'a> {
        let lineage = Some((&head.claims, &head.old_entries));
        Slots { host: self.host, bucket: self.bucket, name, room, lineage }
    }

    async fn read_head(&self, name: &Name) -> Result<Head, Error> {
        let saved = match read_current_head(self.bucket, name).await? {
            None => look_for_head(self.bucket, name).await?,
            found => found,
        };
        let mut head = saved.ok_or_else(|| not_found(name))?.head;
        // Before `format-6`, an owner of an older build may collect what a point keeps for a copy.
        if head.mirroring.is_none() {
            head.restore_points.edit(|it| (it.readers, it.fallback_for) = Default::default());
        }
        Ok(head)
    }
}

impl Round<'_> {
    async fn check_objects(&mut self, known_sound: &BTreeSet<Part>) -> Result<(), Error> {
        let head = self.head;
        let is_in_tail = |part: &Part| matches!(part, Part::Log(at) if *at >= head.position);
        self.sound
            .extend(known_sound.iter().filter(|part| !is_in_tail(part) && head.needs(**part)));
        for info @ &ReceiptsInfo { object: id, .. } in &head.receipts {
            if !self.sound.contains(&Part::Receipts(id)) {
                let read = read_receipts(self.verifier.bucket, self.name, info).await;
                self.note(Part::Receipts(id), read.map(drop))?;
            }
        }
        if let Some(id) = head.checkpoint.as_ref().map(|info| info.object) {
            let read = read_checkpoint(self.verifier.bucket, self.name, id).await;
            self.note(Part::Checkpoint(id), read.map(drop))?;
        }
        self.check_kept_entries().await?;
        self.check_segments().await
    }

    /// Names each object that the `latest` head rules out, since a repair must move them all.
    async fn check_none_is_newer(&mut self, latest: &Head) -> Result<(), Error> {
        let (Verifier { host, bucket, .. }, name) = (self.verifier, self.name);
        let mut parts = self.sizes.clone();
        parts.retain(|part, _| !self.sound.contains(part));
        let mut latest = latest.clone();
        while self.faults.len() < MAX_RULED_OUT
            && let Some(part) =
                find_newer(host, bucket, name, &latest, &parts, &Room::default()).await?
        {
            // Another history has been here, so no foreign entry is to be excused.
            latest.stored = None;
            parts.remove(&part);
            self.ruled_out.insert(part);
            self.note(part, Err(rules_out(name, part)))?;
        }
        Ok(())
    }

    /// Records how the check of `part` went. Any error but damage ends the round.
    fn note(&mut self, part: Part, checked: Result<(), Error>) -> Result<(), Error> {
        match checked {
            Ok(()) => drop(self.sound.insert(part)),
            Err(Error::Damaged(reason)) => drop(self.faults.insert(part, reason)),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn conclude(self, listed: Vec<Listed>) -> Verification {
        let is_in_log = |part: &&Part| matches!(part, Part::Log(at) if *at >= self.head.position);
        let mut found = Verification {
            entries: self.sound.iter().filter(is_in_log).count(),
            exists: self.head.contents.is_some(),
            owner: self.head.owner,
            segments: self.head.segments().len(),
            receipt_objects: self.head.receipts.len(),
            ..Verification::default()
        };
        for object in listed {
            match Part::parse(self.name, &object.key) {
                None if parse_upload_note(&object.key).is_some() => found.unfinished.push(object),
                None => found.foreign.push(object),
                Some(part) if self.faults.contains_key(&part) => {}
                // Seals stay for ever.
                Some(Part::Log(_)) if object.bytes == SEAL_BYTES => {}
                Some(part) if self.sound.contains(&part) => found.bytes += object.bytes,
                Some(part @ Part::Arrival(_)) if self.head.needs(part) => {
                    found.bytes += object.bytes
                }
                Some(part) if self.head.is_done_with(part) => found.orphans.push(object),
                Some(Part::Outline(at)) if self.sound.contains(&Part::Log(at)) => {
                    found.bytes += object.bytes;
                }
                Some(_) => found.unfinished.push(object),
            }
        }
        found.exists |= found.entries > 0;
        let present = self.head.without_history();
        for (part, reason) in self.faults {
            let is_past = !present.needs(part) && !self.ruled_out.contains(&part);
            if is_past { &mut found.lost_history } else { &mut found.damage }.push(reason);
        }
        found
    }
}
