//! Leaving a feed that is merely slow.
//!
//! The mesh chooses feeds for decisions, by the shortest way, so some relays get more telemetry
//! than their uplinks carry while others idle. Each push therefore says how long pushes have been
//! waiting at its sender. While that is long, each subscriber takes a few more of its authors from
//! other neighbours, which costs them a hop. A *detour* lapses by itself, so nobody need say when
//! the feed has recovered.
//!
//! The same word to a feed stops the pushes of an author that we are too far behind on to use.
//!
//! A stand-in must be upstream of us, in an order that all nodes share, so detours make no loops.
//! Nothing here is believed further than a feed is: what a stand-in withholds, a probe finds.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{MemberId, MemberSet};

use super::ration::Ration;
use crate::replica::Routes;
use crate::replica::message::{Diversion, Message};

/// A round's events hold pushes back for over half a second even on a link with room.
const SLOW: Duration = Duration::from_millis(1500);
const PROMPT: Duration = Duration::from_millis(700);
/// In each review a feed loses this much, from its busiest authors, for each `SLOW` that it is behind,
const MOVED_SHARE: f64 = 0.07;
/// but no more than this many times that.
const HASTE_MAX: u32 = 3;
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// On average.
const TERM: Duration = Duration::from_secs(30);
/// A neighbour with pushes waiting says so several times in this span.
const WORD_LASTS: Duration = Duration::from_secs(5);
/// A stand-in is a hop behind, so it goes on for this long after the feed has been taken back.
const HANDOVER: Duration = Duration::from_secs(4);

#[derive(Debug, Clone, Copy)]
struct Detour {
    feed: MemberId,
    stand_in: MemberId,
    until: Duration,
}

#[derive(Debug, Default)]
struct Link {
    /// How long it said that its pushes wait, and when.
    wait: (Duration, Duration),
    told: Diversion,
}

#[derive(Debug, Default)]
pub struct Detours {
    by_author: BTreeMap<MemberId, Detour>,
    links: BTreeMap<MemberId, Link>,
    review_at: Duration,
}

impl Detours {
    pub fn heard(&mut self, now: Duration, peer: MemberId, wait: Duration) {
        self.links.entry(peer).or_default().wait = (wait, now);
    }

    pub fn forget(&mut self, peer: MemberId) {
        self.links.remove(&peer);
        self.by_author.retain(|_, it| ![it.feed, it.stand_in].contains(&peer));
    }

    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.review_at
    }

    pub fn review(
        &mut self,
        now: Duration,
        (members, ration): (usize, &Ration),
        routes: &impl Routes,
        rng: &mut impl Rng,
    ) {
        self.review_at = now + REVIEW_EVERY;
        let mut detours = std::mem::take(&mut self.by_author);
        detours.retain(|&author, it| {
            // Nobody goes back to a feed that is still the slower.
            let is_better = self.wait(now, it.feed) > self.wait(now, it.stand_in) + PROMPT;
            if is_better && now < it.until {
                it.until = it.until.max(now + WORD_LASTS);
            }
            now < it.until + HANDOVER
                && routes.feed(author) == Some(it.feed)
                && routes.is_upstream(it.stand_in, author)
                && !routes.is_congested(it.stand_in)
        });
        self.by_author = detours;
        // Where all are slow there is nowhere better to go, and moving only adds copies and gaps.
        let relays = routes.neighbours().iter().filter(|&peer| !routes.is_returning(peer));
        let mut waits: Vec<_> = relays.map(|peer| self.wait(now, peer)).collect();
        waits.sort_unstable();
        let usual = waits.get(waits.len().saturating_sub(1) * 2 / 3).copied().unwrap_or_default();
        for slow in routes.neighbours().iter() {
            let excess = self.wait(now, slow).saturating_sub(usual * 2);
            let haste = (excess.div_duration_f32(SLOW) as u32).min(HASTE_MAX);
            if haste > 0 {
                self.relieve(now, (slow, haste), (members, ration), routes, rng);
            }
        }
    }

    /// The neighbours that have lately said that their pushes wait.
    pub fn crowded(&self, now: Duration) -> MemberSet {
        self.links.keys().copied().filter(|&peer| self.wait(now, peer) >= SLOW).collect()
    }

    fn wait(&self, now: Duration, peer: MemberId) -> Duration {
        let word = self.links.get(&peer).map(|link| link.wait);
        word.filter(|&(_, at)| now < at + WORD_LASTS).map_or(Duration::ZERO, |(wait, _)| wait)
    }

    fn relieve(
        &mut self,
        now: Duration,
        (slow, haste): (MemberId, u32),
        (members, ration): (usize, &Ration),
        routes: &impl Routes,
        rng: &mut impl Rng,
    ) {
        let is_fit = |&peer: &MemberId| {
            self.wait(now, peer) < PROMPT
                && !routes.is_congested(peer)
                && !routes.is_returning(peer)
                && routes.up_bits_s(peer) > routes.up_bits_s(slow) / 2
        };
        let fit: Vec<_> = routes.neighbours().iter().filter(is_fit).collect();
        let source = |author| match self.by_author.get(&author) {
            Some(detour) if now < detour.until => Some(detour.stand_in),
            _ => routes.feed(author),
        };
        // Its own runs go ahead of those that it relays.
        let authors = (0..members as u16).map(MemberId).filter(|&author| author != slow);
        let mut authors: Vec<_> = authors.filter(|&author| source(author) == Some(slow)).collect();
        authors.sort_by(|&a, &b| ration.bytes_s(b).total_cmp(&ration.bytes_s(a)));
        let bytes_s: f64 = authors.iter().map(|&author| ration.bytes_s(author)).sum();
        let mut unmoved_bytes_s = bytes_s * MOVED_SHARE * f64::from(haste);
        for author in authors {
            if unmoved_bytes_s <= 0.0 {
                return;
            }
            if let Some(detour) = self.by_author.get_mut(&author).filter(|it| now < it.until) {
                detour.until = now;
            } else {
                let upstream = fit.iter().copied().filter(|&peer| routes.is_upstream(peer, author));
                let Some(stand_in) = upstream.choose(rng) else { continue };
                let until = now + TERM.mul_f64(rng.random_range(0.5..1.5));
                self.by_author.insert(author, Detour { feed: slow, stand_in, until });
            }
            unmoved_bytes_s -= ration.bytes_s(author);
        }
    }

    /// Tells the neighbours what has changed. Nobody is to push the authors that are `useless`.
    pub fn tell(
        &mut self,
        now: Duration,
        useless: &MemberSet,
        routes: &impl Routes,
        mut send: impl FnMut(MemberId, Message),
    ) {
        let mut wanted = BTreeMap::<MemberId, Diversion>::new();
        for (author, feed) in useless.iter().filter_map(|it| Some((it, routes.feed(it)?))) {
            wanted.entry(feed).or_default().dropped.insert(author);
        }
        for (&author, detour) in self.by_author.iter().filter(|(it, _)| !useless.contains(**it)) {
            wanted.entry(detour.stand_in).or_default().added.insert(author);
            if now < detour.until {
                wanted.entry(detour.feed).or_default().dropped.insert(author);
            }
        }
        for peer in routes.neighbours().iter() {
            let wanted = wanted.remove(&peer).unwrap_or_default();
            let told = &mut self.links.entry(peer).or_default().told;
            if *told != wanted {
                *told = wanted.clone();
                send(peer, Message::Divert(wanted.into()));
            }
        }
    }
}
