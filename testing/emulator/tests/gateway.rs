//! Several emulators behind gateways, as a real S3 client sees them.
#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "tests on real sockets")]

use freshet_emulator::{Config, Emulator, Gateway};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use tempfile::TempDir;

const SECRET: &str = "a secret";

struct Spread {
    emulators: Vec<(Emulator, TempDir)>,
    gateways: [Gateway; 2],
}

impl Spread {
    async fn over(count: usize) -> Self {
        let mut emulators = Vec::new();
        for _ in 0..count {
            let folder = TempDir::new().unwrap();
            let secret = Some(SECRET.into());
            let config = Config { secret, is_durable: false, ..Config::new(folder.path()) };
            emulators.push((Emulator::start(config).await.unwrap(), folder));
        }
        let address = |(it, _): &(Emulator, _)| it.url()["http://".len()..].parse().unwrap();
        let start = |()| {
            let addresses = emulators.iter().map(address).collect();
            Gateway::start("127.0.0.1:0".parse().unwrap(), addresses).unwrap()
        };
        Self { gateways: [(); 2].map(start), emulators }
    }

    fn client(&self, gateway: usize, secret: &str) -> AmazonS3 {
        AmazonS3Builder::new()
            .with_endpoint(self.gateways[gateway].url())
            .with_allow_http(true)
            .with_bucket_name("bucket")
            .with_access_key_id("client")
            .with_secret_access_key(secret)
            .build()
            .unwrap()
    }
}

#[tokio::test]
async fn two_gateways_agree_on_conditional_writes_and_demand_the_secret() {
    let spread = Spread::over(3).await;
    let [first, second] = [0, 1].map(|gateway| spread.client(gateway, SECRET));
    for number in 0..20 {
        let key = Path::from(format!("slots/{number}"));
        first.put_opts(&key, "first".into(), PutMode::Create.into()).await.unwrap();
        let again = second.put_opts(&key, "second".into(), PutMode::Create.into()).await;
        assert!(matches!(again, Err(Error::AlreadyExists { .. })), "{again:?}");
        assert_eq!(second.get_range(&key, 1..4).await.unwrap(), "irs");
    }
    assert!(spread.emulators.iter().all(|(it, _)| it.stats().all.total.put > 0));
    let stranger = spread.client(0, "another");
    assert!(stranger.get(&"slots/0".into()).await.is_err());
    assert!(stranger.list_with_delimiter(None).await.is_err());
}

#[tokio::test]
async fn listings_of_several_pages_have_each_key_and_folder_once_and_in_order() {
    let spread = Spread::over(2).await;
    let s3 = spread.client(0, SECRET);
    let folders = Vec::from_iter((0..1_200).map(|number| Path::from(format!("f{number:04}"))));
    let within = |folder: &Path| ["a", "b"].map(|name| Path::from(format!("{folder}/{name}")));
    let keys = Vec::from_iter(folders.iter().flat_map(within));
    let puts = stream::iter(&keys).map(|key| s3.put(key, "x".into()));
    puts.buffer_unordered(64).try_for_each(async |_| Ok(())).await.unwrap();

    let listed = async || s3.list(None).map_ok(|it| it.location).try_collect::<Vec<_>>().await;
    assert_eq!(listed().await.unwrap(), keys);
    assert_eq!(s3.list_with_delimiter(None).await.unwrap().common_prefixes, folders);

    let doomed = stream::iter(keys[1..].to_vec()).map(Ok).boxed();
    s3.delete_stream(doomed).try_for_each(async |_| Ok(())).await.unwrap();
    assert_eq!(listed().await.unwrap(), keys[..1]);
}
