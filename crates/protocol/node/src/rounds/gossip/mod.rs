//! Getting every event to every node in two hops, for about the square root of the fleet.
//!
//! Members sit in a grid. Each sends its round block to the relays of its row and its column. A
//! `relay` adds up the signatures of a whole line, and each node takes every line's aggregate from
//! one of its `feeds`. Lists and payload blocks take the same two paths, as `parcels`.
//!
//! What comes (`receiving`) waits in its round's `aggregates` and `solos` until the view will take
//! it (`admitting`). What both paths miss is worked out (`needs`) and asked for (`asking`, `serve`,
//! `answers`). A node that lags fetches whole rounds (`catch_up`), and one on a thin link is sent
//! them (`hosting`). One that the grid does not feed has `fallback_links`.
//!
//! Paths decide how soon an event reaches the view, and nothing else: it is the same signed event
//! whichever way it came.

mod admitting;
mod aggregates;
mod answers;
mod asking;
mod attestations;
mod catch_up;
pub(super) mod checking;
mod fallback_links;
mod feeds;
mod forgers;
mod hosting;
mod loners;
mod needs;
mod notes;
mod parcels;
mod receiving;
mod relay;
mod sending;
mod serve;
mod solos;
mod surroundings;
#[cfg(test)]
mod tests;
mod timing;
mod wariness;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub(super) use surroundings::{Standing, Surroundings};
use tidewatch_fleet::{
    Aggregate, CheckedAggregate, Epoch, Evidence, Height, MemberId, MemberSet, Round, SignedClaim,
};
use tidewatch_mesh::fetch::Peers;
use tidewatch_mesh::{Grid, ROUND_TRIP_GUESS};
use tidewatch_order::{Checked, List, PayloadBlock, RoundBlock, Signatures, View};
pub(super) use timing::Timing;

use self::aggregates::Aggregates;
use self::answers::Held;
use self::asking::Asking;
use self::attestations::Attestations;
use self::catch_up::CatchUp;
use self::fallback_links::FallbackLinks;
use self::feeds::Feeds;
use self::forgers::Forgers;
use self::hosting::Hosting;
use self::parcels::Passing;
use self::receiving::Delivery;
use self::relay::Relay;
pub(crate) use self::sending::DIRECT_MEMBERS_MAX;
use self::serve::Server;
use self::solos::Solos;
use self::wariness::Wariness;
use super::message::{Place, Want};
use crate::agreement::Agreement;
use crate::wire::{Message, Summary};
use crate::{Events, Payload};

/// Signatures are kept here for this many rounds in all, so that two late branches still meet.
pub(super) const ROUNDS_KEPT: usize = 256;
/// An election that is open this far below the frontier is in its third row.
const DRAGGING_ROUNDS: Round = 6;

pub(super) struct Gossip {
    /// Proposal blocks below this are not passed on.
    pub proposal_window_opens: Height,
    /// Elections are close, so a list is of use only if it names the latecomers too.
    pub is_contested: bool,
    /// This member is waiting for every voter, and for the first-ranked list.
    pub is_stuck: bool,

    me: MemberId,
    timing: Timing,
    rounds: BTreeMap<Height, Inbox>,
    /// By neighbour, with what they take to hold.
    deliveries: BTreeMap<MemberId, (usize, Vec<Delivery>)>,
    /// No less than `rounds` hold for each neighbour, unchecked or unfit.
    bytes_held: BTreeMap<MemberId, usize>,
    /// The lowest round in which something has changed since the view was last offered all.
    stirred: Option<Height>,
    floor: Height,
    /// How long the roster is in each epoch that can be served.
    members_in: BTreeMap<Epoch, usize>,

