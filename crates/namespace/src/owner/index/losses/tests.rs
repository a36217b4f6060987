use freshet_cluster::RosterVersion;

use super::*;

const HOUR: u64 = 3600;

fn at(second: u64) -> Instant {
    Instant::after_boot(Duration::from_secs(second))
}

fn indexer(number: u64) -> Incarnation {
    Incarnation { admitted: RosterVersion(number), token: 0 }
}

/// Indexers that are replaced three seconds after they die, and jobs that never end.
struct Story {
    second: u64,
    random: u64,
    /// For each place, the indexer and the second from which it is there.
    indexers: Vec<(Incarnation, u64)>,
    jobs: Vec<Job>,
    deaths: u64,
}

struct Job {
    losses: Losses,
    due: u64,
    /// The seconds after which it kills its indexer.
    kills_after: Option<u64>,
    /// The indexer's place, and when it was sent there.
    running: Option<(usize, u64)>,
}

impl Story {
    /// The jobs fall due ten seconds apart.
    fn new(seed: u64, indexers: u64, kill_times: impl Iterator<Item = Option<u64>>) -> Self {
        let indexers = Vec::from_iter((0..indexers).map(|it| (indexer(u64::MAX - it), 0)));
        let mut story = Self { second: 0, random: seed, indexers, jobs: Vec::new(), deaths: 0 };
        for (due, kills_after) in (0..).step_by(10).zip(kill_times) {
            let losses = Losses::new(story.draw(1024));
            story.jobs.push(Job { losses, due, kills_after, running: None });
        }
        story
    }

    fn draw(&mut self, limit: u64) -> u64 {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.random >> 33) % limit
    }

    fn live(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.second += 1;
            (0..self.jobs.len()).for_each(|job| self.step(job));
        }
    }

    fn step(&mut self, job: usize) {
        let (second, random) = (self.second, self.draw(1024) as usize);
        let places = (0..self.indexers.len()).filter(|it| self.indexers[*it].1 <= second);
        let (places, indexers): (Vec<_>, Vec<_>) =
            places.map(|it| (it, self.indexers[it].0)).unzip();
        let job = &mut self.jobs[job];
        let may_go = job.losses.watch(&indexers, at(second)) <= at(second) && second >= job.due;
        match job.running {
            Some((place, sent)) if Some(second - sent) == job.kills_after => self.kill(place),
            None if may_go && !places.is_empty() => {
                job.losses.note_sent(&indexers);
                job.running = Some((places[random % places.len()], second));
            }
            _ => {}
        }
    }

    fn kill(&mut self, place: usize) {
        self.deaths += 1;
        self.indexers[place] = (indexer(self.deaths), self.second + 3);
        for job in &mut self.jobs {
            if job.running.take_if(|(it, _)| *it == place).is_some() {
                job.losses.note_lost(at(self.second));
            }
        }
    }

    /// The seconds until the first job is next on an indexer.
    fn wait_for_a_try(&mut self) -> u64 {
        let began = self.second;
        while self.jobs[0].running.is_none() {
            self.live(1);
        }
        self.second - began
    }
}

/// The longest wait for a try, over many ends of a crash loop whose indexers live for `seconds`.
fn longest_wait_after(seconds: std::ops::RangeInclusive<u64>) -> u64 {
    let wait = |seed| {
        let mut story = Story::new(seed, 1, [None].into_iter());
        for _ in 0..20 + seed % 20 {
            let life = seconds.start() + story.draw(seconds.end() - seconds.start() + 1);
            story.live(life);
            story.kill(0);
        }
        story.wait_for_a_try()
    };
    (0..100).map(wait).max().unwrap()
}

#[test]
fn any_number_of_jobs_that_each_kill_indexers_are_tried_ever_more_seldom() {
    for (indexers, jobs) in [(1, 1), (1, 2), (1, 10), (3, 2), (3, 10)] {
        for kill_times in [&[1][..], &[30], &[1, 120, 7]] {
            let times = kill_times.iter().cycle().take(jobs as usize).map(|it| Some(*it));
            let mut story = Story::new(0, indexers, times);
            story.live(4 * HOUR);
            let earlier = story.deaths;
            story.live(HOUR);
            let deaths = story.deaths - earlier;
            // Alone, each kills 17 in four hours.
            assert!(
                earlier <= 25 * jobs && deaths <= 2 * jobs,
                "{jobs} jobs of {kill_times:?} s killed {earlier} of {indexers}, and then {deaths}"
            );
        }
    }
}

#[test]
fn a_sound_job_that_was_lost_beside_a_deadly_one_is_tried_without_it() {
    for seed in 0..20 {
        let mut story = Story::new(seed, 1, [None, Some(1)].into_iter());
        story.jobs[0].due = story.jobs[1].due;
        while story.jobs[0].running.is_none_or(|(_, sent)| story.second - sent < 2) {
            story.live(1);
            assert!(story.second < 600, "seed {seed}");
        }
    }
}

#[test]
fn a_job_is_tried_within_a_minute_once_indexers_stop_dying_of_something_else() {
    for lives in [4..=4, 4..=20, 25..=25, 35..=35, 45..=45, 70..=70] {
        let wait = longest_wait_after(lives.clone());
        assert!(wait <= 50, "{wait} s after lives of {lives:?} s");
    }
}

#[test]
#[should_panic(expected = "known bug slow_crash_loop_pauses_jobs")]
fn a_long_job_is_tried_within_a_minute_once_indexers_stop_dying_every_few_minutes() {
    let wait = longest_wait_after(4..=600);
    assert!(wait <= 60, "known bug slow_crash_loop_pauses_jobs: {wait} s");
}

/// The seconds between the last two of twenty tries, each of which is lost at once. `number` is that of
/// the only indexer, given the second and the tries so far. From the nineteenth try on, only tries kill.
fn last_pause(number: impl Fn(u64, u64) -> u64) -> u64 {
    let (mut losses, mut tries) = (Losses::default(), Vec::new());
    for second in 0.. {
        let indexers = &[indexer(number(*tries.get(18).unwrap_or(&second), tries.len() as u64))];
        if losses.watch(indexers, at(second)) <= at(second) {
            losses.note_sent(indexers);
            losses.note_lost(at(second));
            tries.push(second);
        }
        if tries.len() == 20 {
            break;
        }
    }
    tries[19] - tries[18]
}

#[test]
fn a_pause_grows_long_only_if_indexers_die_with_the_job_and_live_without_it() {
    assert_eq!(last_pause(|_, tries| tries), 3600);
    assert_eq!(last_pause(|_, _| 0), 20, "only its links broke");
    assert_eq!(last_pause(|second, _| second / 3), 20, "they die anyway");
    assert!(last_pause(|second, tries| second / 30 + tries) <= 40, "they die of both");
}

#[test]
fn two_jobs_that_each_kill_indexers_are_tried_ever_more_seldom() {
    let (mut jobs, mut deaths) = ([Losses::default(), Losses::default()], 0);
    for second in 0..HOUR {
        // Each death brings a new indexer. The second namespace's job is first due a little later.
        for losses in &mut jobs[..if second < 10 { 1 } else { 2 }] {
            let indexers = &[indexer(deaths)];
            if losses.watch(indexers, at(second)) <= at(second) {
                losses.note_sent(indexers);
                losses.note_lost(at(second));
                deaths += 1;
            }
        }
    }
    // Alone, each kills 14 in its first hour.
    assert!(deaths <= 60, "{deaths} indexers died");
}
