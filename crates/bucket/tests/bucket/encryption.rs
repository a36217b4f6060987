//! Customers' keys, on the emulator's imitation of a key service.

use freshet_bucket::{Bucket, Created, LARGE_PUT_BYTES};
use freshet_emulator::Faults;
use freshet_host::Host;
use freshet_model::CustomerKey;
use tempfile::TempDir;

use crate::contract::{connect, emulator};

#[tokio::test(flavor = "multi_thread")]
async fn a_key_goes_with_every_kind_of_write_and_its_refusal_is_no_trouble() {
    for scheme in ["s3:", "gs:"] {
        let data = TempDir::new().unwrap();
        let (emulator, mut store) = emulator(&data).await;
        store.location = store.location.replace("s3:", scheme);
        let plain = Bucket::new(Host::system(1), connect(&store, ""));
        let key = Some(CustomerKey::new("key".into(), None).unwrap());
        let (bucket, large) = (plain.encrypting(&key).unwrap(), || vec![7; LARGE_PUT_BYTES].into());
        plain.put("plain", "body".into()).await.unwrap();
        bucket.put("small", "body".into()).await.unwrap();
        bucket.put("large", large()).await.unwrap();
        bucket.copy("plain", "copied", 4).await.unwrap();
        assert!(matches!(bucket.create("created", "body".into()).await, Created::Ours(_)));

        emulator.set_faults(Faults { revoked_keys: vec!["key".into()], ..Faults::default() });
        for path in ["small", "large", "copied", "created"] {
            assert!(plain.get_range(path, 0..4).await.unwrap_err().is_key_refused, "{path}");
        }
        assert!(bucket.put("small", "body".into()).await.unwrap_err().is_key_refused);
        assert!(bucket.put("large", large()).await.unwrap_err().is_key_refused);
        assert!(bucket.copy("plain", "copied", 4).await.unwrap_err().is_key_refused);
        assert!(plain.take_trial().is_none() && !plain.health().is_failing);
        assert_eq!(plain.get_range("plain", 0..4).await.unwrap().unwrap(), "body");
    }
}
