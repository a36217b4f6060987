use freshet_model::{
    Attribute, AttributeId, Document, Id, Scalar, ScalarType, Schema, Value, ValueType, Vectors,
};
use freshet_scripted::{Scripted, ms};
use freshet_search::{Share, fold};

use super::*;

#[tokio::test(start_paused = true)]
async fn a_merge_replaces_a_damaged_text_index_and_fails_on_damaged_rows() {
    let text = Attribute::new("text", ValueType { element: ScalarType::String, array: false });
    let text = Attribute { full_text_search: Some("true".into()), ..text };
    let schema = Arc::new(Schema::new(ScalarType::Uint, vec![], vec![text]));
    let attributes = vec![(AttributeId(0), Value::Scalar(Scalar::String("ESTOPPEL".into())))];
    let upserts = vec![Document { id: Id(Scalar::Uint(1)), vectors: Vectors::NONE, attributes }];
    let changes = vec![Changes { upserts, deletes: Vec::new() }];
    let built = fold(Epoch(1).object_id(1), &schema, changes, false).unwrap().unwrap();

    let merge_with_damage_to = async |word: &[u8]| {
        let ((store, bucket), name) = (Scripted::new(), Name::new("a").unwrap());
        let mut bytes = built.bytes.to_vec();
        bytes[built.bytes.windows(word.len()).position(|it| it == word).unwrap()] ^= 1;
        bucket.put(&paths::segment(&name, &built.info), bytes.into()).await.unwrap();
        let inputs = vec![(built.info.clone(), Default::default())];
        let work = Work::merge(schema.clone(), Share { inputs, memory_bytes: 1 << 20 }, false);
        let (source, output) = (name.clone(), Epoch(1).object_id(2));
        let job = Job { source, target: name, output, work, watch_period: ms(60_000) };
        Indexer::new(store.host.clone(), bucket, 1 << 30).run(job).await
    };
    let repaired = merge_with_damage_to(b"estoppel").await.unwrap().segment.unwrap();
    assert_eq!(repaired.directory.offset, built.info.directory.offset);
    let failed = merge_with_damage_to(b"ESTOPPEL").await;
    assert!(matches!(failed, Err(JobError::Failed(Error::Damaged(_)))));
}
