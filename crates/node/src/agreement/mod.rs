//! Events in, the final order out. It is a function of the events and certificates that it is
//! given, and knows nothing of time, routes or who this node is.
//!
//! A head that changes the roster ends its epoch, and a new DAG starts. Certificates let old
//! rounds be forgotten, and let a node that is far behind skip them.

pub mod checkpoints;
pub mod payload;
mod tally;
mod views;

use std::sync::Arc;

use tidewatch_fleet::{Crypto, Epoch, Genesis, Hash, Height, MemberId, Roster, Round, Timestamp};
use tidewatch_ledger::{Chain, Checkpoint, Entry, Ledger, UnverifiedProposal};
use tidewatch_order::{Dag, Winner, Winners, floor_below};

pub(crate) use self::checkpoints::Certified;
use self::checkpoints::Checkpoints;
use self::payload::{Marker, Payload};
pub(crate) use self::views::Undecided;

pub(crate) struct Agreement {
    pub crypto: Crypto,
    /// For the `rounds` to fill. The node itself goes by the `views`.
    pub dag: Dag<Payload>,
    pub ledger: Ledger,
    /// The ledger that a refounded fleet began with, until a later one is certified.
    pub inherited: Option<Arc<Ledger>>,
    pub checkpoints: Checkpoints,
    winners: Winners,
    /// The winners that have been judged since the last head.
    past_head: usize,
    /// The DAGs of past epochs, oldest first, for peers that have yet to see them end.
    closed: Vec<Dag<Payload>>,
    certified: Option<Certified>,
    founders: Arc<Roster>,
    /// A closed epoch whose events are known to lead to its closing checkpoint.
    confirmed: Option<Epoch>,
}

pub(crate) struct Decided {
    winner: Winner<Payload>,
    pub entries: Vec<Entry>,
}

impl Decided {
    /// `None` for a bid.
    pub fn head(&self) -> Option<Height> {
        matches!(self.winner, Winner::Head(_)).then(|| self.winner.event().height)
    }

    /// A head's hash, which nobody had before it was made.
    pub fn beacon(&self) -> Option<Hash> {
        self.head().map(|_| self.winner.event().hash())
    }

    /// All that it carried, whether or not that left an entry.
    pub fn proposals(&self) -> impl Iterator<Item = &UnverifiedProposal> {
        self.winner.ordered().iter().flat_map(|event| payload::proposals(&event.payload))
    }

    pub fn markers(&self) -> impl Iterator<Item = Marker> {
        self.winner.ordered().iter().flat_map(|event| payload::markers(&event.payload))
    }

    /// The events of one member that it orders.
    pub fn events_of(&self, author: MemberId) -> impl Iterator<Item = Hash> {
        self.winner.ordered().iter().filter(move |it| it.author == author).map(|it| it.hash())
    }
}

impl Agreement {
    pub fn found(crypto: Crypto, genesis: &Genesis) -> Agreement {
        let ledger = Ledger::found(genesis);
        let founders = ledger.roster().clone();
        Agreement {
            crypto,
            dag: Dag::new(founders.clone(), 0),
            inherited: (!ledger.former_fleets().is_empty()).then(|| Arc::new(ledger.clone())),
            ledger,
            checkpoints: Checkpoints::default(),
            winners: Winners::after(0),
            past_head: 0,
            closed: Vec::new(),
            certified: None,
            founders,
            confirmed: None,
        }
    }

    pub fn roster(&self) -> &Arc<Roster> {
        self.dag.roster()
    }

    /// Round 0 if this epoch has had no head yet.
    pub fn head(&self) -> Height {
        self.at(self.winners.last_head())
    }

    pub fn frontier(&self) -> Height {
        self.at(self.dag.frontier())
    }

    pub fn at(&self, round: u64) -> Height {
        self.dag.at(round)
    }

    pub fn certified(&self) -> Option<&Certified> {
        self.certified.as_ref()
    }

    pub fn certified_height(&self) -> Height {
        self.certified()
            .map(|certified| certified.certificate.checkpoint.height)
            .unwrap_or_default()
    }

    /// The last roster that this node could prove to a stranger.
    pub fn certified_roster(&self) -> &Arc<Roster> {
        self.certified().map_or(&self.founders, |certified| certified.ledger.roster())
    }

