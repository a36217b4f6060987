//! Copies of a namespace that is being written. What a copy holds counts as a read of its source.

use std::pin::pin;
use std::sync::Arc;

use freshet_model::LifeId;
use freshet_storage::head::Head;
use tokio::time::sleep;

use super::Workload;
use crate::client::{Attempt, CALM_PATIENCE, RESEND_LIMIT};
use crate::history::Moment;
use crate::reference::{Answer, Contents, Operation, Query};
use crate::world::ms;

const MAX_BACKUPS: usize = 3;
/// The greatest retry count that a node tells from a lower one.
const MAX_RETRY_COUNT: u64 = u8::MAX as u64;

impl Workload {
    pub(super) async fn back_up(&self, source: &str) {
        if self.frozen.lock().len() > MAX_BACKUPS {
            return;
        }
        let (client, read) = (&self.client, Operation::Read(Query::All));
        let (began, key) = (client.moment(), client.unique());
        let (backup, copy) =
            (format!("backup-{key}"), Operation::Copy(source.into(), Arc::default()));
        let (answer, began) = if self.dice().chance(0.3) {
            self.copy_without_key(source, &backup, &copy).await
        } else {
            (client.insist(key, &backup, &copy).await.0, began)
        };
        let contents = match answer {
            Answer::Yes => client.insist(key, &backup, &read).await.0,
            Answer::Absent => return client.record(source, read, began, Some(Answer::Absent)),
            other => other,
        };
        let Answer::Rows(rows) = &contents else { panic!("`{backup}` came out as {contents:?}") };
        let frozen = Contents { rows: rows.iter().copied().collect(), ..Contents::default() };
        self.frozen.lock().push((backup, Arc::new(frozen)));
        client.record(source, read, began, Some(contents));
        metrics::counter!("backups").increment(1);
    }

    /// Gives the answer, and when the attempt that it stands for was sent. Any of these attempts could
    /// be a new request, so one that succeeds must have the writes that came after the others.
    /// Only once the life that the call began with has ended may it be of that life. It must then still have the writes
    /// that came before the last attempt that was sent in that life.
    async fn copy_without_key(
        &self,
        source: &str,
        backup: &str,
        copy: &Operation,
    ) -> (Answer, Moment) {
        let (client, dice) = (&self.client, self.dice());
        let world = &client.fleet.world;
        let (first_began, mut had_doubt) = (client.moment(), false);
        // So impatient at first that attempts are abandoned at every step of a copy.
        let mut patience = dice.span(ms(1_000));
        let (mut first_life, mut last_in_life) = (None, first_began);
        let is_in = |life: Option<_>| life.is_some() && self.life_of(source) == life;
        for retry_count in 0..=MAX_RETRY_COUNT {
            let (node, began) = (client.any_node(), client.moment());
            first_life = first_life.or(self.life_of(source));
            if is_in(first_life) {
                last_in_life = began;
            }
            let attempt = client.send_numbered(node, backup, copy, retry_count, patience);
            match self.watch_for_life(source, &mut first_life, attempt).await {
                Attempt::Answered(Answer::Yes)
                    if retry_count > 0
                        && self.plan().deletes_namespaces()
                        && !is_in(first_life) =>
                {
                    return (Answer::Yes, last_in_life);
                }
                Attempt::Answered(answer) => return (answer, began),
                Attempt::Refused(_) => {}
                // If an earlier attempt got there first, no resend is given a definite answer.
                Attempt::Unknown if had_doubt => {
                    if client.insist(0, backup, &Operation::Exists).await.0 != Answer::Absent {
                        return (Answer::Yes, first_began);
                    }
                }
                Attempt::Unknown => had_doubt = true,
            }
            if world.now() >= first_began.time + RESEND_LIMIT {
                break;
            }
            let between_attempts = async {
                if retry_count == 0 && self.may_be_left_in_doubt(source) {
                    client.try_once(client.any_node(), source, self.upsert(), CALM_PATIENCE).await;
                }
                patience += dice.span(ms(4_000));
                sleep(dice.millis(250..=750)).await;
            };
            // An attempt that is in doubt may still be at work.
            if had_doubt {
                self.watch_for_life(source, &mut first_life, between_attempts).await;
            } else {
                between_attempts.await;
            }
        }
        panic!("stuck: `{backup}` never answered {copy:?}");
    }

    /// Awaits `step`, during which the `first` life of `name` may begin and end.
    async fn watch_for_life<T>(
        &self,
        name: &str,
        first: &mut Option<LifeId>,
        step: impl Future<Output = T>,
    ) -> T {
        let mut step = pin!(step);
        loop {
            tokio::select! {
                biased;
                outcome = &mut step => return outcome,
                () = sleep(ms(1)), if first.is_none() => *first = self.life_of(name),
            }
        }
    }

    /// `None` if the namespace does not exist.
    fn life_of(&self, name: &str) -> Option<LifeId> {
        let stored = self.client.fleet.world.storage.read(&format!("heads/{name}"))?;
        Some(Head::decode(&stored).ok()?.contents?.life())
    }
}
