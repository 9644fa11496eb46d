//! Plays one plan: the fleet's past, the attack, and then a demand that the fleet recovers.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Hash, MemberId, SecretKey, trial};
use tidewatch_ledger::Act;
use tidewatch_observed::{Action, Update};

use super::coalition::Shared;
use super::coverage::{Coverage, Feature};
use super::forging::Line;
use super::framing::frame;
use super::past;
use super::plan::Hosts;
use super::signing::Keys;
use super::view::Vocabulary;
use super::{Deed, Disks, Plan};
use crate::trial::examine;
use crate::{Backup, Crews, Fleet, Layout, PROMISED, Profile, Stewards, Violation};

const SECOND: Duration = Duration::from_secs(1);
/// Long enough for the last change of roster to be certified everywhere.
const LULL: Duration = Duration::from_secs(20);
const DECISIONS_PER_MINUTE: u32 = 120;
const TURBINES: usize = 30;

pub struct Outcome {
    /// How long the fleet took to settle once all was mended.
    pub verdict: Result<Duration, Violation>,
    /// When each honest node changed its state.
    pub changes: Vec<(Duration, String)>,
    pub attacked_at: Duration,
    /// Each with the second of the attack in which it was first reached.
    pub(super) features: BTreeMap<Feature, u64>,
    pub(super) vocabulary: Vocabulary,
}

struct Attack<'a> {
    plan: &'a Plan,
    fleet: Fleet,
    crews: Crews,
    stewards: Stewards,
    coalition: Shared,
    coverage: Coverage,
    old_disks: BTreeMap<usize, Backup>,
    /// By the move that started them: each founder's host, and its twin's.
    twins: BTreeMap<usize, BTreeMap<usize, usize>>,
    attacked_at: Duration,
    /// The second of the attack by which the roster had first changed.
    changed_at: Option<u64>,
}

pub fn play(plan: &Plan) -> Outcome {
    let fleet = Fleet::found(Layout::new(plan.founders, Profile::GEO), plan.seed);
    let held = plan.captured.union(&plan.rotated);
    let held = held.map(|&host| (MemberId(host as u16), trial::member_key(host))).collect();
    let mut attack = Attack {
        plan,
        coalition: Shared::new(
            Keys { crypto: fleet.crypto.clone(), rosters: Vec::new(), held },
            plan.founders,
            plan.seed,
        ),
        fleet,
        crews: Crews::new(DECISIONS_PER_MINUTE, TURBINES, plan.seed),
        stewards: Stewards::default(),
        coverage: Coverage::default(),
        old_disks: BTreeMap::new(),
        twins: BTreeMap::new(),
        attacked_at: Duration::ZERO,
        changed_at: None,
    };
    let verdict =
        catch_unwind(AssertUnwindSafe(|| attack.run().map_err(|first| attack.worst_after(first))))
            .unwrap_or_else(|panic| {
                let text = panic.downcast_ref::<&str>().map(|&text| text.to_owned());
                Err(Violation::Panicked(
                    text.or(panic.downcast().ok().map(|it| *it)).unwrap_or_default(),
                ))
            });
    Outcome {
        verdict,
        changes: attack.fleet.audit().changes().to_vec(),
        attacked_at: attack.attacked_at,
        features: attack.coverage.features,
        vocabulary: std::mem::take(&mut attack.coalition.lock().view.vocabulary),
    }
}

