//! What a node asks of its neighbours, and which of the heartbeats that it holds it gives them.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{MemberId, MemberSet};
use tidewatch_mesh::Pace;

use super::isolation_reports::REPORTS_AHEAD_MAX;
use super::message::{Gist, Heartbeat, Message, Tip};
use super::{
    DELAY_MAX, Output, Presence, Spending, VESSEL_HEARTBEATS_EVERY, World, is_watched_as_a_vessel,
    source_interval,
};

pub(super) const WANTS: Pace = Pace { every: Duration::from_secs(1), burst: 1 };
/// An answer can take half a second of the thinnest link.
const LEAN_WANTS: Pace = Pace { every: Duration::from_secs(3), ..WANTS };
/// Some 5 kbit/s while there is always news, and 40 if a third of the fleet makes it up.
const OFFERS: Pace = Pace { every: Duration::from_millis(100), burst: 10 };
const LEAN_OFFERS: Pace = Pace { every: Duration::from_secs(2), burst: 4 };
pub(super) const HEARTBEATS_IN_AN_ANSWER_MAX: usize = 32;
/// So many fit one message.
const REPORTS_IN_AN_ANSWER_MAX: usize = 8192;

impl Presence {
    pub fn link(&mut self, peer: MemberId) {
        self.reach.link(peer);
    }

    pub fn receive_tip(&mut self, now: Duration, from: MemberId, tip: Tip, members: usize) {
        self.reach.receive(now, from, tip, members);
    }

    /// Of the last heartbeat that is held, however old.
    pub(super) fn gist(&self, author: MemberId) -> Option<Gist> {
        self.last_heartbeats.gist(author)
    }

    /// An old one is given only while its author is `heard` and so has given no other.
    fn to_give(&self, world: &World, heard: &MemberSet, author: MemberId) -> Option<&Heartbeat> {
        let span = match is_watched_as_a_vessel(world, &self.duties, author) {
            true => VESSEL_HEARTBEATS_EVERY + DELAY_MAX,
            false => source_interval(world) + DELAY_MAX,
        };
        let is_the_last =
            heard.contains(author) || self.last_heartbeats.came_within(world.now, author, span);
        let last = self.last_heartbeats.get(author).filter(|_| is_the_last);
        // A replay from before the author's clock went back can pass for the last, but can't be dated.
        let recent = self.heartbeats.recent(world.now, author, span).filter(|_| world.is_live);
        recent.or(last)
    }

    pub(super) fn give(
        &mut self,
        world: &World,
        peer: MemberId,
        authors: &MemberSet,
    ) -> Option<Output> {
        let (heard, mut rng) = (self.heard(world), self.draw());
        let heartbeats = authors.iter().filter_map(|it| self.to_give(world, &heard, it));
        answer(peer, heartbeats.choose_multiple(&mut rng, HEARTBEATS_IN_AN_ANSWER_MAX))
    }

    /// A longer one is given only to those who miss it.
    pub(super) fn is_short(&self, Heartbeat { body, .. }: &Heartbeat) -> bool {
        body.isolation_reports.len() <= REPORTS_AHEAD_MAX
            || body.isolation_reports.len() <= self.reports_max(body.author)
    }

    /// Does what [reach](super::reach) has made due.
    pub(super) fn pass_on(&mut self, world: &World, heard: &MemberSet, out: &mut Vec<Output>) {
        let (now, peers) = (world.now, world.linked.intersection(&world.informed));
        let mut reach = std::mem::take(&mut self.reach);
        reach.forget_the_old(now, |it| self.gist(it));
        for (peer, owed) in peers.iter().map(|it| (it, reach.take_owed(it))) {
            out.extend((!owed.is_empty()).then(|| self.give(world, peer, &owed)).flatten());
        }
        let is_held = |it: &_| self.to_give(world, heard, *it).is_some_and(|it| self.is_short(it));
        let held = self.last_heartbeats.authors().filter(is_held).collect();
        while let Some(peer) = reach.next_to_tell(&peers, &held)
            && self.spend(now, Spending::Offers, if world.is_lean { LEAN_OFFERS } else { OFFERS })
        {
            let authors = reach.tell(now, peer, &held);
            let others = authors.iter().filter(|&it| it != peer);
            let offers = Vec::from_iter(others.filter_map(|it| Some((it, self.gist(it)?))));
            out.extend((!offers.is_empty()).then_some(Output::Tip(peer, Tip::Offer(offers))));
        }
        // A thin link that is catching up has no room for heartbeats that it could not date.
        let only = (world.is_lean && !world.is_live).then(|| reach.followed());
        // An answer can overtake the host's push of the same heartbeat. To follow costs bytes, so a
        // metered link waits for that push.
        let wait = if world.is_metered { super::DELAY_MAX } else { std::time::Duration::ZERO };
        let tips = reach.follow((now, wait), world.linked, |it| {
            only.as_ref().is_none_or(|only| only.contains(it))
        });
        out.extend(tips.into_iter().map(|(peer, tip)| Output::Tip(peer, tip)));
        self.reach = reach;
    }

    /// Both relays of an author may lie, or be dark. Those who have made offers are asked most, and
    /// light peers least, but every neighbour has its turn.
    pub(super) fn ask_for_missing(
        &mut self,
        world: &World,
        mut wanted: MemberSet,
        rng: &mut impl Rng,
        out: &mut Vec<Output>,
    ) {
        wanted.remove(world.me);
        let has_offered = |it: &MemberId| self.reach.offered_by(*it).next().is_some();
        let offering: MemberSet = world.linked.iter().filter(has_offered).collect();
        let is_untried = |it: &MemberId| !self.reach.was_asked_lately(world.now, *it);
        let untried: MemberSet =
            world.linked.iter().filter(|it| !wanted.is_empty() && is_untried(it)).collect();
        let among = match rng.random_range(0..8) {
            _ if wanted.is_empty() => &offering,
            0..4 if !offering.is_empty() => &offering,
            7 => world.linked,
            // A light peer may be the only way, and by chance alone its turn could be minutes off.
            _ if !untried.is_empty() && untried.overlap(&world.well_linked) == 0 => &untried,
            _ => &world.well_linked,
        };
        let pace = if world.is_lean { LEAN_WANTS } else { WANTS };
        if let Some(peer) = among.iter().choose(rng)
            && self.spend(world.now, Spending::OwnWants, pace)
        {
            self.reach.note_asked(world.now, peer);
            wanted.extend(self.reach.offered_by(peer));
            out.push(Output::Send(peer, Message::WantHeartbeats(wanted)));
        }
    }
}

/// With as many of the first as fit.
fn answer(peer: MemberId, heartbeats: Vec<&Heartbeat>) -> Option<Output> {
    let mut room = REPORTS_IN_AN_ANSWER_MAX;
    let fits = |it: &&Heartbeat| {
        room.checked_sub(it.body.isolation_reports.len()).map(|left| room = left).is_some()
    };
    let heartbeats = Vec::from_iter(
        heartbeats.into_iter().filter(fits).take(HEARTBEATS_IN_AN_ANSWER_MAX).cloned(),
    );
    (!heartbeats.is_empty()).then_some(Output::Answer(peer, Message::Heartbeats(heartbeats)))
}
