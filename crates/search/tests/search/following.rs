//! What a follower needs: answers beside entries in doubt, and taking up another snapshot's segments.

use std::collections::BTreeMap;

use freshet_model::{Changes, Document, Id, Output, ScalarType};
use freshet_search::{Chunk, Doubt, Widened};

use crate::generate::Generator;
use crate::oracle;
use crate::table::Table;

fn random_table(seed: u64) -> (Generator, Table) {
    let mut generator = Generator::new(seed, ScalarType::Uint, Some(8), 600);
    (0..4).for_each(|_| generator.add_random_attribute());
    let table = Table::new(generator.schema.clone());
    (generator, table)
}

/// `count` entries in doubt that follow `table`, and its documents after none, one or more of them.
pub fn entries_in_doubt(
    table: &Table,
    count: usize,
    mut changes: impl FnMut() -> (Vec<Document>, Vec<Id>),
) -> (Vec<Doubt>, Vec<BTreeMap<Id, Document>>) {
    let (mut doubts, mut states) = (Vec::new(), vec![table.documents.clone()]);
    for entry in 0..count {
        let (upserts, deletes) = changes();
        let mut state = states[entry].clone();
        state.retain(|id, _| !deletes.contains(id));
        state.extend(upserts.iter().map(|document| (document.id.clone(), document.clone())));
        states.push(state);
        let chunk = Chunk::new(&table.schema, Changes { upserts, deletes }).unwrap();
        doubts.push(Doubt::new(table.schema.clone(), &chunk));
    }
    (doubts, states)
}

#[test]
fn an_answer_that_is_let_through_is_right_however_many_entries_in_doubt_count() {
    let (mut let_through, mut with_offset, mut refused) = (0, 0, 0);
    for seed in 0..40 {
        let (mut generator, mut table) = random_table(seed);
        let (upserts, deletes) = generator.changes(400, 0.05);
        table.write(upserts, deletes);
        table.fold_all();
        let (doubts, states) = entries_in_doubt(&table, 3, || generator.changes(4, 0.3));
        for query in (0..60).map(|_| generator.query(true)) {
            let Some(widened) = Widened::new(query.clone()) else { continue };
            let answer = table.query(widened.query());
            let Some(answer) = widened.judge(answer, &doubts) else {
                refused += 1;
                continue;
            };
            states.iter().for_each(|state| oracle::check(&table.schema, state, &query, &answer));
            let_through += 1;
            with_offset += usize::from(matches!(query.output, Output::Rows { offset: 1.., .. }));
        }
    }
    assert!(
        let_through.min(with_offset).min(refused) > 50,
        "{let_through} {with_offset} {refused}"
    );
}

#[test]
fn a_snapshot_that_skips_publishes_and_rebases_hides_the_same_rows() {
    for seed in 0..10 {
        let (mut generator, mut table) = random_table(seed);
        let mut follower = table.snapshot.clone();
        for round in 0..12 {
            let (upserts, deletes) = generator.changes(100, 0.2);
            table.write(upserts, deletes);
            let chunk = [table.snapshot.chunks().last().unwrap().clone()];
            follower = table
                .objects
                .look_up(|ids, it| follower.append(table.schema.clone(), &chunk, ids, it));
            if table.log.len() > 1 {
                table.fold(1);
            }
            if round % 5 == 4 {
                table.merge(seed as usize % 2..table.segment_count() - 1);
            }
            if generator.pick(&[true, false]) {
                let folded = follower.chunks().count() - table.log.len();
                let segments = Vec::from_iter(table.snapshot.segments().map(|it| it.0.clone()));
                follower =
                    table.objects.look_up(|ids, it| follower.rebase(folded, &segments, ids, it));
                let hidden = |(_, hidden)| hidden;
                assert!(follower.segments().map(hidden).eq(table.snapshot.segments().map(hidden)));
                assert_eq!(follower.size(), table.snapshot.size());
            }
        }
    }
}
