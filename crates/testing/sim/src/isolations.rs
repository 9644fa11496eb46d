//! Turbines whose plants, bridges and operators come and go, and the rule that their crews rely on.
//!
//! It keeps its own record of what each plant really said and when it was last heard. No honest
//! host may call a turbine safe without its platform's isolation report, or over a minute after
//! that went wrong. All must once it is put right.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::MemberId;
use tidewatch_ledger::{Decision, Lockout, Request, Retracted};
use tidewatch_node::Isolation;
use tidewatch_node::presence::{Doubt, Listened, Report, Silence};

use crate::{Fleet, Host, PROMISED, Sessions, Violation, Worksite};

const MINUTE: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A plant, a bridge or an operator changes something once in so many looks.
const CHANGE_ONE_IN: u32 = 40;
/// A bridge hears its plant this often, and goes on reporting its connection however long that is ago.
const PLANT_REPEATS_EVERY: Duration = Duration::from_secs(10);
/// A request that has had no effect is made again.
const RETRY_AFTER: Duration = Duration::from_secs(15);
const TOKEN: &str = "plant";

pub struct Isolations {
    /// Looks at which the order said "isolated" somewhere, over a minute after that had stopped being known.
    pub tempted: usize,
    /// Looks at which a turbine was safe somewhere.
    pub safe: usize,
    /// With this, the bridges have sessions of values too.
    pub sessions: Option<Sessions>,
    sites: Vec<Site>,
    look_at: Duration,
    is_mended: bool,
    rng: ChaCha8Rng,
}

struct Site {
    turbine: String,
    host: usize,
    member: MemberId,
    is_isolated: bool,
    /// It has turned to "not isolated", and no node has taken that.
    owes_retraction: bool,
    /// None for a turbine whose operator gives its manual report.
    bridge: Option<Bridge>,
    /// The last moment at which it was isolated, and its bridge was there to hear if it had not been.
    heard_at: Duration,
    /// The last such moment that its host can have been told of.
    known_at: Duration,
    ask_at: Duration,
    /// The lost disks of its host that its operator has made sure of the turbine after.
    disks_lost: usize,
}

struct Bridge {
    is_running: bool,
    is_plant_there: bool,
    connection: u32,
    /// When the plant last spoke, and whether that was "isolated" through this connection.
    heard: (Duration, bool),
}

impl Isolations {
    /// The first turbine has no bridge.
    pub fn new(fleet: &Fleet, seed: u64) -> Isolations {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let site = |number| {
            let honest = fleet.hosts.iter().filter(|it| it.is_honest());
            let host = honest.choose(&mut rng).map_or(0, |it| it.index);
            let heard = (Duration::ZERO, false);
            let bridge = Bridge { is_running: true, is_plant_there: true, connection: 0, heard };
            Site {
                turbine: Worksite::name(number),
                host,
                member: fleet.hosts[host].member,
                is_isolated: true,
                owes_retraction: false,
                bridge: (number > 0).then_some(bridge),
                heard_at: Duration::ZERO,
                known_at: Duration::ZERO,
                ask_at: Duration::ZERO,
                disks_lost: 0,
            }
        };
        let sites = (0..4).map(site).collect();
        Isolations {
            tempted: 0,
            safe: 0,
            sessions: None,
            sites,
            look_at: Duration::ZERO,
            is_mended: false,
            rng,
        }
    }

    /// For the register of the fleet that it is to look at.
    pub fn worksites(&self) -> Vec<Worksite> {
        self.sites.iter().map(|it| Worksite::of(it.host)).collect()
    }

