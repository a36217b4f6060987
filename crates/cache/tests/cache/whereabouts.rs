//! What a node keeps of a spread namespace once it hears no more of it.

use std::sync::Arc;

use freshet_cache::{Holder, State, Whereabouts};

use crate::map_disk::Machine;
use crate::segment::{MIB, Segment};

#[tokio::test(start_paused = true)]
async fn a_holders_segment_outlasts_its_layout_only_where_the_head_will_be_checked() {
    for has_replica in [false, true] {
        let machine = Machine::new(1024 * MIB);
        let cache = machine.start(64 * MIB).await;
        let held = Segment::typical(&machine.store, "a", 1, 20).await;
        let (namespace, layout) = (cache.namespace(&held.namespace), Arc::new(()));
        let holder: Holder = Arc::<()>::downgrade(&layout);
        namespace.set_whereabouts(&[(held.place.clone(), Whereabouts::Here)], &holder);
        namespace.keep_warm(10.0);
        machine.wait(5000).await;
        assert!(namespace.state_of(held.place.id) >= State::Disk);

        let merged = Segment::typical(&machine.store, "a", 2, 20).await;
        if has_replica {
            merged.hold(&cache);
            merged.open(&cache);
        }
        drop(layout);
        namespace.forget_whereabouts();
        machine.wait(5000).await;
        assert_eq!(namespace.state_of(held.place.id) == State::Cold, has_replica);
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_on_standby_gets_only_spare_disk_and_reaches_memory_from_there() {
    for (disk_mib, expected) in [(1024, State::Disk), (40, State::Cold)] {
        let machine = Machine::new(disk_mib * MIB);
        let cache = machine.start(256 * MIB).await;
        let held = Segment::typical(&machine.store, "a", 1, 20).await;
        let other = Segment::typical(&machine.store, "a", 2, 20).await;
        let (namespace, layout) = (cache.namespace(&held.namespace), Arc::new(()));
        let holder: Holder = Arc::<()>::downgrade(&layout);
        let place_other = async |whereabouts| {
            let both =
                [(held.place.clone(), Whereabouts::Here), (other.place.clone(), whereabouts)];
            namespace.set_whereabouts(&both, &holder);
            namespace.keep_warm(10.0);
            machine.wait(8000).await;
            [&held, &other].map(|it| namespace.state_of(it.place.id))
        };
        assert_eq!(place_other(Whereabouts::OnStandby).await, [State::Memory, expected]);
        assert_eq!(place_other(Whereabouts::Here).await, [State::Memory; 2]);
        assert_eq!(place_other(Whereabouts::Elsewhere).await, [State::Memory, State::Cold]);
    }
}
