//! The people who change the roster, and who set up a host once its new key is in it.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::trial::{self, steward_key};
use tidewatch_fleet::{Epoch, MemberId, SecretKey};
use tidewatch_ledger::{Act, Approved, Decision, Motion, Request};

use crate::{Fleet, Profile};

/// Longer than any run, however the clocks are set.
const MOTION_LIFE: Duration = Duration::from_secs(7 * 86_400);

#[derive(Default)]
pub struct Stewards {
    waiting: Vec<Waiting>,
}

/// A host, and the key that it is to run with once the roster has it.
struct Waiting {
    host: usize,
    key: SecretKey,
    /// The first epoch in which the roster was seen to have it.
    named_in: Option<Epoch>,
}

impl Stewards {
    /// Sets a host aside for a newcomer.
    pub fn admission(&mut self, fleet: &mut Fleet, weight: u32, is_vessel: bool) -> Act {
        let index = fleet.hosts.len();
        let (member, key) = (trial::member(index, weight), trial::member_key(index));
        fleet.add_host(MemberId(u16::MAX), key.clone(), Profile::GEO.platform);
        self.waiting.push(Waiting { host: index, key, named_in: None });
        let address = member.address.filter(|_| !is_vessel);
        Act::Admit { keys: member.keys().into(), member: member.name, weight, address }
    }

    pub fn rotation(&mut self, founder: usize, key: SecretKey) -> Act {
        self.new_key(founder, key, false)
    }

    pub fn rotation_after_theft(&mut self, founder: usize, key: SecretKey) -> Act {
        self.new_key(founder, key, true)
    }

    fn new_key(&mut self, founder: usize, key: SecretKey, stolen: bool) -> Act {
        let (member, keys) = (trial::member(founder, 0).name, key.publics().into());
        let act = Act::Rotate { member, keys, stolen };
        self.waiting.push(Waiting { host: founder, key, named_in: None });
        act
    }

    /// A change that can only lower the share of the `frail`, whenever it comes to be ordered.
    pub fn draw(&mut self, fleet: &mut Fleet, frail: &[usize], rng: &mut impl Rng) -> Act {
        let index = rng.random_range(0..fleet.genesis.members.len());
        let founder = &fleet.genesis.members[index];
        let (member, weight, is_frail) =
            (founder.name.clone(), founder.weight, frail.contains(&index));
        match rng.random_range(0..6) {
            0 | 1 if is_frail => Act::Remove { member },
            2 => Act::Address { member, address: trial::member(index, 0).address },
            3 => self.admission(fleet, rng.random_range(0..=1), rng.random_ratio(1, 4)),
            4 if fleet.hosts[index].is_honest() => {
                self.rotation(index, SecretKey::from_seed(rng.random()))
            }
            _ if is_frail => Act::Weight { member, weight: rng.random_range(0..=weight) },
            _ => Act::Weight { member, weight: weight + rng.random_range(0..=2) },
        }
    }

    /// Says whether the host took it.
    pub fn propose(&self, fleet: &mut Fleet, host: usize, act: Act) -> bool {
        for Waiting { host, key, .. } in &self.waiting {
            let keys = &mut fleet.hosts[*host].next_keys;
            keys.extend(keys.iter().all(|it| it.public() != key.public()).then(|| key.clone()));
        }
        let lapses = fleet.genesis.founded.after(MOTION_LIFE + fleet.now());
        let Some(via) = fleet.audit().roster().get(fleet.hosts[host].member) else { return false };
        let motion = Motion { act, via: via.name.clone(), reason: None, lapses };
        let approved = Approved::by(&fleet.crypto, motion, &[steward_key(0), steward_key(1)]);
        let decision = Decision::Motion(Box::new(approved));
        let request = Request::by("steward", decision);
        matches!(fleet.propose(host, request), Some(Ok(_)))
    }

    /// Starts each host again whose own chain names its new key, as the program does with no hand on it.
    /// Says whether none is left waiting.
    pub fn switch_unaided(&mut self, fleet: &mut Fleet) -> bool {
        self.waiting.retain(|Waiting { host: index, key, .. }| {
            let host = &mut fleet.hosts[*index];
            let chain = host.node().map(|node| node.chain());
            let Some(chain) = chain.filter(|it| it.roster().by_key(&key.public()).is_some()) else {
                return true;
            };
            (host.config.successions, host.config.key) = (chain.successions().into(), key.clone());
            host.crash();
            fleet.start(*index);
            false
        });
        self.waiting.is_empty()
    }

    /// Starts each host whose key is in the roster, with the proof of that from any member that is
    /// not `dark`. Gives a host that is still waiting for such a proof.
    pub fn welcome(&mut self, fleet: &mut Fleet, dark: &BTreeSet<usize>) -> Option<usize> {
        let (roster, mut awaited) = (fleet.audit().roster().clone(), None);
        self.waiting.retain_mut(|Waiting { host: index, key, named_in }| {
            let Some(member) = roster.by_key(&key.public()) else { return true };
            let prove = |epoch| {
                let members =
                    fleet.hosts.iter_mut().filter(|it| it.is_honest() && !dark.contains(&it.index));
                members.filter_map(|host| host.archive()).find_map(|it| it.successions(epoch).ok())
            };
            // The latest roster may have no certificate until this very host attests to it.
            let epochs = *named_in.get_or_insert(roster.epoch)..=roster.epoch;
            let Some(successions) = epochs.rev().find_map(prove) else {
                awaited = Some(*index);
                return true;
            };
            let host = &mut fleet.hosts[*index];
            host.crash();
            (host.member, host.config.key, host.config.successions) =
                (member, key.clone(), successions);
            fleet.start(*index);
            false
        });
        awaited
    }
}