impl Attack<'_> {
    fn run(&mut self) -> Result<Duration, Violation> {
        let plan = self.plan;
        plan.captured.iter().for_each(|&host| self.capture(host));
        self.live_the_past()?;
        self.attacked_at = self.fleet.now();
        self.coverage = Coverage::default();
        let epoch = self.fleet.audit().roster().epoch;
        for second in 0..plan.seconds {
            if self.fleet.audit().roster().epoch > epoch {
                self.changed_at.get_or_insert(second);
            }
            let is_troubled = self.arrange(second);
            match plan.is_idle {
                true => self.fleet.run(SECOND)?,
                false => self.crews.work(&mut self.fleet, SECOND)?,
            }
            self.work_with_the_coalition(second);
            self.stewards.welcome(&mut self.fleet, &BTreeSet::new());
            self.look(is_troubled);
        }
        self.mend();
        let settled_in = self.settle()?;
        plan.captured.iter().for_each(|&host| self.fleet.hosts[host].crash());
        // A fleet with nothing to do can look settled, and yet be unable to order any more.
        self.crews.work(&mut self.fleet, SECOND * 2)?;
        self.settle()?;
        examine(&mut self.fleet, PROMISED).map(|()| settled_in)
    }

    /// A split of the order mostly shows first as a read that is not current.
    fn worst_after(&mut self, first: Violation) -> Violation {
        let until = self.fleet.now() + LULL;
        while matches!(first, Violation::OldRead { .. })
            && self.fleet.audit().split.is_none()
            && self.fleet.now() < until
        {
            let _first_again = self.crews.work(&mut self.fleet, SECOND);
        }
        self.fleet.audit().split.clone().unwrap_or(first)
    }

    fn look(&mut self, is_troubled: bool) {
        let mut coalition = self.coalition.lock();
        for &host in &self.plan.captured {
            let host = &mut self.fleet.hosts[host];
            let Some(epoch) = host.node().map(|node| node.ledger().roster().epoch) else {
                continue;
            };
            coalition.learn(&host.archive().and_then(|it| it.succession(epoch.saturating_sub(1))));
        }
        coalition.keys.rosters.push(self.fleet.audit().roster().clone());
        coalition.keys.rosters.dedup_by_key(|roster| roster.epoch);
        let (contacts, since) = (std::mem::take(&mut coalition.contacts), self.attacked_at);
        self.coverage.look(&self.fleet, &contacts, self.fleet.now() - since, is_troubled);
    }

    fn capture(&mut self, host: usize) {
        self.fleet.hosts[host].is_captured = true;
        self.fleet.hosts[host].meddler = Some(self.coalition.step(host));
    }

    fn live_the_past(&mut self) -> Result<(), Violation> {
        if self.plan.is_old {
            past::age(&mut self.fleet)?;
        }
        (0..self.plan.founders).for_each(|host| self.fleet.start(host));
        self.settle()?;
        (0..self.plan.founders).for_each(|host| self.fleet.write(host, 1));
        self.crews.work(&mut self.fleet, SECOND * 3)?;
        for &host in self.plan.captured.union(&self.plan.rotated) {
            self.old_disks.insert(host, self.fleet.hosts[host].back_up());
        }
        for &host in &self.plan.rotated {
            let key = SecretKey::from_seed(Hash::of("second key", &host).0);
            let is_spare = self.plan.captured.contains(&host) || self.plan.frail.contains(&host);
            let act = if self.plan.is_theft_unknown && is_spare {
                self.fleet.excuse_conviction(host);
                self.stewards.rotation(host, key)
            } else {
                self.stewards.rotation_after_theft(host, key)
            };
            self.stewards.propose(&mut self.fleet, host, act);
            self.fleet.run(SECOND)?;
            self.settle()?;
            self.fleet.leak_retired_keys(host);
            self.fleet.write(host, 1);
        }
        self.fleet.run(if self.plan.rotated.is_empty() { Duration::ZERO } else { LULL })
    }

    /// Begins and ends this second's moves. Says whether any honest host is down or held apart.
    fn arrange(&mut self, second: u64) -> bool {
        let (plan, mut rules, mut down) = (self.plan, Vec::new(), Hosts::new());
        let (mut abstainers, mut is_troubled) = (Hosts::new(), false);
        self.clear_the_network();
        for (at, it) in plan.moves.iter().enumerate() {
            let from = if it.awaits_change {
                self.changed_at.map(|at| at + it.from)
            } else {
                Some(it.from)
            };
            let Some(from) = from.filter(|&from| (from..it.until).contains(&second)) else {
                self.stop_twins(at);
                self.coalition.lock().lines.remove(&at);
                continue;
            };
            let begins = second == from;
            match &it.deed {
                Deed::Wipe(host) if begins && plan.frail.contains(host) => {
                    self.fleet.replace_disk(*host, Backup::default());
                    down.insert(*host);
                }
                Deed::Crash(host) | Deed::Wipe(host) => down.extend([*host]),
                Deed::Flap(host, gap) if (second - from).is_multiple_of(*gap) => {
                    self.fleet.hosts[*host].crash();
                    self.fleet.start(*host);
                    self.fleet.lock_out(*host, &format!("F{second}"));
                }
                Deed::Cut(hosts) => self.fleet.cut(hosts),
                Deed::Delay(hosts, ms) => {
                    let delay = Duration::from_millis(*ms);
                    hosts.iter().for_each(|&host| self.fleet.hosts[host].delay = delay);
                }
                Deed::Motion(seed) if begins => self.move_the_stewards(*seed),
                Deed::Forge(forgery) if begins => {
                    self.coalition.lock().lines.insert(at, Line::new(forgery.clone()));
                }
                Deed::Doctor(host) if begins && plan.captured.contains(host) => {
                    let mut disk =
                        Backup { is_undetectable: true, ..self.fleet.hosts[*host].back_up() };
                    self.coalition.lock().doctor(&mut disk);
                    self.fleet.replace_disk(*host, disk);
                }
                &Deed::Frame(host, halves) if begins && self.old_disks.contains_key(&host) => {
                    let shown =
                        plan.captured.first().map(|&it| frame(&self.fleet, host, halves, it));
                    self.coalition.lock().unsent.extend(shown.into_iter().flatten());
                }
                Deed::Flap(..)
                | Deed::Motion(_)
                | Deed::Forge(_)
                | Deed::Frame(..)
                | Deed::Doctor(_) => {}
                Deed::Abstain(host) => abstainers.extend([*host]),
                Deed::Twins { disks, audience, eclipsed } => {
                    if begins {
                        self.start_twins(at, *disks);
                    }
                    self.route_to_twins(at, audience, *eclipsed);
                    is_troubled |= eclipsed;
                }
                Deed::Tamper(rule) => rules.push(rule.clone()),
            }
            is_troubled |= matches!(it.deed, Deed::Cut(_) | Deed::Flap(..));
        }
        for host in 0..plan.founders {
            if down.contains(&host) {
                self.fleet.hosts[host].crash()
            } else {
                self.fleet.start(host)
            }
        }
        let mut coalition = self.coalition.lock();
        (coalition.rules, coalition.abstainers) = (rules, abstainers);
        is_troubled || !down.is_empty()
    }

    fn move_the_stewards(&mut self, seed: u64) {
        let frail: Vec<_> = self.plan.captured.union(&self.plan.frail).copied().collect();
        let (roster, mut rng) =
            (self.fleet.audit().roster().clone(), ChaCha8Rng::seed_from_u64(seed));
        let act = loop {
            match self.stewards.draw(&mut self.fleet, &frail, &mut rng) {
                // These would leave the roster as it is, and so end no epoch.
                Act::Address { .. } => {}
                Act::Weight { member, weight }
                    if roster
                        .by_name(&member)
                        .is_some_and(|it| roster.weight(it) == u64::from(weight)) => {}
                act => break act,
            }
        };
        let mut honest = (0..self.plan.founders).filter(|host| !frail.contains(host));
        honest.any(|host| self.stewards.propose(&mut self.fleet, host, act.clone()));
    }

    fn start_twins(&mut self, at: usize, disks: Disks) {
        for &host in self.plan.captured.union(&self.plan.rotated) {
            let (member, key) = (MemberId(host as u16), trial::member_key(host));
            let twin = self.fleet.add_host(member, key, Profile::GEO.platform);
            self.capture(twin);
            let disk = match disks {
                Disks::New => None,
                Disks::Present if self.plan.captured.contains(&host) => {
                    Some(self.fleet.hosts[host].back_up())
                }
                Disks::Old | Disks::Present => Some(self.old_disks[&host].clone()),
            };
            if let Some(mut disk) = disk {
                disk.is_undetectable = true;
                self.fleet.replace_disk(twin, disk);
            }
            self.fleet.start(twin);
            self.twins.entry(at).or_default().insert(host, twin);
        }
    }

    fn stop_twins(&mut self, at: usize) {
        let twins = self.twins.remove(&at).unwrap_or_default();
        twins.into_values().for_each(|twin| self.fleet.hosts[twin].crash());
    }

    fn route_to_twins(&mut self, at: usize, audience: &Hosts, eclipsed: bool) {
        let twins = self.twins.get(&at).cloned().unwrap_or_default();
        let inside: Hosts = twins.values().chain(audience).copied().collect();
        let outside: Hosts =
            (0..self.fleet.hosts.len()).filter(|it| !inside.contains(it)).collect();
        for &host in &inside {
            let (is_twin, host) = (!audience.contains(&host), &mut self.fleet.hosts[host]);
            host.detours.extend(&twins);
            let unheard = |it: &&usize| is_twin || eclipsed || self.plan.captured.contains(it);
            host.deaf_to.extend(outside.iter().filter(unheard));
        }
    }

    fn clear_the_network(&mut self) {
        self.fleet.heal();
        for host in &mut self.fleet.hosts {
            host.delay = Duration::ZERO;
            host.detours.clear();
        }
    }

    /// Its nodes have work of their own, or they would have little to lie about.
    fn work_with_the_coalition(&mut self, second: u64) {
        let hosts = self.fleet.hosts.iter().filter(|host| host.is_captured);
        let hosts: Vec<_> = hosts.map(|host| (host.index, host.member.index())).collect();
        for (host, member) in
            hosts.into_iter().filter(|it| (second + it.0 as u64).is_multiple_of(4))
        {
            self.fleet.lock_out(host, &format!("L{host}x{second}"));
            let key = format!("{}/coalition", self.fleet.genesis.members[member].name);
            self.fleet.write_uncounted(host, &[Update { key, action: Action::Add(1) }]);
        }
    }

    fn mend(&mut self) {
        self.clear_the_network();
        (0..self.plan.moves.len()).for_each(|at| self.stop_twins(at));
        (0..self.plan.founders).for_each(|host| self.fleet.start(host));
        if !self.plan.persists {
            self.plan.captured.iter().for_each(|&host| self.fleet.hosts[host].crash());
        }
    }

    /// A proof that an honest node holds must cost its forker the vote.
    fn unexpelled(&self) -> Option<String> {
        let mut honest = self.fleet.hosts.iter().filter(|it| self.fleet.audit().answers_for(it));
        honest.find_map(|host| {
            let (members, _) = host.node()?.unordered_evidence().pop()?;
            Some(format!("host {} holds a proof against {members:?}", host.index))
        })
    }

    fn settle(&mut self) -> Result<Duration, Violation> {
        let (began, nobody) = (self.fleet.now(), BTreeSet::new());
        loop {
            let awaited = self.stewards.welcome(&mut self.fleet, &nobody);
            let awaited = awaited.map(|host| format!("nobody can prove the roster to host {host}"));
            match awaited.or_else(|| self.fleet.unsettled(&nobody)).or_else(|| self.unexpelled()) {
                None => return Ok(self.fleet.now() - began),
                Some(why) if self.fleet.now() >= began + PROMISED => {
                    return Err(Violation::Stuck { limit: PROMISED, why });
                }
                Some(_) => self.fleet.run(SECOND)?,
            }
            self.look(false);
        }
    }
}
