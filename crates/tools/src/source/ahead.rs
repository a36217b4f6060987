//! Reading on other threads. One thread decodes a fraction of the rows that a bulk load can take.

use std::sync::mpsc::{Receiver, sync_channel};

use anyhow::{Result, anyhow};

/// Items cross between threads in groups, up to this many or about this size, and so many groups may wait.
const GROUP_ITEMS: usize = 256;
const GROUP_BYTES: usize = 512 << 10;
const WAITING_GROUPS: usize = 8;

/// `items`, worked out ahead by a thread of their own. They end at the first error. `size` says what one holds.
pub(super) fn ahead<T: Send + 'static>(
    mut items: impl Iterator<Item = Result<T>> + Send + 'static,
    size: fn(&T) -> usize,
) -> impl Iterator<Item = Result<T>> + Send {
    let (sender, groups): (_, Receiver<Vec<Result<T>>>) = sync_channel(WAITING_GROUPS);
    std::thread::spawn(move || {
        let (mut group, mut bytes) = (Vec::new(), 0);
        // The Parquet library panics on some damaged files, which must not pass for their end.
        let mut next = || {
            let next = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| items.next()));
            next.unwrap_or_else(|_| Some(Err(anyhow!("the file is damaged"))))
        };
        while let Some(item) = next() {
            let has_failed = item.is_err();
            bytes += item.as_ref().map_or(0, size);
            group.push(item);
            if has_failed {
                break;
            }
            if group.len() == GROUP_ITEMS || bytes >= GROUP_BYTES {
                if sender.send(std::mem::take(&mut group)).is_err() {
                    return;
                }
                bytes = 0;
            }
        }
        let _ = sender.send(group);
    });
    groups.into_iter().flatten()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_keep_their_order_and_a_panic_is_no_end() {
        let items = (0..1000).map(|it| if it < 700 { Ok(it) } else { panic!("a bad page") });
        let mut read = Vec::from_iter(ahead(items, |_| 1));
        assert_eq!(read.pop().unwrap().unwrap_err().to_string(), "the file is damaged");
        assert!(read.into_iter().map(Result::unwrap).eq(0..700));
    }
}