    /// For its row and its column.
    relays: [Relay; 2],
    /// For the `loners` in those.
    loners_relays: [Relay; 2],
    loners: MemberSet,
    feeds: Feeds,
    attestations: Attestations,
    forwarded: BTreeSet<(Height, Place)>,
    passing: Passing,
    /// Pushes, in order, each with whom it is for.
    outbox: Vec<(MemberSet, Message)>,
    /// Pushes that go a second time, each with when.
    repeats: Vec<(Duration, MemberSet, Message)>,

    asking: Asking,
    catch_up: CatchUp,
    hosting: Hosting,
    fallback_links: FallbackLinks,
    /// The last round in which a light peer has shown its round block to all its neighbours.
    shown: Height,
    server: Server,
    forgers: Forgers,
    wariness: Wariness,

    /// The forkers, unless there may be no quorum without them. Their events are had only if cited.
    shunned: MemberSet,
    /// The neighbours whose downlinks have no room for a copy that they may not need.
    narrow: MemberSet,

    /// The frontier, and when it was reached.
    reached: (Height, Duration),
    /// How long the round before it took, unless that was a stall.
    took: Duration,
    /// When this node's last round block left.
    signed_at: Duration,
    widened_at: Duration,
    /// Until then it asks for candidate blocks, which pushes have been failing to bring.
    seeks_until: Duration,
    is_behind: bool,
    /// As of the last tick.
    is_stalled: bool,
    /// Where most neighbours say they are.
    fleet: Height,
    /// The frontier at which feeds were last judged, and when they are next reviewed.
    judged: Height,
    review_at: Duration,
}

/// One round on its way into the view.
#[derive(Default)]
struct Inbox {
    aggregates: Aggregates,
    solos: Solos,
}

/// What has become known.
#[derive(Default)]
pub(crate) struct Admitted {
    /// They hold, whether or not the view has taken what they list.
    pub aggregates: Vec<Arc<CheckedAggregate>>,
    /// What those aggregates were added up from. A term need not hold by itself.
    pub terms: Vec<Aggregate>,
    /// As `aggregates`, for lists and payload blocks.
    pub headers: Vec<SignedClaim>,
    /// What the view has taken. A body is here when its first signer is.
    pub round_blocks: Vec<RoundBlock>,
    pub lists: Vec<Checked<List<Payload>>>,
    pub payload_blocks: Vec<Checked<PayloadBlock<Payload>>>,
    /// The single signatures that this node has added up for its lines.
    pub relayed: Vec<(MemberId, Aggregate)>,
    /// The rounds in which a member has been found to have two round blocks.
    pub forked: BTreeSet<Height>,
    /// It holds.
    pub evidence: Vec<Evidence>,
    /// Each with a neighbour that it came from.
    pub attestations: Vec<(MemberId, CheckedAggregate)>,
}

impl Gossip {
    pub fn new(me: MemberId) -> Gossip {
        Gossip {
            proposal_window_opens: Height::default(),
            is_stuck: false,
            me,
            timing: Timing::of(ROUND_TRIP_GUESS),
            rounds: BTreeMap::new(),
            deliveries: BTreeMap::new(),
            bytes_held: BTreeMap::new(),
            stirred: None,
            floor: Height::default(),
            members_in: BTreeMap::new(),
            relays: Default::default(),
            loners_relays: Default::default(),
            loners: MemberSet::new(),
            feeds: Feeds::default(),
            attestations: Attestations::default(),
            forwarded: BTreeSet::new(),
            passing: Passing::default(),
            outbox: Vec::new(),
            repeats: Vec::new(),
            asking: Asking::default(),
            catch_up: CatchUp::default(),
            hosting: Hosting::default(),
            fallback_links: FallbackLinks::default(),
            shown: Height::default(),
            server: Server::default(),
            forgers: Forgers::default(),
            wariness: Wariness::default(),
            shunned: MemberSet::new(),
            narrow: MemberSet::new(),
            reached: Default::default(),
            took: Duration::ZERO,
            signed_at: Duration::ZERO,
            widened_at: Duration::ZERO,
            seeks_until: Duration::ZERO,
            is_behind: false,
            is_stalled: false,
            fleet: Height::default(),
            is_contested: false,
            judged: Height::default(),
            review_at: Duration::ZERO,
        }
    }

