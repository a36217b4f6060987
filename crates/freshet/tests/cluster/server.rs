//! An S3 server apart from any cluster, for tests that use several locations or endpoints.

use std::sync::Arc;

use freshet_bucket::{CloudStore, Store};
use freshet_emulator::{Config, Emulator, Faults};
use freshet_local::ExternalBucket;

use crate::fixture::Folder;

pub struct Server {
    emulator: Emulator,
    _data: Folder,
}

impl Server {
    pub async fn start() -> Self {
        let data = Folder::new();
        Self { emulator: Emulator::start(Config::new(data.0.path())).await.unwrap(), _data: data }
    }

    pub fn set_faults(&self, faults: Faults) {
        self.emulator.set_faults(faults);
    }

    pub fn at(&self, location: &str) -> ExternalBucket {
        ExternalBucket {
            location: location.into(),
            endpoint: self.emulator.url(),
            access_key: "tests".into(),
            secret_key: "unchecked".into(),
        }
    }
}

pub fn store(bucket: &ExternalBucket) -> Arc<dyn Store> {
    CloudStore::with_settings(&bucket.location, bucket.variables()).unwrap()
}
