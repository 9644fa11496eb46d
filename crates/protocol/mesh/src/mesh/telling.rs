//! What each neighbour is told: our terms and our reach, whenever either has changed.

use std::time::Duration;

use tidewatch_fleet::{Epoch, MemberId, MemberSet};

use super::carrying::CARRIED_MAX;
use super::{Action, Mesh};
use crate::Message;
use crate::link::Link;
use crate::message::{Reach, Remark, Terms};

/// A change of route goes to every neighbour, so changes are gathered for as long as it takes to
/// tell them all at this pace,
const ADVERTISE_EACH: Duration = Duration::from_millis(20);
/// and at least this long.
const ADVERTISE_EVERY_MIN: Duration = Duration::from_millis(400);
/// Minor news waits this many times as long: a new or shed link that changes nobody's reach, and a
/// large fleet's change of surplus. Each fault is followed by half a minute of such news.
const MINOR_NEWS_TURNS: f32 = 4.0;
/// With more, a reach is longer than its packet's headers, and neighbours are told only how it has changed.
const NEIGHBOURS_TOLD_WHOLE_MAX: usize = 56;

impl Mesh {
    /// The last roster that this node can prove.
    pub fn set_proven(&mut self, epoch: Epoch) {
        if std::mem::replace(&mut self.proven, epoch) != epoch {
            self.review_informed();
        }
    }

    /// The linked peers that say they know that roster.
    pub fn informed(&self) -> MemberSet {
        self.informed.clone()
    }

    pub(super) fn review_informed(&mut self) {
        let knows = |link: &&Link| link.terms.map_or(0, |terms| terms.known) >= self.proven;
        self.informed = self.links.iter().filter(knows).map(|link| link.peer).collect();
    }

    /// The responsive neighbours that do not say they are catching up.
    pub fn in_step(&self) -> MemberSet {
        let is_in_step =
            |link: &&Link| link.is_responsive && link.terms.is_some_and(|it| it.relaying);
        self.links.iter().filter(is_in_step).map(|link| link.peer).collect()
    }

    /// How many neighbours a neighbour says that it has.
    pub fn links_of(&self, peer: MemberId) -> usize {
        self.position(peer).map_or(0, |at| self.links[at].reach.neighbours.len())
    }

    /// The last roster that a neighbour says it can prove.
    pub fn proven(&self, peer: MemberId) -> Epoch {
        let terms = self.position(peer).and_then(|at| self.links[at].terms);
        terms.map_or(0, |terms| terms.proven)
    }

    pub(super) fn tell_neighbours(&mut self, now: Duration, out: &mut Vec<Action>) {
        let every = ADVERTISE_EVERY_MIN.max(ADVERTISE_EACH * self.links.len() as u32);
        let turns = now.saturating_sub(self.advertised_at).div_duration_f32(every);
        let is_turn_for = |is_minor| turns >= if is_minor { MINOR_NEWS_TURNS } else { 1.0 };
        // A lean link that has fallen behind has no room for others' traffic, but for those that it carries.
        let is_full =
            self.is_lean && !self.relaying && self.local().is_empty() && self.reaches_quorum();
        let reach = if is_full { &Reach::default() } else { self.routes.reach() };
        let (count, is_large) = (self.count(now), self.is_large());
        for at in 0..self.links.len() {
            let link = &self.links[at];
            let terms = Terms {
                capacity: self.capacity,
                surplus: self.surplus(link, count).map(|it| it.try_into().unwrap_or(u8::MAX)),
                relaying: self.relaying,
                leaving: link.leave_at.is_some(),
                lan_hops: self.carrying.lan_hops,
                shares_uplink: self.carrying.shares_uplink,
                known: self.roster.epoch,
                proven: self.proven,
            };
            let link = &mut self.links[at];
            let mut message = Message::default();
            let is_new = link.told_terms.is_none();
            let is_minor = || {
                link.told_reach.within_two == reach.within_two
                    && link
                        .told_reach
                        .neighbours
                        .difference(&reach.neighbours)
                        .is_subset(&self.shed)
            };
            let is_rerouted = link.told_reach != *reach && (is_new || is_turn_for(is_minor()));
            if is_rerouted {
                // A neighbour keeps only so many of the carried, and could not follow changes to the rest.
                let is_as_told = !is_new && link.told_reach.carried.len() <= CARRIED_MAX;
                let is_long = reach.neighbours.len() > NEIGHBOURS_TOLD_WHOLE_MAX;
                match is_long && is_as_told && !link.is_on_wire_10 {
                    true => message
                        .remarks
                        .push(Remark::Rerouted(link.told_reach.toggled(reach).into())),
                    false => message.reach = Some(reach.clone().into()),
                }
                link.told_reach.clone_from(reach);
            }
            let is_news = link.told_terms.is_none_or(|told| told.known != terms.known);
            let is_minor = |told: Terms| {
                is_large && !is_rerouted && Terms { surplus: terms.surplus, ..told } == terms
            };
            if is_news || link.told_terms.is_some_and(|it| it != terms && is_turn_for(is_minor(it)))
            {
                link.told_terms = Some(terms);
                message.terms = Some(terms);
            }
            if !is_new && message != Message::default() {
                self.advertised_at = now;
            }
            message.remarks.append(&mut link.remarks);
            if message != Message::default() {
                out.push(Action::Send(link.peer, message));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewatch_fleet::{Now, codec, trial};

    use super::*;

    const HUB: MemberId = MemberId(0);

    fn at(second: u64) -> Now {
        Now { uptime: Duration::from_secs(second), ..Now::default() }
    }

    /// Hands what `from` says on this tick to those of `to` that it is for, and gives the bytes that each got.
    fn tell(now: Now, from: &mut Mesh, to: &mut [Mesh]) -> Vec<usize> {
        let (mut actions, mut bytes) = (Vec::new(), vec![0; to.len()]);
        from.tick(now, &mut actions);
        for action in actions {
            if let Action::Send(peer, message) = action
                && let Some(at) = to.iter().position(|it| it.me == peer)
            {
                bytes[at] += codec::encoded_len(&message);
                to[at].receive(now, from.me, message);
            }
        }
        bytes
    }

    #[test]
    fn a_long_reach_is_told_as_its_changes_except_to_a_neighbour_on_wire_10() {
        let roster = Arc::new(trial::genesis(&[1; 1024]).roster());
        let mesh = |id| Mesh::new(id, roster.clone(), Default::default(), 0);
        let mut hub = [mesh(HUB)];
        let mut others = Vec::from_iter(hub[0].partners().iter().map(mesh));
        for other in &mut others {
            other.connected(at(0), HUB, true, Default::default());
            hub[0].connected(at(0), other.me, false, Default::default());
            tell(at(0), other, &mut hub);
        }
        hub[0].note_wire_10(others[1].me);
        tell(at(0), &mut hub[0], &mut others);

        let lost = others.pop().unwrap().me;
        hub[0].disconnected(at(2), lost);
        let bytes = tell(at(2), &mut hub[0], &mut others);
        assert!(bytes[0] * 4 < bytes[1], "{bytes:?}");
        assert_eq!(hub[0].routes.reach().neighbours.len(), others.len());
        assert!(others.iter().all(|it| it.links[0].reach == *hub[0].routes.reach()));
    }
}
