//! Injects faults into a local cluster, in rounds. A round has up to three faults on different
//! processes and often one on the bucket, all overlapping. Kinds are dealt from shuffled decks, so
//! even a short run meets most of them.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use freshet_local::{EVERYONE, Faults, Latency, LocalCluster, Process, Profile, RateLimit};
use futures::future::try_join_all;
use rand::seq::SliceRandom;
use rand::{random_bool, random_range};
use tokio::time::sleep;

use crate::clocks::Clocks;
use crate::record::Event;
use crate::session::Session;

/// One round in this many strikes every node and indexer at once.
const EVERYONE_EVERY: usize = 8;
/// In this one of those rounds, about half of them lose the bucket together, and one other suffers what it may.
const SECESSION_ROUND: usize = 3;
/// The mean distance between the bytes that are changed in a damaged cache.
const DAMAGE_STRIDE: usize = 8192;

#[derive(Clone, Copy, Debug)]
enum ProcessFault {
    Kill,
    Terminate,
    Pause,
    /// Paused with its clocks. Where that is possible, it takes the place of a single process's pause.
    Freeze,
    EmptyDisk,
    OldDisk,
    DamagedDisk,
    /// Its bucket requests hang.
    Cut,
    /// Its bucket requests take effect, and the replies hang.
    CutReplies,
    /// Paused with bucket requests held, which land after it has been replaced.
    CutAndPause,
    /// Only its requests for the roster fail, so it can go on writing after it has been replaced.
    CutFromRoster,
}

#[derive(Clone, Copy, Debug)]
enum BucketFault {
    Slow,
    Unavailable,
    /// It serves only so many requests a second, and refuses or queues the rest.
    Throttled,
    Conflicts,
    DroppedReplies,
    LatePuts,
    Everything,
    CutOff,
    Killed,
    Paused,
}

const PROCESS_FAULTS: [ProcessFault; 11] = {
    use ProcessFault::*;
    [
        Kill,
        Terminate,
        Pause,
        Pause,
        EmptyDisk,
        OldDisk,
        DamagedDisk,
        Cut,
        CutReplies,
        CutAndPause,
        CutFromRoster,
    ]
};
const BUCKET_FAULTS: [BucketFault; 10] = {
    use BucketFault::*;
    [
        Slow,
        Unavailable,
        Throttled,
        Conflicts,
        DroppedReplies,
        LatePuts,
        Everything,
        CutOff,
        Killed,
        Paused,
    ]
};

fn deck<T: Copy, const N: usize>(mut kinds: [T; N]) -> impl Iterator<Item = T> {
    std::iter::repeat_with(move || {
        kinds.shuffle(&mut rand::rng());
        kinds
    })
    .flatten()
}

/// Some faults end around the time of an eviction, most after a takeover, and a few only after the
/// nodes have given up on the requests they held.
fn any_length() -> Duration {
    Duration::from_millis(random_range(match random_range(0..100) {
        0..40 => 100..2000,
        40..95 => 2000..8000,
        _ => 11_000..32_000,
    }))
}

pub struct Injector<'a> {
    cluster: &'a LocalCluster,
    session: &'a Session,
    clocks: Option<Clocks>,
    /// What the emulator should be doing. It is locked while the emulator is down.
    in_force: tokio::sync::Mutex<Faults>,
}

impl<'a> Injector<'a> {
    pub fn new(cluster: &'a LocalCluster, session: &'a Session, clocks: Option<Clocks>) -> Self {
        Self { cluster, session, clocks, in_force: tokio::sync::Mutex::default() }
    }

