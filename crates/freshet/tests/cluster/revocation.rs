//! A key that is no longer in the key file stops working, whatever else is wrong.

use std::process::Command;

use crate::access::Tenants;
use crate::fixture::until_true;
use crate::raw::Raw;

#[tokio::test]
async fn a_key_is_revoked_by_a_file_that_is_unsound_missing_or_hanging() {
    let tenants = Tenants::start().await;
    let kept = tenants.mint("kept --access read --all-namespaces").await;
    let (file, draft) = (tenants.file(), tenants.file().with_extension("new"));
    let without = std::fs::read(&file).unwrap();
    let leaked = tenants.mint("leaked --access read --all-namespaces").await;
    let whole = std::fs::read(&file).unwrap();
    let replace = |text: &[u8]| {
        std::fs::write(&draft, text).unwrap();
        std::fs::rename(&draft, &file).unwrap();
    };
    let restore = async || {
        replace(&whole);
        tenants.until_status(&leaked, 404).await;
    };
    for mistake in [&b"[[key]\n"[..], b"# r\xe9voqu\xe9e\n"] {
        replace(&[&without, mistake].concat());
        tenants.until_status(&leaked, 401).await;
        tenants.until_status(&kept, 404).await;
        restore().await;
    }
    std::fs::remove_file(&file).unwrap();
    tenants.until_status(&leaked, 401).await;
    restore().await;

    // Opening a pipe that nobody writes to never returns.
    assert!(Command::new("mkfifo").arg(&draft).status().unwrap().success());
    std::fs::rename(&draft, &file).unwrap();
    tenants.until_status(&leaked, 401).await;
}

#[tokio::test]
async fn a_request_whose_key_is_revoked_while_its_body_arrives_is_refused() {
    // Enough of it at once to have earned far more time than the test takes.
    const PADDING_BYTES: usize = 16 << 20;
    let tenants = Tenants::start().await;
    tenants.create(&["acme-a"]).await;
    let key = tenants.mint("leaked --access write --all-namespaces").await;
    let mut requests = Vec::new();
    for line in ["POST /v2/namespaces/acme-a/query", "DELETE /v2/namespaces/acme-a"] {
        let body_bytes = PADDING_BYTES + r#"{"top_k":1}"#.len();
        let mut request = Raw::begin(&tenants.cluster.urls()[0], line, &key, body_bytes).await;
        request.send(vec![b' '; PADDING_BYTES]).await;
        requests.push(request);
    }
    std::fs::write(tenants.file(), "").unwrap();
    tenants.until_status(&key, 401).await;
    for mut request in requests {
        request.send(r#"{"top_k":1}"#).await;
        assert_eq!(request.status().await, Some(401));
    }
}

#[tokio::test]
async fn a_revoked_keys_connection_that_shows_no_key_any_more_gives_up_its_tenants_place() {
    let tenants = Tenants::start().await;
    let flags = "acme --access read --prefix a- --max-connections 1";
    let old = tenants.client(0, &tenants.mint(flags).await);
    assert_eq!(old.get("/v1/namespaces").await.unwrap().status, 200);
    std::fs::write(tenants.file(), "").unwrap();
    let new = tenants.client(0, &tenants.mint(flags).await);
    until_true("the new key has the place", async || {
        assert_eq!(old.get("/livez").await.unwrap().status, 200);
        new.get("/v1/namespaces").await.unwrap().status == 200
    })
    .await;
}
