//! A backup of a damaged log has the acknowledged rows, or else names the damage.

use freshet_backup::{Archive, Options, Taken, Transfers};
use freshet_bucket::{Bucket, MemoryStore};
use freshet_storage::head::Head;
use freshet_storage::log::SEAL_BYTES;

use super::*;

/// Two owners log four entries each. Their floor is then lost, and `harm` gets the objects as the first left them.
fn back_up_after(has_mirrors: bool, harm: impl FnOnce(&Rig, Objects)) -> Taken {
    let adjust = |plan: &mut Plan| plan.indexers = 0;
    let story = async |rig: &Rig| {
        rig.append(NAME, 0..4).await;
        let older = rig.objects();
        rig.restart_node().await;
        rig.append(NAME, 4..8).await;
        rig.kill_all_and_let_requests_land().await;
        if !has_mirrors {
            rig.lose_mirrors().await;
            // Such an owner had no ends to record, so it saved no head after its claim.
            let head = Head::decode(&rig.objects()["heads/tenant"]).unwrap();
            rig.replace(
                "heads/tenant",
                Some(Head { applied: None, stored: None, ..head }.encode()),
            );
        }
        rig.replace("floors/tenant", None);
        harm(rig, older);
        let computer = Computer::new(&rig.world, "operator", Default::default());
        let host = computer.host();
        let (bucket, transfers) =
            (rig.world.bucket(OPERATOR, &host), Transfers::new(host.clone(), 4 << 20));
        let archive =
            Archive { bucket: Bucket::new(host.clone(), Arc::new(MemoryStore::new())), host };
        freshet_backup::take(&bucket, &archive, &transfers, &Options::default()).await.unwrap()
    };
    tell_adjusted(0, &Objects::new(), adjust, story).unwrap()
}

fn assert_names_damage(taken: Taken) {
    let failures = taken.failures;
    assert!(matches!(failures[..], [(_, freshet_model::Error::Damaged(_))]), "{failures:?}");
}

#[test]
fn a_backup_takes_no_cut_entry_for_a_seal() {
    assert_names_damage(back_up_after(false, |rig, older| {
        let key = slot(NAME, 1, 3);
        rig.replace(&key, Some(older[&key].slice(..SEAL_BYTES as usize)));
    }));
}

#[test]
fn a_backup_takes_no_gap_for_the_end_of_the_log() {
    assert_names_damage(back_up_after(true, |rig, _| {
        assert!(rig.replace(&slot(NAME, 2, 1), None).is_some());
    }));
}

#[test]
fn a_backup_believes_no_head_that_the_log_rules_out() {
    assert_names_damage(back_up_after(true, |rig, older| {
        rig.replace("heads/tenant", Some(older["heads/tenant"].clone()));
    }));
}

#[test]
fn a_backup_has_the_entries_behind_a_lost_seal() {
    let bytes = |taken: Taken| taken.catalog.namespaces.into_values().next().unwrap().bytes;
    let without_seal = back_up_after(false, |rig, _| {
        assert_eq!(rig.replace(&slot(NAME, 1, 4), None).unwrap().len() as u64, SEAL_BYTES);
    });
    assert_eq!(bytes(without_seal), bytes(back_up_after(false, |_, _| {})));
}

/// Without `format-6`, no head records where an epoch ended.
#[test]
fn a_backup_goes_on_past_a_seal() {
    let mut logged = 0;
    let taken = back_up_after(false, |rig, _| {
        let (objects, slots) = (rig.objects(), (1..=2).flat_map(|it| (0..4).map(move |n| (it, n))));
        logged = slots.map(|(epoch, n)| objects[&slot(NAME, epoch, n)].len() as u64).sum();
    });
    assert_eq!(taken.catalog.namespaces.into_values().next().unwrap().bytes, logged);
}
