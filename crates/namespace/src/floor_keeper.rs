//! Keeps a namespace's [floor](freshet_storage::floor) just behind its owner.
//!
//! It is told only of what is already in the bucket, so its writes stay right after ownership has ended.
//! They are a second apart, unless somebody waits for one.

use std::sync::Arc;
use std::time::Duration;

use freshet_model::{Error, Name};
use freshet_storage::errors::unavailable;
use freshet_storage::floor::{Floor, SavedFloor};
use freshet_storage::head::Head;
use freshet_storage::position::Position;
use tokio::sync::watch;

use crate::context::Context;

/// For about this long after a write, the loss of the log's last entry would go unnoticed.
const SPACING: Duration = Duration::from_secs(1);

/// One tenure's handle. The task makes a last write once this is dropped.
pub(crate) struct FloorKeeper {
    wanted: watch::Sender<Wanted>,
    progress: watch::Receiver<Progress>,
}

#[derive(Clone, Copy, Default)]
struct Wanted {
    floor: Option<Floor>,
    /// The latest that somebody has waited for.
    awaited: Option<Floor>,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    saved: Option<Floor>,
    failures: u64,
}

impl Progress {
    fn covers(&self, floor: Option<Floor>) -> bool {
        floor.is_none_or(|floor| self.saved.is_some_and(|saved| saved.covers(floor)))
    }
}

impl FloorKeeper {
    /// Writes nothing until it is told of a head.
    pub fn start(context: Arc<Context>, name: Name) -> Self {
        let ((wanted, wishes), (report, progress)) =
            (watch::channel(Wanted::default()), watch::channel(Progress::default()));
        context.host.clone().detach(run(context, name, wishes, report));
        Self { wanted, progress }
    }

    /// Whether it has been told of a head.
    pub fn is_active(&self) -> bool {
        self.wanted.borrow().floor.is_some()
    }

    /// `head` has been saved.
    pub fn note_head(&self, head: &Head) {
        let (revision, exists) = (head.revision, head.contents.is_some());
        let floor = Floor { revision, exists, applied: head.confirmed_end(), origin: head.origin };
        self.wanted
            .send_modify(|it| it.floor = Some(it.floor.map_or(floor, |it| it.merged(floor))));
    }

    /// The log has been applied up to `end`.
    pub fn note_applied(&self, end: Position) {
        self.wanted.send_modify(|wanted| {
            wanted.floor = wanted.floor.map(|floor| floor.merged(Floor { applied: end, ..floor }));
        });
    }

    /// Waits until the bucket's floor has the last head that was noted, or a write of it has failed.
    pub async fn catch_up(&self) -> Result<(), Error> {
        let floor = self.wanted.borrow().floor;
        self.wait_for(floor.map(|floor| floor.revision)).await
    }

    /// The same for a head of at least this `revision`, which has been noted.
    pub async fn wait_for(&self, revision: Option<u64>) -> Result<(), Error> {
        let is_reached = |it: &Progress| it.saved.map(|floor| floor.revision) >= revision;
        let mut progress = self.progress.clone();
        let before = *progress.borrow();
        if is_reached(&before) {
            return Ok(());
        }
        self.wanted.send_modify(|wanted| wanted.awaited = wanted.floor);
        match progress.wait_for(|it| is_reached(it) || it.failures > before.failures).await {
            Ok(after) if is_reached(&after) => Ok(()),
            _ => Err(unavailable("the namespace's floor could not be saved")),
        }
    }
}

async fn run(
    context: Arc<Context>,
    name: Name,
    mut wishes: watch::Receiver<Wanted>,
    report: watch::Sender<Progress>,
) {
    let (Context { host, bucket, .. }, mut known) = (&*context, None);
    loop {
        let progress = *report.borrow();
        let wanted = wishes.wait_for(|it| !progress.covers(it.floor)).await.map(|it| it.floor);
        let Ok(Some(floor)) = wanted else { return };
        let is_last = wishes.has_changed().is_err();
        known = Box::pin(SavedFloor::raise(known, bucket, &name, floor)).await.ok();
        if known.is_some() {
            report.send_modify(|it| it.saved = Some(floor));
            let progress = *report.borrow();
            let _ = host.timeout(SPACING, wishes.wait_for(|it| !progress.covers(it.awaited))).await;
        } else if is_last {
            return;
        } else {
            report.send_modify(|it| it.failures += 1);
            host.sleep(host.jitter(SPACING)).await;
        }
    }
}
