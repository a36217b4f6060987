//! Themes: each bends a drawn plan towards one family of races.
//!
//! A race needs several things at once, and also a cluster healthy enough to acknowledge writes
//! meanwhile. So a theme adds what its family needs, and takes most other trouble away. Bugs also
//! live where features meet, so some runs have two themes, and followers may join any.

use super::Plan;
use crate::faults::Fault;
use crate::reference::Shape;
use crate::workload::Action;
use crate::world::{Dice, Step, Weather, ms};

type Theme = fn(Plan, &Dice) -> Plan;

/// Runs with no theme count twice, since only they mix many kinds of fault.
const THEMES: [(&str, Theme); 16] = [
    ("none", |plan, _| plan),
    ("none", |plan, _| plan),
    ("moves", moves),
    ("idling", idling),
    ("takeovers", takeovers),
    ("sponsors", sponsors),
    ("secession", secession),
    ("solitude", solitude),
    ("slots", slots),
    ("lifecycles", lifecycles),
    ("indexing", indexing),
    ("merging", merging),
    ("routing", routing),
    ("followers", followers),
    ("stragglers", stragglers),
    ("schemas", schemas),
];

const SECOND_THEME_CHANCE: f64 = 0.25;

pub(super) fn apply_any(plan: Plan, dice: &Dice) -> Plan {
    let mut plan = apply_one(plan, dice);
    if dice.chance(SECOND_THEME_CHANCE) {
        plan = mix(plan.clone(), apply_one(plan, dice));
    }
    if plan.follow_gap.is_some() && dice.chance(0.5) {
        plan.faults.push(dice.pick(&[Fault::Deafen, Fault::Strand, Fault::Mislead]));
        plan.targets.push(dice.pick(&[Step::Question, Step::Feed]));
    }
    if plan.has_sponsors() && dice.chance(0.3) {
        plan.faults.push(dice.pick(&[Fault::Maroon, Fault::Maroon, Fault::Secede, Fault::Vanish]));
    }
    plan.faults.extend(dice.chance(0.2).then_some(Fault::SpoilKeys));
    plan
}

/// The `second` was made from the `first`, and gets back the trouble that it took away.
fn mix(first: Plan, mut second: Plan) -> Plan {
    metrics::counter!("runs with two themes").increment(1);
    second.faults.extend(first.faults);
    second.targets.extend(first.targets);
    second.actions.extend(first.actions);
    second.move_gap = second.move_gap.or(first.move_gap);
    if !second.has_ballast {
        // The template is then written under the plan's backlog limit, which more rows would exceed.
        second.ids = second.ids.min(40);
    }
    second
}

fn apply_one(plan: Plan, dice: &Dice) -> Plan {
    let (name, theme) = dice.pick(&THEMES);
    metrics::counter!("runs with theme", "name" => name).increment(1);
    theme(plan, dice)
}

/// Handovers and releases without end, with faults at their steps.
fn moves(plan: Plan, dice: &Dice) -> Plan {
    let steps = [
        Step::Handover,
        Step::Release,
        Step::Seal,
        Step::Prepare,
        Step::PeerCall,
        Step::Claim,
        Step::HeadRead,
        Step::Forward,
    ];
    let mut plan = aimed_at(&steps, plan, dice);
    plan.targets.push(dice.pick(&[Step::Handover, Step::Prepare]));
    plan.faults.push(Fault::StallHandover);
    if dice.chance(0.5) {
        // Namespaces that are not in use yet, or any more, are released between their rare reads.
        plan.settings.idle_release = ms(100);
        plan.targets.push(Step::Release);
        (plan.has_ballast, plan.later_namespaces) = (false, 4);
    }
    Plan { move_gap: Some(ms(dice.pick(&[500, 2_000]))), ..plan }
}

/// Namespaces that are released between most of their requests, and answered for without a claim.
fn idling(plan: Plan, dice: &Dice) -> Plan {
    let steps = [Step::HeadRead, Step::Release, Step::Claim, Step::Download, Step::Floor];
    let mut plan = aimed_at(&steps, plan, dice);
    plan.faults.extend([Fault::OutdateReleasedHead; 6]);
    plan.settings.idle_release = ms(dice.pick(&[100, 1_000]));
    Plan {
        writers: 1,
        read_gap: ms(dice.pick(&[1_000, 4_000])),
        write_gap: ms(dice.pick(&[3_000, 8_000])),
        length: ms(70_000),
        follow_gap: None,
        has_ballast: false,
        later_namespaces: dice.pick(&[0, 3]),
        ..plan
    }
}

