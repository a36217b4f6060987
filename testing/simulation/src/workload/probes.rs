//! Clients that look for stale answers where and when there could be one.
//!
//! An answer is stale only if it misses an acknowledged write, and a node may be wrong for just a
//! few milliseconds. So probes get writes acknowledged around a fault's victim, and follow an
//! acknowledgment at once with a request to each node that believes that it owns the namespace.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::time::sleep;

use super::Workload;
use crate::reference::{Batch, Operation};
use crate::world::ms;

/// Of each kind, in one namespace. Each write that overlaps with others multiplies the checker's work.
const MAX_PROBING_WRITES: usize = 2;
const MAX_PROBE_GAP: Duration = ms(1_000);

/// Bounds one namespace's writes beyond those of the plan's writers.
pub(super) struct Places {
    around_victim: Semaphore,
    following_up: Semaphore,
}

impl Default for Places {
    fn default() -> Self {
        let places = || Semaphore::new(MAX_PROBING_WRITES);
        Self { around_victim: places(), following_up: places() }
    }
}

impl Workload {
    /// Writes to `namespace` through nodes other than `victim`, until the fault `is_over`.
    pub(crate) async fn probe(
        self: &Arc<Self>,
        namespace: &str,
        victim: usize,
        mut is_over: oneshot::Receiver<()>,
    ) {
        let mut others = self.client.fleet.node_addresses();
        others.retain(|node| *node != victim);
        if others.is_empty() || !self.dice().chance(self.plan().probe_chance) {
            return;
        }
        // The first write creates the namespace if need be, and is sure to change it.
        let mut is_first = true;
        while is_over.try_recv() == Err(TryRecvError::Empty) {
            // Until the others have heard of an eviction, they would send the write to the victim.
            sleep(self.dice().span(MAX_PROBE_GAP)).await;
            if let Ok(_place) = self.probe_places[namespace].around_victim.try_acquire() {
                let via = Some(self.dice().pick(&others));
                if std::mem::take(&mut is_first) {
                    self.submit(namespace, self.upsert(), via).await;
                } else {
                    self.write(namespace, via).await;
                }
            }
            sleep(self.dice().span(MAX_PROBE_GAP)).await;
        }
    }

    /// One attempt at an upsert through `node`, unless too many writes are under way or in doubt. It
    /// is never resent, since the caller may be holding up the very owner that a resend would need.
    pub(crate) async fn upsert_through(self: &Arc<Self>, node: usize, namespace: &str) {
        let Ok(_place) = self.probe_places[namespace].around_victim.try_acquire() else { return };
        if self.may_be_left_in_doubt(namespace) {
            self.submit(namespace, self.upsert(), Some(node)).await;
        }
    }

    /// The same, without waiting for the answer.
    pub(crate) fn upsert_soon(self: &Arc<Self>, node: usize, namespace: &str) {
        let (this, namespace) = (self.clone(), namespace.to_owned());
        self.follow_ups.lock().spawn(async move { this.upsert_through(node, &namespace).await });
    }

    /// Reads through `node`, without waiting for the answer.
    pub(crate) fn ask_soon(self: &Arc<Self>, node: usize, namespace: &str) {
        let (this, namespace) = (self.clone(), namespace.to_owned());
        self.follow_ups.lock().spawn(async move { this.read(node, &namespace).await });
    }

    /// A change to `namespace` has just been acknowledged: asks those who should know of it.
    pub(super) fn follow_up(self: &Arc<Self>, namespace: &str) {
        for node in self.client.fleet.followers(namespace) {
            if self.dice().chance(self.plan().probe_chance / 2.0) {
                self.ask_soon(node, namespace);
            }
        }
        let holders = self.client.fleet.holders(namespace);
        let is_contested = holders.len() > 1;
        if !is_contested && !self.dice().chance(self.plan().probe_chance / 4.0) {
            return;
        }
        for node in holders {
            let (this, namespace) = (self.clone(), namespace.to_owned());
            self.follow_ups.lock().spawn(async move {
                let write = async {
                    if is_contested && this.dice().chance(this.plan().probe_chance * 0.7) {
                        this.ask_by_writing(node, &namespace).await;
                    }
                };
                tokio::join!(biased; this.read(node, &namespace), write);
            });
        }
        metrics::counter!("follow-ups", "contested" => is_contested.to_string()).increment(1);
    }

    /// Sends a change that often does nothing. Its answer then comes from the node's state alone,
    /// as a query's does, with no write to the bucket to show that the node has been replaced.
    async fn ask_by_writing(&self, node: usize, namespace: &str) {
        let Ok(_place) = self.probe_places[namespace].following_up.try_acquire() else { return };
        let plain = self.empty_batch();
        let one_id = self.ids()[..1].to_vec();
        let operation = match self.dice().within(0..=2) {
            _ if self.plan().deletes_namespaces() && self.dice().chance(0.4) => Operation::Delete,
            0 => {
                Operation::Write(Batch { upserts: one_id, only_below: Some(self.score()), ..plain })
            }
            1 if self.plan().has_room_for_filters() => {
                Operation::Write(Batch { delete_where: Some(self.score()), ..plain })
            }
            _ => Operation::Write(Batch { patches: self.ids(), ..plain }),
        };
        if self.may_be_left_in_doubt(namespace) {
            self.send_change(namespace, operation, Some(node)).await;
        }
    }

    /// Waits for the follow-ups that are still under way. No writer may be.
    pub(crate) async fn finish_follow_ups(&self) {
        let mut follow_ups = std::mem::take(&mut *self.follow_ups.lock());
        while follow_ups.join_next().await.is_some() {}
    }
}
