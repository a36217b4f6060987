//! Finding orphans: objects that no head needs, and that no owner's list of garbage knows of.
//!
//! They are left by owners and indexers that died, and by PUTs that landed late. Only a listing can
//! find them, so this runs only when a sweep or an administrator asks for it.
//!
//! The listing is first [held against the head](super::history), which may be an old one.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_bucket::{Listed, parse_upload_note};
use freshet_model::Error;
use freshet_storage::errors::{report_damage, unavailable};
use freshet_storage::head::needs::OwnersWork;
use freshet_storage::head::restore_points::RestorePoint;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::list::{Abridged, list_abridged, list_where};
use freshet_storage::log::{Record, SEAL_BYTES, lost_entry, read_record};
use freshet_storage::paths::{self, Part, Side};
use freshet_storage::position::{Epoch, Position};

use super::collector::{Collector, Garbage};
use crate::failure::no_longer_owner;
use crate::owner::tenure::Tenure;

/// Ample for one request that deletes garbage.
const DELETION_TIME: Duration = Duration::from_secs(2);

/// The pause between a purge's looks at what it waits for.
const WORK_POLL: Duration = Duration::from_secs(1);

impl Collector {
    /// Ends the tenure if what was `listed` shows that it began from an old head.
    pub async fn check_history(&self, listed: &[Listed]) -> Result<(), Error> {
        let saved = self.tenure.head.lock().await;
        let (tail, head) = (self.tail()?, self.tenure.revise(&saved));
        drop(saved);
        self.history.check_head(head, listed, &tail).await
    }

    fn tail(&self) -> Result<BTreeSet<Position>, Error> {
        self.tenure.replica.read(|state| state.tail.iter().map(|entry| entry.position).collect())
    }

    /// Lists the namespace, and makes its orphans the owner's garbage, under the owner's own marker.
    /// Gives them, with the rest of the garbage that it listed.
    pub async fn adopt_orphans(&self) -> Result<BTreeSet<Part>, Error> {
        let Tenure { context, name, epoch, head, .. } = &*self.tenure;
        let Abridged { listed, lacks_orphans } = list_abridged(&context.bucket, name).await?;
        let saved = head.lock().await;
        // This fails after a release, when nobody would delete what we find.
        let tail = self.tail()?;
        self.ensure_marker().await?;
        self.history.check_head(self.tenure.revise(&saved), &listed, &tail).await?;
        self.history.note_checked();
        // Only under the head's lock does an output go from being open to being named, or an entry from the tail to a segment.
        let work = OwnersWork { epoch: *epoch, tail: &tail, may_publish: &|id| self.is_open(id) };
        let orphan =
            |key: &str| Part::parse(name, key).filter(|part| saved.head.is_orphan(*part, &work));
        let orphans = listed.iter().filter_map(|Listed { key, bytes }| match orphan(key)? {
            Part::Log(_) if *bytes == SEAL_BYTES => None,
            part => Some(part),
        });
        let orphans = BTreeSet::from_iter(orphans);
        let beyond_seals = Vec::from_iter(orphans.iter().filter_map(|part| match *part {
            Part::Log(position) if !saved.head.is_done_with(*part) => Some(position),
            _ => None,
        }));
        if !beyond_seals.is_empty() {
            self.check_seals().await?;
            self.check_uncommitted(&beyond_seals, &saved.head, &tail).await?;
        }
        let is_seal = |it: &&Listed| it.bytes == SEAL_BYTES;
        let place = |it: &Listed| Side::parse(name, &it.key);
        let sealed = listed.iter().filter(is_seal).filter_map(place);
        let sealed = &BTreeSet::from_iter(sealed.map(|(_, slot)| Part::Log(slot))) & &orphans;
        let entries = listed.iter().filter(|it| !is_seal(it)).filter_map(place);
        let beside_seals = entries
            .filter(|(_, slot)| sealed.contains(&Part::Log(*slot)))
            .map(|(side, slot)| Garbage::BesideSeal(slot, side));
        let garbage = orphans.difference(&sealed).copied().map(Garbage::Part).chain(beside_seals);
        self.schedule(context.host.now() + context.settings.grace, garbage);

        // Whether its segment was published or given up, an upload that is not awaited is of no use. But a
        // restore, which may be running, uploads without the owner's knowledge.
        let reserved = saved.head.restore_points.reserved_epoch();
        let is_stale_upload = |key: &String| {
            let target = parse_upload_note(key).and_then(|(object, _)| Part::parse(name, object));
            matches!(target, Some(Part::Segment(id) | Part::Receipts(id) | Part::Checkpoint(id) | Part::Staged(id))
            if Epoch::of(id) <= *epoch && Some(Epoch::of(id)) != reserved && !self.is_open(id))
        };
        let uploads: Vec<String> =
            listed.into_iter().map(|it| it.key).filter(is_stale_upload).collect();
        drop(saved);
        if !context.bucket.delete_where_possible(&uploads).await.is_empty() {
            return Err(unavailable("an unfinished upload could not be deleted"));
        }
        if lacks_orphans {
            return Err(unavailable("there are more orphans than are deleted at once"));
        }
        Ok(orphans)
    }