    /// When it returns, no fault is in force and every process has been started.
    pub async fn inject_for(&self, duration: Duration) -> Result<()> {
        let start = Instant::now();
        let (mut process_faults, mut bucket_faults) = (deck(PROCESS_FAULTS), deck(BUCKET_FAULTS));
        for round in (1..).take_while(|_| start.elapsed() < duration) {
            sleep(Duration::from_millis(random_range(500..6000))).await;
            self.note_exits()?;
            let mut members = [self.cluster.nodes(), self.cluster.indexers()].concat();
            members.shuffle(&mut rand::rng());
            let (groups, first): (Vec<&[Arc<Process>]>, _) = match round % EVERYONE_EVERY {
                0 => (vec![&members], None),
                SECESSION_ROUND => {
                    let (cut_off, others) =
                        members.split_at(members.len() / 2 + random_range(0..=1));
                    let groups = [cut_off].into_iter().chain(others.chunks(1).take(1));
                    (groups.collect(), Some(ProcessFault::Cut))
                }
                _ => (members.chunks(1).take(random_range(1..=3)).collect(), None),
            };
            let strikes = groups.into_iter().zip(first.into_iter().chain(&mut process_faults));
            let strikes = try_join_all(strikes.map(|(group, fault)| self.strike(group, fault)));
            let upsets = (&mut bucket_faults).take(random_bool(0.6).into());
            tokio::try_join!(strikes, try_join_all(upsets.map(|fault| self.upset(fault))))?;
        }
        Ok(())
    }

    /// Records each process that has ended by itself, and starts it again.
    pub fn note_exits(&self) -> Result<()> {
        for process in self.cluster.processes().iter().filter(|process| process.pid().is_none()) {
            let (name, last_words) = (process.name(), process.last_words());
            self.session.note(Event::Crash(format!("{name} ended by itself:\n{last_words}")));
            process.spawn()?;
        }
        Ok(())
    }

    async fn begin(&self, kind: String, target: &str) -> Duration {
        sleep(Duration::from_millis(random_range(0..1500))).await;
        let length = any_length();
        let lasts_ms = length.as_millis() as u64;
        self.session.note(Event::Fault { kind, target: target.to_owned(), lasts_ms });
        length
    }

    async fn strike(&self, group: &[Arc<Process>], fault: ProcessFault) -> Result<()> {
        // If all were frozen, none could be evicted, and nothing would show them the pause.
        let may_freeze = matches!(fault, ProcessFault::Pause) && group.len() == 1;
        let fault = if may_freeze && self.clocks.is_some() { ProcessFault::Freeze } else { fault };
        let target = Vec::from_iter(group.iter().map(|process| process.name())).join(" ");
        let length = self.begin(format!("{fault:?}"), &target).await;
        let strikes = group.iter().map(|process| self.strike_one(process, fault, length));
        try_join_all(strikes).await.map(drop)
    }

    async fn strike_one(
        &self,
        process: &Process,
        fault: ProcessFault,
        length: Duration,
    ) -> Result<()> {
        use ProcessFault::*;
        let name = process.name();
        match fault {
            Cut | CutAndPause => self.change(|faults| faults.cut.push(name.into())).await?,
            CutReplies => self.change(|faults| faults.cut_replies.push(name.into())).await?,
            CutFromRoster => {
                let key_contains = "roster".into();
                let profile =
                    Profile { key_contains, unavailable_share: 1.0, ..Profile::default() };
                self.change(|faults| _ = faults.clients.insert(name.into(), profile)).await?;
            }
            Pause | Freeze => process.pause(),
            Terminate => process.terminate().await,
            // An orderly stop leaves more on the disk.
            OldDisk | DamagedDisk if random_bool(0.5) => process.terminate().await,
            Kill | EmptyDisk | OldDisk | DamagedDisk => process.kill().await,
        }
        let directory = process.directory().to_owned();
        match fault {
            EmptyDisk => process.wipe()?,
            OldDisk => swap_with_spare(&directory)?,
            DamagedDisk => tokio::task::spawn_blocking(move || damage(&directory)).await??,
            CutAndPause => {
                sleep(Duration::from_millis(300)).await;
                process.pause();
            }
            _ => {}
        }
        sleep(length).await;
        if let (Freeze, Some(clocks)) = (fault, &self.clocks) {
            clocks.hide(process, length)?;
        }
        if matches!(fault, Cut | CutReplies | CutAndPause | CutFromRoster) {
            self.change(|faults| {
                faults.cut.retain(|client| client != name);
                faults.cut_replies.retain(|client| client != name);
                faults.clients.remove(name);
            })
            .await?;
        }
        match fault {
            Cut | CutReplies | Pause | Freeze | CutAndPause | CutFromRoster => process.resume(),
            Kill | Terminate | EmptyDisk | OldDisk | DamagedDisk => process.spawn()?,
        }
        Ok(())
    }

