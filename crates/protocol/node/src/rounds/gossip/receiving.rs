//! What neighbours send, as far as the round that it is for. Nothing here checks an aggregate.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Aggregate, Hash, Height, MemberId, MemberSet, Purpose, Round, codec};
use tidewatch_mesh::Grid;
use tidewatch_order::{BRANCHES_MAX, Parents, RoundBlock, Signed, View};

use super::aggregates::{self, Source, Way};
use super::needs::SEEKS_FOR;
use super::sending::DIRECT_MEMBERS_MAX;
use super::{Admitted, Gossip, ROUNDS_KEPT, solos};
use crate::agreement::Agreement;
use crate::pool::{Hop, Pool};
use crate::rounds::message::{Parcel, Place, RoundBlocks, Solo, Spelling, Unread};
use crate::rounds::progress::STALL;
use crate::{Events, Payload};

/// How far above its frontier a node keeps what comes,
pub(super) const WINDOW_ROUNDS: Round = 16;
/// and how far if it is catching up, so that it need not fetch what its feeds push meanwhile.
pub(super) const BEHIND_WINDOW_ROUNDS: Round = 80;
/// The fleet may be this far into an epoch before a node that is level sees the last one end.
pub(super) const NEXT_EPOCH_ROUNDS: Round = 4;
/// How far above its frontier a node relays. Any further behind the fleet, it is nobody's relay.
pub(crate) const EARLY_ROUNDS: Round = 4;
/// Held for one neighbour, unchecked or unfit: a few of the largest answers.
pub(super) const BYTES_PER_PEER_MAX: usize = 2 << 20;
/// From one neighbour, between two ticks or until the next epoch begins: some rounds' worth.
const PARCELS_PER_PEER_MAX: usize = 64;
/// In one answer, since each may take a check of its own.
pub(super) const AGGREGATES_MAX: usize = 16;

impl Gossip {
    pub fn is_in_reach(&self, height: Height, view: &View<Payload>) -> bool {
        let window = if self.is_behind { BEHIND_WINDOW_ROUNDS } else { WINDOW_ROUNDS };
        // However far behind it is, it will need what the fleet is signing now.
        let is_live = height.epoch == self.fleet.epoch
            && height.round.abs_diff(self.fleet.round) < WINDOW_ROUNDS;
        (view.at(view.floor())..view.at(view.frontier() + window)).contains(&height)
            || start_of_next_epoch(view).contains(&height)
            || self.is_behind && is_live && self.rounds.len() < 2 * ROUNDS_KEPT
            || self.rounds.contains_key(&height)
    }

    pub(super) fn is_early(height: Height, view: &View<Payload>) -> bool {
        height > view.at(view.frontier() + EARLY_ROUNDS)
            && !start_of_next_epoch(view).contains(&height)
    }

    /// Takes a member's own round block, a feed's aggregate or a partner's total.
    pub fn receive_round_blocks(
        &mut self,
        (now, peer): (Duration, MemberId),
        round_blocks: RoundBlocks,
        view: &View<Payload>,
        grid: &Grid,
    ) {
        let way = match round_blocks.is_on_trust {
            _ if round_blocks.is_only_by(peer) => Way::Own,
            true if self.wariness.takes_on_trust(now) => Way::OnTrust,
            true => return,
            false => Way::Vouched,
        };
        if way == Way::OnTrust && self.asking.awaits(peer, round_blocks.height) {
            self.asking.wants_work();
        }
        if way != Way::OnTrust {
            self.hosting.note_total(now, peer, round_blocks.height);
        }
        if self.is_by_the_grid(now, Source { peer, way }) {
            self.fallback_links.note_push(&round_blocks.signers());
        }
        if way != Way::Own && round_blocks.height >= view.at(view.frontier().saturating_sub(1)) {
            self.feeds.credit(peer, (round_blocks.height, &round_blocks.signers()), grid);
        }
        if !self.shunned.contains(peer) {
            self.read((now, Source { peer, way }), round_blocks, view, grid);
        }
    }

    /// Anyone who is short swaps totals, and anyone pushes to a light peer in a stall. Neither is a
    /// way to be fed.
    fn is_by_the_grid(&self, now: Duration, Source { peer, way }: Source) -> bool {
        match way {
            _ if self.host() == Some(peer) => self.fallback_links.is_fed(now, peer),
            Way::Own => !self.is_light_peer() || now < self.reached.1 + STALL,
            _ => self.feeds.relays().any(|(_, relay)| relay == peer),
        }
    }

