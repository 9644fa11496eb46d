//! A platform's reports on isolation, whatever happens to its clock, its link and its disk.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_ledger::trial::person;
use tidewatch_ledger::{Amendment, Retracted, Turbine};
use tidewatch_sim::PROMISED;

use super::*;

const PLATFORM: usize = 0;
/// The register asks for its isolation report.
const TURBINE: &str = "T0";

/// A lockout with a crew.
struct Site {
    fleet: Fleet,
    lockout: Hash,
    /// People make its reports, and it has no plant.
    is_manual: bool,
}

impl Site {
    fn at_work(seed: u64) -> Result<Site, Violation> {
        Site::on(Profile::GEO, seed)
    }

    fn on(links: Profile, seed: u64) -> Result<Site, Violation> {
        Site::laid_out(Layout::new(4, links), seed)
    }

    fn laid_out(layout: Layout, seed: u64) -> Result<Site, Violation> {
        let layout = Layout { register: Some(8), ..layout };
        let mut site =
            Site { fleet: Fleet::started(layout, seed), lockout: Hash::ZERO, is_manual: false };
        site.settle()?;
        site.lockout = site.ask(Decision::Lockout { turbine: TURBINE.into() })?;
        site.ask(Decision::Dispatch { lockout: site.lockout, crew: "C0".into() })?;
        Ok(site)
    }

    fn ask(&mut self, decision: Decision) -> Result<Hash, Violation> {
        let request = self.fleet.signed(1, &[person(2)], Request::by("crew", decision)).unwrap();
        let id = self.fleet.propose(1, request).unwrap().unwrap();
        self.settle().map(|()| id)
    }

    fn settle(&mut self) -> Outcome {
        self.fleet.run(seconds(1))?;
        self.fleet.settle(PROMISED).map(drop)
    }

    /// A platform stands by an isolation report only once that is final.
    fn await_heartbeat(&mut self) -> Outcome {
        self.settle()?;
        self.fleet.run(seconds(2))
    }

    fn say(&mut self, word: Decision) -> Result<Hash, ProposeError> {
        let answer = match word {
            _ if !self.is_manual => self.fleet.propose(PLATFORM, Request::by("plant", word)),
            Decision::Isolation { .. } => self.fleet.supervise(PLATFORM, word),
            _ => self.fleet.propose(PLATFORM, Request::by("operator", word).by_hand()),
        };
        answer.unwrap()
    }

    fn isolate(&mut self, after: Option<u64>) -> Result<Hash, ProposeError> {
        self.say(Decision::Isolation { lockout: self.lockout, after, source: None })
    }

    /// Returns once it is flushed.
    fn retract(&mut self) -> Result<Hash, Violation> {
        let id = self.say(Decision::Retraction(Retracted::Turbine(TURBINE.into())));
        self.fleet.step()?;
        self.fleet.step().map(|()| id.expect("a retraction is taken in every state"))
    }

    fn retraction_at(&self, host: usize) -> Option<u64> {
        self.fleet.hosts[host].node()?.ledger().lockout_on(TURBINE)?.retraction
    }

    fn is_safe_at(&self, host: usize) -> bool {
        let node = self.fleet.hosts[host].node().unwrap();
        node.ledger()
            .lockout_on(TURBINE)
            .is_some_and(node.boardable(self.fleet.hosts[host].clock(self.fleet.now())))
            && status(&self.fleet, host).state == State::Live
    }

    fn cut(&mut self) {
        self.fleet.cut(&BTreeSet::from([PLATFORM]));
    }

    fn restart(&mut self, disk: Option<Backup>) {
        match disk {
            Some(backup) => self.fleet.replace_disk(PLATFORM, backup),
            None => self.fleet.hosts[PLATFORM].crash(),
        }
        self.fleet.start(PLATFORM);
    }
}

/// Its platform has no doubt, so only the pending retraction speaks against the turbine.
#[test]
fn a_persons_pending_retraction_makes_a_turbine_unsafe_away_from_its_platform() -> Outcome {
    let mut site = Site::at_work(1)?;
    site.isolate(None).unwrap();
    site.settle()?;
    site.fleet.run(seconds(10))?;
    assert!(site.is_safe_at(1));
    site.fleet.cut(&BTreeSet::from([1]));
    let retraction = Request::by("crew", Decision::Retraction(Retracted::Turbine(TURBINE.into())));
    let signed = site.fleet.signed(1, &[person(2)], retraction).unwrap();
    site.fleet.propose(1, signed).unwrap().unwrap();
    site.fleet.run(seconds(1) / 2)?;
    assert_eq!((status(&site.fleet, 1).state, site.retraction_at(1)), (State::Live, None));
    assert!(!site.is_safe_at(1));
    Ok(())
}

