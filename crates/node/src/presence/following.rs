//! What a follower knows of who is there. It has no room for signs, and no heads to date them by.
//!
//! Its neighbours tell it whom they hear. They are few and may all lie, so for a vessel with people
//! on a turbine it does not take their word. It *hails* that: it sends a nonce by way of the routes, and
//! the vessel signs it. A liar on the way can make a vessel seem dark, and can't make one seem to be there.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{MemberId, MemberSet};

use super::message::{Hail, Hearsay, Message, Tag};
use super::pace::Pace;
use super::{Output, World};

/// Alarms wait twice as long.
const TELL_EVERY: Duration = Duration::from_secs(5);
/// After its speaker was last a neighbour. By then a successor has spoken.
const TOLD_COUNTS_FOR: Duration = Duration::from_secs(15);
const HAIL_EVERY: Duration = Duration::from_secs(4);
/// From when the nonce was drawn. A thin link is slow, and the next hail may go by a liar.
const ANSWER_COUNTS_FOR: Duration = Duration::from_secs(16);
/// No route is longer.
const HOPS_MAX: usize = 4;
const HAILS_OF_A_NEIGHBOUR: Pace = Pace { every: Duration::from_millis(40), burst: 100 };

#[derive(Default)]
pub(super) struct Following {
    tell_at: Duration,
    /// What each follower was last told. Its link is thin, so it is told only of changes.
    telling: BTreeMap<MemberId, Hearsay>,
    /// What each neighbour last said, and when it was last there.
    told: BTreeMap<MemberId, (Hearsay, Duration)>,
    /// Those that still count, oldest first, each with when it was drawn.
    nonces: VecDeque<(u64, Duration)>,
    /// When the latest nonce that each vessel has signed was drawn, or else when it was first hailed.
    answered: BTreeMap<MemberId, Duration>,
    hails_spent_until: BTreeMap<MemberId, Duration>,
}

impl Following {
    pub fn unlink(&mut self, peer: MemberId) {
        self.telling.remove(&peer);
    }

    pub fn tell(&mut self, world: &World, news: impl FnOnce() -> Hearsay, out: &mut Vec<Output>) {
        if world.now < self.tell_at {
            return;
        }
        self.tell_at = world.now + TELL_EVERY;
        for peer in world.linked.iter() {
            self.told.entry(peer).and_modify(|(_, at)| *at = world.now);
        }
        self.telling.retain(|&peer, _| world.followers.contains(peer));
        let news = if world.is_following { Hearsay::default() } else { news() };
        for peer in world.followers.iter() {
            if self.telling.insert(peer, news.clone()).as_ref() != Some(&news) {
                out.push(Output::Send(peer, Message::Hearsay(news.clone())));
            }
        }
    }

    pub fn take_hearsay(&mut self, now: Duration, from: MemberId, hearsay: Hearsay) {
        self.told.insert(from, (hearsay, now));
    }

    /// Those that its neighbours hear, and that have answered if they were hailed.
    pub fn heard(&self, world: &World) -> MemberSet {
        let answered = self.answered.iter();
        let silent = answered.filter(|(_, at)| world.now >= **at + ANSWER_COUNTS_FOR);
        self.heard_by_neighbours(world).difference(&silent.map(|(&id, _)| id).collect())
    }

    /// Whether its neighbours know this lockout's isolation. One that follows too hears nobody.
    pub fn is_vouched_for(&self, world: &World, lockout: Tag) -> bool {
        self.do_most_say(world, |it| !it.heard.is_empty() && !it.unknown.contains(&lockout))
    }

    fn heard_by_neighbours(&self, world: &World) -> MemberSet {
        let members = world.roster.all_active().map(|(id, _)| id);
        members.filter(|&id| self.do_most_say(world, |it| it.heard.contains(id))).collect()
    }

    /// Never one alone. One that has just been replaced still counts, since its successor has yet to speak.
    fn do_most_say(&self, world: &World, says: impl Fn(&Hearsay) -> bool) -> bool {
        let told = || self.told.iter().filter(|(_, (_, at))| world.now < *at + TOLD_COUNTS_FOR);
        let gone = told().filter(|(peer, _)| !world.linked.contains(**peer)).count();
        let needed = ((world.linked.len() + gone) / 2 + 1).max(2);
        told().filter(|(_, (it, _))| says(it)).count() >= needed
    }

    pub fn hail(
        &mut self,
        world: &World,
        vessels: &MemberSet,
        rng: &mut impl Rng,
        out: &mut Vec<Output>,
    ) {
        let now = world.now;
        self.nonces.retain(|&(_, at)| now < at + ANSWER_COUNTS_FOR);
        if !world.is_following || self.nonces.back().is_some_and(|it| now < it.1 + HAIL_EVERY) {
            return;
        }
        let nonce = rng.random();
        self.nonces.push_back((nonce, now));
        let mut watched = vessels.clone();
        watched.remove(world.me);
        self.answered.retain(|&vessel, _| watched.contains(vessel));
        watched.iter().for_each(|vessel| _ = self.answered.entry(vessel).or_insert(now));
        let distant = watched.difference(world.linked);
        for vessel in distant.intersection(&self.heard_by_neighbours(world)).iter() {
            let hail = Message::Hail(Hail { vessel, nonce, way_back: Vec::new(), answer: None });
            out.extend(world.linked.iter().choose(rng).map(|peer| Output::Send(peer, hail)));
        }
    }

    pub fn take_hail(
        &mut self,
        world: &World,
        from: MemberId,
        mut hail: Hail,
        out: &mut Vec<Output>,
    ) {
        let spent_until = self.hails_spent_until.entry(from).or_default();
        if hail.way_back.len() >= HOPS_MAX || !HAILS_OF_A_NEIGHBOUR.take(world.now, spent_until) {
            return;
        }
        if hail.answer.is_none() && hail.vessel == world.me {
            out.push(Output::Send(from, Message::Hail(hail.answered(world.crypto, world.key))));
        } else if hail.answer.is_none() {
            hail.way_back.push(from);
            out.push(Output::Towards(hail.vessel, Message::Hail(hail)));
        } else if let Some(next) = hail.way_back.pop() {
            out.push(Output::Send(next, Message::Hail(hail)));
        } else if let Some(&(_, drawn_at)) = self.nonces.iter().find(|it| it.0 == hail.nonce)
            && hail.is_answered(world.crypto, world.roster)
        {
            let answered = self.answered.entry(hail.vessel).or_default();
            *answered = drawn_at.max(*answered);
        }
    }
}
