//! The borrower's side of a [loan](freshet_storage::retention::loan): naming its terms, and then copying the
//! segments so that the lender is free of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use freshet_format::ObjectId;
use freshet_model::Error;
use freshet_search::{Segment, SegmentInfo};
use freshet_storage::errors::report_damage;
use freshet_storage::retention::loan::Loan;
use futures::future::join_all;

use super::incoming::{CONCURRENT_COPIES, copy_segment};
use crate::failure::no_longer_owner;
use crate::owner::collect::{Collector, Output};
use crate::owner::head_change::{HeadChange, change_head};
use crate::owner::tenure::Tenure;
use crate::replica::{Step, Update};
use crate::warming::load_built;

/// Ample for the lender's swap and then the borrower's.
const TIME_TO_TAKE_UP: Duration = Duration::from_secs(20);

/// The pause after a segment could not be copied. It is long, since every try costs a whole copy.
const RETRY_PAUSE: Duration = Duration::from_secs(10);

pub(crate) struct Borrower {
    tenure: Arc<Tenure>,
    collector: Arc<Collector>,
    is_started: AtomicBool,
}

/// By the name of each one's original.
type Copies = BTreeMap<ObjectId, (Arc<Segment>, Output)>;

impl Borrower {
    pub fn new(tenure: Arc<Tenure>, collector: Arc<Collector>) -> Arc<Self> {
        Arc::new(Self { tenure, collector, is_started: AtomicBool::new(false) })
    }

    /// From now on, has every borrowed segment replaced by a copy.
    pub fn start(self: &Arc<Self>) {
        if !self.is_started.swap(true, Ordering::SeqCst) {
            self.tenure.run_until_ended(self.clone().run());
        }
    }

    /// The terms for a new loan. Whatever becomes of it, a later head will show that they have run out.
    pub async fn terms(self: &Arc<Self>) -> Result<Loan, Error> {
        let Tenure { context, name, epoch, replica, .. } = &*self.tenure;
        let origin = self.tenure.head.lock().await.head.origin;
        let generation = replica.read(|state| state.generation)?;
        let until = self.tenure.age() + TIME_TO_TAKE_UP;
        let loan = Loan { borrower: name.clone(), origin, epoch: *epoch, generation, until };
        // If we die, the marker brings a successor, whose claim is that head.
        let reason_for_marker = self.collector.keep_marker();
        self.collector.ensure_marker().await?;
        let (this, terms) = (self.clone(), loan.clone());
        context.host.detach(async move {
            let _ = this.tenure.context.host.timeout(TIME_TO_TAKE_UP, this.tenure.ended()).await;
            let _ = this.close(&terms).await;
            drop(reason_for_marker);
        });
        Ok(loan)
    }

    async fn close(&self, loan: &Loan) -> Result<(), Error> {
        let mut saved = self.tenure.head.lock().await;
        if !saved.head.may_take_up(loan) || !self.tenure.replica.is_serving() {
            return Ok(());
        }
        let change = HeadChange::bare(self.tenure.revise(&saved));
        change_head(&self.tenure, &self.collector, &mut saved, change).await
    }

    async fn run(self: Arc<Self>) -> Error {
        let Tenure { context, name, replica, .. } = &*self.tenure;
        let mut updates = replica.watch();
        while let Ok(segments) = replica.documents().map(|it| it.borrowed_segments()) {
            if segments.is_empty() {
                let _ = updates.changed().await;
            } else if let Err(error) = Box::pin(self.copy_some(segments.clone())).await {
                // The lender may rightly have collected one that we no longer name.
                if replica.documents().is_ok_and(|it| it.borrowed_segments() == segments) {
                    report_damage(name, &error);
                }
                context.host.sleep(RETRY_PAUSE).await;
            }
        }
        // It is for a release to say how the tenure ends.
        self.tenure.ended().await;
        no_longer_owner()
    }

    async fn copy_some(&self, borrowed: Vec<SegmentInfo>) -> Result<(), Error> {
        let Tenure { context, name, .. } = &*self.tenure;
        let copy = |info: SegmentInfo| async move {
            let (original, output) = copy_segment(
                &self.tenure,
                &self.collector,
                name,
                &info,
                &self.tenure.encryption()?,
            )
            .await?;
            let info = SegmentInfo { object: output.id(), lender: None, ..info };
            Ok::<_, Error>((original, (load_built(context, name, info).await?, output)))
        };
        let results = join_all(borrowed.into_iter().take(CONCURRENT_COPIES).map(copy)).await;
        let failure = results.iter().find_map(|result| result.as_ref().err().cloned());
        self.publish(results.into_iter().flatten().collect()).await?;
        failure.map_or(Ok(()), Err)
    }

    /// Puts `copies` in the place of those originals that the head still names.
    async fn publish(&self, mut copies: Copies) -> Result<(), Error> {
        let mut saved = self.tenure.head.lock().await;
        let mut head = self.tenure.revise(&saved);
        let (mut steps, mut outputs) = (Vec::new(), Vec::new());
        for (place, info) in head.contents.iter_mut().flat_map(|it| &mut it.segments).enumerate() {
            let Some((segment, output)) = copies.remove(&info.object) else { continue };
            head.purging.rename(info.object, output.id());
            *info = segment.info().clone();
            steps.push(Step::Merge {
                run: place..place + 1,
                outputs: vec![segment],
                known: vec![],
            });
            outputs.push(output);
        }
        if steps.is_empty() || !self.tenure.replica.is_serving() {
            return Ok(());
        }
        let change = HeadChange { head, outputs, update: Update::Publish(steps) };
        change_head(&self.tenure, &self.collector, &mut saved, change).await
    }
}
