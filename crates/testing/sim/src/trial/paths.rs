//! Changes of path, as faults of a trial.
//!
//! A fleet in which every address has changed at once can't find itself, so one sound platform, the
//! *anchor*, keeps its own. Much else outlasts the heal, and the fleet must settle all the same: new
//! addresses, NAT, and even a dead dish, if its host has a second uplink or a LAN with the anchor.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tidewatch_weather::Modem;

use super::Trial;
use super::faults::{Fault, Remedy};
use crate::Nat;

/// The anchor never leaves it.
const ANCHORS_LAN: u8 = 0;
const LANS: u8 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum PathFault {
    DeadDish,
    /// A dead dish, and a LAN with one other host: a liar, as often as not, if there is one.
    Carried,
    Lan,
    NewAddress,
}

impl Trial {
    /// About half of its faults then change paths. Some hosts have two uplinks, or share one.
    pub fn with_paths(mut self) -> Trial {
        use PathFault::*;
        let kinds = [Carried, NewAddress, DeadDish, Lan].into_iter().cycle();
        self.faults.extend(kinds.take(self.faults.len().max(4)).map(Fault::Path));
        let [twice, sharing] = [(); 2].map(|()| [0.0, 0.0, 0.3, 1.0][self.rng.random_range(0..4)]);
        for index in 0..self.fleet.hosts.len() {
            let (host, rng) = (&mut self.fleet.hosts[index], &mut self.rng);
            let (has_two, is_shared) = (rng.random_bool(twice), rng.random_bool(sharing));
            host.paths.second_uplink = has_two.then(|| Modem::new(host.modem.link(), rng.random()));
            host.paths.is_shared = is_shared;
            if has_two || is_shared {
                self.tell(format!("host {index}: two uplinks {has_two}, shared {is_shared}"));
            }
        }
        self
    }

    pub(super) fn change_path(&mut self, fault: PathFault, index: usize) -> Option<Remedy> {
        let anchor = self.anchor;
        let (hosts, rng) = (&mut self.fleet.hosts, &mut self.rng);
        let lan = rng.random_range(1..=LANS);
        match fault {
            PathFault::DeadDish => {
                hosts[index].paths.is_dish_dead = true;
                let lasts = hosts[index].paths.second_uplink.is_some() && index != anchor;
                (!lasts || rng.random()).then_some(Remedy::MendDish(index))
            }
            PathFault::Carried => {
                let liar = hosts.iter().filter(|host| !host.is_honest()).choose(rng);
                let carrier = liar.filter(|_| rng.random()).or(hosts.choose(rng))?.index;
                let lasts = carrier == anchor && index != anchor;
                hosts[index].paths.is_dish_dead = true;
                for host in [index, carrier] {
                    hosts[host].paths.lans.insert(if lasts { ANCHORS_LAN } else { lan });
                }
                self.tell(format!("host {index} has a LAN with host {carrier}"));
                (!lasts).then_some(Remedy::MendDish(index))
            }
            PathFault::Lan => {
                hosts[index].paths.lans.insert(lan);
                let remedy = rng.random::<bool>().then_some(Remedy::LeaveLan(index, lan));
                self.tell(format!("host {index} joins LAN {lan}"));
                remedy
            }
            PathFault::NewAddress if index == anchor => None,
            PathFault::NewAddress => {
                let nat = *[None, Some(Nat::Cone), Some(Nat::Symmetric)].choose(rng)?;
                hosts[index].paths.readdress(nat);
                self.tell(format!("host {index} has a new address, and NAT {nat:?}"));
                None
            }
        }
    }
}
