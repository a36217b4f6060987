//! A backup of one of the steward's names, which it may restore under either.

use std::sync::Arc;

use freshet_backup::{Archive, Line, Options, Restored, Restorer, Selection, Transfers};
use freshet_bucket::{Bucket, MemoryStore};
use freshet_model::{Error, Name};

use crate::client::{Client, RESEND_LIMIT};
use crate::world::{Computer, OPERATOR, ms};

pub(super) struct Backup {
    archive: Archive,
    bucket: Bucket,
    transfers: Transfers,
    lines: Vec<(Name, Line)>,
}

impl Backup {
    /// `None` if the bucket stays away.
    pub async fn take(client: &Client, name: &str) -> Option<Self> {
        let world = &client.fleet.world;
        let host = Computer::new(world, "operator", Default::default()).host();
        let (bucket, transfers) =
            (world.bucket(OPERATOR, &host), Transfers::new(host.clone(), 4 << 20));
        let archive =
            Archive { bucket: Bucket::new(host.clone(), Arc::new(MemoryStore::new())), host };
        let selection = Selection { names: [name_of(name)].into(), ..Selection::default() };
        let options = Options { selection, ..Options::default() };
        let take = async || {
            let mut taken = freshet_backup::take(&bucket, &archive, &transfers, &options).await?;
            taken.failures.pop().map_or(Ok(taken.catalog), |(_, error)| Err(error))
        };
        let lines = Vec::from_iter(insist(client, name, take).await?.namespaces);
        assert_eq!(lines.len(), 1, "the backup lacks `{name}`");
        Some(Self { archive, bucket, transfers, lines })
    }

    /// Under a `name` that is free. `None` if the outcome stays unknown.
    pub async fn restore(&self, client: &Client, name: &str) -> Option<()> {
        let Self { archive, bucket, transfers, lines } = self;
        let (id, transport) = (client.unique(), &*client.fleet.world.transport(OPERATOR));
        let restorer = Restorer { archive, bucket, transport, transfers, rekeys: &[] };
        let restore = async || restorer.restore(id, lines, |_| name_of(name)).await?.remove(0);
        let outcome = insist(client, name, restore).await?;
        assert!(
            matches!(outcome, Restored::Now | Restored::Earlier),
            "restoring `{name}`: {outcome:?}"
        );
        Some(())
    }
}

fn name_of(name: &str) -> Name {
    Name::new(name).expect("it is a name")
}

async fn insist<T>(
    client: &Client,
    name: &str,
    run: impl AsyncFn() -> Result<T, Error>,
) -> Option<T> {
    let give_up = client.fleet.world.now() + RESEND_LIMIT / 2;
    while client.fleet.world.now() < give_up {
        match Box::pin(run()).await {
            Ok(result) => return Some(result),
            Err(Error::Unavailable(_)) => tokio::time::sleep(ms(1_000)).await,
            Err(error) => panic!("backing up or restoring `{name}`: {error}"),
        }
    }
    None
}
