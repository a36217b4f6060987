//! An operator who takes backups and restores from them, with commands that are often killed.
//!
//! What a restored namespace holds counts as a read of its original, and so is held against the reference. It must have
//! every write that was acknowledged before the backup, and none that was sent after it. One that is stored, and that
//! no query shows yet, may be among them. It must then keep those rows, and lose all else by the deadline for purging.

use std::sync::Arc;
use std::time::Duration;

use freshet_backup::{Archive, Catalog, Follower, Options, Restored, Restorer, Transfers};
use freshet_bucket::{Bucket, MemoryStore};
use freshet_model::{Error, Name};
use tokio::time::sleep;

use super::Workload;
use crate::client::{CALM_PATIENCE, RESEND_LIMIT};
use crate::history::{EarlySight, Moment};
use crate::reference::{Answer, Contents, Operation, Query};
use crate::world::{Computer, OPERATOR, WALL_TIME_AT_START_MS, ms};

const READ: Operation = Operation::Read(Query::All);
const MAX_FROZEN: usize = 12;

impl Workload {
    /// Works until `end`, and then finishes what is under way. Its backups are of the kind that `follows`, or not.
    pub(crate) async fn back_up_and_restore(&self, end: Duration, follows: bool) {
        let (client, world) = (&self.client, &self.client.fleet.world);
        let host = Computer::new(world, "operator", Default::default()).host();
        let archive =
            Archive { bucket: Bucket::new(host.clone(), Arc::new(MemoryStore::new())), host };
        let bucket = world.bucket(OPERATOR, &archive.host);
        while world.now() < end && self.frozen.lock().len() < MAX_FROZEN {
            let (source, began) = (self.choose_namespace(), client.moment());
            let catalog = match follows {
                true => Box::pin(self.follow_until_killed(&bucket, &archive)).await,
                false => self.try_backup(&bucket, &archive).await,
            };
            let Some(catalog) = catalog else { continue };
            let ended = client.moment();
            let name = Name::new(&source).expect("it is a name");
            // It must have all that it says it has.
            let began = catalog.followed.as_ref().map_or(began, |followed| {
                let since_start = followed.complete_until(|it| *it == name) - WALL_TIME_AT_START_MS;
                Moment { time: ms(since_start.max(0) as u64), sequence: 0 }
            });
            let Some(line) = catalog.namespaces.get(&name) else {
                client.record(&source, READ, began, Some(Answer::Absent));
                continue;
            };
            let transfers = &Transfers::new(archive.host.clone(), 64 << 20);
            let transport = &*world.transport(OPERATOR);
            let restorer =
                Restorer { archive: &archive, bucket: &bucket, transport, transfers, rekeys: &[] };
            let first_later_stamp = client.unique();
            let restored = format!("restored-{first_later_stamp}");
            self.restore(&restorer, (name, *line), &restored).await;
            let (answer, _) = client.insist(0, &restored, &READ).await;
            let Answer::Rows(rows) = &answer else { panic!("`{restored}` came out as {answer:?}") };
            assert!(rows.iter().all(|(_, row)| row.stamp < first_later_stamp), "{rows:?}");
            let frozen = Contents { rows: rows.iter().copied().collect(), ..Contents::default() };
            self.frozen.lock().push((restored, Arc::new(frozen)));
            // The command names such a namespace, and exits with 1.
            if !line.is_unsettled {
                client.record_early_sight(EarlySight {
                    namespace: source,
                    began,
                    ended,
                    rows: answer,
                });
            }
            metrics::counter!("restores from a backup").increment(1);
        }
    }

    /// `None` if it was killed, or could not read every namespace.
    async fn try_backup(&self, bucket: &Bucket, archive: &Archive) -> Option<Catalog> {
        sleep(self.dice().span(ms(3_000))).await;
        let transfers = &Transfers::new(archive.host.clone(), 4 << 20);
        let keep = self.dice().chance(0.5).then(|| self.dice().span(ms(10_000)));
        let options = Options { keep, ..Options::default() };
        let taking = freshet_backup::take(bucket, archive, transfers, &options);
        let taken = match archive.host.timeout(self.time_until_killed(), taking).await.ok()? {
            Err(Error::Unavailable(_)) => return None,
            taken => taken.expect("a backup fails only while the bucket does"),
        };
        for (name, error) in &taken.failures {
            assert!(matches!(error, Error::Unavailable(_)), "backing up `{name}`: {error}");
        }
        taken.pruned.expect("the archive's store never fails");
        check_are_whole(archive, transfers).await;
        taken.failures.is_empty().then_some(taken.catalog)
    }

    /// The last catalog, if following has saved any.
    async fn follow_until_killed(&self, source: &Bucket, archive: &Archive) -> Option<Catalog> {
        let transfers = &Transfers::new(archive.host.clone(), 4 << 20);
        let keep = self.dice().chance(0.5).then(|| self.dice().span(ms(10_000)));
        let follower = Follower { source, archive, transfers, keep, rekeys: &[], report: &|_| {} };
        let time = ms(10_000) + self.dice().span(ms(30_000));
        if let Ok(Err(error)) = archive.host.timeout(time, follower.run()).await {
            assert!(matches!(error, Error::Unavailable(_)), "following has ended: {error}");
        }
        check_are_whole(archive, transfers).await;
        let catalog = archive.catalog_at(None).await.ok().filter(|it| it.followed.is_some())?;
        metrics::counter!("backups that followed").increment(1);
        Some(catalog)
    }

    /// The new `name` may have been used and deleted, and a client may be asking for it meanwhile.
    async fn restore(
        &self,
        restorer: &Restorer<'_>,
        line: (Name, freshet_backup::Line),
        name: &str,
    ) {
        let (client, world) = (&self.client, &self.client.fleet.world);
        if self.dice().chance(0.5) {
            client.insist(client.unique(), name, &self.upsert()).await;
            client.insist(client.unique(), name, &Operation::Delete).await;
        }
        let (lines, give_up) = ([line], world.now() + 2 * RESEND_LIMIT);
        let restore = async {
            loop {
                let restoring =
                    restorer.restore(1, &lines, |_| Name::new(name).expect("it is a name"));
                let ran = restorer.archive.host.timeout(self.time_until_killed(), restoring).await;
                match ran.map(|results| results?.remove(0)) {
                    Ok(Ok(Restored::Now | Restored::Earlier)) => return,
                    Err(_) | Ok(Err(Error::Unavailable(_))) if world.now() < give_up => {}
                    other => panic!("`{name}` was not restored: {other:?}"),
                }
            }
        };
        let ask = async {
            loop {
                client.attempt(client.any_node(), name, &READ, None, CALM_PATIENCE).await;
                sleep(self.dice().span(ms(1_000))).await;
            }
        };
        tokio::select! {
            biased;
            () = restore => {}
            () = ask, if self.dice().chance(0.5) => {}
        }
    }

    fn time_until_killed(&self) -> Duration {
        if self.dice().chance(0.25) { self.dice().span(ms(3_000)) } else { RESEND_LIMIT }
    }
}

async fn check_are_whole(archive: &Archive, transfers: &Transfers) {
    for time in archive.times().await.expect("its store never fails") {
        let lines =
            Vec::from_iter(archive.catalog(time).await.expect("its store never fails").namespaces);
        for damage in freshet_backup::verify(archive, transfers, &lines).await {
            assert_eq!(damage, Ok(Vec::new()), "the backup of {time} is not whole");
        }
    }
}
