//! What surrounds the product under simulation: machines, a network, a bucket and disks.
//!
//! Everything runs on one thread and on Tokio's paused clock, and all chance comes from one seed,
//! so a run is a function of its seed and the code. Faults are guards: they last until dropped.

mod bandwidth;
mod brownout;
mod customer_keys;
mod deletions;
mod dice;
mod disk;
mod evidence;
mod log;
mod machine;
mod models;
mod network;
mod steps;
mod store;

use std::cell::RefCell;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Once};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, RngSeed};

pub(crate) use self::deletions::STORE_CLOCK_TOLERANCE;
pub use brownout::{Brownout, Harm, Traffic};
pub use customer_keys::ReadFailure;
pub use dice::Dice;
pub use disk::CacheDisk;
pub(crate) use evidence::PresumedDead;
pub use evidence::default_sponsors;
pub use log::mirror_of;
pub use machine::{Computer, Pause, Temper, WALL_TIME_AT_START_MS};
pub use models::ModelServers;
pub(crate) use network::Delays;
pub use network::{Cut, Network, Place};
pub(crate) use steps::{Caught, OPERATOR, Obstructed, Obstruction, Passage, Phase, Step};
pub use store::{Request, Storage, Verb, Weather};

thread_local! {
    /// Panics in this thread's simulation, if it is running one. Tasks catch their own.
    static PANICS: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
}

/// Shorthand for the durations that scenarios are made of.
pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// One simulated universe.
pub struct World {
    /// The source of all chance.
    pub dice: Dice,
    /// Carries calls between processes, and requests to the bucket.
    pub network: Network,
    /// The bucket.
    pub storage: Storage,
    /// The models that nodes call.
    pub model_servers: ModelServers,
    fates: Arc<evidence::Fates>,
    hazards: steps::Hazards,
    links: bandwidth::Links,
    peer_links: bandwidth::PeerLinks,
    began: tokio::time::Instant,
    digest: Mutex<DefaultHasher>,
}

impl World {
    /// True time since the run began.
    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    /// Folds an event, and its time, into the digest.
    pub fn note(&self, event: impl Hash) {
        (self.now(), event).hash(&mut *self.digest.lock());
    }

    /// Sums up every event so far. Two runs of one seed must agree on it.
    pub fn digest(&self) -> u64 {
        self.digest.lock().finish()
    }

    /// Polls `test` until it holds and returns how long that took, or `None` after `limit`.
    pub async fn wait_for(&self, limit: Duration, test: impl Fn() -> bool) -> Option<Duration> {
        let start = self.now();
        while !test() {
            if self.now() - start > limit {
                return None;
            }
            tokio::time::sleep(ms(10)).await;
        }
        Some(self.now() - start)
    }
}

/// Runs `story` in a fresh world. A panic anywhere in it, even one that was caught, is an error.
pub fn run<T>(seed: u64, story: impl AsyncFnOnce(Arc<World>) -> T) -> Result<T, String> {
    record_panics();
    let runtime = Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .build()
        .expect("a runtime without I/O can start");
    let story = async {
        let world = Arc::new(World {
            dice: Dice::new(seed),
            network: Network::default(),
            storage: Storage::default(),
            model_servers: ModelServers::default(),
            fates: Default::default(),
            hazards: Default::default(),
            links: Default::default(),
            peer_links: bandwidth::PeerLinks::default(),
            began: tokio::time::Instant::now(),
            digest: Mutex::default(),
        });
        let output = story(world.clone()).await;
        // Processes hold the world and the network holds them.
        world.network.close_all();
        output
    };
    PANICS.set(Some(Vec::new()));
    let output = catch_unwind(AssertUnwindSafe(|| runtime.block_on(story)));
    let first_panic = PANICS.replace(Some(Vec::new())).into_iter().flatten().next();
    drop(runtime);
    PANICS.set(None);
    match (output, first_panic) {
        (Ok(output), None) => Ok(output),
        (_, panic) => Err(panic.unwrap_or_else(|| "a task that was awaited had ended".into())),
    }
}

fn record_panics() {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICS.with_borrow_mut(|panics| match panics {
                Some(panics) => panics.push(panic.to_string()),
                None => usual(panic),
            });
        }));
    });
}
