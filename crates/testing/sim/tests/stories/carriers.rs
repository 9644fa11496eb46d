//! A platform whose only path is a neighbour on a LAN, in a fleet that is large enough for the grid.

use tidewatch_fleet::MemberId;
use tidewatch_sim::{Nat, PROMISED, Plants};

use super::*;

const MEMBERS: usize = 49;
/// A relay.
const DARK: usize = 0;
const VESSEL: usize = MEMBERS - 1;
/// Relays in neither of its lines.
const STRANGERS: [usize; 3] = [7, 14, 21];

/// A fleet, with its crews and plants.
struct Sea {
    fleet: Fleet,
    crews: Crews,
    plants: Plants,
}

impl Sea {
    fn calm() -> Result<Sea, Violation> {
        Sea::calm_with(Layout::new(MEMBERS, Profile::GEO))
    }

    fn calm_with(mut layout: Layout) -> Result<Sea, Violation> {
        layout.tuning.mesh.degree = 12;
        let mut fleet = Fleet::started(layout, 1);
        fleet.settle(PROMISED)?;
        let mut plants = Plants::new(MEMBERS, 1);
        plants.updates_per_second = 200.0;
        let mut sea = Sea { fleet, crews: Crews::new(100, 100, 1), plants };
        sea.work(5).map(|()| sea)
    }

    fn work(&mut self, span_s: u64) -> Outcome {
        let until = self.fleet.now() + seconds(span_s);
        self.until(span_s + 1, "time passes", |fleet| fleet.now() >= until).map(drop)
    }

    #[track_caller]
    fn until(
        &mut self,
        limit_s: u64,
        what: &str,
        holds: impl Fn(&Fleet) -> bool,
    ) -> Result<Duration, Violation> {
        let began = self.fleet.now();
        while !holds(&self.fleet) {
            assert!(self.fleet.now() < began + seconds(limit_s), "not within {limit_s} s: {what}");
            self.crews.work(&mut self.fleet, Duration::from_millis(100))?;
            self.plants.report(&mut self.fleet);
        }
        Ok(self.fleet.now() - began)
    }

    fn join(&mut self, lan: u8, hosts: impl IntoIterator<Item = usize>) {
        hosts.into_iter().for_each(|host| _ = self.fleet.hosts[host].paths.lans.insert(lan));
    }

    fn lose_dish(&mut self, host: usize) -> Outcome {
        self.fleet.hosts[host].paths.is_dish_dead = true;
        self.until(30, "it is isolated", |it| status(it, host).state == State::Isolated)?;
        self.work(15)
    }

    /// Gives its id, and how long it took to be final.
    #[track_caller]
    fn decide(&mut self, host: usize, decision: Decision) -> Result<(Hash, Duration), Violation> {
        let id = match self.fleet.genesis.inheritance {
            Some(_) => supervise(&mut self.fleet, host, decision),
            None => self.fleet.propose(host, Request::by("ada", decision)).unwrap().unwrap(),
        };
        Ok((id, self.until(30, "it is final", |fleet| verdict(fleet, host, id) == Some(Ok(())))?))
    }

    /// Of five lockouts in turn.
    fn slowest_lockout(&mut self, host: usize) -> Result<Duration, Violation> {
        (0..5).try_fold(Duration::ZERO, |slowest, _| {
            let turbine = format!("L{}", self.fleet.now().as_millis());
            Ok(slowest.max(self.decide(host, Decision::Lockout { turbine })?.1))
        })
    }

    /// Of updates to or from the host that are written in the next half minute.
    fn oldest_update(&mut self, host: usize) -> Result<Duration, Violation> {
        let first = self.plants.probes.len();
        self.work(30)?;
        let last = self.plants.probes.len();
        self.work(10)?;
        let probes = &self.plants.probes[first..last];
        assert!(probes.iter().any(|it| it.author == host));
        let own = probes.iter().filter(|it| it.author == host || it.observer == host);
        let ages = own.map(|it| it.seen_at.unwrap_or(self.fleet.now()) - it.written_at);
        Ok(ages.max().unwrap_or_default())
    }

    fn bytes_down(&mut self, hosts: &[usize]) -> Result<u64, Violation> {
        let count = |fleet: &Fleet| -> u64 {
            hosts.iter().map(|&host| fleet.hosts[host].traffic().1.offered_bytes).sum()
        };
        let before = count(&self.fleet);
        self.work(20).map(|()| count(&self.fleet) - before)
    }
}

fn is_live(host: usize) -> impl Fn(&Fleet) -> bool {
    move |fleet| status(fleet, host).state == State::Live
}

