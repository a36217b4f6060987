//! Two damages at once, to a namespace that is pinned to three nodes, and then a crash, a stop or a restart.
//!
//! Every replica must give the right answer or an error, `verify` must see what a node fails on, and
//! both of the guide's repairs must work. A case's number chooses its two damages and what follows them,
//! and seeds the rest. CI runs a sample. `DAMAGE_CASES=0..15400` runs them all, which takes hours.

use freshet_cluster::{ROSTER_FLOOR_KEY, ROSTER_KEY};
use freshet_simulation::world::Dice;
use freshet_storage::log::SEAL_BYTES;

use super::every_object::{
    EXTRA, FIRST_IDS, Shape, Sound, TWIN, build, harms, kind, write_with_key,
};
use super::*;

const NODES: std::ops::Range<usize> = 0..3;
/// A row that is deleted while the namespace is damaged.
const DOOMED: u64 = 20;
/// Each pair is followed by each of five events, and then again with its second damage as a lie.
const ROUNDS: u64 = 10;
/// It leaves about sixty cases.
const SAMPLE_STEP: usize = 251;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Target {
    Head,
    Floor,
    UsedName,
    Entry,
    LastEntry,
    Seal,
    Segment,
    Receipts,
    Checkpoint,
    Roster,
    RosterFloor,
}

/// A target, and the name of one of its [`harms`]. An `alien` object is another cluster's.
type Damage = (Target, &'static str);

/// Every two damages, in one order.
fn pairs() -> Vec<[Damage; 2]> {
    use Target::*;
    let particular: [(Target, &[&str]); 11] = [
        (Head, &["older", "foreign", "alien"]),
        (Floor, &["older", "foreign", "alien"]),
        (UsedName, &[]),
        (Entry, &["foreign", "sibling", "alien"]),
        (LastEntry, &["foreign", "sibling", "alien"]),
        (Seal, &["foreign", "sibling"]),
        (Segment, &["foreign"]),
        (Receipts, &["foreign", "sibling"]),
        (Checkpoint, &["foreign"]),
        (Roster, &["older", "alien"]),
        (RosterFloor, &["older", "alien"]),
    ];
    let mut all = Vec::new();
    for (target, harms) in particular {
        all.extend(["lost", "cut", "flipped"].iter().chain(harms).map(|harm| (target, *harm)));
    }
    let mut pairs = Vec::new();
    for (index, first) in all.iter().enumerate() {
        pairs.extend(all[index..].iter().map(|second| [*first, *second]));
    }
    pairs
}

/// What happens once the damage is done.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Nothing,
    OwnerCrashes,
    OwnerStops,
    FollowerRestarts,
    /// With their cache disks.
    AllRestart,
}

/// The last thing that is done to the sound namespace.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Entries,
    Takeover,
    Fold,
    Hold,
    Deletion,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    number: u64,
    damages: [Damage; 2],
    event: Event,
    ending: Ending,
    /// The second damage is only in one reply of the store.
    is_lie: bool,
    /// One follower has heard nothing of the ending, and can only probe the bucket.
    lags: bool,
    /// Memory holds nothing, so queries read the disk or the bucket.
    is_cold: bool,
    has_sponsors: bool,
    /// One request to the bucket in ten fails.
    is_stormy: bool,
    /// The repair is a deletion, and not the putting back of the exact bytes.
    deletes: bool,
}

impl Case {
    fn numbered(number: u64) -> Self {
        use {Ending::*, Event::*};
        let (pairs, dice) = (pairs(), Dice::new(number));
        let (round, index) = (number as usize / pairs.len(), number as usize % pairs.len());
        let mut damages = pairs[index];
        damages.rotate_left(dice.pick(&[0, 1]));
        Self {
            number,
            damages,
            event: [Nothing, OwnerCrashes, OwnerStops, FollowerRestarts, AllRestart]
                [(round + index) % 5],
            ending: dice.pick(&[Entries, Entries, Takeover, Takeover, Fold, Hold, Deletion]),
            is_lie: round / 5 % 2 == 1,
            lags: dice.chance(0.6),
            is_cold: dice.chance(0.4),
            has_sponsors: dice.chance(0.3),
            is_stormy: dice.chance(0.2),
            deletes: Dice::new(!number).chance(0.5),
        }
    }

