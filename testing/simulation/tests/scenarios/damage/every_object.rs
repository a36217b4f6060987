//! Every kind of object under every kind of damage, one at a time, in namespaces of several shapes.
//!
//! Each case must give the right answer, or an error that `verify` sees too. It must harm no other
//! object and no other namespace, and both of the guide's repairs must work. A log slot is harmed under
//! both of its keys at once.

use std::convert::identity;

use freshet_cluster::ROSTER_FLOOR_KEY;

use super::*;

/// Has the same history as `NAME`, so that its objects fit the same places.
pub(super) const TWIN: &str = "twin";
pub(super) const EXTRA: u64 = 999;
pub(super) const FIRST_IDS: std::ops::Range<u64> = 0..40;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Shape {
    /// Segments with hidden rows and receipts, and no tail.
    Folded,
    /// The same, and then a tail over two epochs.
    Sealed,
    /// The same again, and read-only.
    Held,
    /// Deleted, and then written again.
    Reborn,
    Deleted,
}

/// A bucket, the versions that its head and floor have had, and what its namespaces answer.
pub(super) struct Sound {
    pub objects: Objects,
    pub earlier: Vec<Objects>,
    pub rows: [Rows; 2],
}

pub(super) async fn build(rig: &Rig, shape: Shape) -> Sound {
    let mut earlier = Vec::new();
    let mut both = async |step: &dyn for<'a> Fn(&'a str) -> Step<'a>| {
        earlier.push(rig.objects());
        for name in [NAME, TWIN] {
            step(name).take(rig).await;
        }
    };
    if shape == Shape::Folded {
        both(&|name| Step::Ballast(name)).await;
    }
    both(&|name| Step::Fold(name, FIRST_IDS)).await;
    if shape == Shape::Reborn {
        both(&|name| Step::Delete(name)).await;
    }
    both(&|name| Step::Fold(name, 38..42)).await;
    if shape != Shape::Folded {
        rig.kill_indexer();
        both(&|name| Step::Append(name, 500..503)).await;
        rig.restart_node().await;
        both(&|name| Step::Append(name, 503..505)).await;
    }
    match shape {
        Shape::Held => both(&|name| Step::Hold(name)).await,
        Shape::Deleted => both(&|name| Step::Delete(name)).await,
        Shape::Folded | Shape::Sealed | Shape::Reborn => {}
    }
    sleep(SWEEPING_TIME).await;
    Sound { rows: [rig.rows(NAME).await, rig.rows(TWIN).await], objects: rig.objects(), earlier }
}

