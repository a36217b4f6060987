//! Runs in which every namespace is too large for one node, whatever else they are about.

use super::Plan;
use crate::faults::Fault;
use crate::workload::Action;
use crate::world::Dice;

/// Nodes hold so little that a segment or two is spread. With the larger limits, namespaces are also
/// gathered again as they shrink. Holders die, stall and leave, so their segments move.
pub(crate) fn spread(mut plan: Plan, dice: &Dice) -> Plan {
    metrics::counter!("runs with spread namespaces").increment(1);
    let others = plan.other_setups.iter_mut().map(|setup| &mut setup.settings);
    for settings in others.chain([&mut plan.settings]) {
        settings.part_limit_bytes = dice.pick(&[1 << 10, 1 << 10, 4 << 10, 12 << 10]);
        settings.min_standby_segment_bytes = 0;
    }
    plan.nodes = plan.nodes.max(dice.pick(&[3, 4, 5]));
    plan.faults.push(dice.pick(&[Fault::Crash, Fault::Crash, Fault::Pause, Fault::Stop]));
    plan.actions.push(dice.pick(&[Action::Remove, Action::Mixed]));
    plan.has_queries_across |= dice.chance(0.25);
    plan
}
