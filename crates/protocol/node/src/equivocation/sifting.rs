//! Bringing together two strays that were shown to different nodes, or long apart.
//!
//! Every stray is held against the archive. One that is news there is checked, kept there and
//! passed on, and so reaches each archive once. That knows no window of rounds, and gives a signer
//! no quota that it could spend on decoys.
//!
//! A liar can sign without end, so only the pace is bounded. Neighbours share it evenly, and one
//! that sends faster than its share loses the excess, as on a full link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Height, MemberId, MemberSet, Round, codec};
use tidewatch_mesh::{Class, PACKET_OVERHEAD_BYTES};

use crate::rounds::RUMOUR_FAN_OUT;
use crate::wire::{EvidenceItem, Message, Post};
use crate::{DATAGRAM_BYTES_MAX, Lane, TICK};

/// More than the quickest fleet makes while a node that has lost it still counts as current.
const EARLY_ROUNDS: Round = 1000;
/// Of one neighbour: a thousand short ones, or two of the longest.
const WAITING_BYTES_MAX: usize = 96 * 1024;
/// What is done for all neighbours together is paid for in time.
const PER_LOOK: Duration = TICK;
const PER_AGGREGATE: Duration = Duration::from_millis(240);
/// Of an aggregate, or for a header.
const PER_PART: Duration = Duration::from_millis(10);
/// Of the checks that one look can lead to.
const CHECKS_MAX: Duration = Duration::from_millis(500);

const UNTOLD_BYTES_MAX: usize = 1 << 20;
const UPLINK_ONE_IN: u64 = 50;
/// A node that is cut off learns so well within this.
const IN_DOUBT_FOR: Duration = Duration::from_secs(60);

/// The strays that have yet to be looked up. None has been checked.
#[derive(Default)]
pub(crate) struct Sieve {
    peers: BTreeMap<MemberId, Peer>,
    look_at: Duration,
}

#[derive(Default)]
struct Peer {
    /// Encoded, since a short aggregate can take much room once it is read.
    waiting: BTreeSet<(Height, Vec<u8>)>,
    bytes: usize,
    spent_until: Duration,
    awaits_archive: bool,
}

fn price_of_check(evidence_item: &EvidenceItem) -> Duration {
    match evidence_item {
        EvidenceItem::Aggregate(aggregate) => {
            PER_AGGREGATE + PER_PART * aggregate.parts.len() as u32
        }
        EvidenceItem::Header(_) => PER_PART,
    }
}

impl Peer {
    /// What lies between the two may be honest and merely early, so it waits until it is past.
    fn first_ripe(&self, archived: Height, fleet: Option<Height>) -> Option<Height> {
        let past = self.waiting.first().map(|it| it.0).filter(|&it| it < archived);
        past.or_else(|| {
            let far = Height { round: fleet?.round + EARLY_ROUNDS, ..fleet? };
            let first = self.waiting.range((far, Vec::new())..).next()?.0;
            (first.epoch == far.epoch).then_some(first)
        })
    }
}

impl Sieve {
    pub fn add(&mut self, from: MemberId, stray: (Height, Vec<u8>)) {
        let (peer, bytes) = (self.peers.entry(from).or_default(), stray.1.len());
        if peer.waiting.insert(stray) {
            peer.bytes += bytes;
        }
        while peer.bytes > WAITING_BYTES_MAX
            && let Some((_, highest)) = peer.waiting.pop_last()
        {
            peer.bytes -= highest.len();
        }
    }

    /// Some of one height, from the neighbour whose turn it is. `fleet` is the frontier, if this node is current.
    pub fn next(
        &mut self,
        now: Duration,
        archived: Height,
        fleet: Option<Height>,
    ) -> Option<(MemberId, Vec<EvidenceItem>)> {
        if now < self.look_at {
            return None;
        }
        let idle =
            self.peers.iter_mut().filter(|(_, it)| !it.awaits_archive && it.spent_until <= now);
        let ripe = idle.filter_map(|(&id, it)| Some((it.first_ripe(archived, fleet)?, id, it)));
        let (height, from, peer) = ripe.min_by_key(|(.., it)| it.spent_until)?;
        let (mut strays, mut price) = (Vec::new(), Duration::ZERO);
        while price < CHECKS_MAX
            && let Some(next) = peer.waiting.range((height, Vec::new())..).next().cloned()
            && next.0 == height
        {
            peer.waiting.remove(&next);
            peer.bytes -= next.1.len();
            strays.extend(codec::decode(&next.1).inspect(|it| price += price_of_check(it)));
        }
        (peer.awaits_archive, self.look_at) = (true, now + PER_LOOK);
        Some((from, strays))
    }

    /// The archive has answered, and these are to be checked.
    pub fn charge(&mut self, now: Duration, from: MemberId, news: &[EvidenceItem]) {
        let sharing = self.peers.values().filter(|it| it.awaits_archive || it.spent_until > now);
        let price = news.iter().map(price_of_check).sum::<Duration>() * sharing.count() as u32;
        let peer = self.peers.entry(from).or_default();
        (peer.awaits_archive, peer.spent_until) = (false, now + price);
    }

