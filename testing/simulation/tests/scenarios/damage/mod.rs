//! When the bucket loses or spoils an object, requests get errors, and nothing else is destroyed.

mod acknowledgments;
mod backing_up;
mod deleting;
mod deposed;
mod every_object;
mod followers;
mod forgotten;
mod heads;
mod inherited;
mod leftovers;
mod log;
mod marks;
mod mirrors;
mod other_clusters;
mod pairs;
mod put_back;
mod recovery;
mod ruled_out;
mod shown;
mod spares;
mod verifying;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use freshet_model::Name;
use freshet_simulation::world::{Computer, World, mirror_of};
use freshet_storage::verify::{Verification, Verifier};
use serde_json::{Value, json};

use super::*;

const NODE: usize = 0;
const OPERATOR: usize = 9;
/// Ample for a sweep to open a namespace, and for its orphans to be deleted.
const SWEEPING_TIME: Duration = ms(20_000);

type Objects = BTreeMap<String, Bytes>;
/// The rows, or the status of a reply that has none.
type Rows = Result<Value, u16>;

/// One node and one indexer, whose replies need not be right.
struct Rig {
    world: Arc<World>,
    fleet: Arc<Fleet>,
}

/// Tells `story` of a cluster that starts on `objects`.
fn tell_from<T>(
    seed: u64,
    objects: &Objects,
    story: impl AsyncFnOnce(&Rig) -> T,
) -> Result<T, String> {
    tell_adjusted(seed, objects, |_| {}, story)
}

fn tell_adjusted<T>(
    seed: u64,
    objects: &Objects,
    adjust: impl FnOnce(&mut Plan),
    story: impl AsyncFnOnce(&Rig) -> T,
) -> Result<T, String> {
    plant_named_bug();
    world::run(seed, async |world| {
        for (key, body) in objects {
            world.storage.overwrite_one(key, Some(body.clone()));
        }
        let mut plan = Plan::default();
        (plan.nodes, plan.settings.grace, plan.settings.checkpoint_lookups) = (1, ms(200), 1);
        adjust(&mut plan);
        let fleet = Fleet::launch(&world, plan);
        fleet.settle().await;
        story(&Rig { world, fleet }).await
    })
}

fn tell_afresh<T>(story: impl AsyncFnOnce(&Rig) -> T) -> T {
    tell_from(0, &Objects::new(), story).unwrap_or_else(|reason| panic!("{reason}"))
}

/// What a build from before `format-6` would have stored: each slot has one key, and no end of an
/// epoch is final.
fn without_mirrors(mut objects: Objects) -> Objects {
    objects.retain(|key, _| !is_mirror(key));
    for (_, body) in objects.iter_mut().filter(|(key, _)| key.starts_with("heads/")) {
        let mut head = freshet_storage::head::Head::decode(body).unwrap();
        head.mirroring = None;
        *body = head.encode();
    }
    objects
}

/// Creates the namespace, and lets another node come to follow it. Gives the owner and that node.
async fn create_with_follower(client: &Client) -> (usize, usize) {
    let (owner, follower) = create(client).await;
    client.fleet.follow(follower, NAME, owner);
    sleep(ms(2_000)).await;
    (owner, follower)
}

/// A write under this key is sent again without it if it meets a gap in the receipts, as an import's is.
const IMPORT_KEY: &str = "load";

impl Rig {
    /// Kills every process, and leaves the bucket [`without_mirrors`].
    async fn lose_mirrors(&self) {
        self.kill_all_and_let_requests_land().await;
        let older = without_mirrors(self.objects());
        for key in self.objects().keys() {
            self.world.storage.overwrite_one(key, older.get(key).cloned());
        }
    }

    /// Through the first node that runs. Resends for a while as long as the answer is a 503.
    async fn call(&self, method: &str, path: &str, body: Value, key: Option<&str>) -> (u16, Value) {
        let door = self.fleet.addresses().find(|it| self.fleet.node(*it).is_some()).unwrap();
        let (host, node) =
            (self.fleet.computer(door).unwrap().host(), self.fleet.node(door).unwrap());
        let mut key = key;
        for _ in 0..20 {
            let mut request = http::Request::builder().method(method).uri(path);
            if let Some(key) = key {
                request = request.header("idempotency-key", key);
            }
            let body = if body.is_null() { Bytes::new() } else { body.to_string().into() };
            let (node, request) = (node.clone(), request.body(body).unwrap());
            let reply = host.spawn(async move { node.handle(request).await }).await;
            let is_in_gap =
                String::from_utf8_lossy(reply.body()).contains("To write it regardless");
            key.take_if(|key| *key == IMPORT_KEY && is_in_gap);
            if reply.status() != 503 {
                return (reply.status().as_u16(), serde_json::from_slice(reply.body()).unwrap());
            }
            sleep(ms(500)).await;
        }
        (503, Value::Null)
    }

    async fn try_write(&self, name: &str, ids: &[u64], deletes: &[u64], key: Option<&str>) -> u16 {
        let rows = Vec::from_iter(ids.iter().map(|id| json!({"id": id, "tenant": name})));
        let body = json!({"upsert_rows": rows, "deletes": deletes});
        self.call("POST", &format!("/v2/namespaces/{name}"), body, key).await.0
    }

    async fn write(&self, name: &str, ids: &[u64], deletes: &[u64]) {
        assert_eq!(self.try_write(name, ids, deletes, None).await, 200);
    }

