//! Events in, the final order out. It is a function of the events and certificates that it is
//! given, and knows nothing of time, routes or who this node is.
//!
//! A head that changes the roster closes its epoch's order, but rounds go on there until that is
//! certified: the verdict may rest on a branch that others can't take. Only then does a new view start.
//! Certificates also let old rounds be forgotten, and let a node that is far behind skip them.

pub mod checkpoints;
mod interim;
pub mod payload;
mod tally;
mod views;

use std::sync::Arc;

use tidewatch_fleet::{Crypto, Epoch, Genesis, Hash, Height, Roster, Round};
use tidewatch_ledger::{Chain, Checkpoint, Entry, Ledger, UnverifiedProposal};
use tidewatch_order::{Next, Order, SERVED_ROUNDS, Slot, View, Winner, floor_below};

pub(crate) use self::checkpoints::Certified;
use self::checkpoints::{Checkpoints, starts_block};
use self::payload::Payload;

pub(crate) struct Agreement {
    pub crypto: Crypto,
    /// Of the one epoch that takes events and is signed in. It is for the `rounds` to fill.
    pub view: View<Payload>,
    pub order: Order,
    /// Its roster is an epoch ahead of the view's, from a closing head until its certificate.
    pub ledger: Ledger,
    /// The ledger that a refounded fleet began with, until a later one is certified.
    pub inherited: Option<Arc<Ledger>>,
    pub checkpoints: Checkpoints,
    /// The view of the epoch before, for peers that have yet to see it end.
    closed: Option<View<Payload>>,
    oldest: Height,
    lacking: Option<(Round, Slot, Hash)>,
    certified: Option<Certified>,
    founders: Arc<Roster>,
    /// A closed epoch whose events are known to lead to its closing checkpoint.
    confirmed: Option<Epoch>,
}

pub(crate) struct Decided {
    pub winner: Winner<Payload>,
    pub entries: Vec<Entry>,
}

impl Decided {
    /// `None` for a proposal block.
    pub fn head(&self) -> Option<Height> {
        self.winner.is_head().then_some(self.winner.payload_block.height)
    }

    /// All that it carried, whether or not that left an entry.
    pub fn proposals(&self) -> impl Iterator<Item = &UnverifiedProposal> {
        self.winner.loads().flat_map(|load| &load.proposals)
    }
}

impl Agreement {
    pub fn found(crypto: Crypto, genesis: &Genesis) -> Agreement {
        let ledger = Ledger::found(genesis);
        let founders = ledger.roster().clone();
        let view = View::new(founders.clone(), 0);
        Agreement {
            crypto,
            oldest: view.at(0),
            view,
            order: Order::after(0),
            inherited: (!ledger.former_fleets().is_empty()).then(|| Arc::new(ledger.clone())),
            ledger,
            checkpoints: Checkpoints::default(),
            closed: None,
            lacking: None,
            certified: None,
            founders,
            confirmed: None,
        }
    }

    /// Of the epoch that is signed in.
    pub fn roster(&self) -> &Arc<Roster> {
        self.view.roster()
    }

    /// How far the order has come: round 0 of the ledger's epoch, if that has had no head yet. So nothing
    /// of an epoch that this node has seen close is ever ahead of it, whatever that epoch's keys certify.
    pub fn head(&self) -> Height {
        let round = if self.order.is_closed() { 0 } else { self.order.last_head() };
        Height { epoch: self.ledger.roster().epoch, round }
    }

    pub fn frontier(&self) -> Height {
        self.at(self.view.frontier())
    }

    pub fn at(&self, round: u64) -> Height {
        self.view.at(round)
    }

    pub fn certified(&self) -> Option<&Certified> {
        self.certified.as_ref()
    }

    pub fn certified_height(&self) -> Height {
        self.certified()
            .map(|certified| certified.certificate.checkpoint.height)
            .unwrap_or_default()
    }

    /// Oldest first.
    pub fn views(&self) -> impl Iterator<Item = &View<Payload>> {
        self.closed.iter().chain([&self.view])
    }

    pub fn view_of(&self, epoch: Epoch) -> Option<&View<Payload>> {
        self.views().find(|view| view.roster().epoch == epoch)
    }

    /// The last roster that this node could prove to a stranger.
    pub fn certified_roster(&self) -> &Arc<Roster> {
        self.certified().map_or(&self.founders, |certified| certified.ledger.roster())
    }

    /// The lowest round that can still be served to a peer.
    pub fn oldest(&self) -> Height {
        self.oldest
    }

    /// A payload block that is elected and not here. Nothing more is decided until it is fetched.
    pub fn lacking(&self) -> Option<(Round, Slot, Hash)> {
        self.lacking
    }

