//! Makes what a restore fills show in polls and in following backups, even if the command is killed.
//!
//! It does as a node does. A name has a marker before its swap is sent, under an open
//! [change note](freshet_storage::changes), and the marker goes only once the name is in a note.

use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_host::Host;
use freshet_model::{Error, Name};
use freshet_storage::changes::ChangeLog;
use freshet_storage::errors::unavailable;
use freshet_storage::list::PAGE_KEYS;
use freshet_storage::paths;
use freshet_storage::position::Epoch;
use freshet_storage::retention::marker::put_marker;
use futures::future::OptionFuture;
use parking_lot::Mutex;

const NOTE_LIMIT: Duration = Duration::from_secs(30);
/// Shorter than the time after which an idle note is closed.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// The notes of one run of a restore.
pub(super) struct Noting<'a> {
    host: &'a Host,
    bucket: &'a Bucket,
    log: ChangeLog,
    /// The key of one for each name that it has filled.
    markers: Mutex<Vec<String>>,
}

impl<'a> Noting<'a> {
    pub fn new(host: &'a Host, bucket: &'a Bucket) -> Self {
        let log = ChangeLog::new(host.clone(), bucket.clone(), host.random());
        Self { host, bucket, log, markers: Mutex::default() }
    }

    /// Runs `change` of `name`, whose head has come to this `epoch`, once a reader is sure to find it.
    pub async fn around<T>(
        &self,
        (name, epoch): (&Name, Epoch),
        change: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let work = async {
            let marking = put_marker(self.host, self.bucket, name, epoch);
            let (marker, ()) = futures::try_join!(marking, self.note(name))?;
            let outcome = change.await;
            self.log.note(name);
            // A swap that has failed may yet land, so its marker is left for a sweep.
            outcome.inspect(|_| self.markers.lock().push(paths::marker(name, marker)))
        };
        let keep_open = async {
            loop {
                self.host.sleep(RENEWAL_INTERVAL).await;
                self.log.expect_change();
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            never = keep_open => never,
        }
    }

    /// Returns once a reader would find `name`.
    pub async fn note(&self, name: &Name) -> Result<(), Error> {
        self.log.note(name);
        let covered = self.host.timeout(NOTE_LIMIT, OptionFuture::from(self.log.await_cover(name)));
        covered.await.map(drop).map_err(|_| unavailable("the change could not be noted"))
    }

    /// If this fails, the markers stay for a sweep.
    pub async fn finish(self) {
        if self.host.timeout(NOTE_LIMIT, self.log.close()).await.is_ok() {
            for keys in self.markers.into_inner().chunks(PAGE_KEYS) {
                let Ok(()) = self.bucket.delete(keys).await else { return };
            }
        }
    }
}