/// Owners that are replaced without knowing it, with clocks as far apart as is allowed.
fn takeovers(plan: Plan, dice: &Dice) -> Plan {
    let steps = [
        Step::RosterRead,
        Step::RosterSwap,
        Step::Append,
        Step::Floor,
        Step::Claim,
        Step::Seal,
        Step::Forward,
    ];
    let mut plan = aimed_at(&steps, plan, dice);
    let faults = [
        Fault::Depose,
        Fault::Zombie,
        Fault::Outcast,
        Fault::DeposeTwice,
        Fault::DeposeIntoAmbush,
        Fault::StaleRoster,
    ];
    plan.faults.extend(some_of(&faults, dice));
    plan.faults.extend(dice.chance(0.3).then_some(Fault::Outcast));
    // With every node deposed at once, nobody would be left to acknowledge a write.
    (plan.nodes, plan.max_faults_at_once) = (dice.pick(&[3, 4]), dice.pick(&[1, 2, 4]));
    plan.faults.extend([Fault::FreezeAtRead; 2]);
    Plan { clock_rates: vec![0.9, 1.1], ..plan }
}

/// Owners that are lost together with their sponsors, while those keep changing.
fn sponsors(plan: Plan, dice: &Dice) -> Plan {
    let steps = [Step::RosterRead, Step::RosterSwap, Step::Pulse, Step::Claim, Step::Handover];
    let mut plan = aimed_at(&steps, plan, dice);
    plan.faults.extend([Fault::Maroon; 6]);
    plan.faults.extend([Fault::OutrunFloor; 2]);
    plan.faults.extend(some_of(&[Fault::Vanish, Fault::Stop, Fault::WrongEviction], dice));
    Plan {
        sponsors: dice.pick(&[2, 3, 3, 3]),
        nodes: dice.pick(&[3, 4, 5]),
        max_faults_at_once: dice.pick(&[1, 1, 2]),
        move_gap: dice.chance(0.2).then_some(ms(2_000)),
        ..plan
    }
}

/// Some processes or all lose the bucket, and go on by their peers' word.
fn secession(plan: Plan, dice: &Dice) -> Plan {
    let mut plan = aimed_at(&[Step::RosterRead, Step::RosterSwap, Step::Claim], plan, dice);
    plan.faults.extend([Fault::Secede; 6]);
    let others = [Fault::BucketOutage, Fault::CutFromBucket, Fault::Crash, Fault::Pause];
    plan.faults.extend(some_of(&others, dice));
    // It takes six processes for an owner and a quorum of its sponsors to be no majority.
    let (nodes, max_faults_at_once) = (dice.pick(&[3, 4, 5]), dice.pick(&[1, 2, 3]));
    Plan { sponsors: 3, nodes, indexers: 2, max_faults_at_once, ..plan }
}

/// Owners that are left alone and vouch for themselves, and are then joined or replaced.
fn solitude(plan: Plan, dice: &Dice) -> Plan {
    let mut plan = aimed_at(&[Step::RosterRead, Step::RosterSwap, Step::Claim], plan, dice);
    plan.faults.extend([Fault::Solitude; 6]);
    let (nodes, max_faults_at_once) = (dice.pick(&[2, 2, 3]), dice.pick(&[1, 1, 2]));
    Plan { sponsors: 3, vouches_when_alone: true, nodes, max_faults_at_once, ..plan }
}

/// Log slots whose two keys are lost, damaged, late or in doubt, each by itself.
fn slots(plan: Plan, dice: &Dice) -> Plan {
    let mut plan = aimed_at(&[Step::Append, Step::Seal, Step::LogRead, Step::Publish], plan, dice);
    plan.faults.extend([Fault::SplitSlot; 6]);
    plan.faults.extend([Fault::OutrunFloor; 2]);
    plan.faults.push(Fault::SpoilKeys);
    Plan {
        nodes: dice.pick(&[3, 4, 5]),
        follow_gap: dice.chance(0.7).then_some(ms(500)),
        max_faults_at_once: dice.pick(&[1, 1, 2]),
        has_ballast: false,
        ..plan
    }
}