    fn has(&self, target: Target, harms: &[&str]) -> bool {
        self.damages.iter().any(|(it, harm)| *it == target && harms.contains(harm))
    }

    fn harms(&self, target: Target) -> bool {
        self.damages[..2 - usize::from(self.is_lie)].iter().any(|(it, _)| *it == target)
    }

    /// What is left of the bugs `wrong_head` and `lost_last_entry`, which have tests of their own.
    fn is_known_to_fail(&self) -> bool {
        self.damages.iter().any(|(target, _)| *target == Target::Floor)
            && (self.has(Target::Head, &["older"]) || self.has(Target::LastEntry, &["lost"]))
    }
}

/// The buckets that cases start from, and another cluster's with the same history.
struct Starts {
    folded: Sound,
    sealed: Sound,
    alien: Objects,
}

impl Starts {
    fn new() -> Self {
        let build = |seed, shape| {
            tell_from(seed, &Objects::new(), async |rig| build(rig, shape).await).unwrap()
        };
        let (folded, sealed) = (build(0, Shape::Folded), build(0, Shape::Sealed));
        let (other, case) = (build(1, Shape::Sealed), Case::numbered(0));
        let case = Case { ending: Ending::Entries, is_cold: false, ..case };
        let alien = tell_adjusted(
            1,
            &other.objects,
            |plan| plan.nodes = NODES.len(),
            async |rig| {
                let story = Story { rig, case, right: Vec::new() };
                story.pin().await;
                story.end_history(&other).await.objects
            },
        );
        Self { folded, sealed, alien: alien.unwrap() }
    }
}

/// One object, as it was and as it was made.
struct Harmed {
    key: String,
    exact: Bytes,
    body: Option<Bytes>,
}

struct Story<'a> {
    rig: &'a Rig,
    case: Case,
    /// What a replica may answer, unless it fails.
    right: Vec<Rows>,
}