    /// One that can't be read yet waits in its round.
    pub(super) fn read(
        &mut self,
        (at, source): (Duration, Source),
        round_blocks: RoundBlocks,
        view: &View<Payload>,
        grid: &Grid,
    ) {
        let height = round_blocks.height;
        let lacks = match round_blocks.read(|place| self.hash_of(place, height)) {
            // Its signature may yet show a fork, and its body can be asked for if that is needed.
            Ok((aggregate, bodies))
                if source.way == Way::Own
                    && height <= view.at(view.frontier() + 1)
                    && aggregates::is_fanciful(&bodies[0].1, |place, hash| {
                        self.hash_of(place, height) == Some(hash)
                    }) =>
            {
                return self.hold_aggregate((at, source), aggregate, Arc::default(), view);
            }
            Ok((aggregate, bodies)) => {
                let is_gathered = source.way == Way::Own
                    && !Gossip::is_early(height, view)
                    && self.may_take(at, source, &aggregate)
                    && self.gather(at, source.peer, (&aggregate, &bodies[0].1), grid);
                // A lister that named what its own line's aggregate lacks would have the whole
                // fleet fetch it.
                if !is_gathered || view.roster().members.len() <= DIRECT_MEMBERS_MAX {
                    self.hold_aggregate((at, source), aggregate, bodies.into(), view);
                }
                return;
            }
            Err(Unread::Lacks(places)) => places,
            Err(Unread::Differs) => Vec::new(),
            Err(Unread::Malformed) => return,
        };
        if height >= view.at(view.floor()) {
            self.make_room(source.peer, round_blocks.memory_bytes());
            let unread = aggregates::Unread { source, at, round_blocks, lacks };
            self.rounds.entry(height).or_default().aggregates.unread.push(unread);
        }
    }

    /// What a round block at `citing` most likely means by a place.
    pub(super) fn hash_of(&self, place: Place, citing: Height) -> Option<Hash> {
        let below = self.rounds.get(&place.below(citing)?);
        let first = below.and_then(|inbox| inbox.solos.firsts.get(&place).copied());
        first.or_else(|| self.rounds.get(&citing)?.aggregates.cited_in(place))
    }

    /// Takes an aggregate without its bodies, which can show a fork and nothing else.
    pub fn receive_aggregate(
        &mut self,
        now: Duration,
        peer: MemberId,
        aggregate: Aggregate,
        view: &View<Payload>,
    ) {
        if aggregate.purpose == Purpose::Event && self.is_in_reach(aggregate.height, view) {
            self.hold_aggregate(
                (now, Source { peer, way: Way::Vouched }),
                aggregate,
                Arc::default(),
                view,
            );
        }
    }

    /// The same for one that its sender does not answer for.
    pub fn receive_term(
        &mut self,
        now: Duration,
        peer: MemberId,
        aggregate: Aggregate,
        view: &View<Payload>,
    ) {
        if aggregate.purpose == Purpose::Event && self.is_in_reach(aggregate.height, view) {
            self.hold_aggregate(
                (now, Source { peer, way: Way::Attached }),
                aggregate,
                Arc::default(),
                view,
            );
        }
    }

    pub(super) fn hold_aggregate(
        &mut self,
        (now, source): (Duration, Source),
        aggregate: Aggregate,
        bodies: Arc<[(Hash, RoundBlock)]>,
        view: &View<Payload>,
    ) {
        if self.may_take(now, source, &aggregate) {
            self.make_room(source.peer, aggregates::memory_bytes(&aggregate, &bodies));
            let (height, aggregates) = (
                aggregate.height,
                &mut self.rounds.entry(aggregate.height).or_default().aggregates,
            );
            let has_new_body = aggregates.add_bodies(source.peer, &bodies);
            aggregates.receive((now, source), aggregate, bodies, view);
            if has_new_body {
                self.stir(height);
            }
        }
    }

    /// A later roster would pass an aggregate that lists a stranger, which those still in its epoch
    /// must refuse.
    fn may_take(&self, now: Duration, source: Source, aggregate: &Aggregate) -> bool {
        let members = self.members_in.get(&aggregate.height.epoch).copied().unwrap_or(usize::MAX);
        !self.forgers.refuses(now, source.peer, source.way == Way::Own)
            && aggregate.parts.iter().all(|(_, signers)| signers.span() <= members)
    }

    pub fn receive_answer(
        &mut self,
        (now, peer): (Duration, MemberId),
        answer: Events,
        view: &View<Payload>,
    ) {
        if self.is_in_reach(answer.height, view) && self.asking.answered(peer, answer.height) {
            self.asking.wants_work();
            self.hold_events((now, peer), (answer, true), view);
        }
    }

    pub fn receive_round(
        &mut self,
        (now, peer): (Duration, MemberId),
        round: Events,
        view: &View<Payload>,
    ) {
        let bytes = codec::encoded_len(&round);
        let was_asked = self.catch_up.answered(peer, round.height, bytes)
            || self.asking.answered(peer, round.height);
        if was_asked && self.is_in_reach(round.height, view) {
            self.hold_events((now, peer), (round, true), view);
        }
    }