    pub fn unlink(&mut self, peer: MemberId, peers: &mut Peers) {
        self.subscribe(peer, &Summary::default(), false);
        self.catch_up.unlink(peer, peers);
        self.hosting.unlink(peer);
        self.fallback_links.unlink(peer);
        self.server.unlink(peer);
    }

    pub fn is_wary(&self, now: Duration) -> bool {
        self.wariness.is_wary(now)
    }

    /// A light peer that asks for any line is asking for a host.
    pub fn subscribe(&mut self, peer: MemberId, theirs: &Summary, is_local: bool) {
        self.wariness.hear(peer, theirs.is_wary);
        match theirs.is_light_peer && theirs.lines != [false; 2] && !self.shunned.contains(peer) {
            true => self.hosting.light_peers.welcome(peer, theirs, is_local),
            false => self.hosting.light_peers.dismiss(peer),
        }
        for (relay, is_subscribed) in self.relays.iter_mut().zip(theirs.lines) {
            match is_subscribed && !theirs.is_light_peer {
                true => relay.subscribers.insert(peer),
                false => relay.subscribers.remove(peer),
            };
        }
    }

    pub fn receive_want(&mut self, now: Duration, peer: MemberId, want: Want) {
        if !self.shunned.contains(peer) {
            self.server.accept(now, peer, want);
        }
    }

    pub fn signatures(&self, height: Height) -> Option<&Signatures> {
        self.rounds.get(&height).map(|inbox| &inbox.aggregates.signatures)
    }

    /// To the end of that epoch.
    pub fn signatures_from(&self, first: Height) -> impl Iterator<Item = (Round, &Signatures)> {
        let rounds = self.rounds.range(first..Height { round: Round::MAX, ..first });
        rounds.map(|(height, inbox)| (height.round, &inbox.aggregates.signatures))
    }

    /// Those whose round blocks seem to be here. Nothing but timing may depend on it.
    pub fn claimed(&self, height: Height) -> MemberSet {
        self.rounds.get(&height).map(|inbox| inbox.aggregates.claimed.clone()).unwrap_or_default()
    }

    /// Whether a candidate block has come that is not yet fit, and ranks above all that are.
    pub fn is_payload_block_coming(&self, round: Round, view: &View<Payload>) -> bool {
        let Some(inbox) =
            self.rounds.get(&view.at(round)).filter(|it| !it.solos.waiting.is_empty())
        else {
            return false;
        };
        let is_held = |author| {
            view.payload_blocks(round).any(|it| Place::of(it.slot) == Place::CandidateBlock(author))
        };
        let passed_over = self.passed_over(view);
        let trusted = view.candidates(round).into_iter().filter(|&it| !passed_over.contains(it));
        let mut better = trusted.take_while(|&it| !is_held(it));
        better.any(|it| {
            inbox.solos.waiting.keys().any(|(place, _)| *place == Place::CandidateBlock(it))
        })
    }

    /// The bytes of rounds that each peer is expected to send.
    pub fn owed(&self) -> impl Iterator<Item = (MemberId, usize)> {
        self.catch_up.owed().chain(self.hosting.owed())
    }

    /// What the log must have of this news, lowest round first.
    pub fn records_of(&self, news: &Admitted, agreement: &Agreement) -> Vec<Events> {
        let mut rounds = BTreeMap::new();
        fn at(rounds: &mut BTreeMap<Height, Events>, height: Height) -> &mut Events {
            rounds.entry(height).or_insert_with(|| Events::at(height))
        }
        news.aggregates.iter().for_each(|aggregate| {
            at(&mut rounds, aggregate.height).aggregates.push(Aggregate::clone(aggregate))
        });
        news.round_blocks.iter().for_each(|round_block| {
            at(&mut rounds, round_block.height).round_blocks.push(round_block.clone())
        });
        for list in &news.lists {
            let spelt = held(list.height, &self.rounds, agreement).map(|held| held.spell(list));
            at(&mut rounds, list.height).lists.extend(spelt);
        }
        news.payload_blocks
            .iter()
            .for_each(|it| at(&mut rounds, it.height).payload_blocks.push(it.signed().clone()));
        rounds.into_values().flat_map(Events::split).collect()
    }

