//! What the node may ask about the rounds that are held, without knowing what shape they have.

use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Round, Timestamp, Weight};
use tidewatch_order::{Dag, Event, floor_below};

use super::Agreement;
use super::payload::{self, Marker, Payload};

/// A winner takes a quorum two rounds up. So with none in this round above a head, none has won since.
const UNDECIDED_ROUNDS: Round = 3;

/// The last round that has had its time to fill.
pub(crate) struct WholeRound<'a> {
    pub signers: &'a MemberSet,
    pub weight: Weight,
    pub bodies: usize,
}

/// The rounds above the last head.
pub(crate) struct Undecided<'a> {
    pub dag: &'a Dag<Payload>,
    pub head: Round,
}

impl Agreement {
    /// The events below this are forgotten.
    pub fn floor(&self) -> Height {
        self.at(self.dag.floor())
    }

    /// The highest round from the floor up in which this member is known to have signed.
    pub fn last_signed(&self, member: MemberId) -> Option<Round> {
        let dag = &self.dag;
        (dag.floor()..=dag.frontier()).rfind(|&round| dag.authors(round).contains(member))
    }

    pub fn whole_round(&self) -> WholeRound<'_> {
        let (dag, round) = (&self.dag, self.dag.last_whole_round());
        WholeRound {
            signers: dag.authors(round),
            weight: dag.weight(round),
            bodies: dag.bodies(round).count(),
        }
    }

    /// Of the last two rounds. An epoch that has only just begun has none, and goes by the one before.
    pub fn recent_signers(&self) -> Option<MemberSet> {
        let signers = self.dags().filter_map(|dag| {
            let whole = dag.frontier().checked_sub(2)?;
            Some(dag.authors(whole).union(dag.authors(whole + 1)))
        });
        signers.last()
    }

    /// The median clock of the last round that has a quorum.
    pub fn time_of_last_round(&self) -> Option<Timestamp> {
        self.dag.time_of(self.dag.frontier().checked_sub(1)?)
    }

    /// See [`Dag::last_clocks`]. That round may have closed its epoch.
    pub fn last_clocks(&self) -> Option<(Timestamp, Timestamp)> {
        self.dags().filter_map(Dag::last_clocks).last()
    }

    pub fn undecided(&self) -> Undecided<'_> {
        Undecided { dag: &self.dag, head: self.head().round }
    }

    /// These have equivocated. For the rest of the epoch they are not cited, if that can be helped.
    pub fn distrust(&mut self, forkers: &MemberSet) {
        forkers.iter().for_each(|forker| self.dag.distrust(forker));
    }
}

impl Undecided<'_> {
    /// The highest round with a quorum that is still too low for anything to have won since the head.
    pub fn round(&self) -> Option<Round> {
        Some(self.dag.frontier().checked_sub(1)?.min(self.head + UNDECIDED_ROUNDS))
    }

    /// The latest time after which a quorum of that round signed, going by when `author` signed its events.
    pub fn after_events<T: Ord + Copy>(
        &self,
        author: MemberId,
        date: impl Fn(Hash) -> Option<T>,
    ) -> Option<T> {
        self.after(|event| (event.author == author).then(|| date(event.hash()))?)
    }

    /// The same, going by when markers were drawn.
    pub fn after_markers<T: Ord + Copy>(&self, date: impl Fn(Marker) -> Option<T>) -> Option<T> {
        self.after(|event| payload::markers(&event.payload).filter_map(&date).max())
    }

    fn after<T: Ord + Copy>(&self, date: impl Fn(&Event<Payload>) -> Option<T>) -> Option<T> {
        self.dag.quorum_signed_after((floor_below(self.head), self.round()?), date)
    }
}