    /// They are as welcome as pushes, and no more, since anyone may ask for a fallback link.
    pub fn receive_passed(
        &mut self,
        (now, peer): (Duration, MemberId),
        events: Events,
        view: &View<Payload>,
    ) {
        if self.is_in_reach(events.height, view)
            && !self.shunned.contains(peer)
            && self.fallback_links.note_passed(peer, &events)
        {
            self.hold_events((now, peer), (events, false), view);
        }
    }

    pub(super) fn hold_events(
        &mut self,
        (now, peer): (Duration, MemberId),
        (events, was_asked): (Events, bool),
        view: &View<Payload>,
    ) {
        let Events { aggregates, round_blocks, lists, payload_blocks, .. } = events;
        let bodies = Arc::<[_]>::from_iter(
            round_blocks.into_iter().map(|round_block| (round_block.hash(), round_block)),
        );
        let is_stalled = was_asked && now > self.reached.1 + self.timing.answer() * 2;
        for aggregate in aggregates.into_iter().take(AGGREGATES_MAX) {
            // A stall may be for want of a forger's round block, which is pushed only once. So its
            // answer is then heard, and held against it, as that round block would be.
            let is_for_its_vote = is_stalled
                && self.forgers.refuses(now, peer, false)
                && aggregate.signers().contains(peer);
            let way = match () {
                () if is_for_its_vote => Way::Own,
                () if is_stalled && aggregate.height == view.at(view.frontier()) => Way::Sought,
                () => Way::Vouched,
            };
            self.hold_aggregate((now, Source { peer, way }), aggregate, bodies.clone(), view);
        }
        let lists = lists.into_iter().map(|(list, spelt)| (Solo::List(list), spelt));
        for (event, spelt) in
            lists.chain(payload_blocks.into_iter().map(|it| (Solo::PayloadBlock(it), None)))
        {
            self.queue(
                peer,
                Delivery { parcel: Parcel::whole(event), spelt, was_asked, carried: None },
            );
        }
    }

    pub fn receive_parcel(&mut self, peer: MemberId, parcel: Parcel, carried: Option<Hop>) {
        self.queue(peer, Delivery { parcel, spelt: None, was_asked: false, carried });
    }

    fn queue(&mut self, peer: MemberId, delivery: Delivery) {
        let (bytes, queue) = self.deliveries.entry(peer).or_default();
        let more = solos::memory_bytes(&delivery.parcel, delivery.spelt.as_ref())
            + delivery.parcel.total.as_ref().map_or(0, RoundBlocks::memory_bytes);
        if queue.len() < PARCELS_PER_PEER_MAX && *bytes + more <= BYTES_PER_PEER_MAX {
            *bytes += more;
            queue.push(delivery);
        }
    }

    /// Checks the header of each list and payload block that has come, unless its epoch is yet to
    /// begin.
    pub(super) fn open_parcels(
        &mut self,
        now: Duration,
        agreement: &mut Agreement,
        around: (&Pool, &Grid),
        news: &mut Admitted,
    ) {
        for (peer, (_, queue)) in std::mem::take(&mut self.deliveries) {
            for delivery in queue {
                match delivery.parcel.event.height().epoch > agreement.view.roster().epoch {
                    true => self.queue(peer, delivery),
                    false => self.open((now, peer), delivery, agreement, around, news),
                }
            }
        }
    }

