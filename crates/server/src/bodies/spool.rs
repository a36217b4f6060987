//! Files that let a lone node's deferred bodies outlast its process.
//!
//! An SDK never sends a deferred body again, and fetches its token for only some seconds. So a copy is of use only to a
//! prompt restart on the same machine, and need not be synced. Each file is encrypted under a random key that only its
//! token has, so one that is left behind holds nothing that a purge or a customer's key would have to reach.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::PathBuf;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

/// A body is encrypted in pieces, so that this takes little memory.
const PIECE_BYTES: usize = 256 << 10;
const TAG_BYTES: usize = 16;

/// What one file is encrypted under.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FileKey(pub(super) u128);

/// A folder of them. Every call may block.
pub(super) struct Spool(PathBuf);

impl Spool {
    pub(super) fn open(folder: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&folder).map(|()| Self(folder))
    }

    /// The ids of the bodies in it.
    pub(super) fn list(&self) -> Vec<u64> {
        let files = fs::read_dir(&self.0).into_iter().flatten().flatten();
        files.filter_map(|file| file.file_name().to_str()?.parse().ok()).collect()
    }

    pub(super) fn write(&self, id: u64, key: FileKey, body: &[u8]) -> io::Result<()> {
        let written = File::create(self.path(id)).and_then(|mut file| {
            let (cipher, mut sealed) = (cipher(key), Vec::new());
            let count = body.len().div_ceil(PIECE_BYTES);
            body.chunks(PIECE_BYTES).enumerate().try_for_each(|(index, piece)| {
                piece.clone_into(&mut sealed);
                cipher
                    .seal_in_place_append_tag(nonce(index, count), Aad::empty(), &mut sealed)
                    .expect("a piece is far shorter than the cipher's limit");
                file.write_all(&sealed)
            })
        });
        written.inspect_err(|_| self.remove(id))
    }

    /// The size of its file, which is a little more than the body's.
    pub(super) fn size(&self, id: u64) -> Option<u64> {
        Some(fs::metadata(self.path(id)).ok()?.len())
    }

    /// `None` if it is missing, damaged or incomplete.
    pub(super) fn read(&self, id: u64, key: FileKey) -> Option<Vec<u8>> {
        let (mut file, bytes) = (File::open(self.path(id)).ok()?, self.size(id)? as usize);
        let (cipher, count) = (cipher(key), bytes.div_ceil(PIECE_BYTES + TAG_BYTES));
        let mut body = Vec::with_capacity(bytes);
        for index in 0..count {
            let start = body.len();
            (&mut file).take((PIECE_BYTES + TAG_BYTES) as u64).read_to_end(&mut body).ok()?;
            let piece = cipher.open_in_place(nonce(index, count), Aad::empty(), &mut body[start..]);
            let end = start + piece.ok()?.len();
            body.truncate(end);
        }
        (count > 0).then_some(body)
    }

    pub(super) fn remove(&self, id: u64) {
        // If this fails, the next process tries again.
        let _ = fs::remove_file(self.path(id));
    }

    fn path(&self, id: u64) -> PathBuf {
        self.0.join(id.to_string())
    }
}

fn cipher(FileKey(key): FileKey) -> LessSafeKey {
    let key = UnboundKey::new(&AES_128_GCM, &key.to_le_bytes());
    LessSafeKey::new(key.expect("that is the length of the cipher's key"))
}

/// It has the number of pieces too, so a file that is cut at the end of one does not pass for a shorter body.
fn nonce(index: usize, count: usize) -> Nonce {
    let bytes = ((count as u128) << 48 | index as u128).to_le_bytes();
    Nonce::assume_unique_for_key(std::array::from_fn(|place| bytes[place]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_is_read_back_only_whole_and_with_its_key() {
        let folder = tempfile::tempdir().unwrap();
        let (spool, body) =
            (Spool::open(folder.path().join("bodies")).unwrap(), b"secret ".repeat(100_000));
        spool.write(7, FileKey(1), &body).unwrap();
        assert_eq!((spool.list(), spool.read(7, FileKey(1))), (vec![7], Some(body)));
        assert_eq!(spool.read(7, FileKey(2)), None);
        let stored = fs::read(spool.path(7)).unwrap();
        assert!(!stored.windows(6).any(|it| it == b"secret"));
        for bytes in [0, 5, PIECE_BYTES + TAG_BYTES, stored.len() - 1] {
            fs::write(spool.path(7), &stored[..bytes]).unwrap();
            assert_eq!(spool.read(7, FileKey(1)), None);
        }
    }
}
