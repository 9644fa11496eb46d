//! How a follower knows that a vessel with people on a turbine is there.
//!
//! Its few neighbours may all lie, so it does not take their word for that. It sends the vessel a
//! random tag, by way of the routes, and the vessel signs it. The answer comes back the way that the
//! tag went. A liar on the way can make a vessel seem dark, and can't make one seem to be there.
//!
//! Any other node hails a vessel whose [sign of life](super::signs_of_life) it can't tell to be recent.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, MemberSet, Now, Purpose, Signature, Statement, Timestamp};
use tidewatch_ledger::{Ledger, Lockout};

use super::Node;
use crate::wire::{Message, Post};
use crate::{Effect, Lane};

const INTERVAL: Duration = Duration::from_secs(4);
/// From when the tag was drawn. A thin link is slow, and the next hail may go by a liar.
const COUNTS_FOR: Duration = Duration::from_secs(16);
/// For a first sign of life, which counts from when its tag was drawn.
const TAG_AGE_MAX: Duration = Duration::from_secs(1);
/// No route is longer.
const HOPS_MAX: usize = 4;
/// A neighbour has one hail taken in this time, and may be so far ahead of that.
const PER_HAIL: Duration = Duration::from_millis(40);
const AHEAD_MAX: Duration = Duration::from_secs(4);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hail {
    pub vessel: MemberId,
    pub tag: u64,
    /// Whom its answer has yet to pass after the receiver, the follower first.
    pub way_back: Vec<MemberId>,
    /// With the date that a sign of life would have had.
    pub answer: Option<(Timestamp, Signature)>,
}

#[derive(Default)]
pub(super) struct Hailing {
    /// Those that still count, oldest first, each with when it was drawn.
    tags: VecDeque<(u64, Duration)>,
    /// When the latest tag that each vessel has signed was drawn, or else when it was first hailed.
    answered: BTreeMap<MemberId, Duration>,
    spent_until: BTreeMap<MemberId, Duration>,
}

/// Of its crew, and of anyone with a lock on or a hold. With no register, a vessel that sent a crew is its.
pub fn vessels_of(ledger: &Ledger, lockout: &Lockout) -> BTreeSet<MemberId> {
    let crew_of = |person: &String| ledger.register()?.person(person).ok()?.crew.as_ref();
    let aboard = || lockout.as_holds();
    let people = aboard().filter_map(|it| ledger.vessel_of(crew_of(it.person()?)?));
    let crews = aboard().filter_map(|it| ledger.vessel_of(it.crew()?));
    let senders = aboard().filter_map(|it| it.crew().and(it.owner.member()));
    let is_vessel = |id: &MemberId| ledger.roster().get(*id).is_some_and(|it| it.address.is_none());
    people.chain(crews).chain(senders.filter(is_vessel)).collect()
}

fn digest(vessel: MemberId, tag: u64, date: Timestamp) -> Hash {
    Hash::of("hail", &(vessel, tag, date))
}

impl Node {
    pub(super) fn hail_vessels(&mut self, now: Now, out: &mut Vec<Effect>) {
        let tags = &mut self.hailing.tags;
        tags.retain(|&(_, at)| now.uptime < at + COUNTS_FOR);
        if !self.following.is_on() || tags.back().is_some_and(|it| now.uptime < it.1 + INTERVAL) {
            return;
        }
        let tag = self.rng.random();
        tags.push_back((tag, now.uptime));
        let (watched, answered) = (self.watched_vessels(), &mut self.hailing.answered);
        answered.retain(|&vessel, _| watched.contains(vessel));
        watched.iter().for_each(|vessel| _ = answered.entry(vessel).or_insert(now.uptime));
        let distant = watched.difference(self.mesh.responsive());
        let vessels = distant.intersection(&self.heard_by_neighbours(now));
        let post = &mut Post { now, budget: &mut self.budget, informed: self.mesh.informed(), out };
        for vessel in vessels.iter() {
            let hail = Message::Hail(Hail { vessel, tag, way_back: Vec::new(), answer: None });
            if let Some(peer) = self.mesh.responsive().iter().choose(&mut self.rng) {
                post.send(peer, Lane::Control, &hail);
            }
        }
    }

