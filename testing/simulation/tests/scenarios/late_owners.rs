//! One node follows many namespaces of an owner that is late, silent or busy with one of them.

use super::*;

const NAMESPACES: usize = 12;

struct Pair<'a> {
    client: &'a Client,
    owner: usize,
    follower: usize,
    names: Vec<String>,
}

fn adjust(plan: &mut Plan) {
    (plan.settings.grace, plan.settings.steady_requests_per_second) = (ms(30_000), 1e9);
}

impl<'a> Pair<'a> {
    async fn start(client: &'a Client) -> Self {
        let (fleet, (owner, follower)) = (&client.fleet, create(client).await);
        let view = fleet.cluster(owner).unwrap().view();
        let is_owners = |name: &String| {
            view.preferred(&name.clone().try_into().unwrap()).map(|it| it.incarnation) == view.me
        };
        let names = (0..).map(|number| format!("tenant-{number}")).filter(is_owners);
        let names = Vec::from_iter(names.take(NAMESPACES));
        join_all(names.iter().map(|name| client.perform(name, upsert(client, 0..3, 0)))).await;
        names.iter().for_each(|name| fleet.follow(follower, name, owner));
        sleep(ms(10_000)).await;
        fleet.world.storage.take_requests();
        Self { client, owner, follower, names }
    }

    /// Queries the namespaces from `first` on in turn, 500 times a second. Gives the longest wait.
    async fn query_for(&self, seconds: u64, first: usize) -> Duration {
        let (world, names) = (&self.client.fleet.world, &self.names[first..]);
        let query = async |index: u64| {
            sleep(ms(2 * index)).await;
            let (name, began) = (&names[index as usize % names.len()], world.now());
            let attempt = self.client.try_follower(self.follower, name, READ, CALM_PATIENCE).await;
            assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
            world.now() - began
        };
        join_all((0..500 * seconds).map(query)).await.into_iter().max().unwrap()
    }

    fn log_reads(&self) -> usize {
        let requests = self.client.fleet.world.storage.take_requests().into_iter();
        requests.filter(|it| it.from == self.follower && it.key.contains("/log/")).count()
    }
}

#[test]
fn a_late_owner_gets_fewer_questions_and_sends_nobody_to_the_bucket() {
    tell(adjust, async |client| {
        let (world, pair) = (&client.fleet.world, Pair::start(client).await);
        pair.query_for(1, 0).await;
        let when_prompt = world.network.take_questions(pair.follower);
        let _late = world.delay_answers(pair.follower, ms(150));
        let measure = async {
            // Until the first late answer has come, the owner might as well be dead.
            sleep(ms(900)).await;
            let _ = (pair.log_reads(), world.network.take_questions(pair.follower));
            sleep(ms(1_000)).await;
            (pair.log_reads(), world.network.take_questions(pair.follower))
        };
        let (_, (reads, when_late)) = tokio::join!(biased; pair.query_for(2, 0), measure);
        println!("questions a second: {when_prompt}, then {when_late} with {reads} reads");
        assert_eq!(reads, 0);
        assert!(when_late <= 110 && when_late < when_prompt, "{when_prompt}, then {when_late}");
    });
}

#[test]
fn the_followers_of_a_silent_owner_share_one_budget_of_probes_and_all_answer() {
    tell(adjust, async |client| {
        let (fleet, pair) = (&client.fleet, Pair::start(client).await);
        let _stuck =
            Vec::from_iter(fleet.addresses().map(|it| fleet.world.refuse_roster_swaps(it)));
        let (_pause, began) = (fleet.computer(pair.owner).unwrap().pause(), fleet.world.now());
        let longest = pair.query_for(4, 0).await;
        let per_second = pair.log_reads() as f64 / (fleet.world.now() - began).as_secs_f64();
        println!("{per_second:.0} reads a second, and queries took up to {longest:?}");
        assert!(per_second < 1_200.0 && longest < ms(1_500), "{per_second}, {longest:?}");
    });
}

#[test]
fn a_namespace_that_its_owner_cannot_answer_for_holds_up_no_other() {
    tell(adjust, async |client| {
        let (world, pair) = (&client.fleet.world, Pair::start(client).await);
        let (stuck, _held) = (&pair.names[0], world.refuse_floors(pair.owner));
        // No answer may show the deletion until the floor has it.
        client.try_once(pair.owner, stuck, Operation::Delete, ms(1_000)).await;
        let ask_in_vain = async |index: u64| {
            sleep(ms(2 * index)).await;
            client.try_follower(pair.follower, stuck, READ, ms(30)).await
        };
        let in_vain = join_all((0..500).map(ask_in_vain));
        let (longest, attempts) = tokio::join!(biased; pair.query_for(1, 1), in_vain);
        assert!(attempts.iter().all(|it| !matches!(it, Attempt::Answered(_))));
        assert!(longest < ms(60), "{longest:?}");
    });
}
