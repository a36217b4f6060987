//! How the tail hashes ids. Clients choose them, so the hashes are normally seeded at random.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use foldhash::fast::SeedableRandomState;

static IS_REPEATABLE: AtomicBool = AtomicBool::new(false);

/// Gives every later tail in this process the same seed. No answer depends on the seed, but the
/// number of allocations does. Not for a server: it lets clients choose ids that collide.
pub fn make_hashes_repeatable() {
    IS_REPEATABLE.store(true, Relaxed);
}

#[derive(Clone)]
pub(super) struct IdHashes(SeedableRandomState);

impl Default for IdHashes {
    fn default() -> Self {
        match IS_REPEATABLE.load(Relaxed) {
            true => Self(SeedableRandomState::fixed()),
            false => Self(SeedableRandomState::random()),
        }
    }
}

impl BuildHasher for IdHashes {
    type Hasher = <SeedableRandomState as BuildHasher>::Hasher;

    fn build_hasher(&self) -> Self::Hasher {
        self.0.build_hasher()
    }
}