    /// What a node was pushed of the rounds that it then jumps over is news to nobody else.
    pub fn skip(&mut self, from: Height, to: Height) {
        for Peer { waiting, bytes, .. } in self.peers.values_mut() {
            waiting.retain(|it| !(from..to).contains(&it.0));
            *bytes = waiting.iter().map(|it| it.1.len()).sum();
        }
    }
}

/// Checked signatures that this node may be alone in holding.
#[derive(Default)]
pub(crate) struct Crier {
    untold: VecDeque<Vec<u8>>,
    bytes: usize,
    /// With when each was told.
    in_doubt: VecDeque<(Duration, Vec<u8>)>,
    tell_at: Duration,
}

impl Crier {
    pub fn add(&mut self, evidence_item: &EvidenceItem) {
        let encoded = codec::encode(evidence_item);
        // An archive with no room takes everything for news.
        if self.bytes < UNTOLD_BYTES_MAX && self.in_doubt.iter().all(|it| it.1 != encoded) {
            self.bytes += encoded.len();
            self.untold.push_back(encoded);
        }
    }

    /// The node is not current, so what it told lately may have reached only those who are cut off with it.
    pub fn doubt(&mut self) {
        for (_, told) in self.in_doubt.drain(..).rev() {
            self.bytes += told.len();
            self.untold.push_front(told);
        }
    }

    pub fn tell(
        &mut self,
        listeners: impl FnOnce() -> MemberSet,
        rng: &mut impl Rng,
        post: &mut Post,
    ) {
        let now = post.now.uptime;
        while self.in_doubt.pop_front_if(|it| now >= it.0 + IN_DOUBT_FOR).is_some() {}
        if self.untold.is_empty() || now < self.tell_at || !post.has_room(Class::History) {
            return;
        }
        let peers = listeners().iter().choose_multiple(rng, RUMOUR_FAN_OUT);
        let (mut evidence_items, mut bytes) = (Vec::new(), 0);
        while bytes < DATAGRAM_BYTES_MAX
            && let Some(next) = self.untold.pop_front_if(|_| !peers.is_empty())
        {
            bytes += next.len();
            evidence_items.extend(codec::decode::<EvidenceItem>(&next));
            self.in_doubt.push_back((now, next));
        }
        self.bytes -= bytes;
        let bits = 8 * (bytes + PACKET_OVERHEAD_BYTES) * peers.len();
        let share_bits_s = (post.budget.capacity().up_bits_s / UPLINK_ONE_IN).max(1);
        self.tell_at = now + Duration::from_secs_f64(bits as f64 / share_bits_s as f64);
        post.send_to_all(&peers, Lane::Bulk, &Message::EvidenceItems(evidence_items));
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::{Aggregate, BlsSignature, Hash, Now, Purpose};
    use tidewatch_mesh::Budget;

    use super::*;
    use crate::Effect;

    const SECONDS: u32 = 200;

    fn stray(round: Round) -> EvidenceItem {
        let (height, signature) = (Height { epoch: 0, round }, BlsSignature([0; 48]));
        let parts = vec![(Hash::ZERO, MemberSet::from_iter([MemberId(0)]))];
        Aggregate { purpose: Purpose::Event, height, parts, signature }.into()
    }

    #[test]
    fn neighbours_that_flood_share_four_checks_a_second_evenly() {
        let (mut sieve, mut checks) = (Sieve::default(), [0; 16]);
        for tick in 0..SECONDS * 25 {
            let (now, stray) = (TICK * tick, stray(tick.into()));
            (0..16).for_each(|id| sieve.add(MemberId(id), (stray.height(), codec::encode(&stray))));
            if let Some((peer, news)) = sieve.next(now, Height { epoch: 1, round: 0 }, None) {
                checks[peer.index()] += news.len();
                sieve.charge(now, peer, &news);
            }
        }
        assert!(checks.iter().all(|it| (45..=55).contains(it)), "{checks:?}");
        assert!(sieve.peers.values().all(|it| it.bytes <= WAITING_BYTES_MAX));
    }

    #[test]
    fn what_is_passed_on_takes_a_fiftieth_of_the_uplink() {
        let (mut crier, rng) = (Crier::default(), &mut ChaCha8Rng::seed_from_u64(0));
        let (budget, out) = (&mut Budget::default(), &mut Vec::new());
        for tick in 0..SECONDS * 25 {
            let now = Now { uptime: TICK * tick, ..Now::default() };
            crier.add(&stray(tick.into()));
            let post = &mut Post { now, budget, informed: MemberSet::new(), out };
            crier.tell(|| (0..40).map(MemberId).collect(), rng, post);
        }
        let bytes =
            out.iter().map(|it| if let Effect::Send { bytes, .. } = it { bytes.len() } else { 0 });
        let one_in =
            budget.capacity().up_bits_s * u64::from(SECONDS) / (8 * bytes.sum::<usize>() as u64);
        assert!((50..65).contains(&one_in), "one in {one_in}");
    }
}
