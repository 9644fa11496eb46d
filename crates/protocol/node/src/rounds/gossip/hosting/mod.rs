//! The rounds at a node that can't or won't trade aggregates with forty partners: one that is
//! *lean*, or is coming back from far behind on a poor link.
//!
//! It is the *light peer* of one neighbour, its *host*. That sends it each round whole, in a few
//! kilobytes (`light_peers`), and takes its own events into the grid (`carrying`). A light peer
//! checks every signature and derives every vote, as any member does. So a host can only be slow,
//! and the light peer then turns to another of its neighbours.

mod carrying;
mod light_peers;
mod stranded;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Height, MemberId, MemberSet, Round};
use tidewatch_mesh::{Allowance, RELAY_BITS_S};

pub(super) use self::light_peers::LightPeers;
use self::stranded::{Outlook, Stranded};
use super::fallback_links::DOWNLINK_ONE_IN;
use super::sending::is_far_behind;
use super::{Gossip, Surroundings};
use crate::neighbours::leads;
use crate::rounds::ADRIFT;
use crate::wire::Message;

/// In a stall of the whole fleet there is no hurry to change hosts. But it may be for want of this
/// node's round block.
const STALL_PATIENCE: Duration = Duration::from_secs(10);
/// A node that has left its carriers for a host by the sky then tries them again.
const CARRIER_AGAIN_AFTER: Duration = Duration::from_secs(300);
/// A node that has come back on a poor link stays a light peer until it has been level for this
/// long.
const CONVALESCENCE: Duration = Duration::from_secs(30);
/// It goes lean for that time too, if it has not gained on the fleet in this long.
const GAINS_WITHIN: Duration = Duration::from_secs(10);
/// No route is this long, so it is a queue's doing.
const QUEUED_ROUND_TRIP: Duration = Duration::from_secs(2);
/// Three times what the rounds take in a busy fleet.
const ROOMY_BITS_S: u64 = 112_000;
/// Fetching brings a node this near to the fleet, and only pushes can keep it nearer.
const NEAR_ROUNDS: Round = 7;
/// A host may send half of what the link brings, or all while its light peer is behind, up to so
/// much in a quarter of a second.
const CREDIT_BYTES_MAX: usize = 4000;
/// For neighbours to hear that this node is lean, or has another host.
const NOTICE: Duration = Duration::from_secs(5);
/// A new neighbour hears of it a moment late. So each may push 1 kB a second, and 12 kB at once.
const PUSH_PER_BYTE: Duration = Duration::from_millis(1);
const PUSHED_AHEAD_MAX: Duration = Duration::from_secs(12);

#[derive(Default)]
pub(super) struct Hosting {
    pub light_peers: LightPeers,
    /// Whose round blocks this node has spread.
    sponsored: BTreeMap<Height, MemberSet>,
    is_light_peer: bool,
    /// Its link has room for rounds that do not wait for its credit.
    is_roomy: bool,
    down_bits_s: u64,
    comeback: Option<Comeback>,
    stranded: Stranded,
    host: Option<Host>,
    /// Those that have failed it. Each is tried again only after all the others.
    failed: MemberSet,
    /// Until when each host, and anyone at all, may not know that its pushes are unwanted.
    excused_until: BTreeMap<MemberId, Duration>,
    all_excused_until: Duration,
    /// What each other neighbour may push.
    pushes: BTreeMap<MemberId, Allowance>,
}

/// Of a node that is coming back on a poor link.
struct Comeback {
    /// When it was last behind.
    behind_at: Duration,
    /// When its gain was last judged, and by how many rounds it trailed then.
    judged: (Duration, Round),
    /// It has failed to gain. Merely keeping two dozen links takes most of such a link.
    is_outpaced: bool,
}

struct Host {
    peer: MemberId,
    since: Duration,
    /// It is sure to send the rounds from this one up.
    first: Height,
    /// The round above the last that it has sent,
    brought: Height,
    /// and when it was last seen to keep its light peer level with the fleet.
    level_at: Duration,
    /// The least that the light peer has trailed by since. To narrow that counts as much.
    gap: Round,
    /// When the last total came from it.
    heard_at: Duration,
    credit_bytes: usize,
    /// The last checkpoint whose certificate it has pushed.
    certified: Height,
}

impl Hosting {
    pub fn unlink(&mut self, peer: MemberId) {
        self.light_peers.dismiss(peer);
        self.host.take_if(|host| host.peer == peer);
    }

    /// A light peer asks its host for a row, and for a column too if the rounds may be sent at
    /// once. That goes in every summary, so it gets out of a link that is too full for news of its
    /// capacity to.
    pub fn lines(&self) -> [MemberSet; 2] {
        let host = self.host.as_ref().map(|it| it.peer);
        [host, host.filter(|_| self.is_roomy)].map(MemberSet::from_iter)
    }

    /// What the host always has credit for.
    pub fn owed(&self) -> Option<(MemberId, usize)> {
        self.host.as_ref().map(|host| (host.peer, host.credit_bytes))
    }

