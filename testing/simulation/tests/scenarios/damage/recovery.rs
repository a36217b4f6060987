//! Writes that are acknowledged on top of a wrong head can be had back, and so can the true history.

use super::*;

const HEAD: &str = "heads/tenant";
const FLOOR: &str = "floors/tenant";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mishap {
    /// The head and the floor are those from before the last write, whose objects are back too.
    WentBack,
    /// Likewise, and the namespace was then deleted, and had no owner.
    WentBackToDeleted,
    /// All that is outside the namespace's folder is lost.
    Lost,
}

const MISHAPS: [Mishap; 3] = [Mishap::WentBack, Mishap::WentBackToDeleted, Mishap::Lost];

/// Leaves every process stopped, and no marker that would bring a sweep. Gives the objects and the rows as they were.
async fn suffer(rig: &Rig, mishap: Mishap) -> (Objects, Rows) {
    rig.write(NAME, &[1, 2, 3], &[]).await;
    rig.index(NAME).await;
    if mishap == Mishap::WentBackToDeleted {
        assert_eq!(rig.delete(NAME).await, 200);
        sleep(SWEEPING_TIME).await;
        rig.fleet.stop(NODE).await;
        rig.restart_node().await;
    }
    let older = rig.objects();
    rig.write(NAME, &[4], &[1]).await;
    rig.index(NAME).await;
    let expected = rig.rows(NAME).await;
    rig.fleet.stop(NODE).await;
    rig.kill_all_and_let_requests_land().await;
    let exact = rig.objects();
    for (key, body) in older.into_iter().filter(|(key, _)| key.contains(NAME)) {
        match mishap {
            Mishap::Lost if key.starts_with("namespaces/") => {}
            Mishap::Lost => drop(rig.replace(&key, None)),
            _ => drop(rig.replace(&key, Some(body))),
        }
    }
    rig.keys("chores/").iter().for_each(|marker| drop(rig.replace(marker, None)));
    (exact, expected)
}

/// Listings fail for so long that the writes are indexed, and their entries collected.
#[test]
fn the_guide_gets_back_both_the_old_rows_and_those_written_on_top_of_a_wrong_head() {
    for (mishap, is_indexed) in MISHAPS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (copy, written) = tell_afresh(async |rig| {
            let (exact, expected) = suffer(rig, mishap).await;
            let refused = rig.world.refuse_listings(NODE);
            rig.restart_node().await;
            rig.append(NAME, 50..55).await;
            if is_indexed {
                rig.fleet.start(NODE + 1);
                rig.index(NAME).await;
            }
            let written = rig.rows(NAME).await;
            // A takeover leaves a marker, which spares the wait for the census.
            rig.restart_node().await;
            assert_eq!(rig.rows(NAME).await, written);
            drop(refused);
            rig.restart_node().await;
            sleep(SWEEPING_TIME).await;
            assert_eq!(rig.rows(NAME).await, Err(500), "{mishap:?}");
            sleep(SWEEPING_TIME).await;
            rig.kill_all_and_let_requests_land().await;
            let copy = rig.objects();
            super::ruled_out::follow_the_guide(rig, &exact, true).await;
            assert_eq!(rig.rows(NAME).await, expected, "{mishap:?}");
            (copy, written)
        });
        let recovered = tell_afresh(async |rig| {
            rig.kill_all_and_let_requests_land().await;
            rig.keys("").iter().for_each(|key| drop(rig.replace(key, None)));
            copy.iter().for_each(|(key, body)| drop(rig.replace(key, Some(body.clone()))));
            rig.replace(FLOOR, None);
            super::ruled_out::move_out_what_verify_names(rig).await;
            assert_eq!(rig.world.storage.read(HEAD).as_ref(), copy.get(HEAD));
            rig.restart_node().await;
            rig.rows(NAME).await
        });
        assert_eq!(recovered, written, "{mishap:?}");
    }
}