    /// A `peer` that has passed on one of its signs is likely to be linked to it.
    pub(super) fn hail(
        &mut self,
        now: Now,
        peer: MemberId,
        vessel: MemberId,
        out: &mut Vec<Effect>,
    ) {
        let tags = &mut self.hailing.tags;
        let recent = tags.back().filter(|it| now.uptime < it.1 + TAG_AGE_MAX).map(|it| it.0);
        let tag = recent.unwrap_or_else(|| self.rng.random());
        tags.extend(recent.is_none().then_some((tag, now.uptime)));
        let hail = Message::Hail(Hail { vessel, tag, way_back: Vec::new(), answer: None });
        let (budget, informed) = (&mut self.budget, self.mesh.informed());
        Post { now, budget, informed, out }.send(peer, Lane::Control, &hail);
    }

    pub(super) fn receive_hail(
        &mut self,
        now: Now,
        from: MemberId,
        mut hail: Hail,
        out: &mut Vec<Effect>,
    ) {
        let spent_until = self.hailing.spent_until.entry(from).or_default();
        if *spent_until > now.uptime + AHEAD_MAX || hail.way_back.len() >= HOPS_MAX {
            return;
        }
        *spent_until = now.uptime.max(*spent_until) + PER_HAIL;
        let next = match hail.answer {
            None if hail.vessel == self.me => {
                let date = self.signs_of_life.next_date(now.uptime, self.fleet_time(now));
                let digest = digest(hail.vessel, hail.tag, date);
                let signature = self.agreement.crypto.sign(&self.key, Purpose::Word, digest);
                hail.answer = Some((date, signature));
                Some(from)
            }
            None => {
                hail.way_back.push(from);
                let is_linked = self.mesh.responsive().contains(hail.vessel);
                is_linked.then_some(hail.vessel).or(self.mesh.feed(hail.vessel))
            }
            Some(_) if !hail.way_back.is_empty() => hail.way_back.pop(),
            Some(answer) => return self.take_answer(now, hail.vessel, hail.tag, answer),
        };
        if let Some(next) = next.filter(|&it| self.mesh.responsive().contains(it)) {
            let (budget, informed) = (&mut self.budget, self.mesh.informed());
            Post { now, budget, informed, out }.send(next, Lane::Control, &Message::Hail(hail));
        }
    }

    fn take_answer(
        &mut self,
        now: Now,
        vessel: MemberId,
        tag: u64,
        (date, signature): (Timestamp, Signature),
    ) {
        let (purpose, digest) = (Purpose::Word, digest(vessel, tag, date));
        if let Some(&(_, drawn_at)) = self.hailing.tags.iter().find(|it| it.0 == tag)
            && let Some(key) = self.latest_roster().active(vessel).map(|member| member.key)
            && self.agreement.crypto.verify(&Statement { key, purpose, digest, signature })
        {
            let answered = self.hailing.answered.entry(vessel).or_default();
            *answered = drawn_at.max(*answered);
            self.signs_of_life.hear_answer(now.uptime, drawn_at, (vessel, date));
        }
    }

    /// The vessels for which a follower has nothing but its neighbours' word.
    pub(super) fn unanswered_vessels(&self, now: Now) -> MemberSet {
        let answered = self.hailing.answered.iter();
        answered.filter(|(_, at)| now.uptime >= **at + COUNTS_FOR).map(|(&id, _)| id).collect()
    }

    /// Those with people on a turbine.
    fn watched_vessels(&self) -> MemberSet {
        let vessels = self.ledger().lockouts().flat_map(|it| vessels_of(self.ledger(), it));
        vessels.filter(|&id| id != self.me).collect()
    }
}