    /// All that a view holds from its floor up, as if it were news.
    pub fn all_of(&self, view: &View<Payload>) -> Admitted {
        let mut all = Admitted::default();
        for (round, signatures) in self.signatures_from(view.at(view.floor())) {
            all.aggregates.extend(signatures.aggregates().iter().cloned());
            all.round_blocks
                .extend(view.round_blocks(round).map(|(_, round_block, _)| round_block.clone()));
            all.lists.extend(view.lists(round).cloned());
            all.payload_blocks.extend(view.payload_blocks(round).cloned());
        }
        all
    }

    /// The aggregates that have been checked since the last call, round by round.
    pub fn take_unarchived(&mut self) -> Vec<Aggregate> {
        let new = self.rounds.values_mut().flat_map(|Inbox { aggregates, .. }| {
            let checked = aggregates.signatures.aggregates();
            &checked[std::mem::replace(&mut aggregates.archived, checked.len())..]
        });
        new.map(|aggregate| Aggregate::clone(aggregate)).collect()
    }

    /// After a jump to a checkpoint. What has come of the rounds above it is kept, or a slow link
    /// would have to bring that again while the fleet moved on to the next checkpoint.
    pub fn jumped(&mut self, view: &View<Payload>) {
        if view.authors(view.floor()).is_empty() {
            self.rounds
                .range_mut(view.at(view.floor())..)
                .for_each(|(_, it)| it.aggregates.offer_again());
        }
    }

    /// Drops what no peer can still need. `oldest` is the first round that can be served.
    pub fn prune(&mut self, oldest: Height) {
        self.rounds.range_mut(..oldest).for_each(|(_, inbox)| inbox.aggregates.forget_bodies());
        while self.rounds.len() > ROUNDS_KEPT
            && self.rounds.first_key_value().is_some_and(|(&height, _)| height < oldest)
        {
            self.rounds.pop_first();
        }
    }

    fn is_stuck(&self, Agreement { view, order, .. }: &Agreement) -> bool {
        self.is_stuck
            || !order.is_closed() && view.frontier() >= order.open_round() + DRAGGING_ROUNDS
    }

    /// This node's relays for the lines that `author` is in, with all their members.
    fn relays_for<'a>(
        &'a mut self,
        author: MemberId,
        grid: &'a Grid,
    ) -> impl Iterator<Item = (&'a mut Relay, &'a MemberSet)> {
        let lines = self.relays.iter_mut().zip(grid.lines_of(self.me).map(|it| grid.members(it)));
        lines.filter(move |(relay, line)| !relay.subscribers.is_empty() && line.contains(author))
    }
}

impl Inbox {
    fn is_settled(&self) -> bool {
        let Inbox { aggregates, solos } = self;
        aggregates.unread.is_empty()
            && aggregates.untaken.is_empty()
            && aggregates.unchecked_since().or(aggregates.aside_since()).is_none()
            && solos.waiting.is_empty()
    }

    /// For a round that no view will take more of.
    fn close(&mut self) {
        self.aggregates.close();
        self.solos.waiting.clear();
    }
}

fn held<'a>(
    height: Height,
    rounds: &'a BTreeMap<Height, Inbox>,
    agreement: &'a Agreement,
) -> Option<Held<'a>> {
    let (view, aggregates) = (agreement.view_of(height.epoch)?, &rounds.get(&height)?.aggregates);
    Some(Held { round: height.round, view, aggregates, crypto: &agreement.crypto })
}
