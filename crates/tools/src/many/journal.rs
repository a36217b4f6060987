//! A file of JSON lines that only grows. After a kill, its whole lines say where to go on.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) struct Journal(Mutex<File>);

impl Journal {
    /// Opens or creates it, for this process alone, and gives its lines so far.
    pub fn open<T: DeserializeOwned>(path: &Path) -> Result<(Self, Vec<T>)> {
        let open = || -> Result<_> {
            let mut file = File::options().read(true).append(true).create(true).open(path)?;
            file.try_lock().context("another process is using it")?;
            let mut text = Vec::new();
            file.read_to_end(&mut text)?;
            let lines = parse(&text)?;
            file.set_len(whole_lines(&text).map(<[u8]>::len).sum::<usize>() as u64)?;
            Ok((Self(Mutex::new(file)), lines))
        };
        open().with_context(|| format!("opening {}", path.display()))
    }

    /// The lines of a journal that this process does not write.
    pub fn read<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
        let read = || parse(&std::fs::read(path)?);
        read().with_context(|| format!("reading {}", path.display()))
    }

    /// A power cut may lose the last lines, which only means that some work is done again.
    pub fn append(&self, line: &impl Serialize) -> Result<()> {
        let text = serde_json::to_string(line)? + "\n";
        let mut file = self.0.lock().expect("nothing panics while it is held");
        let length = file.metadata()?.len();
        // On a full disk, half a line must not come before the next.
        Ok(file.write_all(text.as_bytes()).inspect_err(|_| drop(file.set_len(length)))?)
    }

    pub fn sync(&self) -> Result<()> {
        Ok(self.0.lock().expect("nothing panics while it is held").sync_all()?)
    }
}

fn whole_lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|byte| *byte == b'\n').filter(|line| line.ends_with(b"\n"))
}

fn parse<T: DeserializeOwned>(text: &[u8]) -> Result<Vec<T>> {
    Ok(whole_lines(text).map(serde_json::from_slice).collect::<Result<_, _>>()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_a_kill_cut_short_is_forgotten() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "10\n2").unwrap();
        let (journal, lines) = Journal::open::<u64>(file.path()).unwrap();
        assert!(Journal::open::<u64>(file.path()).is_err(), "it has one writer");
        journal.append(&30).unwrap();
        assert_eq!((lines, Journal::read(file.path()).unwrap()), (vec![10], vec![10, 30]));
    }
}
