//! Keyword search over several parts, against that of one table with all their rows.

use freshet_model::{Computation, Field, Output, Ranking};

use super::{GROUP, TEXTS, World};
use crate::divided::Holders;
use crate::parts::Parts;

#[test]
fn merged_scores_are_those_of_one_table_to_the_last_bit() {
    let mut returned = 0;
    for seed in 0..24 {
        let mut world = World::indexed(seed, [20, 150, 900][seed as usize % 3]);
        let mut parts = Parts::new(&world.table, [2, 3, 5, 11][seed as usize % 4], seed);
        for _ in 0..50 {
            let (mut query, ..) = world.query();
            let Output::Rows { ranking, offset, projection, .. } = &mut query.output else {
                unreachable!()
            };
            *offset = [0, 0, 4][world.below(3)];
            if world.below(2) == 0 {
                projection.attributes.push(TEXTS[0]);
                projection.computed.push(("other".into(), Computation::Score(world.score())));
            }
            if world.below(4) == 0 {
                let (fields, limit) = (vec![Field::Attribute(GROUP)], 1 + world.below(3));
                *ranking = Ranking::PerGroup { ranking: Box::new(ranking.clone()), fields, limit };
            }
            returned += parts.check(&world.table, &query);
        }
    }
    assert!(returned > 10_000);
}

#[test]
fn several_threads_find_the_same_scores_and_the_same_ties() {
    for (seed, ids) in (0..6).zip([150, 3000].into_iter().cycle()) {
        let mut world = World::indexed(seed, ids);
        for _ in 0..4 {
            world.table.fold_all();
            world.write(ids as usize / 3);
        }
        for _ in 0..60 {
            let (query, ..) = world.query();
            assert!(crate::threads::check(&world.table, &query) >= 6);
        }
    }
}

#[test]
fn holders_of_a_divided_snapshot_score_as_one_node_does() {
    let mut returned = 0;
    for (seed, ids) in (0..6).zip([150, 3000].into_iter().cycle()) {
        let (mut world, mut holders) = (World::indexed(seed, ids), Holders::new(seed));
        for round in 0..8 {
            if round % 2 == 0 {
                world.table.fold_all();
            }
            world.write([ids as usize / 3, 10][round % 2]);
            for _ in 0..10 {
                let (query, ..) = world.query();
                returned += holders.check(&world.table, &query);
            }
        }
    }
    assert!(returned > 1_000);
}
