//! A class's step of effort for each recall target.

use std::sync::LazyLock;

use freshet_model::RecallTarget;
use freshet_search::{Efforts, QueryClass};

/// By the [number](RecallTarget::number) of the target. They never descend.
pub(super) type Steps = [u8; RecallTarget::COUNT];

type Table = [Steps; QueryClass::COUNT];

/// What is safe while nothing is known.
pub(super) fn starting_steps(class: QueryClass) -> Steps {
    static STARTING: LazyLock<Table> = LazyLock::new(|| table(Efforts::start));
    STARTING[class.number()]
}

/// What is enough on ordinary data.
pub(super) fn usual_steps(class: QueryClass) -> Steps {
    static USUAL: LazyLock<Table> = LazyLock::new(|| table(Efforts::usual));
    USUAL[class.number()]
}

fn table(efforts_for: fn(f32) -> Efforts) -> Table {
    let mut table = [Steps::default(); QueryClass::COUNT];
    for target in RecallTarget::all() {
        let efforts = efforts_for(target.share() as f32);
        for class in QueryClass::all() {
            table[class.number()][target.number()] = efforts[class].step() as u8;
        }
    }
    table
}

pub(super) fn greater(left: Steps, right: Steps) -> Steps {
    std::array::from_fn(|target| left[target].max(right[target]))
}

/// The share of their true answers that queries may miss.
pub(super) fn allowed_loss(target: RecallTarget) -> f32 {
    1.0 - target.share() as f32
}
