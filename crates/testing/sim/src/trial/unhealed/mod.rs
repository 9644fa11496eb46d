//! Fleets that are never healed.
//!
//! A [`Trial`](super::Trial) mends every link before it asks for progress, so it can't see a message
//! that travels only by the grid. Here the members keep just enough links to be connected, a quorum
//! stays up, and nobody lies. After each blow every member must be live, and have a lockout of its
//! own final, within the two minutes that are promised.

mod draw;

use std::collections::BTreeSet;
use std::time::Duration;

use tidewatch_fleet::{Hash, SecretKey};
use tidewatch_ledger::{Act, Decision};
use tidewatch_node::{Known, State};

use super::{LOOK_EVERY, examine, story_of};
use crate::{Crews, Fleet, Nat, PROMISED, Stewards, Violation};

/// Long enough for evidence to lapse twice.
const STEADY_FOR: Duration = Duration::from_secs(60);

#[derive(Debug, Clone)]
pub enum Blow {
    /// Packets pass between these pairs of hosts, and no others.
    KeepOnly(Vec<(usize, usize)>),
    /// For good.
    Kill(Vec<usize>),
    /// Or start, for the first time.
    Restart(Vec<usize>),
    Move(usize, Option<Nat>),
    NewKey(usize),
    /// The host's member gains one in weight.
    Reweigh(usize),
}

pub struct Unhealed {
    pub fleet: Fleet,
    /// With none, the fleet is idle but for what is demanded of it.
    pub crews: Option<Crews>,
    /// The blows of each act fall together.
    acts: Vec<Vec<Blow>>,
    dead: BTreeSet<usize>,
    stewards: Stewards,
    motions: usize,
    deeds: Vec<(Duration, String)>,
}

impl Blow {
    pub fn chain(hosts: impl IntoIterator<Item = usize>) -> Blow {
        let hosts = Vec::from_iter(hosts);
        Blow::KeepOnly(hosts.windows(2).map(|pair| (pair[0], pair[1])).collect())
    }
}

impl Unhealed {
    pub fn new(fleet: Fleet, acts: Vec<Vec<Blow>>) -> Unhealed {
        let (dead, stewards, deeds) = Default::default();
        Unhealed { fleet, crews: None, acts, dead, stewards, motions: 0, deeds }
    }

    /// Gives the longest that the fleet took to get over an act.
    pub fn run(&mut self) -> Result<Duration, Violation> {
        let mut longest = Duration::ZERO;
        for act in std::mem::take(&mut self.acts) {
            act.into_iter().for_each(|blow| self.strike(blow));
            longest = longest.max(self.demand_progress()?);
        }
        self.demand_steadiness()?;
        examine(&mut self.fleet, PROMISED)?;
        Ok(longest)
    }

    /// What was done to the fleet, and what its nodes made of it.
    pub fn story(&self) -> String {
        story_of(&self.fleet, &self.deeds)
    }

    fn strike(&mut self, blow: Blow) {
        self.tell(format!("{blow:?}"));
        let fleet = &mut self.fleet;
        match blow {
            Blow::KeepOnly(links) => fleet.keep_only(links),
            Blow::Kill(hosts) => {
                hosts.iter().for_each(|&host| fleet.hosts[host].crash());
                self.dead.extend(hosts);
            }
            Blow::Restart(hosts) => {
                for host in hosts {
                    fleet.hosts[host].crash();
                    fleet.start(host);
                }
            }
            Blow::Move(host, nat) => fleet.hosts[host].paths.readdress(nat),
            Blow::NewKey(host) => {
                let key = SecretKey::from_seed(Hash::of("new key", &self.motions).0);
                let act = self.stewards.rotation(host, key);
                self.move_that(host, act);
            }
            Blow::Reweigh(host) => {
                let member = &fleet.audit().roster().members[host];
                let act = Act::Weight { member: member.name.clone(), weight: member.weight + 1 };
                self.move_that(host, act);
            }
        }
    }

    fn move_that(&mut self, host: usize, act: Act) {
        assert!(self.stewards.propose(&mut self.fleet, host, act), "host {host} took no motion");
        self.motions += 1;
    }

    fn living(&self) -> Vec<usize> {
        (0..self.fleet.hosts.len()).filter(|host| !self.dead.contains(host)).collect()
    }

    fn demand_progress(&mut self) -> Result<Duration, Violation> {
        let began = self.fleet.now();
        let mut lockouts = Vec::from_iter(self.living().into_iter().map(|host| (host, None)));
        loop {
            for (host, id) in lockouts.iter_mut().filter(|(_, id)| id.is_none()) {
                let turbine = format!("U{host}x{}", began.as_millis());
                *id = self.fleet.lock_out(*host, &turbine).and_then(Result::ok);
            }
            self.work()?;
            match lockouts.iter().find_map(|&(host, id)| self.shortfall(host, id)) {
                None => return Ok(self.fleet.now() - began),
                Some(why) if self.fleet.now() >= began + PROMISED => {
                    return Err(Violation::Stuck { limit: PROMISED, why });
                }
                Some(_) => {}
            }
        }
    }

    fn shortfall(&self, index: usize, lockout: Option<Hash>) -> Option<String> {
        let host = &self.fleet.hosts[index];
        let Some(status) = host.status(self.fleet.now()) else {
            return Some(format!("host {index} is down"));
        };
        let audit = self.fleet.audit();
        let judged =
            audit.order().filter(|it| matches!(it.proposal.decision(), Decision::Motion(_)));
        let should_vote = audit.roster().weight(host.member) > 0;
        let known = lockout.and_then(|id| host.decision(&id)?);
        let why = match () {
            () if status.state != State::Live => "is not live",
            () if should_vote && !status.voting => "does not vote",
            () if judged.count() < self.motions => "waits for a motion",
            () if host.node()?.view().roster().epoch < audit.roster().epoch => "is in an old epoch",
            () if audit.roster().by_key(&host.config.key.public()).is_none() => "has its old key",
            () if !matches!(known, Some(Known::Ordered(_))) => "has its lockout pending",
            () => return None,
        };
        Some(format!("host {index} {why}: {status:?}"))
    }

    /// A way that opens only in trouble must not close as soon as it has ended the trouble.
    fn demand_steadiness(&mut self) -> Result<(), Violation> {
        self.tell("all must stay live".into());
        let (began, mut since) = (self.fleet.now(), self.fleet.now());
        while self.fleet.now() < since + STEADY_FOR {
            self.work()?;
            let now = self.fleet.now();
            let state = |host: usize| self.fleet.hosts[host].status(now).map(|it| it.state);
            if let Some(host) = self.living().into_iter().find(|&it| state(it) != Some(State::Live))
            {
                since = now;
                if now > began + PROMISED - STEADY_FOR {
                    let why = format!("host {host} does not stay live");
                    return Err(Violation::Stuck { limit: PROMISED, why });
                }
            }
        }
        Ok(())
    }

    fn work(&mut self) -> Result<(), Violation> {
        self.stewards.switch_unaided(&mut self.fleet);
        match &mut self.crews {
            Some(crews) => crews.work(&mut self.fleet, LOOK_EVERY),
            None => self.fleet.run(LOOK_EVERY),
        }
    }

    fn tell(&mut self, what: String) {
        self.deeds.push((self.fleet.now(), what));
    }
}