    pub fn note_total(&mut self, now: Duration, peer: MemberId, height: Height) {
        if let Some(host) = self.host.as_mut().filter(|it| it.peer == peer) {
            host.heard_at = now;
            host.brought =
                Height { round: height.round.saturating_add(1), ..height }.max(host.brought);
        }
    }
}

impl Gossip {
    pub fn is_light_peer(&self) -> bool {
        self.hosting.is_light_peer
    }

    pub fn is_outpaced(&self) -> bool {
        self.hosting.comeback.as_ref().is_some_and(|it| it.is_outpaced)
    }

    pub fn host(&self) -> Option<MemberId> {
        self.hosting.host.as_ref().map(|host| host.peer)
    }

    /// The rounds from this one up will come unasked. To fetch them too would slow the host's copies.
    pub(super) fn first_pushed(&self, now: Duration, around: &Surroundings) -> Option<Height> {
        let host = self.hosting.host.as_ref()?;
        let waits = if around.down_bits_s < ROOMY_BITS_S { 6 } else { 1 };
        let due_at = self.reached.1 + around.period.max(self.took) + around.timing.answer() * waits;
        (self.reached.0 < host.first || now < due_at).then_some(host.first)
    }

    /// While the host is ahead and sending, what is lacking from this round up is most likely in its queue.
    pub(super) fn first_on_its_way(&self, now: Duration, around: &Surroundings) -> Option<Height> {
        let (host, wait) = (self.hosting.host.as_ref()?, around.timing.answer());
        let is_ahead = around.neighbours.summary(host.peer)?.frontier > host.brought;
        (is_ahead && now < host.heard_at + wait * 2 && now < self.reached.1 + wait * 4)
            .then_some(host.first)
    }

    /// Whether a certificate that has come unasked is worth a check. Only the host's is, once.
    pub fn expects_certificate(&mut self, peer: MemberId, height: Height) -> bool {
        let host = self.hosting.host.as_mut().filter(|it| it.peer == peer && it.certified < height);
        host.map(|host| host.certified = height).is_some()
    }

    /// Counts a push, and says whether its sender is filling a link that has asked it for none.
    pub fn is_flooded_by(
        &mut self,
        now: Duration,
        peer: MemberId,
        (push, bytes): (&Message, usize),
    ) -> bool {
        if matches!(push, Message::RoundBlocks(it) if self.asking.take_line(peer, it.height, bytes))
        {
            return false;
        }
        // One that is unfed may have nobody else to push to, and has the share of a fallback link.
        let share_bytes_s = (self.hosting.down_bits_s / DOWNLINK_ONE_IN / 8).max(1);
        let per_byte = match self.fallback_links.is_fed(now, peer) {
            true => PUSH_PER_BYTE,
            false => PUSH_PER_BYTE.min(Duration::from_secs_f64(1.0 / share_bytes_s as f64)),
        };
        let Hosting { light_peers, excused_until, all_excused_until, pushes, .. } =
            &mut self.hosting;
        let is_hosted = Some(&now) <= excused_until.get(&peer) && !matches!(push, Message::Note(_));
        let is_unasked = now > *all_excused_until && !is_hosted;
        is_unasked && !light_peers.contains(peer) && {
            let pushed = pushes.entry(peer).or_default();
            pushed.spend(now, per_byte * bytes as u32);
            pushed.debt(now) > PUSHED_AHEAD_MAX
        }
    }

    fn review_return(&mut self, now: Duration, is_direct: bool, around: &Surroundings) {
        let Hosting { is_light_peer, comeback, .. } = &mut self.hosting;
        // A small fleet pushes everything to everyone, and has no feeds to do without.
        let is_far = !is_direct && is_far_behind(self.reached.0, self.fleet);
        let is_poor = around.mesh.is_faded() || around.timing.round_trip() > QUEUED_ROUND_TRIP;
        // A sound link fetches the gap in a few seconds. A light peer gives up its feeds, and would
        // have to find them again just as it began to sign.
        let needs_host = is_poor || around.down_bits_s < RELAY_BITS_S;
        if is_far && needs_host || around.is_behind && comeback.is_some() {
            let gap = self.fleet.round.saturating_sub(self.reached.0.round);
            let new = Comeback { behind_at: now, judged: (now, gap), is_outpaced: false };
            let it = comeback.get_or_insert(new);
            it.behind_at = now;
            if now >= it.judged.0 + GAINS_WITHIN {
                it.is_outpaced |= is_far && gap >= it.judged.1;
                it.judged = (now, gap);
            }
        }
        let stay = if is_poor { CONVALESCENCE } else { Duration::ZERO };
        comeback.take_if(|it| now > it.behind_at + stay);
        *is_light_peer =
            around.is_lean || comeback.is_some() && !around.possible_hosts().is_empty();
    }

