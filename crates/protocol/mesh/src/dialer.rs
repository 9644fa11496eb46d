//! Whom to dial. There are three reasons.
//!
//! - *Filling*: we are short of neighbours, or of ones that we chose ourselves. Liars can dial us
//!   as often as they like, but our own draws by weight land on them less than a third of the time.
//! - *Probing*: two islands that each have enough neighbours would otherwise never meet. Each node
//!   draws from the whole roster and dials only if it has no route, so a dark member is dialed
//!   about once an interval by the fleet as a whole, and not by everyone at once when it returns.
//! - *Joining*: we have a route to a partner and no link, or a line needs a relay that is no partner.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{MemberId, MemberSet, Roster};

/// A dial this old has probably failed, so another may start beside it.
const DIAL_HOPE: Duration = Duration::from_secs(2);
const BACK_OFF_FIRST: Duration = Duration::from_millis(250);
const BACK_OFF_DOUBLINGS_MAX: u32 = 4;
/// Two machines with one key take each other's links as fast as they can dial, and neither is then told anything.
/// So after this many brief links in a row, a node pauses for half as long as a brief one may last.
const BRIEF_LINKS: u32 = 4;
const BRIEF: Duration = Duration::from_secs(3);
const PROBE_EVERY: Duration = Duration::from_secs(2);
const PROBE_WITHOUT_QUORUM_EVERY: Duration = Duration::from_secs(1);
/// A third of the fleet may return at once, and its handshakes should not fill the link.
const JOINS_AT_ONCE: usize = 4;

/// What the dialer needs to know of the mesh.
pub(crate) struct Outlook<'a> {
    pub roster: &'a Roster,
    /// The active members, other than us, that have an address.
    pub dialable: &'a MemberSet,
    pub linked: &'a MemberSet,
    pub reached: &'a MemberSet,
    /// Relays that stand in for partners.
    pub stand_ins: &'a MemberSet,
    /// The partners that are ours to call.
    pub partners: &'a MemberSet,
    /// Those that would only shed a link drawn for filling, after paying for its handshake.
    pub spared: &'a MemberSet,
    pub has_quorum: bool,
    pub doubts_routes: bool,
    /// How many dials to have under way for the sake of filling.
    pub wanted: usize,
    /// At the cap, only partners are joined.
    pub is_full: bool,
    pub dials_max: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Dialer {
    dials: MemberSet,
    /// When each recent dial for filling began. Probes mostly fail, so they don't count.
    fills: BTreeMap<MemberId, Duration>,
    /// Failures in a row, and when to try again.
    back_off: BTreeMap<MemberId, (u32, Duration)>,
    /// Brief links in a row, and when the last was lost.
    brief: BTreeMap<MemberId, (u32, Duration)>,
    probe_at: Duration,
    probes: usize,
}

impl Dialer {
    pub fn connected(&mut self, peer: MemberId) {
        self.dials.remove(peer);
    }

    pub fn failed(&mut self, now: Duration, peer: MemberId, rng: &mut ChaCha8Rng) {
        self.dials.remove(peer);
        let (failures, retry_at) = self.back_off.entry(peer).or_default();
        let wait = BACK_OFF_FIRST * (1 << *failures);
        *retry_at = now + wait.mul_f64(rng.random_range(0.5..1.0));
        *failures = (*failures + 1).min(BACK_OFF_DOUBLINGS_MAX);
    }

    pub fn lost(&mut self, now: Duration, peer: MemberId, connected_at: Duration) {
        let earlier = self.brief.remove(&peer).map_or(0, |it| it.0.min(BRIEF_LINKS));
        self.brief.extend((now < connected_at + BRIEF).then_some((peer, (earlier + 1, now))));
    }

    /// Whatever made dials to these members fail has probably passed.
    pub fn reset_back_off(&mut self, members: &MemberSet) {
        self.back_off.retain(|&peer, _| !members.contains(peer));
    }