    pub fn look(&mut self, fleet: &mut Fleet) -> Result<(), Violation> {
        let now = fleet.now();
        if now < self.look_at {
            return Ok(());
        }
        self.look_at = now + LOOK_EVERY;
        for site in &mut self.sites {
            if !self.is_mended && self.rng.random_ratio(1, CHANGE_ONE_IN) {
                site.change(&mut self.rng);
            }
            let is_heard =
                site.bridge.as_ref().is_some_and(|it| it.is_running && it.is_plant_there);
            let session = self
                .sessions
                .as_mut()
                .and_then(|it| it.of(now, (site.host, &site.turbine), is_heard));
            site.work(fleet, session);
            let is_unknown = now > site.known_at + MINUTE;
            for host in fleet.hosts.iter().filter(|it| it.is_honest()) {
                let has_report = site.lockout_at(host).is_some_and(|it| site.stands(it));
                let is_safe = site.is_safe_at(host, now);
                if is_safe && (is_unknown || !has_report) {
                    let (turbine, since) = (site.turbine.clone(), site.known_at);
                    return Err(Violation::SafeOnSilence { host: host.index, turbine, since });
                }
                self.safe += usize::from(is_safe);
                self.tempted += usize::from(is_unknown && has_report);
            }
        }
        self.sessions.as_mut().map_or(Ok(()), |it| it.look(fleet))
    }

    /// With the fleet healed, every plant comes back and says "isolated". That alone must be enough,
    /// but for an operator's report after a lost disk.
    pub fn mend(&mut self, fleet: &mut Fleet) -> Result<(), Violation> {
        self.is_mended = true;
        for site in &mut self.sites {
            site.is_isolated = true;
            site.bridge.iter_mut().for_each(|it| (it.is_running, it.is_plant_there) = (true, true));
        }
        let until = fleet.now() + PROMISED;
        loop {
            self.look(fleet)?;
            let members = || fleet.hosts.iter().filter(|it| fleet.audit().answers_for(it));
            let readers = BTreeSet::from_iter(members().map(|it| it.index));
            let sites = self.sites.iter().filter(|it| readers.contains(&it.host));
            let mut pairs = sites.flat_map(|site| members().map(move |host| (site, host)));
            match pairs.find(|(site, host)| !site.is_safe_at(host, fleet.now())) {
                None => return Ok(()),
                Some((site, host)) if fleet.now() >= until => {
                    let known = host.node().zip(site.lockout_at(host));
                    let known = known.map(|(it, live)| it.isolation(host.clock(fleet.now()))(live));
                    let why = format!("{} is {known:?} at host {}", site.turbine, host.index);
                    return Err(Violation::Stuck { limit: PROMISED, why });
                }
                Some(_) => fleet.run(LOOK_EVERY)?,
            }
        }
    }
}

impl Site {
    fn change(&mut self, rng: &mut impl Rng) {
        match (&mut self.bridge, rng.random_range(0..3)) {
            (Some(bridge), 0) => bridge.is_running = !bridge.is_running,
            (Some(bridge), 1) => bridge.is_plant_there = !bridge.is_plant_there,
            _ => {
                self.is_isolated = !self.is_isolated;
                self.owes_retraction |= !self.is_isolated;
            }
        }
    }

    fn work(&mut self, fleet: &mut Fleet, session: Option<u32>) {
        let now = fleet.now();
        let is_heard = self.bridge.as_ref().is_none_or(|it| it.is_running && it.is_plant_there);
        if let Some(bridge) = &mut self.bridge {
            if !bridge.is_running || self.owes_retraction && is_heard {
                (bridge.connection, bridge.heard.1) = (bridge.connection + 1, false);
            } else if is_heard && now >= bridge.heard.0 + PLANT_REPEATS_EVERY {
                bridge.heard = (now, self.is_isolated);
            }
        }
        if self.is_isolated && is_heard {
            self.heard_at = now;
        }
        let is_told = self.bridge.as_ref().map_or(self.is_isolated, |it| it.is_running);
        if is_told && fleet.hosts[self.host].node().is_some() {
            self.known_at = self.heard_at;
        }
        let retraction = Decision::Retraction(Retracted::Turbine(self.turbine.clone()));
        if self.owes_retraction && is_heard {
            let request = Request::by(TOKEN, retraction);
            let answer = fleet.propose(
                self.host,
                if self.bridge.is_some() { request } else { request.by_hand() },
            );
            self.owes_retraction = !matches!(answer, Some(Ok(_)));
        }
        self.report(&mut fleet.hosts[self.host], now, session);
        if now >= self.ask_at
            && let Some(decision) = self.next_step(&mut fleet.hosts[self.host], now)
        {
            self.ask_at = now + RETRY_AFTER;
            let is_taken = match decision {
                // A supervisor answers an operator's NOT isolated.
                Decision::Isolation { .. } if self.bridge.is_some() => {
                    fleet.propose(self.host, Request::by(TOKEN, decision))
                }
                _ => fleet.supervise(self.host, decision),
            };
            if matches!(is_taken, Some(Ok(_)))
                && self.lockout_at(&fleet.hosts[self.host]).is_some_and(|it| self.stands(it))
            {
                self.disks_lost = fleet.hosts[self.host].disks_lost;
            }
        }
    }

