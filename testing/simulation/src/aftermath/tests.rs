//! What the check of the purge deadline excuses, and what it must not.

use super::*;
use crate::world::{self, Computer, Temper, Weather};

/// The one namespace of the default plan.
const NAME: &str = "a";

/// Tells `story` of a namespace whose 100 rows have been indexed and purged.
fn tell(plan: Plan, story: impl AsyncFnOnce(&Workload)) -> Result<(), String> {
    world::run(0, async |world| {
        let settings = Settings { purge_within: ms(2_000), grace: ms(200), ..plan.settings };
        let workload = Workload::prepare(&world, Plan { settings, ..plan }).await;
        write(&workload, Batch { upserts: (0..100).collect(), ..workload.empty_batch() }).await;
        check_unprompted_purge(&workload).await;
        story(&workload).await;
    })
}

async fn write(workload: &Workload, batch: Batch) {
    workload.client.perform(NAME, Operation::Write(batch)).await;
}

/// A copy of the namespace's segment lands `age` before the deadline, and `lasts` for so long after it.
fn judge_spare_copy(is_patched: bool, age: Duration, lasts: Duration) -> Result<(), String> {
    tell(Plan::default(), async |workload| {
        let (fleet, world) = (&workload.client.fleet, &workload.client.fleet.world);
        let original = world.storage.named_segments(NAME).remove(0);
        let body = world.storage.read(&original).unwrap();
        if is_patched {
            write(workload, Batch { patches: vec![7], ..workload.empty_batch() }).await;
        }
        // No sweep touches a key that it does not understand.
        let key = format!("{original}-spare");
        let (deadline, margin) = (latest_purge_deadline(&fleet.plan), ms(30_000));
        let copy = async {
            sleep(margin + deadline - age).await;
            let host = Computer::new(world, "indexer", Temper::default()).host();
            world.bucket(99, &host).put(&key, body).await.unwrap();
            sleep(age + lasts).await;
            world.storage.overwrite(&key, None);
        };
        let check = async {
            sleep(margin).await;
            check_unprompted_purge(workload).await;
        };
        tokio::join!(biased; copy, check);
    })
}

#[test]
fn a_late_copy_of_live_rows_that_soon_goes_is_excused() {
    judge_spare_copy(false, ms(5_000), ms(12_000)).unwrap();
}

#[test]
fn a_copy_that_stays_or_whose_own_deadline_has_passed_is_not() {
    for (age, lasts) in [(ms(5_000), MERGING_LIMIT * 2), (ms(70_000), ms(12_000))] {
        let reason = judge_spare_copy(false, age, lasts).unwrap_err();
        assert!(reason.contains("holds spare copies"), "{reason}");
    }
}

#[test]
fn a_copy_with_the_version_that_a_patch_overwrote_is_not_excused() {
    let reason = judge_spare_copy(true, ms(5_000), ms(12_000)).unwrap_err();
    assert!(
        reason.contains("still holds old versions of [(") && reason.contains(", 7)]"),
        "{reason}"
    );
}

#[test]
fn the_shares_of_a_merge_that_loses_its_owner_at_the_deadline_are_excused() {
    let weather = Weather::fair(150..=200);
    let told = tell(
        Plan { indexer_memory_bytes: 12 << 10, weather, ..Plan::default() },
        async |workload| {
            let (client, fleet) = (&workload.client, &workload.client.fleet);
            let storage = &fleet.world.storage;
            // The merge that purges these rows builds shares which hold only live ones.
            write(workload, Batch { upserts: (0..5).collect(), ..workload.empty_batch() }).await;
            let began = fleet.world.now();
            let shares = || {
                let mut objects = storage.objects.contents();
                objects.retain(|key, _| storage.is_unpublished_since(NAME, key, began));
                objects
            };
            fleet.world.wait_for(ms(30_000), || shares().len() > 1).await.unwrap();
            let shares = shares();
            fleet.kill(fleet.holders(NAME)[0]);

            let excused = await_running_merges(client, &shares).await;
            let live = read_everything(workload).await;
            for (key, body) in &shares {
                assert!(!storage.was_named_since(NAME, key, began), "{key} was not abandoned");
                assert!(excused.contains(key), "{key}");
                assert_eq!(stale_versions(&versions::in_segment(body), &live[NAME]), []);
            }
        },
    );
    told.unwrap();
}

#[test]
fn a_cached_file_is_not_excused_once_a_patch_has_overwritten_a_row_of_its_segment() {
    let told = tell(Plan { cache_bytes: 1, ..Plan::default() }, async |workload| {
        let fleet = &workload.client.fleet;
        let mut files = fleet.disk(fleet.holders(NAME)[0]).files();
        files.retain(|file| file.namespace.as_str() == NAME);
        assert!(!files.is_empty());
        assert_eq!(find_stale_files(fleet, &files, &read_everything(workload).await), None);
        write(workload, Batch { patches: vec![7], ..workload.empty_batch() }).await;
        let live = read_everything(workload).await;
        assert!(files.chunks(1).all(|file| find_stale_files(fleet, file, &live).is_some()));
    });
    told.unwrap();
}
