//! Reading a released namespace's receipts and digests beside its claim, so that the first change need not wait for them.
//!
//! Only a few small objects are read so, since nobody is charged for them yet. Any other is read when it is needed.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_format::ObjectId;
use freshet_host::Task;
use freshet_model::Name;
use freshet_storage::head::Head;
use freshet_storage::receipts::{Receipt, read_small_receipts};
use futures::FutureExt;
use futures::future::{Shared, join_all};

use crate::context::Context;

const MAX_OBJECTS: usize = 16;
/// Some hundreds of receipts.
const MAX_OBJECT_BYTES: u64 = 16 << 10;
/// A quiet namespace has one, of up to this size.
const MAX_DIGESTS: usize = 4;
const MAX_DIGEST_BYTES: u64 = 128 << 10;

type ByObject = BTreeMap<ObjectId, Vec<Receipt>>;

/// Those reads, under way or done.
#[derive(Clone)]
pub struct EarlyReceipts(Shared<Task<Arc<ByObject>>>);

impl EarlyReceipts {
    /// Starts them, if that could save a round trip.
    pub fn read(context: &Context, name: &Name, head: &Head) -> Option<Self> {
        let (bucket, cache, name) = (context.bucket.clone(), context.cache.clone(), name.clone());
        let (mut objects, mut digests) =
            (head.receipts.clone(), head.digests.current(bucket.time_of_day()));
        objects.retain(|_| head.receipts.len() <= MAX_OBJECTS);
        digests.truncate(MAX_DIGESTS);
        if head.owner.is_some() || objects.is_empty() && digests.is_empty() {
            return None;
        }
        let reads = async move {
            let read = |info| read_small_receipts(&bucket, &name, info, MAX_OBJECT_BYTES);
            let blocks = digests.iter().map(|info| info.read_if_small(&bucket, MAX_DIGEST_BYTES));
            let (receipts, blocks) =
                futures::join!(join_all(objects.iter().map(read)), join_all(blocks));
            blocks.into_iter().flatten().for_each(|(key, block)| cache.keep_block(key, block));
            let found = objects.iter().zip(receipts);
            Arc::new(found.filter_map(|(info, receipts)| Some((info.object, receipts?))).collect())
        };
        Some(Self(context.host.spawn(reads).shared()))
    }

    /// Waits until the blocks of the small digests are in the cache.
    pub(crate) async fn await_digests(self) {
        self.0.await;
    }

    pub(crate) async fn get(self, object: ObjectId) -> Option<Vec<Receipt>> {
        self.0.await.get(&object).cloned()
    }
}