/// Namespaces that are created, deleted and copied all the time, and requests that are resent.
fn lifecycles(plan: Plan, dice: &Dice) -> Plan {
    let steps = [
        Step::HeadMiss,
        Step::Creation,
        Step::Deletion,
        Step::Claim,
        Step::Upload,
        Step::ReceiptsRead,
        Step::Floor,
    ];
    let mut plan = aimed_at(&steps, plan, dice);
    plan.targets.push(dice.pick(&[Step::HeadMiss, Step::Creation, Step::Deletion]));
    plan.faults.push(dice.pick(&[Fault::Zombie, Fault::Depose]));
    plan.actions = vec![Action::Upsert, Action::DeleteNamespace, Action::Duplicate];
    plan.actions
        .extend(some_of(&[Action::Restore, Action::BackUp, Action::Mixed, Action::ByFilter], dice));
    Plan {
        replacement_chance: dice.pick(&[0.3, 1.0]),
        later_namespaces: dice.pick(&[5, 12]),
        stray_read_chance: dice.pick(&[0.05, 0.4]),
        move_gap: dice.chance(0.3).then_some(ms(2_000)),
        has_ballast: false,
        ..plan
    }
}

/// Folds and merges that overlap, and namespaces that are reopened between them.
fn indexing(plan: Plan, dice: &Dice) -> Plan {
    let steps = [
        Step::Publish,
        Step::Upload,
        Step::Download,
        Step::Job,
        Step::Marker,
        Step::List,
        Step::Delete,
    ];
    let mut plan = aimed_at(&steps, plan, dice);
    plan.settings.backlog_limit_bytes = dice.pick(&[4 << 10, 8 << 10]);
    plan.actions.extend([Action::Remove, Action::Remove]);
    plan.targets.push(Step::Job);
    plan.temper.longest_computation = ms(dice.pick(&[10, 100, 100]));
    let has_ballast = dice.chance(0.35);
    Plan {
        has_ballast,
        later_namespaces: if has_ballast { 0 } else { 8 },
        // A large segment is left out of merges only while few of its rows are hidden.
        ids: if has_ballast { 240 } else { dice.pick(&[12, 40]) },
        read_gap: ms(300),
        write_gap: ms(dice.pick(&[20, 200])),
        fault_gap: ms(dice.pick(&[2_000, 5_000])),
        move_gap: Some(ms(dice.pick(&[1_000, 3_000]))),
        ..plan
    }
}

/// Merges that outlast several folds, each of which holds mostly one kind of write.
fn merging(plan: Plan, dice: &Dice) -> Plan {
    let mut plan = aimed_at(&[Step::Job, Step::Publish], plan, dice);
    plan.settings.backlog_limit_bytes = 4 << 10;
    plan.delays.longest_merge_ms = dice.pick(&[2_000, 6_000]);
    Plan {
        actions: vec![Action::Upsert, Action::Remove, dice.pick(&plan.actions)],
        longest_streak: ms(4_000),
        has_ballast: false,
        namespaces: 1,
        later_namespaces: 2,
        ids: 40,
        // Probes would break the streaks.
        probe_chance: 0.0,
        length: ms(30_000),
        read_gap: ms(300),
        write_gap: ms(20),
        fault_gap: ms(5_000),
        ..plan
    }
}

/// Writes that are relayed, held, refused or delivered late on their way to the owner.
fn routing(plan: Plan, dice: &Dice) -> Plan {
    let mut plan = aimed_at(&[Step::Forward, Step::Append, Step::Job], plan, dice);
    plan.faults.extend([
        Fault::Detour,
        Fault::PauseWithWrite,
        dice.pick(&[Fault::Detour, Fault::Pause]),
    ]);
    plan.actions.push(Action::Conditional);
    plan.delays.late_write_chance = dice.pick(&[0.0, 0.1, 0.3]);
    // A backlog that is often full refuses some resends.
    plan.settings.backlog_limit_bytes = 4 << 10;
    plan.delays.longest_fold_ms = dice.pick(&[0, 1_500, 1_500]);
    Plan {
        nodes: dice.pick(&[3, 4]),
        ids: 40,
        belief_chance: 0.7,
        has_ballast: false,
        later_namespaces: 8,
        write_gap: ms(20),
        ..plan
    }
}

/// Followers of owners that are replaced, move, and delete their namespaces.
fn followers(plan: Plan, dice: &Dice) -> Plan {
    let steps = [
        Step::Question,
        Step::Feed,
        Step::Append,
        Step::Deletion,
        Step::Creation,
        Step::Publish,
        Step::Seal,
        Step::HeadRead,
    ];
    let mut plan = aimed_at(&steps, plan, dice);
    plan.targets.push(dice.pick(&[Step::Question, Step::Append, Step::Deletion]));
    let faults = [Fault::Zombie, Fault::Depose, Fault::Crash, Fault::Pause, Fault::Deafen];
    plan.faults.extend(some_of(&faults, dice));
    plan.faults.push(dice.pick(&[Fault::Mislead, Fault::Deafen]));
    if dice.chance(0.5) {
        plan.actions.extend([Action::DeleteNamespace, Action::Restore]);
        plan.faults.extend([Fault::DeafenIntoAmbush; 2]);
    }
    Plan {
        nodes: dice.pick(&[3, 4]),
        follow_gap: Some(ms(500)),
        move_gap: dice.chance(0.3).then_some(ms(3_000)),
        has_ballast: false,
        later_namespaces: dice.pick(&[0, 2]),
        read_gap: ms(50),
        ..plan
    }
}

