//! How a member with no vote is known to be there.
//!
//! An alarm goes up when a crew's vessel is dark, and any liar can claim a route to it. A voter is
//! seen to sign rounds. A member of weight 0 signs the time every few seconds instead, and that takes
//! the two hops of the grid. Each sign counts once, and only while it is recent. A vessel with people on
//! a turbine signs too, while it can't use its vote.
//!
//! Clocks may differ by minutes, so a date alone can't say how recent. But a sign was made no longer
//! after the one before it than their dates are apart, so a liar gains nothing by doling out old ones.
//! Signs that have fallen behind their dates count again only if their author answers a hail.
//!
//! A first sign is taken to be as old as its date says, and no author dates one before the time that it
//! has seen agreed. That is a loose bound, so a node that has just started takes a first sign only from
//! its author's own link, or as the answer to a hail.
//!
//! A follower has no room for rounds or signs. Its neighbours tell it whom they hear, and it
//! [hails](super::hailing) those that an alarm turns on.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, MemberSet, Now, Purpose, Signature, Statement, Timestamp};
use tidewatch_ledger::CLOCK_ERROR_MAX;

use super::{Node, vessels_of};
use crate::wire::{Message, Post};
use crate::{Effect, Lane};

const INTERVAL: Duration = Duration::from_secs(3);
/// So that one may be late, or lost.
const COUNTS_FOR: Duration = Duration::from_secs(7);
/// A sign that was no longer than this on its way counts from when it came.
const DELAY_MAX: Duration = Duration::from_secs(3);
/// A whole fleet may find the same signs late. So each waits up to this long for each member to hail,
const HAIL_SPREAD: Duration = Duration::from_millis(20);
/// or this long if the vessel's link is thin.
const REMOTE_HAIL_SPREAD: Duration = Duration::from_millis(200);
/// A neighbour has no more of one member's signs checked, or passed on, than one in this time.
const GAP_MIN: Duration = Duration::from_secs(2);
/// Either clock may be wrong by half of it.
const DATE_ERROR_MAX: Duration = CLOCK_ERROR_MAX.saturating_mul(2);
/// Behind the agreed time. An author whose clock is slow goes by that, and may see it late.
const LAG_MAX: Duration = Duration::from_secs(20);
/// By then no sign from before the start counts.
const JUST_STARTED: Duration = LAG_MAX.saturating_add(DATE_ERROR_MAX);
/// Alarms look no more often.
const TELL_EVERY: Duration = Duration::from_secs(5);
/// After its speaker was last a neighbour. By then a successor has spoken.
const TOLD_COUNTS_FOR: Duration = Duration::from_secs(15);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignOfLife {
    pub author: MemberId,
    pub date: Timestamp,
    /// Its author is linked to too few of its relays, as on a thin link.
    pub is_remote: bool,
    pub signature: Signature,
}

#[derive(Default)]
pub(super) struct SignsOfLife {
    started_at: Option<Duration>,
    due_at: Duration,
    /// The date of this node's latest, and when it was made.
    given: Option<(Timestamp, Duration)>,
    heard: BTreeMap<MemberId, Latest>,
    /// For each member whose signs are late, when it is to be hailed if they stay so.
    hail_at: BTreeMap<MemberId, Duration>,
    /// By neighbour and author.
    checked_at: BTreeMap<(MemberId, MemberId), Duration>,
    tell_at: Duration,
    /// What each follower was last told. Its link is thin, so it is told only of changes.
    telling: BTreeMap<MemberId, MemberSet>,
    /// Whom each neighbour last said that it hears, and when it was last there.
    told: BTreeMap<MemberId, (MemberSet, Duration)>,
}

/// A member's latest sign or answer.
#[derive(Clone, Copy)]
struct Latest {
    date: Timestamp,
    /// When it was made, going by the dates since the quickest that has come.
    made_by: Duration,
    counts_from: Duration,
}

impl SignsOfLife {
    pub fn unlink(&mut self, peer: MemberId) {
        self.telling.remove(&peer);
    }

    /// When the clock is set back, dates only slow down until it has caught up with them.
    /// That makes signs seem late, and so costs hails, so it is by very little.
    pub fn next_date(&mut self, now: Duration, time: Timestamp) -> Timestamp {
        let run_on = self.given.map(|(date, at)| date.after((now - at) * 255 / 256));
        let date = run_on.unwrap_or(time).clamp(time, time.after(CLOCK_ERROR_MAX));
        self.given = Some((date, now));
        date
    }