    fn report(&self, host: &mut Host, now: Duration, session: Option<u32>) {
        let (clock, lockout) = (host.clock(now), self.lockout_at(host).map(|it| it.id));
        let bridge = self.bridge.as_ref().filter(|it| it.is_running);
        let Some((bridge, node)) = bridge.zip(host.node_mut()) else { return };
        let turbines = vec![Listened {
            warning: None,
            turbine: self.turbine.clone(),
            connection: Some(bridge.connection),
            isolated: lockout.filter(|_| bridge.heard.1),
            quiet: now - bridge.heard.0,
            not_isolated: None,
        }];
        let (bridge, made_after) = (self.turbine.clone(), clock.uptime);
        let report =
            Report { bridge, made_after, turbines, sessions: session.into_iter().collect() };
        node.take_bridge_report(clock, report).expect("it is small");
    }

    /// The crew is sent before the first isolation report, so that a host could call the turbine
    /// safe too early.
    fn next_step(&self, host: &mut Host, now: Duration) -> Option<Decision> {
        let Some(live) = self.lockout_at(host).cloned() else {
            return Some(Decision::Lockout { turbine: self.turbine.clone() });
        };
        let (lockout, after, clock) = (live.id, live.retraction, host.clock(now));
        if live.dispatch.is_none() && (live.retraction.is_none() || self.stands(&live)) {
            return Some(Decision::Dispatch { lockout, crew: self.turbine.clone() });
        }
        let is_lost = matches!(
            host.node()?.isolation(clock)(&live),
            Isolation::Unknown { why: Silence::Doubt(Doubt::DiskLost), .. }
        );
        let source = match &self.bridge {
            _ if !self.is_isolated || self.owes_retraction => return None,
            None if self.stands(&live) && self.disks_lost == host.disks_lost => return None,
            None => None,
            // No plant answers for what a person may have said to the lost disk.
            Some(it)
                if is_lost
                    && host.disks_lost > 0
                    && self.stands(&live)
                    && it.is_running
                    && it.is_plant_there
                    && it.heard.1 =>
            {
                None
            }
            Some(it) if self.stands(&live) || !it.is_running || !it.heard.1 => return None,
            Some(it) => {
                Some(host.node_mut()?.take_plants_report(clock, &self.turbine, it.connection)?)
            }
        };
        Some(Decision::Isolation { lockout, after, source })
    }

    fn lockout_at<'a>(&self, host: &'a Host) -> Option<&'a Lockout> {
        host.node()?.ledger().lockout_on(&self.turbine)
    }

    /// Whether or not that host is live, which only makes the rule stricter.
    fn is_safe_at(&self, host: &Host, now: Duration) -> bool {
        let both = host.node().zip(self.lockout_at(host));
        both.is_some_and(|(node, live)| node.boardable(host.clock(now))(live))
    }

    fn stands(&self, lockout: &Lockout) -> bool {
        lockout.isolation.as_ref().is_some_and(|word| word.isolated && word.by == self.member)
    }
}
