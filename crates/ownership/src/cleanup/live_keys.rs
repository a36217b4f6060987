//! The oldest node mends the [live keys](freshet_storage::list::live_keys): as soon as an upgraded cluster has turned
//! `format-6` on, and then once a day.

use std::sync::Arc;
use std::time::Duration;

use freshet_namespace::Context;
use freshet_storage::list::{live_keys, mend_live_keys};

use crate::cleanup::census::is_oldest_node;

const PERIOD: Duration = Duration::from_secs(24 * 3600);
/// A look makes no request once the keys are known to be complete.
const LOOK_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) async fn run(context: Arc<Context>) {
    let Context { host, bucket, cluster, .. } = &*context;
    let mut are_complete = cluster.view().roster.has_live_keys;
    let mut due = host.now() + PERIOD;
    loop {
        host.sleep(LOOK_INTERVAL).await;
        if !is_oldest_node(&cluster.view()) {
            continue;
        }
        are_complete = are_complete || live_keys::are_complete(bucket).await == Ok(true);
        if (!are_complete || host.now() >= due) && mend_live_keys(host, bucket).await.is_ok() {
            (are_complete, due) = (true, host.now() + PERIOD);
        }
    }
}