/// Followers that fall behind while the log is folded and collected under them.
fn stragglers(plan: Plan, dice: &Dice) -> Plan {
    let mut plan = aimed_at(&[Step::LogRead, Step::HeadRead, Step::Download], plan, dice);
    plan.faults.extend([Fault::Strand; 5]);
    plan.faults.extend([Fault::Deafen; 2]);
    plan.settings.backlog_limit_bytes = 4 << 10;
    plan.settings.grace = ms(dice.pick(&[0, 200, 1_000]));
    plan.actions.extend(dice.chance(0.3).then_some(Action::DeleteNamespace));
    Plan {
        nodes: dice.pick(&[3, 4]),
        follow_gap: Some(ms(1_000)),
        max_faults_at_once: dice.pick(&[1, 2]),
        has_ballast: false,
        namespaces: 1,
        later_namespaces: 0,
        write_gap: ms(dice.pick(&[20, 200])),
        ..plan
    }
}

/// Texts and a second vector, whose schema changes while they are folded, split and followed.
fn schemas(plan: Plan, dice: &Dice) -> Plan {
    let steps = [Step::Append, Step::Publish, Step::Job, Step::Download, Step::Feed, Step::Seal];
    let mut plan = aimed_at(&steps, plan, dice);
    plan.faults.extend(some_of(&[Fault::Deafen, Fault::Crash, Fault::Pause, Fault::Depose], dice));
    plan.actions.extend([Action::Alter, Action::Remove, Action::ByFilter]);
    plan.settings.backlog_limit_bytes = 8 << 10;
    plan.settings.checkpoint_lookups = dice.pick(&[0, plan.settings.checkpoint_lookups]);
    Plan {
        shape: Shape { has_text: true, has_second_vector: dice.chance(0.7), ..Shape::default() },
        nodes: dice.pick(&[3, 4]),
        indexer_memory_bytes: dice.pick(&[12 << 10, 32 << 10, 1 << 30]),
        follow_gap: Some(ms(500)),
        move_gap: dice.chance(0.5).then_some(ms(3_000)),
        has_ballast: false,
        later_namespaces: dice.pick(&[0, 2]),
        ids: 40,
        write_gap: ms(dice.pick(&[20, 200])),
        read_gap: ms(50),
        ..plan
    }
}

/// A few nodes, few writers and many probes, with ambushes at some of `steps` and little else.
fn aimed_at(steps: &[Step], mut plan: Plan, dice: &Dice) -> Plan {
    if dice.chance(0.7) {
        let bytes_per_second = plan.weather.bytes_per_second;
        plan.weather = Weather { bytes_per_second, ..Weather::fair(plan.weather.latency_ms) };
        plan.network_trouble = 0.0;
    }
    plan.faults.truncate(dice.pick(&[0, 0, 1]));
    plan.faults.extend([Fault::Ambush; 2]);
    if dice.chance(0.3) {
        // Tasks that are woken together run in any order.
        (plan.temper.delay_chance, plan.temper.longest_delay) = (0.3, ms(5));
    }
    Plan {
        nodes: dice.pick(&[2, 3, 3, 4]),
        targets: some_of(steps, dice),
        probe_chance: 1.0,
        length: dice.millis(30_000..=50_000),
        fault_gap: ms(dice.pick(&[1_000, 2_000, 3_000])),
        namespaces: dice.pick(&[1, 1, 2]),
        later_namespaces: if plan.has_ballast { 0 } else { dice.pick(&[0, 3, 6]) },
        writers: dice.pick(&[1, 2]),
        read_gap: ms(dice.pick(&[100, 200])),
        ..plan
    }
}

/// At least one of `choices`.
fn some_of<T: Copy>(choices: &[T], dice: &Dice) -> Vec<T> {
    let mut chosen = vec![dice.pick(choices)];
    chosen.extend(choices.iter().filter(|_| dice.chance(0.25)));
    chosen
}
