//! A locked file in the cache or data folder, which lists the processes that have held it.
//!
//! A process keeps the lock until it exits, so whoever gets it knows that all those listed have ended.
//! Each has a token of its own. One token for the folder would be shared by all machines made from an
//! image of it, and each would take the others for dead.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

const FILE_NAME: &str = "freshet-holders";
/// A process that keeps failing to start, say once a second while the bucket is down, must not push
/// out the token of the last one that joined. This lasts for three days of that, in 2 MiB.
const MAX_TOKENS: usize = 1 << 18;

type Token = [u8; 8];

/// Holds the lock.
#[derive(Debug)]
pub(super) struct Folder {
    _file: File,
    own: Token,
    earlier: Vec<Token>,
}

impl Folder {
    /// Fails if another process holds the lock.
    pub(super) fn lock(folder: &Path) -> io::Result<Self> {
        std::fs::create_dir_all(folder)?;
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).open(folder.join(FILE_NAME))?;
        file.try_lock()?;
        let mut earlier = Vec::new();
        (&file).take(((MAX_TOKENS - 1) * size_of::<Token>()) as u64).read_to_end(&mut earlier)?;
        let own: Token = rand::random();
        file.write_all_at(&[&own, &earlier[..]].concat(), 0)?;
        // A loss of power is one of the ends that this is to show.
        file.sync_all()?;
        File::open(folder)?.sync_all()?;
        Ok(Self { _file: file, own, earlier: earlier.as_chunks().0.to_vec() })
    }

    pub(super) fn own_token(&self) -> u64 {
        u64::from_le_bytes(self.own)
    }

    pub(super) fn was_held_by(&self, token: u64) -> bool {
        self.earlier.contains(&token.to_le_bytes())
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// A child that another test is starting shares our descriptors for a moment, so closing would not do.
    pub fn release(folder: Folder) -> u64 {
        folder._file.unlock().unwrap();
        folder.own_token()
    }

    #[test]
    fn the_holder_knows_every_earlier_one_and_keeps_later_ones_out() {
        let path = tempfile::tempdir().unwrap();
        let tokens = [(); 3].map(|()| release(Folder::lock(path.path()).unwrap()));
        let last = Folder::lock(path.path()).unwrap();
        assert!(tokens.iter().all(|it| last.was_held_by(*it)));
        assert!(!last.was_held_by(last.own_token()));
        assert!(Folder::lock(path.path()).is_err());
    }

    #[test]
    fn processes_on_two_copies_of_an_idle_folder_say_nothing_of_each_other() {
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        release(Folder::lock(original.path()).unwrap());
        std::fs::copy(original.path().join(FILE_NAME), copy.path().join(FILE_NAME)).unwrap();
        let [one, other] = [&original, &copy].map(|it| Folder::lock(it.path()).unwrap());
        assert!(!one.was_held_by(other.own_token()) && !other.was_held_by(one.own_token()));
    }
}