enum Step<'a> {
    /// A segment that is too large to be merged with the later ones.
    Ballast(&'a str),
    Fold(&'a str, std::ops::Range<u64>),
    Append(&'a str, std::ops::Range<u64>),
    Hold(&'a str),
    Delete(&'a str),
}

impl Step<'_> {
    async fn take(self, rig: &Rig) {
        match self {
            Self::Ballast(name) => {
                let row = |id| json!({"id": id, "tenant": name, "padding": "x".repeat(4_000)});
                let body = json!({"upsert_rows": Vec::from_iter((38..900).map(row))});
                let path = format!("/v2/namespaces/{name}");
                assert_eq!(rig.call("POST", &path, body, None).await.0, 200);
                rig.index(name).await;
            }
            Self::Fold(name, ids) => {
                assert_eq!(write_with_key(rig, name, ids).await, 200);
                rig.index(name).await;
            }
            Self::Append(name, ids) => rig.append(name, ids).await,
            Self::Hold(name) => assert_eq!(rig.set_read_only(name, true).await, 200),
            Self::Delete(name) => assert_eq!(rig.delete(name).await, 200),
        }
    }
}

/// It also deletes the row before its first.
pub(super) async fn write_with_key(rig: &Rig, name: &str, ids: std::ops::Range<u64>) -> u16 {
    let (key, deletes) = (ids.end.to_string(), Vec::from_iter(ids.start.checked_sub(1)));
    rig.try_write(name, &Vec::from_iter(ids), &deletes, Some(&key)).await
}

/// `heads`, `floors`, `names`, `chores`, `log`, `segments`, `receipts` or `checkpoints`.
pub(super) fn kind(key: &str) -> &str {
    key.split('/').nth(if key.starts_with("namespaces/") { 2 } else { 0 }).unwrap()
}

/// What may be found at `key` in place of what was written.
pub(super) fn harms(sound: &Sound, key: &str) -> Vec<(&'static str, Option<Bytes>)> {
    let body = &sound.objects[key];
    let like = |name: &str| {
        let is_like = |other: &String| {
            sound.objects[other] != body && other.contains(name) && kind(other) == kind(key)
        };
        sound.objects.iter().find(|(other, _)| is_like(other)).map(|(_, body)| body)
    };
    let foreign = sound.objects.get(&key.replace(NAME, TWIN)).or(like(TWIN));
    let mut bodies = Vec::from_iter(foreign.map(|it| ("foreign", it.clone())));
    bodies.extend(like(NAME).map(|it| ("sibling", it.clone())));
    bodies.extend(sound.earlier.iter().filter_map(|it| Some(("older", it.get(key)?.clone()))));
    if let Some(last) = body.len().checked_sub(1) {
        bodies.extend([0, last / 2, last].map(|length| ("cut", body.slice(..length))));
        bodies.extend(
            [last.min(20), last / 2, last - 8].map(|place| ("flipped", flipped(body, place))),
        );
    } else {
        bodies.push(("filled", "not empty".into()));
    }
    let bodies = bodies.into_iter().filter(|(_, other)| other != body);
    bodies.map(|(harm, body)| (harm, Some(body))).chain([("lost", None)]).collect()
}

/// The rows but for the one that was written while the namespace was damaged.
async fn old_rows(rig: &Rig, has_extra: bool) -> Rows {
    let mut rows = rig.rows(NAME).await?;
    if has_extra {
        assert_eq!(rows.as_array_mut().unwrap().pop().unwrap()["id"], EXTRA);
    }
    Ok(rows)
}

async fn use_and_put_back(rig: &Rig, sound: &Sound, shape: Shape, key: &str) {
    // With no indexer nothing is replaced, so at first nothing at all may go.
    rig.kill_indexer();
    let ([expected, twins], before) = (&sound.rows, rig.keys("namespaces/tenant/"));
    let damage = rig.damage().await;
    assert!(damage.iter().all(|it| it.contains(NAME)), "{damage:?}");
    assert_eq!(&rig.rows(TWIN).await, twins);
    let rows = rig.rows(NAME).await;
    assert!(rows == *expected || rows == Err(500) && !damage.is_empty(), "{rows:?} {damage:?}");
    assert_eq!(rig.is_listed(NAME).await, shape != Shape::Deleted);
    // Applied a second time, it would bring a deleted row back.
    let resent = write_with_key(rig, NAME, FIRST_IDS).await;
    assert!(resent == 200 || resent == 500, "{resent}");
    sleep(SWEEPING_TIME).await;
    assert!(rows == *expected || rig.keys("namespaces/tenant/").is_superset(&before));

    rig.fleet.start(NODE + 1);
    let has_extra =
        shape != Shape::Deleted && rig.try_write(NAME, &[EXTRA], &[], None).await == 200;
    assert!(!(has_extra && shape == Shape::Held), "the hold was lifted");
    sleep(SWEEPING_TIME).await;
    // Damage in a block that is read on demand does not stop folds, which replace objects. The repair
    // then shows that none of those was needed.
    let metadata = rig.call("GET", "/v1/namespaces/tenant/metadata", Value::Null, None).await;
    let is_open = metadata.0 == 200;
    assert!(rows == *expected || is_open || rig.keys("namespaces/tenant/").is_superset(&before));

    rig.kill_all();
    rig.replace(key, Some(sound.objects[key].clone()));
    rig.restart_node().await;
    assert_eq!(&old_rows(rig, has_extra).await, expected);
    assert_eq!(rig.damage().await, [""; 0]);
}

async fn delete_and_load_again(rig: &Rig, shape: Shape) {
    if shape == Shape::Held {
        rig.set_read_only(NAME, false).await;
    }
    assert!(matches!(rig.delete(NAME).await, 200 | 404));
    // An import sends a key with each batch.
    assert_eq!(rig.try_write(NAME, &[EXTRA], &[], Some(IMPORT_KEY)).await, 200);
    rig.restart_node().await;
    assert_eq!(old_rows(rig, true).await, Ok(json!([])));
}

/// `kinds` are those that the shape must have among its objects.
fn try_all(shape: Shape, kinds: &[&str]) {
    try_all_adjusted(|_| {}, identity, shape, kinds);
}

/// `form` turns each bucket into the one that is harmed.
fn try_all_adjusted(
    adjust: fn(&mut Plan),
    form: fn(Objects) -> Objects,
    shape: Shape,
    kinds: &[&str],
) {
    let Sound { objects, earlier, rows } =
        tell_adjusted(0, &Objects::new(), adjust, async |rig| build(rig, shape).await).unwrap();
    let sound =
        Sound { objects: form(objects), earlier: earlier.into_iter().map(form).collect(), rows };
    let keys =
        Vec::from_iter(sound.objects.keys().filter(|key| key.contains(NAME) && !is_mirror(key)));
    assert!(kinds.iter().all(|it| keys.iter().any(|key| kind(key) == *it)), "{keys:?}");
    let mut failures = Vec::new();
    for key in keys {
        for (harm, body) in harms(&sound, key) {
            let mut objects = sound.objects.clone();
            let mirror = mirror_of(key).filter(|it| objects.contains_key(it));
            for key in mirror.into_iter().chain([key.clone()]) {
                objects.remove(&key);
                objects.extend(body.clone().map(|body| (key, body)));
            }
            let put_back = async |rig: &Rig| use_and_put_back(rig, &sound, shape, key).await;
            let mut told = tell_adjusted(1, &objects, adjust, put_back);
            // A deletion is a swap of the head, so it needs one.
            if told.is_ok() && kind(key) != "heads" {
                let delete = async |rig: &Rig| delete_and_load_again(rig, shape).await;
                told = tell_adjusted(1, &objects, adjust, delete);
            }
            failures.extend(told.err().map(|reason| format!("{key}, {harm}: {reason}")));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn no_damage_to_an_indexed_namespace_gives_a_wrong_answer_or_destroys_anything() {
    try_all(
        Shape::Folded,
        &["heads", "floors", "names", "chores", "segments", "receipts", "checkpoints"],
    );
}

#[test]
fn no_damage_to_a_namespace_with_a_sealed_tail_misleads_or_destroys() {
    try_all(Shape::Sealed, &["log", "segments"]);
}

#[test]
fn no_damage_to_a_namespace_whose_slots_have_one_key_misleads_or_destroys() {
    try_all_adjusted(|_| {}, without_mirrors, Shape::Sealed, &["log", "segments"]);
}

#[test]
fn no_damage_to_a_read_only_namespace_misleads_or_destroys() {
    try_all(Shape::Held, &["log"]);
}

#[test]
fn no_damage_to_a_namespace_that_was_deleted_and_written_again_misleads_or_destroys() {
    try_all(Shape::Reborn, &["log"]);
}

#[test]
fn no_damage_to_a_deleted_namespace_misleads_or_destroys() {
    try_all(Shape::Deleted, &["heads", "receipts"]);
}

#[test]
fn no_damage_to_a_deleted_and_collected_namespace_misleads_or_destroys() {
    try_all_adjusted(without_undo, identity, Shape::Deleted, &["heads", "receipts"]);
}

/// No process starts on a damaged roster, so that is left to the tests of real processes.
#[test]
fn no_damage_to_the_rosters_floor_fails_a_request() {
    let sound = tell_afresh(async |rig| build(rig, Shape::Sealed).await);
    for (harm, body) in harms(&sound, ROSTER_FLOOR_KEY) {
        let mut objects = sound.objects.clone();
        objects.remove(ROSTER_FLOOR_KEY);
        objects.extend(body.map(|body| (ROSTER_FLOOR_KEY.into(), body)));
        let told = tell_from(1, &objects, async |rig| {
            assert_eq!([rig.rows(NAME).await, rig.rows(TWIN).await], sound.rows);
            assert_eq!(rig.try_write(NAME, &[EXTRA], &[], None).await, 200);
            rig.restart_node().await;
            assert_eq!(old_rows(rig, true).await, sound.rows[0]);
        });
        told.unwrap_or_else(|reason| panic!("{harm}: {reason}"));
    }
}