    async fn upset(&self, fault: BucketFault) -> Result<()> {
        let length = self.begin(format!("Bucket{fault:?}"), "bucket").await;
        let bucket = self.cluster.bucket();
        if matches!(fault, BucketFault::Killed | BucketFault::Paused) {
            let in_force = self.in_force.lock().await;
            if matches!(fault, BucketFault::Killed) {
                bucket.kill().await
            } else {
                bucket.pause()
            }
            sleep(length).await;
            bucket.resume();
            bucket.start().await?;
            return self.cluster.set_faults(&in_force).await;
        }
        self.change(|faults| match fault {
            BucketFault::CutOff => faults.cut.push(EVERYONE.into()),
            BucketFault::Throttled => faults.rate_limit = Some(rate_limit()),
            _ => faults.all = profile(fault),
        })
        .await?;
        sleep(length).await;
        self.change(|faults| {
            faults.cut.retain(|client| client != EVERYONE);
            (faults.all, faults.rate_limit) = (Profile::default(), None);
        })
        .await
    }

    async fn change(&self, change: impl FnOnce(&mut Faults)) -> Result<()> {
        let mut in_force = self.in_force.lock().await;
        change(&mut in_force);
        self.cluster.set_faults(&in_force).await
    }
}

fn rate_limit() -> RateLimit {
    let per_second = random_range(30..600).try_into().expect("it is not zero");
    RateLimit { per_second, queues: random_bool(0.5) }
}

fn profile(fault: BucketFault) -> Profile {
    use BucketFault::*;
    let share = |kind: bool| match fault {
        Everything => 0.15,
        _ if kind => [0.1, 0.3, 0.6, 1.0][random_range(0..4)],
        _ => 0.0,
    };
    let keys = ["", "", "", "", "roster", "heads/", "/log/", "/segments/"];
    Profile {
        key_contains: keys[random_range(0..keys.len())].into(),
        slow_share: share(matches!(fault, Slow)),
        slow_ms: random_bool(0.5).then_some(Latency::between(1000, 5000)),
        bandwidth_mib_s: matches!(fault, Slow).then_some(1),
        unavailable_share: share(matches!(fault, Unavailable)),
        conflict_share: share(matches!(fault, Conflicts)),
        dropped_reply_share: share(matches!(fault, DroppedReplies)),
        late_put_share: share(matches!(fault, LatePuts)),
        // Long enough to land after the object's first copy has been collected.
        late_put_ms: random_bool(0.5).then_some(Latency::between(3000, 20_000)),
        ..Profile::default()
    }
}

/// Puts back the disk that was taken out last time. The first spare is empty.
fn swap_with_spare(directory: &Path) -> Result<()> {
    let [spare, aside] = ["spare", "aside"].map(|suffix| directory.with_extension(suffix));
    std::fs::create_dir_all(directory)?;
    std::fs::create_dir_all(&spare)?;
    std::fs::rename(directory, &aside)?;
    std::fs::rename(&spare, directory)?;
    Ok(std::fs::rename(aside, spare)?)
}

/// Flips bits throughout every file, and cuts some short. Zeros are spared, so holes stay holes.
fn damage(path: &Path) -> Result<()> {
    if path.is_dir() {
        return path.read_dir()?.try_for_each(|entry| damage(&entry?.path()));
    }
    let Ok(bytes) = std::fs::read(path) else { return Ok(()) };
    let file = std::fs::File::options().write(true).open(path)?;
    for _ in 0..bytes.len().div_ceil(DAMAGE_STRIDE) {
        let offset = random_range(0..bytes.len());
        if bytes[offset] != 0 {
            file.write_all_at(&[bytes[offset] ^ (1 << random_range(0..8))], offset as u64)?;
        }
    }
    if random_bool(0.1) {
        file.set_len(random_range(0..=bytes.len() as u64))?;
    }
    Ok(())
}