/// Its verdict then comes from the archive, since the platform jumps to a checkpoint.
#[test]
fn a_report_that_is_granted_while_its_platform_is_down_stands_once_that_is_back() -> Outcome {
    let mut site = Site::at_work(1)?;
    let word = site.isolate(None).unwrap();
    while site.fleet.hosts[1].node().unwrap().undecided(&word).is_none() {
        site.fleet.step()?;
    }
    site.fleet.hosts[PLATFORM].crash();
    site.fleet.run(seconds(300))?;
    assert_eq!(verdict(&site.fleet, 1, word), Some(Ok(())));
    assert!(!site.is_safe_at(1));
    for _ in 0..2 {
        site.restart(None);
        site.await_heartbeat()?;
        site.fleet.run(seconds(15))?;
        assert!(site.is_safe_at(1));
    }
    Ok(())
}

#[test]
fn a_platform_that_can_save_nothing_orders_its_last_repeat_and_few_of_the_rest() -> Outcome {
    for is_known_to_have_failed in [false, true] {
        let mut site = Site::at_work(1)?;
        site.isolate(None).unwrap();
        site.settle()?;
        let position = site.fleet.audit().position();
        site.fleet.hosts[PLATFORM].disk_is_full = true;
        site.fleet.run(seconds(if is_known_to_have_failed { 10 } else { 0 }))?;
        let mut before_last = None;
        for asked in 0..30 {
            before_last = site.retraction_at(1);
            let answer = site.say(Decision::Retraction(Retracted::Turbine(TURBINE.into())));
            let is_refused = matches!(answer, Err(ProposeError::Disk(_)));
            assert_eq!(is_refused, is_known_to_have_failed || asked > 0);
            assert!(!site.is_safe_at(PLATFORM), "its platform calls it safe");
            site.fleet.run(seconds(1))?;
        }
        assert!((0..4).all(|host| site.retraction_at(host) > Some(position)));
        site.fleet.run(seconds(30))?;
        let last = site.fleet.audit().position();
        assert!(
            before_last.is_some_and(|it| position < it && it < last),
            "a proving could name it"
        );
        assert!(last <= position + 7, "30 repeats took {} entries", last - position);
        assert!((0..4).all(|host| site.retraction_at(host) == Some(last)));
    }
    Ok(())
}

/// The test's own record of what came after what. It reads no clock and no position.
#[derive(Default)]
struct Diary {
    /// Each with the step at which it was said, and whether the platform's disk still has it.
    retractions: Vec<(Hash, usize, bool)>,
    /// What the plant has seen before it made sure, and at which step. Any may come again.
    sightings: Vec<(Option<u64>, usize)>,
    /// The step of the latest sighting that a report of "isolated" went by.
    made_sure: Option<usize>,
}

impl Diary {
    fn is_answered(&self, counts: impl Fn(Hash, bool) -> bool) -> bool {
        let mut said = self.retractions.iter().filter(|&&(id, _, is_kept)| counts(id, is_kept));
        said.all(|&(_, step, _)| Some(step) < self.made_sure)
    }
}

/// The days after those on rules 8 have a plant, and the rest have only people.
const DAYS_ON_RULES_8: u64 = 24;
const FIRST_MANUAL_DAY: u64 = 27;