    fn review_stranding(&mut self, now: Duration, around: &Surroundings) -> Option<MemberSet> {
        let Hosting { stranded, light_peers: own, .. } = &mut self.hosting;
        let is_unheard = around.mesh.is_starved()
            && !around.is_lean
            && now < self.reached.1 + ADRIFT
            && !is_far_behind(self.reached.0, self.fleet);
        if !is_unheard && stranded.is_at_ease() {
            return None;
        }
        let light_peers = around.neighbours.responsive(around.mesh).filter(|&(peer, theirs)| {
            theirs.is_light_peer && !own.contains(peer) && !around.shunned.contains(peer)
        });
        let light_peers = light_peers.map(|(peer, _)| peer).collect();
        let relays = around.neighbours.listeners(false).intersection(around.mesh.responsive());
        stranded.review(now, &Outlook { is_unheard, relays, light_peers })
    }

    /// `is_overdue` if this node's next round is.
    pub(super) fn review_host(
        &mut self,
        now: Duration,
        (is_overdue, is_direct): (bool, bool),
        around: &Surroundings,
        rng: &mut impl Rng,
    ) {
        self.review_return(now, is_direct, around);
        let way_out = self.review_stranding(now, around);
        if let Some(way_out) = &way_out {
            self.hosting.is_light_peer = true;
            self.hosting.host.take_if(|it| !way_out.contains(it.peer));
        }
        self.hosting.down_bits_s = around.down_bits_s;
        self.hosting.is_roomy = around.down_bits_s >= ROOMY_BITS_S;
        let excused_until = now + NOTICE.max(around.timing.round_trip() * 4);
        self.hosting.excused_until.extend(self.host().map(|host| (host, excused_until)));
        if !around.is_lean || around.is_open_to_all() {
            self.hosting.all_excused_until = excused_until;
        }
        let (Hosting { host, failed, is_light_peer, .. }, ours, fleet) =
            (&mut self.hosting, self.reached.0, self.fleet);
        let is_far = if host.is_some() {
            is_far_behind(ours, fleet)
        } else {
            around.is_behind && leads(fleet, ours, NEAR_ROUNDS)
        };
        // The thinnest links have no room for new rounds beside what they must fetch.
        let is_full = around.down_bits_s < ROOMY_BITS_S && (around.is_jumping || is_far);
        if !*is_light_peer || is_full {
            return *host = None;
        }
        let halves = 1 + usize::from(around.is_behind);
        let credit_bytes = (halves * around.down_bits_s as usize / 64).min(CREDIT_BYTES_MAX);
        let able = way_out.unwrap_or_else(|| around.possible_hosts());
        // If one after another fails, the fault may lie with this node's own link.
        let patience = around.timing.answer()
            * (if around.down_bits_s < ROOMY_BITS_S { 6 } else { 3 } + failed.len().min(5) as u32);
        let has_failed = |host: &mut Host| {
            // Rounds that the light peer has had to ask others for are no credit to its host.
            let reached = if ours < host.first {
                host.brought
            } else {
                ours.min(host.brought.max(host.first))
            };
            let slack = if around.period > around.timing.answer() { 0 } else { 1 };
            let gap = fleet.round.saturating_sub(reached.round);
            host.credit_bytes = credit_bytes;
            if !leads(fleet, reached, slack) || gap < host.gap {
                (host.level_at, host.gap) =
                    (now, if leads(fleet, reached, slack) { gap } else { Round::MAX });
            }
            let is_stalled = is_overdue && !around.is_behind;
            around.shunned.contains(host.peer)
                || is_stalled && !able.contains(host.peer)
                || now > host.level_at + patience
                || is_stalled && now > host.since.max(self.reached.1) + STALL_PATIENCE.max(patience)
        };
        failed.extend(host.take_if(has_failed).map(|it| it.peer));
        let carriers = around.mesh.carriers().intersection(&able);
        if let Some(stopgap) = host.as_ref().filter(|it| !carriers.contains(it.peer)) {
            if now > stopgap.since + CARRIER_AGAIN_AFTER {
                *failed = failed.difference(&carriers);
            }
            host.take_if(|_| !carriers.is_subset(failed));
        }
        if host.is_none() {
            if able.is_subset(failed) {
                *failed = MemberSet::new();
            }
            let untried = able.difference(failed);
            let near = untried.intersection(&carriers);
            let untried = if near.is_empty() { untried } else { near };
            let wide = untried.iter().filter(|&it| !around.is_thin(it)).choose(rng);
            *host = wide.or_else(|| untried.iter().choose(rng)).map(|peer| Host {
                peer,
                since: now,
                first: if around.is_behind && around.down_bits_s >= ROOMY_BITS_S {
                    Height { round: fleet.round.saturating_add(1), ..fleet }
                } else {
                    ours
                },
                brought: Height::default(),
                level_at: now,
                heard_at: now,
                gap: Round::MAX,
                credit_bytes,
                certified: Height::default(),
            });
        }
    }
}
