//! Reading a released namespace's receipts beside its claim, so that the first change need not wait for them.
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

type ByObject = BTreeMap<ObjectId, Vec<Receipt>>;

/// Those reads, under way or done.
#[derive(Clone)]
pub struct EarlyReceipts(Shared<Task<Arc<ByObject>>>);

impl EarlyReceipts {
    /// Starts them, if that could save a round trip.
    pub fn read(context: &Context, name: &Name, head: &Head) -> Option<Self> {
        if head.owner.is_some() || !(1..=MAX_OBJECTS).contains(&head.receipts.len()) {
            return None;
        }
        let (bucket, name, objects) = (context.bucket.clone(), name.clone(), head.receipts.clone());
        let reads = async move {
            let read = |info| read_small_receipts(&bucket, &name, info, MAX_OBJECT_BYTES);
            let found = objects.iter().zip(join_all(objects.iter().map(read)).await);
            Arc::new(found.filter_map(|(info, receipts)| Some((info.object, receipts?))).collect())
        };
        Some(Self(context.host.spawn(reads).shared()))
    }

    pub(crate) async fn get(self, object: ObjectId) -> Option<Vec<Receipt>> {
        self.0.await.get(&object).cloned()
    }
}
