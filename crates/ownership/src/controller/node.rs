//! What placement knows of this node as a whole.

use freshet_cluster::View;

use crate::placement::{Node, NodeLoad};
use crate::registry::Registry;

pub(super) fn node_state(registry: &Registry, view: &View) -> Node {
    if registry.is_stopping() {
        Node::Stopping
    } else if !registry.context.cluster.reads_roster() {
        Node::Unproved
    } else if view.me.and_then(|me| view.member(me)).is_none_or(|me| me.weight == 0) {
        Node::Closed
    } else {
        Node::Willing
    }
}

pub(super) fn node_load(registry: &Registry) -> NodeLoad {
    let usage = *registry.usage.lock();
    NodeLoad {
        search_delay: registry.context.host.search_delay(),
        cores: usage.cores,
        offered_cores: usage.offered.cores,
        threads: registry.context.settings.search_threads,
    }
}

/// They come out of the node's slack, which is at least as large as the backlogs' pool.
pub(super) fn followed_tail_limit(registry: &Registry) -> u64 {
    registry.context.settings.backlog_memory_bytes / 2
}