    /// One entry for each id.
    async fn append(&self, name: &str, ids: std::ops::Range<u64>) {
        for id in ids {
            self.write(name, &[id], &[]).await;
        }
    }

    async fn delete(&self, name: &str) -> u16 {
        self.call("DELETE", &format!("/v2/namespaces/{name}"), Value::Null, None).await.0
    }

    async fn set_read_only(&self, name: &str, read_only: bool) -> u16 {
        let path = format!("/v1/namespaces/{name}/metadata");
        self.call("PATCH", &path, json!({"read_only": read_only}), None).await.0
    }

    async fn rows(&self, name: &str) -> Rows {
        match self.call("POST", &format!("/v2/namespaces/{name}/query"), all_rows(), None).await {
            (200, reply) => Ok(reply["rows"].clone()),
            (status, _) => Err(status),
        }
    }

    async fn is_listed(&self, name: &str) -> bool {
        let (_, reply) = self.call("GET", "/v1/namespaces", Value::Null, None).await;
        reply["namespaces"].as_array().unwrap().contains(&json!({"id": name}))
    }

    /// Waits until the log is indexed and collected.
    async fn index(&self, name: &str) {
        Client::new(self.fleet.clone()).await_index(name).await;
        sleep(ms(3_000)).await;
    }

    /// What `freshet verify` says is damaged, when it is given no names.
    async fn damage(&self) -> Vec<String> {
        self.verify().await.into_iter().flat_map(|found| found.damage).collect()
    }

    async fn verify(&self) -> Vec<Verification> {
        let computer = Computer::new(&self.world, "operator", Default::default());
        let host = computer.host();
        let bucket = self.world.bucket(OPERATOR, &host);
        let verifier = Verifier { host: &host, bucket: &bucket, progress: &|_, _| {} };
        let mut found = Vec::new();
        for name in verifier.names().await.unwrap() {
            found.push(verifier.verify(&name).await.unwrap());
        }
        found
    }

    fn kill_indexer(&self) {
        self.fleet.kill(NODE + 1);
    }

    fn kill_all(&self) {
        self.fleet.addresses().for_each(|address| self.fleet.kill(address));
    }

    /// A deletion that was on its way would otherwise be blamed on the next process.
    async fn kill_all_and_let_requests_land(&self) {
        self.kill_all();
        sleep(ms(1_000)).await;
    }

    /// With an empty cache, and leaving the indexer as it is.
    async fn restart_node(&self) {
        self.fleet.kill(NODE);
        self.fleet.disk(NODE).wipe();
        self.fleet.start(NODE);
        self.fleet.settle().await;
    }

    fn objects(&self) -> Objects {
        self.world.storage.objects.contents()
    }

    fn keys(&self, prefix: &str) -> BTreeSet<String> {
        self.objects().into_keys().filter(|key| key.starts_with(prefix)).collect()
    }

    /// The first key of each filled slot of `NAME`.
    fn slots(&self) -> BTreeSet<String> {
        self.keys(&format!("namespaces/{NAME}{FIRST_KEY}"))
    }

    /// Gives what was there.
    fn replace(&self, key: &str, body: Option<Bytes>) -> Option<Bytes> {
        let before = self.world.storage.read(key);
        self.world.storage.overwrite(key, body);
        before
    }

    /// Kills everything and does the `harms`. `NAME` must then fail, lose no other object, and be
    /// whole once those are undone.
    async fn survive(&self, harms: &[(&str, Option<Bytes>)]) {
        let expected = self.rows(NAME).await;
        self.kill_all_and_let_requests_land().await;
        let exact =
            Vec::from_iter(harms.iter().map(|(key, it)| (key, self.replace(key, it.clone()))));
        let before = self.keys("namespaces/tenant/");
        assert!(!self.damage().await.is_empty());
        self.restart_node().await;
        assert_eq!(self.rows(NAME).await, Err(500));
        assert_eq!(self.try_write(NAME, &[999], &[], None).await, 500);
        sleep(SWEEPING_TIME).await;
        assert!(self.is_listed(NAME).await && self.keys("namespaces/tenant/").is_superset(&before));
        self.kill_all();
        exact.into_iter().for_each(|(key, body)| drop(self.replace(key, body)));
        self.restart_node().await;
        assert_eq!(self.rows(NAME).await, expected);
        assert_eq!(self.damage().await, [""; 0]);
    }
}

fn all_rows() -> Value {
    json!({"rank_by": ["id", "asc"], "top_k": 1000, "include_attributes": ["tenant"]})
}

fn slot(name: &str, epoch: u32, slot: u64) -> String {
    use freshet_storage::position::Epoch;
    let position = Epoch(epoch).start().advance(slot);
    freshet_storage::paths::Part::Log(position).key(&Name::new(name).unwrap())
}

/// Those of one of `NAME`'s slots.
fn both_keys(epoch: u32, place: u64) -> [String; 2] {
    let key = slot(NAME, epoch, place);
    [key.clone(), mirror_of(&key).unwrap()]
}

fn is_mirror(key: &str) -> bool {
    key.contains("/log/mirror/")
}

fn flipped(body: &Bytes, place: usize) -> Bytes {
    let mut bytes = body.to_vec();
    bytes[place] ^= 4;
    bytes.into()
}