impl Story<'_> {
    fn owner(&self) -> usize {
        self.rig.fleet.holders(NAME).first().copied().unwrap_or(NODE)
    }

    async fn pin(&self) {
        let (rig, name) = (self.rig, Name::new(NAME).unwrap());
        rig.fleet.kill(INDEXER);
        let pinning = json!({"pinning": {"replicas": 3}});
        assert_eq!(rig.call("PATCH", "/v1/namespaces/tenant/metadata", pinning, None).await.0, 200);
        // No node takes an assignment that it has no room for.
        let owner = self.owner();
        NODES.filter(|_| self.case.is_cold).for_each(|node| rig.fleet.follow(node, NAME, owner));
        let is_ready = |it: &usize| {
            rig.fleet.node(*it).is_some_and(|node| node.namespaces().is_ready_follower(&name))
        };
        let ready = rig.world.wait_for(ms(30_000), || NODES.filter(is_ready).count() == 2);
        ready.await.expect("two nodes come to follow it");
    }

    /// Gives the bucket as it then is, and as it has been.
    async fn end_history(&self, start: &Sound) -> Sound {
        let (rig, mut earlier) = (self.rig, start.earlier.clone());
        earlier.push(start.objects.clone());
        for id in 600..604 {
            if id == 602 && self.case.ending == Ending::Takeover {
                let owner = self.owner();
                rig.fleet.kill(owner);
                rig.fleet.start(owner);
                rig.fleet.settle().await;
            }
            earlier.push(rig.objects());
            // Each of these also deletes a row, which comes back if the entry is missed.
            let (ids, deletes) = ([id], [id - 590]);
            join_all([NAME, TWIN].map(|name| rig.write(name, &ids, &deletes))).await;
        }
        earlier.push(rig.objects());
        match self.case.ending {
            // Only an entry is acknowledged ahead of its floor.
            Ending::Entries | Ending::Takeover => sleep(FLOOR_LAG).await,
            Ending::Fold => {
                rig.fleet.start(INDEXER);
                rig.index(NAME).await;
                rig.fleet.kill(INDEXER);
                rig.fleet.settle().await;
            }
            Ending::Hold => assert_eq!(rig.set_read_only(NAME, true).await, 200),
            Ending::Deletion => assert_eq!(rig.delete(NAME).await, 200),
        }
        let rows = [rig.rows(NAME).await, rig.rows(TWIN).await];
        Sound { rows, objects: rig.objects(), earlier }
    }

    /// `None` if the namespace has no such object, or nothing could take its place in that way.
    fn choose(&self, sound: &Sound, alien: &Objects, (target, harm): Damage) -> Option<Harmed> {
        let ours = |folder: &str| {
            let keys = sound.objects.keys().filter(|key| key.contains(NAME) && kind(key) == folder);
            // Replacing a slot's first key harms both.
            Vec::from_iter(keys.filter(|key| !is_mirror(key)).cloned())
        };
        let is_seal = |key: &String| sound.objects[key].len() as u64 == SEAL_BYTES;
        let (seals, mut entries): (Vec<_>, Vec<_>) = ours("log").into_iter().partition(is_seal);
        let last_entry = Vec::from_iter(entries.pop());
        let keys = match target {
            Target::Head => ours("heads"),
            Target::Floor => ours("floors"),
            Target::UsedName => ours("names"),
            Target::Entry => entries,
            Target::LastEntry => last_entry,
            Target::Seal => seals,
            Target::Segment => ours("segments"),
            Target::Receipts => ours("receipts"),
            Target::Checkpoint => ours("checkpoints"),
            Target::Roster => vec![ROSTER_KEY.into()],
            Target::RosterFloor => vec![ROSTER_FLOOR_KEY.into()],
        };
        let aliens = |key: &String| alien.get(key).map(|body| ("alien", Some(body.clone())));
        let mut choices = Vec::new();
        for key in keys {
            let fitting = harms(sound, &key).into_iter().chain(aliens(&key));
            choices.extend(fitting.filter(|it| it.0 == harm).map(|(_, body)| (key.clone(), body)));
        }
        let (key, body) = (!choices.is_empty()).then(|| self.rig.world.dice.pick(&choices))?;
        Some(Harmed { exact: sound.objects[&key].clone(), key, body })
    }

    /// Asks every follower directly, several times.
    async fn ask_followers(&self, stage: &str) {
        let client = Client::new(self.rig.fleet.clone());
        let ask = async |(node, turn): (usize, u64)| {
            sleep(ms(turn * 700)).await;
            let rows = match client.ask_follower(node, NAME, all_rows(), ms(3_000)).await {
                Attempt::Answered((200, reply)) => Ok(reply["rows"].clone()),
                Attempt::Answered((status, _)) => Err(status),
                Attempt::Refused(_) | Attempt::Unknown => return,
            };
            self.judge(&rows, &format!("{stage}, follower {node}"));
        };
        join_all(NODES.flat_map(|node| (0..6).map(move |turn| (node, turn))).map(ask)).await;
    }

    /// Gives the last answer of a router.
    async fn ask_all(&self, stage: &str) -> Rows {
        let (_, rows) = tokio::join!(self.ask_followers(stage), self.rig.rows(NAME));
        self.judge(&rows, stage);
        rows
    }

    fn judge(&self, rows: &Rows, stage: &str) {
        let is_right = matches!(rows, Err(500 | 503)) || self.right.contains(rows);
        assert!(is_right, "{stage}: {rows:?} is not {:?}", self.right);
    }

    async fn stage_event(&self) {
        let (fleet, owner) = (&self.rig.fleet, self.owner());
        match self.case.event {
            Event::Nothing => {}
            Event::OwnerCrashes => fleet.kill(owner),
            Event::OwnerStops => {
                tokio::join!(fleet.stop(owner), self.ask_followers("during the stop"));
            }
            Event::FollowerRestarts | Event::AllRestart if !self.has_roster() => {}
            Event::FollowerRestarts | Event::AllRestart => {
                let spared = if self.case.event == Event::AllRestart { None } else { Some(owner) };
                for node in NODES.filter(|node| Some(*node) != spared) {
                    fleet.kill(node);
                    fleet.start(node);
                }
                fleet.settle().await;
            }
        }
    }

    /// Sends a write, which has `effect` if it is applied.
    async fn change(&mut self, ids: &[u64], deletes: &[u64], effect: impl Fn(&mut Vec<Value>)) {
        let mut changed = self.right.clone();
        changed.iter_mut().for_each(|it| effect(it.as_mut().unwrap().as_array_mut().unwrap()));
        if self.rig.try_write(NAME, ids, deletes, None).await == 200 {
            assert_ne!(self.case.ending, Ending::Hold, "the hold was lifted");
            self.right.clear();
        }
        self.right.append(&mut changed);
    }

    /// A copy is whole if it is acknowledged, and is not put off for ever if its source fails.
    async fn copy(&self) {
        let (rig, body) = (self.rig, json!({"copy_from_namespace": NAME}));
        let status = rig.call("POST", "/v2/namespaces/copy", body, Some("copy")).await.0;
        match status {
            200 => self.judge(&rig.rows("copy").await, "the copy"),
            503 if !self.has_roster() => {}
            status => assert_eq!(status, 500, "the copy"),
        }
    }

    /// No process starts on a damaged roster.
    fn has_roster(&self) -> bool {
        self.case.damages.iter().all(|(target, _)| *target != Target::Roster)
    }

    async fn use_while_damaged(&mut self) {
        let rig = self.rig;
        self.ask_followers("at once").await;
        self.stage_event().await;
        self.ask_all("after the event").await.ok();
        // Applied a second time, it would bring deleted rows back.
        write_with_key(rig, NAME, FIRST_IDS).await;
        if self.has_roster() {
            rig.fleet.start(INDEXER);
        }
        if self.case.ending != Ending::Deletion {
            self.copy().await;
            self.change(&[], &[DOOMED], |rows| rows.retain(|row| row["id"] != DOOMED)).await;
            self.change(&[EXTRA], &[], |rows| rows.push(json!({"id": EXTRA, "tenant": NAME})))
                .await;
        }
        self.ask_all("after a write").await.ok();
        sleep(SWEEPING_TIME).await;
        rig.world.storage.set_weather(Weather::fair(100..=200));
        if self.ask_all("after a sweep").await == Err(500) && self.ask_all("again").await.is_err() {
            assert!(!rig.damage().await.is_empty(), "a node fails, and `verify` does not");
        }
        let (status, list) = rig.call("GET", "/v1/namespaces", Value::Null, None).await;
        let is_left_out = status == 200 && !list["namespaces"].to_string().contains(NAME);
        assert!(!is_left_out || self.case.ending == Ending::Deletion, "it is not listed");
    }

    /// A head, a floor or a roster that a node has since swapped is not put back.
    fn put_back(&self, Harmed { key, exact, body }: &Harmed) {
        if key.starts_with("namespaces/") || self.rig.world.storage.read(key) == *body {
            self.rig.replace(key, Some(exact.clone()));
        }
    }

    async fn start_all(&self) {
        self.rig.fleet.addresses().for_each(|address| self.rig.fleet.start(address));
        self.rig.fleet.settle().await;
    }

    /// The other nodes run on, and every node keeps its cache disk.
    async fn repair_by_putting_back(&self, harmed: &[Harmed]) {
        let rig = self.rig;
        harmed.iter().for_each(|it| self.put_back(it));
        if self.case.harms(Target::Head) && self.case.harms(Target::Floor) {
            // A node may have built on that head, for which the guide has further steps.
            rig.kill_all_and_let_requests_land().await;
            harmed.iter().for_each(|it| drop(rig.replace(&it.key, Some(it.exact.clone()))));
            for damage in rig.damage().await {
                if let Some((_, key)) = damage.split_once("rules out ") {
                    rig.replace(key, None);
                }
            }
        }
        rig.fleet.holders(NAME).into_iter().for_each(|owner| rig.fleet.kill(owner));
        self.start_all().await;
        let rows = self.ask_all("after putting back").await;
        assert!(self.right.contains(&rows), "putting back did not mend it: {rows:?}");
        assert_eq!(rig.damage().await, [""; 0], "after putting back");
    }

    async fn repair_by_deleting(&mut self, harmed: &[Harmed]) {
        let rig = self.rig;
        harmed.iter().filter(|it| !it.key.contains(NAME)).for_each(|it| self.put_back(it));
        if self.case.harms(Target::Head) {
            rig.kill_all_and_let_requests_land().await;
            for prefix in ["heads/", "floors/", "namespaces/", "chores/"] {
                rig.keys(&format!("{prefix}{NAME}"))
                    .iter()
                    .for_each(|it| drop(rig.replace(it, None)));
            }
            self.start_all().await;
        } else {
            if self.case.has(Target::Floor, &["alien"]) {
                rig.replace("floors/tenant", None);
            }
            self.start_all().await;
            if self.case.ending == Ending::Hold {
                rig.set_read_only(NAME, false).await;
            }
            let status = rig.delete(NAME).await;
            assert!(matches!(status, 200 | 404), "the deletion got a {status}");
        }
        assert_eq!(rig.try_write(NAME, &[EXTRA], &[], Some(IMPORT_KEY)).await, 200, "the load");
        self.right = vec![Ok(json!([{"id": EXTRA, "tenant": NAME}]))];
        assert_eq!(self.ask_all("after the load").await, self.right[0], "after the load");
        sleep(SWEEPING_TIME).await;
        rig.fleet.kill(self.owner());
        self.start_all().await;
        assert_eq!(
            self.ask_all("after the load").await,
            self.right[0],
            "after the load and a crash"
        );
        if !rig.damage().await.is_empty() {
            // A copy that failed may be sent again, so the old objects are kept for it that long.
            // That time passes only while the namespace is open.
            for _ in 0..12 {
                sleep(ms(30_000)).await;
                rig.rows(NAME).await.unwrap();
            }
            assert_eq!(rig.damage().await, [""; 0], "after the load");
        }
    }
}