fn drawn_day(seed: u64, changes_keys: bool) -> Outcome {
    // From rules 9 on, no manual report answers a plant, so nothing would be safe for a moment.
    let needs_its_plant = (DAYS_ON_RULES_8..FIRST_MANUAL_DAY).contains(&seed);
    let newest = Layout::new(4, Profile::GEO);
    let layout = if seed < DAYS_ON_RULES_8 { Layout { rules: 8, ..newest } } else { newest };
    let (mut site, rng) = (Site::laid_out(layout, seed)?, &mut ChaCha8Rng::seed_from_u64(seed));
    site.is_manual = seed >= FIRST_MANUAL_DAY;
    let mut diary = Diary { sightings: vec![(None, 0)], ..Diary::default() };
    let mut backups = vec![Backup::default()];
    let mut stewards = Stewards::default();
    for step in 1..=40 {
        if changes_keys {
            if rng.random_ratio(1, 12) {
                let act = stewards.rotation(PLATFORM, SecretKey::from_seed(rng.random()));
                stewards.propose(&mut site.fleet, 1, act);
            }
            // Until it hears of it, the platform goes on under the old key.
            if rng.random_ratio(1, 3) {
                stewards.welcome(&mut site.fleet, &BTreeSet::from([PLATFORM]));
            }
        }
        match rng.random_range(0..16) {
            0..3 => {
                for _ in 0..*[1, 1, 1, 7].choose(rng).unwrap() {
                    diary.retractions.push((site.retract()?, step, true));
                }
            }
            draw @ 3..9 => {
                if draw < 6 {
                    diary.sightings.push((site.retraction_at(rng.random_range(0..4)), step));
                }
                let &(after, seen) = match draw {
                    ..6 => diary.sightings.last(),
                    _ => diary.sightings.choose(rng),
                }
                .unwrap();
                if site.isolate(after).is_ok() {
                    diary.made_sure = diary.made_sure.max(Some(seen));
                }
            }
            9 | 10 => {
                let skews_s = [-86_400, -120, -20, -5, 0, 0, 5, 20, 86_400];
                site.fleet.hosts[PLATFORM].clock_skew_ms = skews_s.choose(rng).unwrap() * 1000;
            }
            11 => site.cut(),
            12 => site.fleet.heal(),
            13 => backups.push(site.fleet.hosts[PLATFORM].back_up()),
            14 => site.restart(None),
            _ => {
                site.restart(backups.choose(rng).cloned());
                diary.retractions.iter_mut().for_each(|(.., is_kept)| *is_kept = false);
            }
        }
        site.fleet.run(Duration::from_millis(*[0, 300, 2000, 12_000].choose(rng).unwrap()))?;
        let is_answered = diary.is_answered(|_, is_kept| is_kept);
        assert!(is_answered || !site.is_safe_at(PLATFORM), "seed {seed}, step {step}");
    }
    site.fleet.heal();
    if changes_keys {
        site.fleet.run(seconds(30))?;
        assert_eq!(stewards.welcome(&mut site.fleet, &BTreeSet::from([PLATFORM])), None);
    }
    site.settle()?;
    let is_answered = diary.is_answered(|id, _| site.fleet.audit().entry_of(&id).is_some());
    assert!(is_answered || !site.is_safe_at(1), "seed {seed}");

    // One more, so that each day ends with every old isolation report said again, and then a new
    // one.
    site.retract()?;
    site.settle()?;
    diary.sightings.iter().for_each(|&(after, _)| _ = site.isolate(after));
    site.settle()?;
    assert!(!site.is_safe_at(1), "seed {seed}: an old word undid a retraction for a moment");
    site.await_heartbeat()?;
    assert!(!site.is_safe_at(1), "seed {seed}: an old word undid a retraction");
    site.isolate(site.retraction_at(PLATFORM)).unwrap();
    site.await_heartbeat()?;
    assert_eq!(
        site.is_safe_at(1),
        !needs_its_plant,
        "seed {seed}: on a word that names the last retraction"
    );
    Ok(())
}