#[test]
fn a_platform_locks_out_through_a_vessel_alongside() -> Outcome {
    let mut sea = Sea::calm()?;
    let calm = sea.slowest_lockout(DARK)?;
    sea.lose_dish(DARK)?;
    sea.join(1, [DARK, VESSEL]);
    sea.until(20, "it is live", is_live(DARK))?;
    sea.work(5)?;
    let carried = sea.slowest_lockout(DARK)?;
    assert!(carried <= calm * 2, "{carried:?}, against {calm:?}");
    Ok(())
}

#[test]
fn every_node_has_the_report_and_the_telemetry_of_a_platform_that_a_vessel_carries() -> Outcome {
    let (register, worksites) = (Some(100), vec![Worksite::of(DARK)]);
    let mut sea =
        Sea::calm_with(Layout { register, worksites, ..Layout::new(MEMBERS, Profile::GEO) })?;
    sea.lose_dish(DARK)?;
    sea.join(1, [DARK, VESSEL]);
    sea.until(20, "it is live", is_live(DARK))?;
    sea.work(5)?;
    let (lockout, _) = sea.decide(DARK, Decision::Lockout { turbine: "W0".into() })?;
    sea.decide(DARK, Decision::Isolation { lockout, after: None, source: None })?;
    sea.decide(DARK, Decision::Dispatch { lockout, crew: "W0".into() })?;
    // Longer than an isolation report lasts with no heartbeat.
    for _ in 0..2 {
        let age = sea.oldest_update(DARK)?;
        assert!(age <= seconds(5), "{age:?}");
    }
    for host in &sea.fleet.hosts {
        let (node, now) = (host.node().unwrap(), host.clock(sea.fleet.now()));
        assert!(node.boardable(now)(node.ledger().lockout_on("W0").unwrap()), "at {}", host.index);
    }
    Ok(())
}

#[test]
fn the_vote_of_a_carried_platform_counts_when_there_is_none_to_spare() -> Outcome {
    let mut sea = Sea::calm()?;
    sea.lose_dish(DARK)?;
    (1..).step_by(3).take((MEMBERS - 1) / 3).for_each(|host| sea.fleet.hosts[host].crash());
    sea.work(20)?;
    assert!(!is_live(VESSEL)(&sea.fleet));
    sea.join(1, [DARK, VESSEL]);
    sea.until(30, "the fleet is live", is_live(VESSEL))?;
    sea.slowest_lockout(VESSEL).map(drop)
}

#[test]
fn a_string_of_platforms_is_carried_by_the_one_dish_at_its_end_and_each_relays_again_after()
-> Outcome {
    let mut sea = Sea::calm()?;
    let string = [DARK, STRANGERS[0], STRANGERS[1], STRANGERS[2]];
    string.windows(2).zip(1..).for_each(|(pair, lan)| sea.join(lan, pair.iter().copied()));
    sea.work(5)?;
    string[..3].iter().for_each(|&host| sea.fleet.hosts[host].paths.is_dish_dead = true);
    sea.work(10)?;
    assert!(string.iter().all(|&host| is_live(host)(&sea.fleet)));
    let age = sea.oldest_update(DARK)?;
    assert!(age <= seconds(5), "{age:?}");
    sea.slowest_lockout(DARK)?;

    string.iter().for_each(|&host| sea.fleet.hosts[host].paths.is_dish_dead = false);
    let has_its_partners = |fleet: &Fleet| {
        string.iter().all(|&host| {
            let mesh = fleet.hosts[host].node().unwrap().mesh();
            !mesh.is_lean()
                && mesh.grid().partners(MemberId(host as u16)).is_subset(mesh.responsive())
        })
    };
    sea.until(30, "each has its partners", has_its_partners).map(drop)
}

#[test]
fn a_lying_carrier_costs_only_time_while_an_honest_one_is_alongside_too() -> Outcome {
    use Character::*;
    [Withhold, Forge, Delay, Censor, Mislead].into_par_iter().try_for_each(|character| {
        let mut sea = Sea::calm()?;
        sea.lose_dish(DARK)?;
        sea.fleet.hosts[STRANGERS[0]].corrupt(character);
        sea.join(1, [DARK, STRANGERS[0]]);
        let id = lock_out(&mut sea.fleet, DARK, "W0").unwrap();
        sea.work(30)?;
        sea.join(1, [VESSEL]);
        let is_served = |it: &Fleet| is_live(DARK)(it) && verdict(it, DARK, id) == Some(Ok(()));
        sea.until(30, &format!("it is served despite {character}"), is_served)?;
        sea.fleet.settle(PROMISED).map(drop)
    })
}