    /// Oldest first.
    pub fn dags(&self) -> impl Iterator<Item = &Dag<Payload>> {
        self.closed.iter().chain([&self.dag])
    }

    /// The lowest round that can still be served to a peer.
    pub fn oldest(&self) -> Height {
        let first = self.closed.first().unwrap_or(&self.dag);
        first.at(first.oldest())
    }

    pub fn dag_of(&self, epoch: Epoch) -> Option<&Dag<Payload>> {
        self.dags().find(|dag| dag.roster().epoch == epoch)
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
        let previous = self.winners.last_head();
        let (winner, missed) = self.winners.next_by(&self.dag, payload::is_bid, deadlines)?;
        let entries = judge(&self.crypto, &mut self.ledger, &winner, missed);
        self.past_head += 1;
        if let Winner::Head(head) = &winner {
            self.past_head = 0;
            self.pass_head(previous, head.event.height);
        }
        Some(Decided { winner, entries })
    }

    fn leads_to(&self, closing: Checkpoint) -> bool {
        if self.frontier() <= closing.height {
            return false;
        }
        let (mut winners, mut ledger) = (Winners::after(self.head().round), self.ledger.clone());
        (0..self.past_head).for_each(|_| drop(winners.next(&self.dag, payload::is_bid)));
        while winners.last_head() < closing.height.round
            && ledger.roster().epoch == closing.height.epoch
            && let Some((winner, missed)) = winners.next_by(&self.dag, payload::is_bid, deadlines)
        {
            judge(&self.crypto, &mut ledger, &winner, missed);
        }
        ledger.checkpoint(self.at(winners.last_head())) == closing
    }

    fn pass_head(&mut self, previous: Round, height: Height) {
        let closes_epoch = self.ledger.roster().epoch != height.epoch;
        if closes_epoch || checkpoints::starts_block(previous, height.round) {
            self.checkpoints.open(&self.crypto, height, &self.ledger, self.dag.roster().clone());
        }
        if closes_epoch {
            let next = Dag::new(self.ledger.roster().clone(), 0);
            self.closed.push(std::mem::replace(&mut self.dag, next));
            self.winners = Winners::after(0);
        }
    }

    /// Takes a certified checkpoint as the new base, jumping to it if it is ahead.
    pub fn adopt(&mut self, certified: Certified) {
        let checkpoint = certified.certificate.checkpoint;
        let Height { epoch, round } = checkpoint.height;
        if checkpoint.height > self.head() {
            let head = if checkpoint.closes_epoch() { 0 } else { round };
            self.ledger = Ledger::clone(&certified.ledger);
            // A node that was only a little behind goes on with the rounds that it has.
            if checkpoint.closes_epoch()
                || self.at(self.dag.frontier()) < (Height { epoch, round: floor_below(head) })
            {
                self.dag = Dag::new(self.ledger.roster().clone(), floor_below(head));
            }
            (self.winners, self.past_head) = (Winners::after(head), 0);
            self.closed.clear();
        }
        self.closed.retain(|dag| dag.roster().epoch >= epoch);
        if epoch == self.roster().epoch {
            self.dag.prune(floor_below(round));
        }
        self.checkpoints.forget_through(checkpoint.height);
        (self.certified, self.inherited) = (Some(certified), None);
    }
}

fn deadlines(winner: &Winner<Payload>) -> Vec<Timestamp> {
    let proposals = winner.ordered().iter().flat_map(|event| payload::proposals(&event.payload));
    tidewatch_ledger::deadlines(winner.time(), proposals)
}

fn judge(
    crypto: &Crypto,
    ledger: &mut Ledger,
    winner: &Winner<Payload>,
    missed: Option<Timestamp>,
) -> Vec<Entry> {
    let proposals = winner.ordered().iter().flat_map(|event| payload::proposals(&event.payload));
    // An epoch ends only at a head, so whatever could change the roster must wait for one.
    let proposals = proposals.filter(|it| matches!(winner, Winner::Head(_)) || it.fits_a_bid());
    ledger.apply(crypto, tidewatch_ledger::judging_time(winner.time(), missed), proposals.cloned())
}