    /// In an epoch that `chain` has closed, the events may be signed by keys stolen since. So
    /// nothing is decided there until they lead all the way to the checkpoint that closed it.
    /// That does not apply up to `known`, a head that these same events have led to before.
    pub fn decide(&mut self, chain: &Chain, known: Height) -> Option<Decided> {
        let epoch = self.roster().epoch;
        let is_in_doubt = self.confirmed != Some(epoch) && self.head() >= known;
        if let Some(closing) = chain.closing(epoch).filter(|_| is_in_doubt) {
            self.confirmed = Some(self.leads_to(closing.certificate.checkpoint).then_some(epoch)?);
        }
        let previous = self.order.last_head();
        let course = (&mut self.order, &mut self.ledger);
        let decided = judge_next(&self.crypto, &self.view, course, &mut self.lacking)?;
        let Agreement { crypto, checkpoints, ledger, .. } = self;
        checkpoints.interim.note(&decided.entries, ledger);
        match decided.head() {
            Some(head) if self.order.is_closed() || starts_block(previous, head.round) => {
                checkpoints.open(crypto, head, ledger, self.view.roster().clone())
            }
            Some(head) if checkpoints.interim.is_due(head) => {
                checkpoints.open_interim(crypto, head, ledger)
            }
            _ => {}
        }
        Some(decided)
    }

    fn leads_to(&mut self, closing: Checkpoint) -> bool {
        if self.frontier() <= closing.height {
            return false;
        }
        let Agreement { crypto, view, lacking, .. } = self;
        let (mut order, mut ledger) = (self.order.clone(), self.ledger.clone());
        while order.open_round() <= closing.height.round
            && judge_next(crypto, view, (&mut order, &mut ledger), lacking).is_some()
        {}
        let head = view.at(order.last_head());
        head == closing.height && ledger.checkpoint(head) == closing
    }

    /// Takes a certified checkpoint as the new base, jumping to it if it is ahead.
    pub fn adopt(&mut self, certified: Certified) {
        let checkpoint = certified.certificate.checkpoint;
        let (height, is_ahead) = (checkpoint.height, checkpoint.height > self.head());
        if is_ahead {
            self.ledger = Ledger::clone(&certified.ledger);
            (self.order, self.lacking) = (Order::after(height.round), None);
            self.checkpoints.interim.start_from(height);
        }
        let roster = certified.ledger.roster().clone();
        if checkpoint.closes_epoch() {
            let closed = std::mem::replace(&mut self.view, View::new(roster, 0));
            (self.order, self.closed) = (Order::after(0), (!is_ahead).then_some(closed));
            if is_ahead {
                self.oldest = self.at(0);
            }
        } else {
            let floor = Height { round: floor_below(height.round), ..height };
            // A node that was only a little behind goes on with the rounds that it has.
            if self.frontier() < floor {
                (self.view, self.oldest) = (View::new(roster, floor.round), floor);
            }
            self.view.prune(floor.round);
            self.oldest = self.oldest.max(self.at(floor.round.saturating_sub(SERVED_ROUNDS)));
            self.closed = None;
        }
        self.checkpoints.forget_through(height);
        (self.certified, self.inherited) = (Some(certified), None);
    }
}

/// Hands the ledger the next winner, if there is one yet.
fn judge_next(
    crypto: &Crypto,
    view: &View<Payload>,
    (order, ledger): (&mut Order, &mut Ledger),
    lacking: &mut Option<(Round, Slot, Hash)>,
) -> Option<Decided> {
    let next = order.next(view, |it| tidewatch_ledger::deadlines(it.time, orderable(it, ledger)));
    *lacking = match next {
        Next::Lacks(round, slot, hash) => Some((round, slot, hash)),
        _ => None,
    };
    let Next::Winner(winner) = next else { return None };
    let time = tidewatch_ledger::judging_time(winner.time, winner.missed);
    let due = Vec::from_iter(orderable(&winner, ledger).cloned());
    let entries = ledger.apply(crypto, time, due);
    if ledger.roster().epoch != view.roster().epoch {
        order.close();
    }
    Some(Decided { winner, entries })
}

/// An epoch ends only at a head, so whatever could change the roster must wait for one. Several heads
/// may reach one list, and what is judged already is worth neither a check nor a recount.
fn orderable<'a>(
    winner: &'a Winner<Payload>,
    ledger: &Ledger,
) -> impl Iterator<Item = &'a UnverifiedProposal> {
    let proposals = winner.loads().flat_map(|load| &load.proposals);
    let unjudged = proposals.filter(|it| !ledger.has_judged(&it.claimed_origin()));
    unjudged.filter(|it| winner.is_head() || it.fits_a_proposal_block())
}
