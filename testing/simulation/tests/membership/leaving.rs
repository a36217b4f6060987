//! A process that stops gets out of the roster.

use freshet_cluster::{FORMAT_8, Floors, Mark};
use freshet_model::Name;
use tokio::sync::watch;

use super::*;

/// Raises no floor until it is opened.
struct Gate(watch::Receiver<bool>);

#[async_trait]
impl Floors for Gate {
    async fn raise(&self, _: Incarnation, _: &Mark) -> bool {
        self.0.clone().wait_for(|is_open| *is_open).await.is_ok()
    }
}

/// Its end then changes nothing in the roster. A writer that proposed it again at once would never yield,
/// provided that a suspect has just had the roster's floor read for it.
#[test]
fn a_process_that_no_record_names_leaves_once_its_marks_are_raised() {
    tell(20, async |members| {
        let (held, open) = (watch::Sender::new(false), watch::Sender::new(true));
        for (address, sponsors) in [(1, 0), (2, 0), (3, 0), (0, 3)] {
            members.sponsors = sponsors;
            let process = members.boot_with(address, &[FORMAT_8]).await.unwrap();
            let gate = if address == 1 { &held } else { &open };
            process.cluster.raise_floors_with(Gate(gate.subscribe()));
            members.processes.insert(address, process);
        }
        sleep(ms(10_000)).await;
        let (owner, me) = (members.cluster(0).clone(), members.me(0));
        // A roll call asks only a quorum, and these two must then include the one that is held.
        let pause = members.processes[&3].computer.pause();
        let mark = Mark { namespace: Name::new("a").unwrap(), end: (1, 1) };
        owner.marks().send(me, mark).unwrap();
        let roll_call = async move { owner.roll_call_passed(owner.draw_ticket(), me).await };
        members.processes[&0].computer.host().spawn(roll_call).await;
        drop(pause);
        members.kill(0);
        sleep(ms(10_000)).await;
        assert!(members.world.storage.roster().unwrap().sponsorships.is_empty());

        let (leaver, me) = (members.cluster(1).clone(), members.me(1));
        let leaving =
            members.processes[&1].computer.host().spawn(async move { leaver.leave().await });
        members.kill(2);
        sleep(members.world.dice.millis(200..=1_200)).await;
        let is_member = || {
            members.world.storage.roster().unwrap().members.iter().any(|it| it.incarnation == me)
        };
        assert!(is_member());
        held.send_replace(true);
        leaving.await;
        assert!(!is_member());
    });
}