    fn open(
        &mut self,
        (now, peer): (Duration, MemberId),
        Delivery { mut parcel, spelt, was_asked, carried }: Delivery,
        Agreement { crypto, view, .. }: &mut Agreement,
        (pool, grid): (&Pool, &Grid),
        news: &mut Admitted,
    ) {
        // An older program could not decode this event, so no node may build on it.
        if !parcel.event.load().proposals.iter().all(|it| it.is_known_to(view.roster())) {
            return;
        }
        let (height, place, header) =
            (parcel.event.height(), parcel.event.place(), parcel.header());
        let (hash, is_own) = (header.claim.content, peer == place.author());
        let is_current = height >= view.at(view.floor());
        let is_held = is_current && place.is_in(view, height.round, hash);
        let solos = self.rounds.get(&height).map(|inbox| &inbox.solos);
        let is_known = is_held || solos.is_some_and(|it| it.waiting.contains_key(&(place, hash)));
        let first = solos.and_then(|it| it.firsts.get(&place)).copied();
        let way = if is_own && !was_asked { Way::Own } else { Way::Vouched };
        let signed = Signed { event: header.claim, signature: header.signature };
        // A hash does not cover the signature, and this copy may be kept or passed on for the known one.
        let known_signature = || {
            let waiting = || Some(solos?.waiting.get(&(place, hash))?.parcel.event.signature());
            place.signature_in(view, height.round, hash).or_else(waiting)
        };
        if is_known && known_signature() != Some(header.signature) {
            if self.forgers.refuses(now, peer, way == Way::Own) {
                return;
            }
            if signed.check(crypto, view.roster()).is_none() {
                return self.catch_forger(now, Source { peer, way });
            }
        } else if !is_known {
            let is_surplus =
                first.is_some_and(|it| it != hash) && view.forkers().contains(place.author());
            let is_crowded = solos.is_some_and(|it| it.variants_waiting(place) >= BRANCHES_MAX);
            if self.forgers.refuses(now, peer, way == Way::Own)
                || !was_asked && (is_surplus || is_crowded)
            {
                return;
            }
            let Some(checked) = signed.check(crypto, view.roster()) else {
                return self.catch_forger(now, Source { peer, way });
            };
            view.take_header(&checked);
            if was_asked && matches!(place, Place::CandidateBlock(_)) && now < self.seeks_until {
                self.seeks_until = now + SEEKS_FOR;
            }
            news.headers.extend((first != Some(hash)).then_some(header));
            self.rounds.entry(height).or_default().solos.firsts.entry(place).or_insert(hash);
            self.stir(height);
        }
        if !is_current
            || !(is_known
                || was_asked
                || self.host() == Some(peer)
                || self.is_welcome(now, (height, place), view))
        {
            return;
        }
        match carried {
            _ if was_asked => {}
            Some(hop) if first.is_none() => self.carry_parcel((peer, hop), &parcel, view, grid),
            None if is_own || !is_known => self.forward(&parcel, view, grid),
            _ => self.passing.note_copy((height, place), peer),
        }
        let (parents, totals) = parcel.spelling.take().map(|it| (it.parents, it.totals)).unzip();
        let totals = parcel
            .total
            .take()
            .into_iter()
            .chain(totals.unwrap_or_default())
            .take(Spelling::TOTALS_MAX);
        for total in totals.filter(|it| it.height == height && !is_held) {
            self.read((now, Source { peer, way: Way::Attached }), total, view, grid);
        }
        if !is_held {
            solos::fill_in(&mut parcel, pool);
            let is_true = |it: &Parents| matches!(&parcel.event, Solo::List(list) if it.digest() == list.event.digest);
            let spelt = spelt.or(parents).filter(is_true);
            self.make_room(peer, solos::memory_bytes(&parcel, spelt.as_ref()));
            let waiting =
                self.rounds.entry(height).or_default().solos.hold(now, peer, hash, parcel);
            waiting.spelt = spelt.or(waiting.spelt.take());
            waiting.is_to_pass_on |= !is_known && !was_asked && !is_own;
            self.stir(height);
        }
    }

    /// A neighbour that has had too much held for it loses all of that. What is needed is asked for again.
    fn make_room(&mut self, peer: MemberId, bytes: usize) {
        let held = self.bytes_held.entry(peer).or_default();
        if *held + bytes > BYTES_PER_PEER_MAX {
            *held = self
                .rounds
                .values()
                .map(|it| it.aggregates.bytes_from(peer) + it.solos.bytes_from(peer))
                .sum();
            if *held + bytes > BYTES_PER_PEER_MAX * 3 / 4 {
                for inbox in self.rounds.values_mut() {
                    inbox.aggregates.discard(|source| source.peer == peer);
                    inbox.solos.discard(peer);
                }
                *held = 0;
            }
        }
        *held += bytes;
    }

    pub(super) fn catch_forger(&mut self, now: Duration, Source { peer, way }: Source) {
        if way != Way::Attached {
            self.wariness.arouse(now);
        }
        if matches!(way, Way::Own | Way::Vouched | Way::Sought) {
            self.forgers.catch(now, peer, way == Way::Own);
            let is_relayed = |it: Source| it.peer == peer && it.way != Way::Own;
            self.rounds.values_mut().for_each(|inbox| inbox.aggregates.discard(is_relayed));
        }
    }

    pub fn pardon(&mut self, member: MemberId) {
        self.forgers.pardon(member);
    }

    /// Those that are to be no feed, and are asked only for what nobody else gives.
    pub fn unreliable(&self) -> MemberSet {
        self.shunned.union(&self.forgers.members())
    }
}

/// A list or payload block whose header is yet to be checked.
pub(super) struct Delivery {
    parcel: Parcel,
    spelt: Option<Parents>,
    was_asked: bool,
    /// It is a light peer's, on its way to this hop.
    carried: Option<Hop>,
}

fn start_of_next_epoch(view: &View<Payload>) -> Range<Height> {
    let first = Height { epoch: view.roster().epoch + 1, round: 0 };
    first..Height { round: NEXT_EPOCH_ROUNDS, ..first }
}