    /// The members to dial now.
    pub fn plan(
        &mut self,
        now: Duration,
        outlook: &Outlook,
        rng: &mut ChaCha8Rng,
    ) -> Vec<MemberId> {
        self.fills.retain(|peer, began| self.dials.contains(*peer) && now < *began + DIAL_HOPE);
        let filling = outlook.wanted.saturating_sub(self.fills.len());
        let partners = outlook.partners.intersection(outlook.reached);
        let needed = if outlook.is_full { partners } else { partners.union(outlook.stand_ins) };
        let unlinked = needed.difference(outlook.linked);
        let probing = now >= self.probe_at;
        let allowed = outlook.dials_max.saturating_sub(self.dials.len());
        if allowed == 0 || filling == 0 && unlinked.is_empty() && !probing {
            return Vec::new();
        }
        let mut free = outlook.dialable.difference(outlook.linked);
        let waiting = self.back_off.iter().filter(|(_, (_, retry_at))| now < *retry_at);
        let is_paused = |&(links, at): &_| links >= BRIEF_LINKS && now < at + BRIEF / 2;
        let waiting = waiting.chain(self.brief.iter().filter(|it| is_paused(it.1)));
        for peer in self.dials.iter().chain(waiting.map(|(&peer, _)| peer)) {
            free.remove(peer);
        }

        let mut chosen = Vec::new();
        let joins = free.intersection(&unlinked);
        chosen.extend(joins.iter().choose_multiple(rng, JOINS_AT_ONCE));
        chosen.iter().for_each(|&peer| _ = free.remove(peer));
        if probing {
            let every = if outlook.has_quorum { PROBE_EVERY } else { PROBE_WITHOUT_QUORUM_EVERY };
            self.probe_at = now + every.mul_f64(rng.random_range(0.5..1.5));
            // The only way to a quorum may be a member with no weight.
            let weightless = outlook.dialable.difference(&outlook.roster.voters());
            let is_theirs = !outlook.has_quorum && !weightless.is_empty() && rng.random();
            let drawn =
                draw(outlook.roster, if is_theirs { &weightless } else { outlook.dialable }, rng);
            let is_unreached = |member| outlook.doubts_routes || !outlook.reached.contains(member);
            chosen.extend(drawn.filter(|&it| is_unreached(it) && free.remove(it)));
            // It may also be the only way from others to us, and unable to call. No draw by weight finds it.
            self.probes += 1;
            let turn = self.probes.checked_rem(outlook.dialable.len());
            let in_turn = turn.and_then(|it| weightless.iter().nth(it));
            let is_missed = |member| outlook.has_quorum && !outlook.reached.contains(member);
            chosen.extend(in_turn.filter(|&it| is_missed(it) && free.remove(it)));
        }
        let mut free = free.difference(outlook.spared);
        for turn in 0..filling.min(allowed) {
            // Routes say who is alive, but they come from neighbours, who may be steering us.
            let likely = free.intersection(outlook.reached);
            let blind = likely.is_empty() || turn == 0 && rng.random_ratio(1, 4);
            // Partners come first, so that a fleet that starts from cold has few links to shed.
            let hopeful = if outlook.has_quorum { &likely } else { &free };
            let partner = outlook.partners.intersection(hopeful).iter().choose(rng);
            let drawn = || draw(outlook.roster, if blind { &free } else { &likely }, rng);
            let Some(peer) = partner.or_else(drawn) else { break };
            free.remove(peer);
            self.fills.insert(peer, now);
            chosen.push(peer);
        }
        chosen.truncate(allowed);
        chosen.iter().for_each(|&peer| _ = self.dials.insert(peer));
        chosen
    }
}

/// By weight. Members with none are drawn only when nobody else is left: they find their own links.
fn draw(roster: &Roster, among: &MemberSet, rng: &mut ChaCha8Rng) -> Option<MemberId> {
    let among: Vec<MemberId> = among.iter().collect();
    among.choose_weighted(rng, |&id| roster.weight(id)).ok().or_else(|| among.choose(rng)).copied()
}