    fn may_check(&mut self, now: Duration, from: MemberId, author: MemberId) -> bool {
        let is_due = self.checked_at.get(&(from, author)).is_none_or(|&at| now >= at + GAP_MIN);
        if is_due {
            self.checked_at.insert((from, author), now);
        }
        is_due
    }

    /// Whether its latest is over four seconds late.
    fn is_slow(&self, now: Duration, author: MemberId) -> bool {
        self.heard.get(&author).is_none_or(|it| it.made_by + COUNTS_FOR < now + INTERVAL)
    }

    /// It was made after a tag was drawn. One that a liar has held back is bettered by the next.
    pub fn hear_answer(&mut self, now: Duration, drawn_at: Duration, from: (MemberId, Timestamp)) {
        let (author, date) = from;
        let answer = Latest { date, made_by: drawn_at, counts_from: drawn_at };
        let latest = self.heard.entry(author).or_insert(answer);
        // Signs may have overtaken it, and it tells when they were made too.
        let by_answer = drawn_at + latest.date.since(date);
        let by_signs = latest.made_by + date.since(latest.date);
        latest.made_by = by_answer.max(by_signs).min(now);
        latest.date = latest.date.max(date);
        latest.counts_from = latest.counts_from.max(by_answer.min(now));
    }

    fn hear(&mut self, now: Duration, author: MemberId, date: Timestamp, age_if_first: Duration) {
        let made_by = match self.heard.get(&author) {
            Some(last) => now.min(last.made_by + date.since(last.date)),
            None => now.saturating_sub(age_if_first),
        };
        let counts_from = now.min(made_by + DELAY_MAX);
        self.heard.insert(author, Latest { date, made_by, counts_from });
    }
}

fn digest(author: MemberId, date: Timestamp, is_remote: bool) -> Hash {
    Hash::of("sign of life", &(author, date, is_remote))
}

impl Node {
    pub(super) fn give_sign_of_life(&mut self, now: Now) {
        self.signs_of_life.started_at.get_or_insert(now.uptime);
        let roster = self.agreement.roster();
        if now.uptime < self.signs_of_life.due_at {
            return;
        }
        self.signs_of_life.due_at = now.uptime + INTERVAL;
        if roster.weight(self.me) > 0 && (self.is_voting() || !self.has_people_out(self.me)) {
            return;
        }
        let is_linked = |id| id == self.me || self.mesh.responsive().contains(id);
        if !roster.all_active().all(|(id, _)| is_linked(id)) {
            let (author, time) = (self.me, self.fleet_time(now));
            let date = self.signs_of_life.next_date(now.uptime, time);
            let is_remote = self.rounds.is_remote(&self.mesh);
            let digest = digest(author, date, is_remote);
            let signature = self.agreement.crypto.sign(&self.key, Purpose::Word, digest);
            let sign = SignOfLife { author, date, is_remote, signature };
            self.rounds.spread_sign(author, sign, &self.mesh);
        }
    }

    pub(super) fn receive_sign_of_life(
        &mut self,
        now: Now,
        from: MemberId,
        sign: SignOfLife,
        out: &mut Vec<Effect>,
    ) {
        let (SignOfLife { author, date, is_remote, signature }, time) =
            (sign, self.fleet_time(now));
        let member = self.agreement.roster().active(author);
        let is_new = self.signs_of_life.heard.get(&author).is_none_or(|last| date > last.date);
        let statement = |key| Statement {
            key,
            purpose: Purpose::Word,
            digest: digest(author, date, is_remote),
            signature,
        };
        // Only the author's own copy is passed on, so another that came first must not hide it.
        if author != self.me
            && (is_new || from == author)
            && time.since(date).max(date.since(time)) <= DATE_ERROR_MAX
            && let Some(member) = member
            && self.signs_of_life.may_check(now.uptime, from, author)
            && (member.weight == 0 || self.has_people_out(author))
            && self.agreement.crypto.verify(&statement(member.key))
        {
            let signs = &mut self.signs_of_life;
            let has_just_started = signs.started_at.is_none_or(|at| now.uptime < at + JUST_STARTED);
            if is_new && (from == author || !has_just_started || signs.heard.contains_key(&author))
            {
                let age = if from == author { Duration::ZERO } else { time.since(date) };
                signs.hear(now.uptime, author, date, age);
            }
            if self.following.is_on() || !signs.is_slow(now.uptime, author) {
                signs.hail_at.remove(&author);
            } else if has_just_started {
                // It may have none to go by, or only an answer that was slow to come.
                self.hail(now, from, author, out);
            } else {
                self.hail_in_turn(now, from, sign, out);
            }
            self.rounds.spread_sign(from, sign, &self.mesh);
        }
    }