/// It passes at once if the namespace has no two objects for the case's damages.
fn run(starts: &Starts, case: Case) -> Result<(), String> {
    let needs_checkpoint = case.damages.iter().any(|(target, _)| *target == Target::Checkpoint);
    let start = if needs_checkpoint { &starts.folded } else { &starts.sealed };
    let adjust = |plan: &mut Plan| {
        (plan.nodes, plan.sponsors) = (NODES.len(), if case.has_sponsors { 3 } else { 0 });
        plan.cache_bytes = if case.is_cold { 1 } else { plan.cache_bytes };
    };
    tell_adjusted(case.number, &start.objects, adjust, async |rig| {
        let (world, mut story) = (&rig.world, Story { rig, case, right: Vec::new() });
        story.pin().await;
        let lag = case.lags.then(|| world.hold_feed((story.owner() + 1) % NODES.len()));
        let sound = story.end_history(start).await;
        story.right.push(sound.rows[0].clone());
        let [Some(first), Some(second)] =
            case.damages.map(|damage| story.choose(&sound, &starts.alien, damage))
        else {
            return;
        };
        // A lie is told only of an object that is there.
        if first.key == second.key && !(case.is_lie && first.body.is_some()) {
            return;
        }
        rig.replace(&first.key, first.body.clone());
        if case.is_lie {
            world.storage.lie_once(&second.key, second.body.clone());
        } else {
            rig.replace(&second.key, second.body.clone());
        }
        let unavailable = if case.is_stormy { 0.1 } else { 0.0 };
        world.storage.set_weather(Weather { unavailable, ..Weather::fair(100..=200) });
        story.use_while_damaged().await;
        drop(lag);
        // A lie that nobody has heard yet is not to be told to the repair.
        let operator = Computer::new(world, "operator", Default::default());
        world.bucket(OPERATOR, &operator.host()).get(&second.key).await.ok();
        if case.deletes {
            story.repair_by_deleting(&[first, second]).await;
        } else {
            story.repair_by_putting_back(&[first, second]).await;
        }
        assert_eq!(rig.rows(TWIN).await, sound.rows[1], "the other namespace");
    })
}

#[test]
fn no_two_damages_make_any_replica_answer_wrongly_or_defeat_a_repair() {
    run_sample(|case| case);
}

#[test]
fn no_two_damages_mislead_or_defeat_a_repair_with_the_other_choice_of_sponsors() {
    run_sample(|case| Case { has_sponsors: !case.has_sponsors, ..case });
}

fn run_sample(vary: fn(Case) -> Case) {
    let numbers = match std::env::var("DAMAGE_CASES") {
        Ok(range) => {
            let (first, end) = range.split_once("..").expect("it is FIRST..END");
            (first.parse().unwrap()..end.parse().unwrap()).step_by(1)
        }
        Err(_) => (0..ROUNDS * pairs().len() as u64).step_by(SAMPLE_STEP),
    };
    let starts = Starts::new();
    let cases = numbers.map(Case::numbered).map(vary).filter(|case| !case.is_known_to_fail());
    let failure = |case| run(&starts, case).err().map(|reason| format!("{case:?}: {reason}"));
    let failures = Vec::from_iter(cases.filter_map(failure));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