#[test]
fn no_turbine_is_safe_to_board_after_a_retraction_that_no_later_report_has_named() {
    (0..12).into_par_iter().chain(DAYS_ON_RULES_8..FIRST_MANUAL_DAY).for_each(|seed| {
        drawn_day(seed, false).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

#[test]
fn no_turbine_is_safe_after_an_unanswered_retraction_while_its_platforms_key_is_replaced() {
    (12..24).into_par_iter().chain(FIRST_MANUAL_DAY..FIRST_MANUAL_DAY + 12).for_each(|seed| {
        drawn_day(seed, true).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

#[test]
fn a_node_that_holds_a_retraction_calls_that_turbine_unsafe_and_takes_no_report_against_it()
-> Outcome {
    let mut site = Site::at_work(1)?;
    site.isolate(None).unwrap();
    site.settle()?;
    assert!(site.is_safe_at(PLATFORM));
    site.cut();
    site.retract()?;
    assert_eq!(status(&site.fleet, PLATFORM).state, State::Live);
    assert!(!site.is_safe_at(PLATFORM));
    assert_eq!(site.isolate(None), Err(Refusal::Superseded.into()));
    Ok(())
}

#[test]
fn a_report_that_is_taken_back_in_a_cut_is_never_granted_however_much_waits_between_them() -> Outcome
{
    for restarts in [false, true] {
        let mut site = Site::at_work(1)?;
        site.cut();
        site.fleet.run(seconds(10))?;
        let word = site.isolate(None).unwrap();
        for number in 0..35 {
            let other = Decision::Retraction(Retracted::Turbine(format!("T{}", 1 + number % 7)));
            let request = Request { reason: Some("x".repeat(500)), ..Request::by("plant", other) };
            site.fleet.propose(PLATFORM, request).unwrap().unwrap();
        }
        site.fleet.run(seconds(25))?;
        site.retract()?;
        site.fleet.run(seconds(25))?;
        if restarts {
            site.restart(None);
        }
        site.fleet.heal();
        site.settle()?;
        assert_eq!(verdict(&site.fleet, 1, word), Some(Err(Refusal::Superseded)));
    }
    Ok(())
}

#[test]
fn a_node_on_an_empty_disk_takes_a_retraction_and_refuses_nothing_by_that_disk() -> Outcome {
    let mut site = Site::at_work(1)?;
    site.isolate(None).unwrap();
    site.settle()?;
    site.cut();
    site.restart(Some(Backup::default()));
    assert_eq!(site.isolate(None), Err(ProposeError::LostDisk));
    site.retract()?;
    site.fleet.heal();
    site.settle()?;
    assert!(!site.is_safe_at(1));
    Ok(())
}

#[test]
fn an_id_that_its_node_does_not_know_is_refused_and_ends_that_platforms_reports() -> Outcome {
    let mut site = Site::at_work(1)?;
    site.isolate(None).unwrap();
    site.await_heartbeat()?;
    site.fleet.run(seconds(10))?;
    assert!(site.is_safe_at(1));
    let slip = site.say(Decision::Retraction(Retracted::Lockout(Hash([7; 32]))));
    assert_eq!(slip, Err(ProposeError::UnknownId));
    site.fleet.run(seconds(60))?;
    assert_eq!((site.is_safe_at(1), site.retraction_at(1)), (false, None));
    Ok(())
}

/// Host 3 shares the broker of the platform, which is host 0 until the turbine moves.
#[test]
fn a_plants_retraction_at_a_cut_off_node_bars_only_a_turbine_that_has_become_its_own() -> Outcome {
    for moves in [false, true] {
        let mut site = Site::at_work(1)?;
        let by_a_plant =
            Request::by("plant", Decision::Retraction(Retracted::Turbine("T1".into())));
        let refusal = Refusal::NotPlatform;
        assert_eq!(site.fleet.propose(3, by_a_plant.clone()), Some(Err(refusal.clone().into())));
        site.fleet.cut(&BTreeSet::from([3]));
        site.fleet.run(seconds(40))?;
        if moves {
            let mut rows = tidewatch_ledger::trial::register(2, 1, 0);
            let row = Turbine { platform: Some("p004".into()), ..rows.turbines.remove(1) };
            let rows = Amendment { turbines: vec![row], ..Amendment::default() };
            let change = Request::by("desk", Decision::Register(rows.into()));
            let change = site.fleet.signed(1, &[person(0), person(1)], change).unwrap();
            site.fleet.propose(1, change).unwrap().unwrap();
        }
        assert_eq!(
            site.fleet.propose(3, by_a_plant),
            Some(Err(ProposeError::SentUnsaved(refusal)))
        );
        site.fleet.run(seconds(20))?;
        site.fleet.heal();
        site.settle()?;
        site.fleet.run(seconds(20))?;
        let order = site.fleet.audit().order();
        let retractions =
            order.filter(|it| matches!(it.proposal.decision(), Decision::Retraction(_)));
        let verdicts = Vec::from_iter(retractions.map(|it| it.refusal.clone()));
        assert_eq!(verdicts, Vec::from_iter(moves.then_some(None)));
    }
    Ok(())
}

#[test]
fn a_node_that_starts_in_a_cut_tells_a_plant_that_its_retraction_counts_for_nothing() -> Outcome {
    let mut site = Site::at_work(1)?;
    site.fleet.cut(&BTreeSet::from([3]));
    site.fleet.hosts[3].crash();
    site.fleet.start(3);
    site.fleet.run(seconds(10))?;
    let by_a_plant = Request::by("plant", Decision::Retraction(Retracted::Turbine("T1".into())));
    let answer = site.fleet.propose(3, by_a_plant);
    assert_eq!(answer, Some(Err(ProposeError::SentUnsaved(Refusal::NotPlatform))));
    Ok(())
}

/// Its node's disk is new and full, or that node goes dark once a neighbour has heard of it.
#[test]
fn a_retraction_on_a_new_disk_ends_safety_though_its_node_can_save_nothing_or_goes_dark() -> Outcome
{
    for goes_dark in [false, true] {
        let layout = Layout { register: Some(8), ..Layout::new(7, Profile::GEO) };
        let mut site =
            Site { fleet: Fleet::started(layout, 1), lockout: Hash::ZERO, is_manual: false };
        site.settle()?;
        let ended = site.ask(Decision::Lockout { turbine: TURBINE.into() })?;
        site.ask(Decision::Release { lockout: ended })?;
        site.lockout = site.ask(Decision::Lockout { turbine: TURBINE.into() })?;
        site.ask(Decision::Dispatch { lockout: site.lockout, crew: "C0".into() })?;
        site.isolate(None).unwrap();
        site.await_heartbeat()?;
        assert!(site.is_safe_at(1));
        site.fleet.hosts[PLATFORM].crash();
        site.fleet.cut(&BTreeSet::from([PLATFORM, 2]));
        site.restart(Some(Backup::default()));
        site.fleet.hosts[PLATFORM].disk_is_full = !goes_dark;
        let _ = site.say(Decision::Retraction(Retracted::Turbine(TURBINE.into())));
        while site.fleet.hosts[2].node().unwrap().pending().next().is_none() {
            site.fleet.step()?;
        }
        goes_dark.then(|| site.fleet.hosts[PLATFORM].crash());
        site.fleet.heal();
        site.fleet.run(seconds(60))?;
        assert!(!site.is_safe_at(1), "it is safe to board, and its node is dark: {goes_dark}");
        assert!(goes_dark || site.retraction_at(1).is_some(), "it is never ordered");
    }
    Ok(())
}

#[test]
fn a_retraction_is_ordered_while_its_flush_hangs() -> Outcome {
    let mut site = Site::at_work(1)?;
    site.fleet.hosts[PLATFORM].disk_lag = seconds(60);
    site.retract()?;
    site.fleet.run(seconds(30))?;
    assert!(site.retraction_at(1).is_some(), "it has not been sent");
    site.fleet.hosts[PLATFORM].disk_lag = Duration::ZERO;
    site.settle()
}

#[test]
fn a_platform_that_is_cut_off_sends_a_retraction_of_a_turbine_that_it_has_not_heard_of() -> Outcome
{
    let mut site = Site::at_work(1)?;
    site.cut();
    site.fleet.run(seconds(40))?;
    let position = site.fleet.audit().position();
    for _ in 0..10 {
        let answer = site.say(Decision::Retraction(Retracted::Turbine("NEW".into())));
        assert!(matches!(answer, Err(ProposeError::SentUnsaved(_))), "{answer:?}");
    }
    site.fleet.heal();
    site.fleet.run(seconds(60))?;
    assert_eq!(
        site.fleet.audit().position(),
        position + 2,
        "the first, and one for all its repeats"
    );
    Ok(())
}

#[test]
fn retractions_that_are_repeated_through_a_cut_fill_nothing_and_none_is_lost() -> Outcome {
    let mut site = Site::at_work(1)?;
    site.cut();
    let ids: BTreeSet<_> = (0..100).map(|_| site.retract()).collect::<Result<_, _>>()?;
    assert_eq!((ids.len(), status(&site.fleet, PLATFORM).pending), (5, 5));
    let last = site.retract()?;
    let is_sent = site.fleet.hosts[PLATFORM].node().unwrap().pending().any(|it| it.id() == last);
    assert!(!is_sent, "one that stands for a repeat could have been ordered before it");
    site.fleet.heal();
    site.settle()?;
    assert!(ids.iter().all(|&id| verdict(&site.fleet, 1, id) == Some(Ok(()))));
    Ok(())
}

#[test]
fn a_node_whose_list_is_full_still_takes_a_retraction_and_has_it_ordered_early() -> Outcome {
    let mut fleet = Fleet::started(Layout::new(4, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    fleet.cut(&BTreeSet::from([0]));
    let refusal = (0..).find_map(|number| lock_out(&mut fleet, 0, &format!("T{number}")).err());
    assert_eq!(refusal, Some(ProposeError::Overloaded));
    let word = Decision::Retraction(Retracted::Turbine("T1".into()));
    fleet.run(seconds(1))?;
    let id = fleet.propose(0, Request::by("plant", word)).unwrap().unwrap();
    fleet.run(seconds(60))?;
    fleet.heal();
    fleet.run(PROMISED)?;
    let position = fleet.audit().entry_of(&id).expect("it is ordered").position;
    assert!(position < 512, "it waited behind {position} of its node's 1,024 others");
    Ok(())
}

#[test]
fn isolation_reports_leave_room_for_a_lockout_in_a_cut() -> Outcome {
    let mut site = Site::at_work(1)?;
    // So that there are enough positions to name.
    for number in 0..140 {
        site.say(Decision::Retraction(Retracted::Turbine(format!("T{}", 1 + number % 7)))).unwrap();
        if number % 28 == 27 {
            site.settle()?;
        }
    }
    site.cut();
    let refusal = (1..).find_map(|after| site.isolate(Some(after)).err());
    assert_eq!(refusal, Some(ProposeError::Overloaded));
    let lockout = Request::by("crew", Decision::Lockout { turbine: "T1".into() });
    let lockout = site.fleet.signed(PLATFORM, &[person(2)], lockout).unwrap();
    assert!(site.fleet.propose(PLATFORM, lockout).unwrap().is_ok());
    Ok(())
}

#[test]
fn a_report_cannot_name_the_position_that_a_later_retraction_will_get() -> Outcome {
    let mut site = Site::at_work(1)?;
    site.cut();
    let next = site.fleet.hosts[PLATFORM].node().unwrap().ledger().position() + 1;
    let guess = site.isolate(Some(next));
    site.fleet.run(seconds(10))?;
    site.retract()?;
    site.fleet.heal();
    site.settle()?;
    assert_eq!(site.retraction_at(1), Some(next));
    assert!(!site.is_safe_at(1));
    assert_eq!(guess, Err(Refusal::Superseded.into()));
    Ok(())
}

/// A bridge answers its own retractions, and would take the operator's for one of those.
#[test]
fn a_held_retraction_stands_for_no_other_tokens() -> Outcome {
    let mut site = Site::at_work(1)?;
    site.cut();
    let plants: BTreeSet<_> = (0..6).map(|_| site.retract()).collect::<Result<_, _>>()?;
    let word = Request::by("operator", Decision::Retraction(Retracted::Turbine(TURBINE.into())));
    let operators = site.fleet.propose(PLATFORM, word).unwrap().unwrap();
    assert!(!plants.contains(&operators));
    site.fleet.heal();
    site.settle()?;
    assert_eq!(verdict(&site.fleet, 1, operators), Some(Ok(())));
    Ok(())
}

/// The others still hold the heartbeat that the platform gave before the cut.
#[test]
fn a_retraction_is_everywhere_by_the_time_that_its_restarted_platform_is_live() -> Outcome {
    for seed in 0..12 {
        let mut site = Site::on(Profile::LAN, seed)?;
        site.isolate(None).unwrap();
        site.await_heartbeat()?;
        site.fleet.run(seconds(5))?;
        site.cut();
        site.retract()?;
        site.restart(None);
        site.fleet.run(seconds(seed) / 8)?;
        assert!(site.is_safe_at(1), "seed {seed}");
        site.fleet.heal();
        let deadline = site.fleet.now() + PROMISED;
        while status(&site.fleet, PLATFORM).state != State::Live {
            assert!(site.fleet.now() < deadline, "seed {seed}");
            site.fleet.step()?;
        }
        assert!(!(1..4).any(|host| site.is_safe_at(host)), "seed {seed}");
    }
    Ok(())
}
