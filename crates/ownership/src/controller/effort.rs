//! Measures what the node's cores and disk do, so that it can [tell](Effort) if they are slow.

use std::time::Duration;

use freshet_cache::DiskActivity;
use freshet_cluster::{Effort, Resource};
use freshet_namespace::Context;

const PERIOD: Duration = Duration::from_millis(500);
/// The wait is averaged over at least so many batches of reads, since one alone may just be large.
const MIN_BATCHES: u64 = 4;
/// What a read waits while the disk is left alone for having failed.
const FAILED_WAIT: Duration = Duration::from_secs(1);
/// Once it is read again, it takes this long to fail again.
const TRIAL: Duration = Duration::from_secs(2);

/// Runs for ever.
pub(super) async fn measure(context: &Context) {
    let Context { host, cache, cluster, settings, .. } = context;
    let (mut last, mut disk) = ((host.now(), host.process_time()), Resource::default());
    let mut on_trial_until = None;
    loop {
        host.sleep(PERIOD).await;
        let (began, used) = std::mem::replace(&mut last, (host.now(), host.process_time()));
        let seconds = (last.0 - began).as_secs_f32();
        let busy_cores = last.1.saturating_sub(used).as_secs_f32() / seconds;
        let work = busy_cores / settings.search_threads.max(1) as f32;
        let DiskActivity { batches, waited, work: disk_work, has_failed } =
            cache.take_disk_activity();
        if has_failed {
            on_trial_until = Some(last.0 + TRIAL);
        }
        disk = if has_failed || batches == 0 && Some(last.0) < on_trial_until {
            // It does nothing now, which must not make a drive that was overloaded pass for a slow one.
            Resource { wait: FAILED_WAIT, ..disk }
        } else {
            let wait = waited.div_f64(batches.max(MIN_BATCHES) as f64);
            Resource { wait, work: disk_work as f32 / seconds }
        };
        cluster.set_effort(Effort { cores: Resource { wait: host.search_delay(), work }, disk });
    }
}