    /// Signs fall behind if a liar holds them, or if their author's clock is slow or was set back.
    fn hail_in_turn(&mut self, now: Now, from: MemberId, late: SignOfLife, out: &mut Vec<Effect>) {
        let each = if late.is_remote { REMOTE_HAIL_SPREAD } else { HAIL_SPREAD };
        let spread = each * self.agreement.roster().members.len() as u32;
        let turn = || now.uptime + self.rng.random_range(Duration::ZERO..spread);
        if now.uptime >= *self.signs_of_life.hail_at.entry(late.author).or_insert_with(turn) {
            self.signs_of_life.hail_at.remove(&late.author);
            // A liar may always be the first to pass a sign on.
            let other = self.mesh.responsive().iter().choose(&mut self.rng);
            let peer = other.filter(|_| self.rng.random()).unwrap_or(from);
            self.hail(now, peer, late.author, out);
        }
    }

    pub(super) fn tell_followers(&mut self, now: Now, out: &mut Vec<Effect>) {
        if now.uptime < self.signs_of_life.tell_at {
            return;
        }
        let heard = if self.following.is_on() { MemberSet::new() } else { self.heard(now) };
        let SignsOfLife { tell_at, telling, told, .. } = &mut self.signs_of_life;
        *tell_at = now.uptime + TELL_EVERY;
        let post = &mut Post { now, budget: &mut self.budget, informed: self.mesh.informed(), out };
        for (peer, summary) in self.neighbours.responsive(&self.mesh) {
            told.entry(peer).and_modify(|(_, at)| *at = now.uptime);
            if !summary.following {
                telling.remove(&peer);
            } else if telling.insert(peer, heard.clone()).as_ref() != Some(&heard) {
                post.send(peer, Lane::Control, &Message::Heard(heard.clone()));
            }
        }
    }

    pub(super) fn receive_heard(&mut self, now: Now, from: MemberId, members: MemberSet) {
        self.signs_of_life.told.insert(from, (members, now.uptime));
    }

    /// Those that most neighbours say they hear, and never one alone. One that has just been
    /// replaced still counts, since its successor has yet to speak.
    pub(super) fn heard_by_neighbours(&self, now: Now) -> MemberSet {
        let told = self.signs_of_life.told.iter();
        let told = told.filter(|(_, (_, at))| now.uptime < *at + TOLD_COUNTS_FOR);
        let (speakers, told): (MemberSet, Vec<_>) = told.map(|(&peer, it)| (peer, it)).unzip();
        let needed = (speakers.union(self.mesh.responsive()).len() / 2 + 1).max(2);
        let is_heard =
            |&id: &MemberId| told.iter().filter(|it| it.0.contains(id)).count() >= needed;
        self.latest_roster().all_active().map(|(id, _)| id).filter(is_heard).collect()
    }

    /// Those whose latest signs still count.
    pub(super) fn heard_by_signs(&self, now: Now) -> MemberSet {
        let recent =
            self.signs_of_life.heard.iter().filter(|&(_, &Latest { date, counts_from, .. })| {
                self.time_reached(now).since(date) <= LAG_MAX
                    && now.uptime < counts_from + COUNTS_FOR
            });
        recent.map(|(&id, _)| id).collect()
    }

    /// The members of weight 0 of whom there is nothing but hearsay. A follower is sent no signs.
    pub(super) fn unheard_non_voters(&self, now: Now) -> MemberSet {
        let heard = self.heard_by_signs(now).union(self.mesh.responsive());
        let is_heard = |id| id == self.me || self.following.is_on() || heard.contains(id);
        let members = self.agreement.roster().all_active();
        members.filter(|&(id, member)| member.weight == 0 && !is_heard(id)).map(|it| it.0).collect()
    }

    fn has_people_out(&self, vessel: MemberId) -> bool {
        self.ledger().lockouts().any(|it| vessels_of(self.ledger(), it).contains(&vessel))
    }
}