#[test]
fn a_dark_vessel_takes_a_dark_platforms_proposals_and_readings_home() -> Outcome {
    let mut sea = Sea::calm()?;
    sea.fleet.hosts[VESSEL].paths.is_dish_dead = true;
    sea.lose_dish(DARK)?;
    let id = lock_out(&mut sea.fleet, DARK, "W0").unwrap();
    let written = sea.fleet.genesis.founded.after(sea.fleet.now());
    sea.fleet.write(DARK, 10);
    sea.work(10)?;
    sea.join(1, [DARK, VESSEL]);
    sea.work(20)?;
    sea.fleet.hosts[VESSEL].paths.lans.clear();
    sea.work(20)?;
    sea.fleet.hosts[VESSEL].paths.is_dish_dead = false;
    let is_home = |fleet: &Fleet| {
        (1..MEMBERS).all(|host| {
            let view = fleet.hosts[host].replica().unwrap().view();
            let is_read =
                view.last_writes().any(|(author, at)| author.index() == DARK && at >= written);
            is_read && verdict(fleet, host, id) == Some(Ok(()))
        })
    };
    sea.until(45, "all have them", is_home).map(drop)
}

const FARM: [usize; 8] = [3, 8, 13, 18, 23, 28, 33, 38];

fn farm_behind_one_uplink() -> Result<(Sea, u64), Violation> {
    let mut sea = Sea::calm()?;
    let one_copy = sea.bytes_down(&FARM[..1])?;
    FARM.iter().for_each(|&host| sea.fleet.hosts[host].paths.is_shared = true);
    sea.join(1, FARM);
    sea.work(20).map(|()| (sea, one_copy))
}

#[test]
fn a_farm_behind_one_uplink_takes_about_one_copy_even_once_its_gateway_has_died() -> Outcome {
    let (mut sea, one_copy) = farm_behind_one_uplink()?;
    for gateway in 0..2 {
        let taken = sea.bytes_down(&FARM[gateway..])?;
        assert!(taken * 2 <= one_copy * 3, "{taken} bytes, against {one_copy}");
        sea.slowest_lockout(FARM[7])?;
        sea.fleet.hosts[FARM[gateway]].crash();
        sea.work(10)?;
        assert!(FARM[gateway + 1..].iter().all(|&host| is_live(host)(&sea.fleet)));
        sea.work(20)?;
    }
    Ok(())
}

#[test]
fn a_farm_whose_gateway_withholds_uses_the_uplink_without_it() -> Outcome {
    let (mut sea, _) = farm_behind_one_uplink()?;
    sea.fleet.hosts[FARM[0]].corrupt(Character::Withhold);
    sea.work(60)?;
    for _ in 0..30 {
        assert!(FARM[1..].iter().all(|&host| is_live(host)(&sea.fleet)));
        sea.work(1)?;
    }
    sea.slowest_lockout(FARM[7]).map(drop)
}

/// Two whole columns are left, and so two relays of each row.
fn hide_two_thirds(sea: &mut Sea, nat: Nat) -> Outcome {
    let hidden = (0..MEMBERS - MEMBERS / 8).filter(|host| host % 3 != 2);
    hidden.for_each(|host| sea.fleet.hosts[host].paths.readdress(Some(nat)));
    sea.work(40)
}

#[test]
fn two_thirds_of_the_platforms_behind_nat_hardly_slow_the_grid() -> Outcome {
    assert_hardly_slowed(Nat::Cone)
}

#[test]
fn two_thirds_of_the_platforms_behind_symmetric_nat_hardly_slow_the_grid() {
    assert_hardly_slowed(Nat::Symmetric).unwrap();
}

fn assert_hardly_slowed(nat: Nat) -> Outcome {
    let mut sea = Sea::calm()?;
    let calm = sea.slowest_lockout(DARK)?;
    hide_two_thirds(&mut sea, nat)?;
    let hidden = sea.slowest_lockout(DARK)?;
    assert!(hidden * 2 <= calm * 3, "{hidden:?}, against {calm:?}");
    Ok(())
}

/// The slowest can take over one and a half times as long, as docs/known-issues.md says.
#[test]
fn behind_symmetric_nat_they_stop_relaying_and_most_decisions_are_as_quick() -> Outcome {
    let median = |sea: &mut Sea| {
        let during = sea.fleet.now()..sea.fleet.now() + seconds(15);
        sea.work(25)?;
        let made = sea.fleet.audit().proposals().filter(|it| during.contains(&it.proposed_at));
        let mut waits = Vec::from_iter(made.map(|it| it.ordered_at.unwrap() - it.proposed_at));
        waits.sort_unstable();
        Ok(waits[waits.len() / 2])
    };
    let mut sea = Sea::calm()?;
    let calm = median(&mut sea)?;
    hide_two_thirds(&mut sea, Nat::Symmetric)?;
    let hidden = median(&mut sea)?;
    assert!(hidden * 2 <= calm * 3, "{hidden:?}, against {calm:?}");
    Ok(())
}