    /// Fails unless this owner's seals are the real ends of their epochs.
    ///
    /// A seal that was slow may have landed in a slot that a later owner had already folded and
    /// collected, and the entries beyond it are then acknowledged writes. A head that still has our
    /// epoch, read after the sealing, shows that there was no later owner. No clock is involved.
    async fn check_seals(&self) -> Result<(), Error> {
        let Tenure { context, name, epoch, .. } = &*self.tenure;
        match SavedHead::read(&context.bucket, name).await? {
            Some(current) if current.head.epoch == *epoch => Ok(()),
            _ => Err(no_longer_owner()),
        }
    }

    /// Fails if the last of an epoch's entries `beyond_seals` says that a slot was committed which we
    /// did not replay. The seal then fills a gap that the bucket made, and these are all that is left.
    async fn check_uncommitted(
        &self,
        beyond_seals: &[Position],
        head: &Head,
        tail: &BTreeSet<Position>,
    ) -> Result<(), Error> {
        let Tenure { context, name, .. } = &*self.tenure;
        let epochs = beyond_seals.chunk_by(|earlier, later| earlier.epoch == later.epoch);
        for &last in epochs.filter_map(<[_]>::last) {
            let start = head.position.max(last.epoch.start());
            let end = tail.range(start..last).next_back().map_or(start, |entry| entry.next());
            match read_record(&context.host, &context.bucket, name, last).await {
                Ok(Some(entry @ Record::Entry(_))) if entry.confirms() > end => {
                    let error = lost_entry(name, end, true);
                    report_damage(name, &error);
                    return Err(error);
                }
                Ok(_) | Err(Error::Damaged(_) | Error::KeyRefused(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Succeeds once a listing shows that all that is garbage now, whoever left it, has been deleted.
    pub(crate) async fn collect_all(&self) -> Result<(), Error> {
        let indexed_before = self.tenure.head.lock().await.head.position;
        self.outlast_garbage().await?;
        self.seal_doubted_slots(indexed_before).await
    }

    async fn outlast_garbage(&self) -> Result<(), Error> {
        let Tenure { context, name, .. } = &*self.tenure;
        let ended = context.host.timeout(context.settings.collect_within(), self.outlast_work());
        ended.await.map_err(|_| unavailable("a copy still needs some deleted rows"))?;
        self.outlast_late_puts().await?;
        // An output that was abandoned may still be on its way to the bucket.
        let mut garbage = self.pending_garbage();
        garbage.append(&mut self.adopt_orphans().await?);
        if garbage.is_empty() {
            return Ok(());
        }
        context.host.sleep(context.settings.grace * 5 / 4 + DELETION_TIME).await;
        let is_seal = |it: &Listed| it.bytes == SEAL_BYTES && Side::parse(name, &it.key).is_some();
        let is_left = |it: &Listed| {
            !is_seal(it) && Part::parse(name, &it.key).is_some_and(|part| garbage.contains(&part))
        };
        if !list_where(&context.bucket, &paths::prefix(name), is_left).await?.is_empty() {
            return Err(unavailable("some garbage has yet to be deleted"));
        }
        Ok(())
    }

    /// Waits for all that now keeps deleted rows, or may yet store some: restore points, and open outputs.
    async fn outlast_work(&self) {
        let Tenure { context, head, .. } = &*self.tenure;
        let first = head.lock().await.head.clone();
        let outputs = self.open_outputs();
        let mut present = first.clone();
        present.restore_points = Default::default();
        // A loan makes a new point out of an old one.
        let is_doomed = |part| first.needs(part) && !present.needs(part);
        let is_awaited = |point: &RestorePoint| {
            let mut segments = point.past.contents.segments.iter();
            point.delays_purge()
                && (point.id < first.revision
                    || segments.any(|info| is_doomed(Part::Segment(info.object))))
        };
        while outputs.iter().any(|output| self.is_open(*output))
            || head.lock().await.head.restore_points.all().iter().any(is_awaited)
        {
            context.host.sleep(WORK_POLL).await;
        }
    }
}
