//! The incarnations that ended while their process lived on, and that therefore no request killed.
//!
//! A process that was evicted can be asked whether it lives, but only until it is stopped or killed
//! for some other reason. So it tells every node when it has joined again, and when it exits in good
//! order. A node that misses this may only be too suspicious.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_cluster::{Ack, Cluster, Incarnation, Role};
use freshet_host::{Host, Task, vital};
use futures::future::join_all;
use parking_lot::Mutex;

use super::losses::CALL_LIMIT;
use crate::forward::Message;

/// Several times as many as a view remembers lost nodes.
const REMEMBERED: usize = 64;
/// The links of a process that has just joined again may take a moment to come back.
const TIME_TO_ANNOUNCE: Duration = Duration::from_secs(5);

pub(crate) struct Survivors {
    host: Host,
    cluster: Cluster,
    /// The latest last.
    known: Mutex<VecDeque<Incarnation>>,
    _announcing: Task<()>,
}

impl Survivors {
    pub(super) fn new(host: Host, cluster: Cluster) -> Self {
        let announcing = host.spawn(vital::finite_task(
            "announcements",
            announce_returns(host.clone(), cluster.clone()),
        ));
        Self { host, cluster, known: Mutex::default(), _announcing: announcing }
    }

    /// Takes in what a peer has announced.
    pub(crate) fn hear(&self, outlived: Vec<Incarnation>) {
        let mut known = self.known.lock();
        known.retain(|it| !outlived.contains(it));
        known.extend(outlived);
        let excess = known.len().saturating_sub(REMEMBERED);
        known.drain(..excess);
    }

    pub(super) fn known(&self) -> Vec<Incarnation> {
        self.known.lock().iter().copied().collect()
    }

    /// To be called once this process works on no more requests.
    pub(crate) async fn announce_exit(&self) {
        let outlived = self.cluster.view().own_incarnations.clone();
        let _ = self.host.timeout(CALL_LIMIT, announce(&self.cluster, outlived)).await;
    }
}

async fn announce_returns(host: Host, cluster: Cluster) {
    let (mut views, mut announced) = (cluster.watch(), cluster.view().me);
    loop {
        let returned = views.wait_for(|view| view.me.is_some() && view.me != announced).await;
        let Ok(view) = returned.map(|view| view.clone()) else { return };
        announced = view.me;
        let outlived = view.own_incarnations.iter().copied().filter(|it| Some(*it) != view.me);
        let _ = host.timeout(TIME_TO_ANNOUNCE, announce(&cluster, outlived.collect())).await;
    }
}

async fn announce(cluster: &Cluster, outlived: Vec<Incarnation>) {
    let view = cluster.view();
    let tell = async |node: Incarnation| {
        let call = || cluster.ask::<Ack, _>(node, Message::Outlived(outlived.clone()));
        // The first may only find that an old link has broken.
        if call().await.is_err() {
            let _ = call().await;
        }
    };
    let nodes = view.roster.members.iter().filter(|it| it.role == Role::Node);
    join_all(nodes.map(|it| it.incarnation).filter(|it| Some(*it) != view.me).map(tell)).await;
}
