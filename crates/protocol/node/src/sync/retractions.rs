//! The way that a retraction takes when the quick ones have failed it. A stop of work counts as one here.
//!
//! Pushes and offers go by roles: they skip light peers, wait for room, and are not fetched by a
//! lean node that is behind. Any of those may be the only way out. So every holder hands each
//! overdue retraction, whole, to *every* neighbour in turn. It goes by the retraction's age alone,
//! since a node in the middle may feel healthy. Nothing is sent while none is overdue, and little
//! however many are.
//!
//! One that comes as backlog, or was said at a node that is not live, is overdue at once. The first few go
//! together, and a new link's without delay, so they are there before this node is seen to be back.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, codec};
use tidewatch_ledger::{Decision, Origin, Proposal, Retracted};
use tidewatch_mesh::Allowance;

use super::Context;
use crate::Lane;
use crate::wire::{Message, Post};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// 8 kbit/s in all, which is some five retractions a second. A lean node takes a quarter of that.
const WAIT_PER_BYTE: Duration = Duration::from_millis(1);
const LEAN_SLOWER: u32 = 4;
const BURST: Duration = Duration::from_secs(2);
/// 1 kbit/s to each neighbour, whose link may be thin, and which has other neighbours.
const LINK_WAIT_PER_BYTE: Duration = Duration::from_millis(8);
/// A neighbour may have lacked the room or the roster. The wait doubles, since a cut may last for days.
const AGAIN_AFTER: Duration = Duration::from_secs(10);
const DOUBLINGS_MAX: u32 = 6;
/// Of each author, at a time. The next follow as those are ordered.
pub(super) const PER_AUTHOR_MAX: usize = 32;

#[derive(Default)]
pub(super) struct Retractions {
    links: BTreeMap<MemberId, Link>,
    due: Duration,
    share: Allowance,
    /// The neighbours at the last look, and how many retractions had been urged.
    seen: (MemberSet, usize),
}

#[derive(Default)]
struct Link {
    free_at: Duration,
    /// How often each has been handed over, and when it is due again.
    handed: BTreeMap<Origin, (u32, Duration)>,
}

impl Retractions {
    pub fn unlink(&mut self, peer: MemberId) {
        self.links.remove(&peer);
    }

    pub fn tick(&mut self, context: &Context, post: &mut Post) {
        let (now, pool) = (post.now.uptime, context.pool);
        let seen = (post.informed.clone(), pool.urged());
        if now < self.due && seen == self.seen || self.share.debt(now) > BURST {
            return;
        }
        (self.due, self.seen) = (now + LOOK_EVERY, seen);
        let overdue = in_turns(now, context);
        if overdue.is_empty() {
            return self.links.clear();
        }
        // Whoever has waited longest is first, and a light peer before the rest, which have had
        // offers.
        let mut peers = Vec::from_iter(post.informed.iter());
        peers.sort_by_cached_key(|&peer| {
            (self.links.entry(peer).or_default().free_at, context.listeners.contains(peer))
        });
        for peer in peers {
            let Link { free_at, handed } = self.links.entry(peer).or_default();
            let is_due = |it: &&&Proposal| {
                it.author() != peer && handed.get(&it.origin()).is_none_or(|&(_, at)| now >= at)
            };
            let Some(&next) = overdue.iter().find(is_due).filter(|_| now >= *free_at) else {
                continue;
            };
            handed.retain(|&origin, _| pool.proposal(origin).is_some());
            let (times, again_at) = handed.entry(next.origin()).or_default();
            *again_at = now + AGAIN_AFTER * (1 << DOUBLINGS_MAX.min(*times));
            *times += 1;
            let bytes = codec::encoded_len(next) as u32;
            *free_at = now + LINK_WAIT_PER_BYTE * bytes;
            let wait = WAIT_PER_BYTE * bytes * if context.is_lean { LEAN_SLOWER } else { 1 };
            self.share.spend(now, wait);
            post.send(peer, Lane::Control, &Message::Backlog(next.into()));
            if self.share.debt(now) > BURST {
                return;
            }
        }
    }
}

/// Authors take turns, beginning with this node. Each one's first are those of turbines that are
/// locked out, since only those can be called safe.
fn in_turns<'a>(now: Duration, context: &Context<'a>) -> Vec<&'a Proposal> {
    let ledger = &context.agreement.ledger;
    let mut overdue = Vec::from_iter(context.pool.overdue_retractions(now).map(AsRef::as_ref));
    overdue.sort_by_cached_key(|it: &&Proposal| {
        matches!(it.decision(), Decision::Retraction(Retracted::Turbine(name))
            if ledger.lockout_on(name).is_none())
    });
    let mut turns = BTreeMap::<MemberId, usize>::new();
    let mut queue = Vec::new();
    for retraction in overdue {
        let turn = turns.entry(retraction.author()).or_default();
        *turn += 1;
        queue.extend((*turn <= PER_AUTHOR_MAX).then_some((*turn, retraction)));
    }
    queue.sort_by_key(|&(turn, it)| (turn, it.author() != context.me));
    queue.into_iter().map(|(_, it)| it).collect()
}
