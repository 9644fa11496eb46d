//! Finding a fork whose branches were shown to the two sides of a long cut.
//!
//! The side that goes on prunes its branch long before the other returns, and the other drops its
//! own as it jumps to a checkpoint. So each side keeps a little. A node that goes on keeps the
//! signatures of the rounds around each absent member's last event, until that member is back.
//! A node that jumps sends a few neighbours the signatures of its last rounds, to hold against those.
//! The archive has the other rounds too, but only for as long as it has room.
//!
//! The order never depends on this: a branch that no quorum cited orders nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{CheckedSum, Height, MemberId, MemberSet, Purpose, Round, Sum, codec};
use tidewatch_mesh::Class;
use tidewatch_order::{Dag, Signatures};

use crate::agreement::Agreement;
use crate::archive::{Archive, Key, Task};
use crate::rounds::Rounds;
use crate::wire::{Message, Post};
use crate::{Effect, Lane, MESSAGE_BYTES_MAX, Payload};

/// A stalled node's last rounds. It may have gone on hearing for some after it was last heard, so
/// the other side keeps as many, from one below the last event that it saw.
const ROUNDS_RECALLED: Round = 8;
/// Sums. A neighbour looks up each in its archive, and does only so much of that.
const ORPHANS_RECALLED: usize = 64;
/// Some will be liars, and some will have been in the same cut.
const NEIGHBOURS_TOLD: usize = 10;
const TELL_EVERY: Duration = Duration::from_secs(1);
const RECALL_FOR: Duration = Duration::from_secs(120);
/// For each neighbour, since a comparison may cost pairings.
const COMPARE_EVERY: Duration = Duration::from_secs(10);

fn sums(rounds: &Rounds, height: Height) -> Vec<Sum> {
    let sums = rounds.signatures(height).into_iter().flat_map(Signatures::sums);
    sums.map(|sum| Sum::clone(sum)).collect()
}

fn around(last: Round) -> RangeInclusive<Round> {
    last.saturating_sub(1)..=last + ROUNDS_RECALLED - 2
}

/// The side that goes on. It holds at most eight rounds for each member.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Absentees {
    /// With the last event of each.
    absent: BTreeMap<MemberId, Height>,
    /// Where in the store each kept round is. Places are reused.
    places: BTreeMap<Height, u16>,
    #[serde(skip)]
    rounds: BTreeMap<u16, Vec<Sum>>,
    #[serde(skip)]
    compared_at: BTreeMap<MemberId, Duration>,
}

impl Absentees {
    pub fn load(archive: &Archive) -> Absentees {
        let index: Absentees = archive.kept(Key::Absentees).unwrap_or_default();
        // A crash may have come between the reuse of a place and the index that tells of it.
        let round = |(&height, &place)| {
            let sums: Vec<Sum> = archive.kept(Key::Sums(place))?;
            sums.iter().all(|sum| sum.height == height).then_some((place, sums))
        };
        Absentees { rounds: index.places.iter().filter_map(round).collect(), ..index }
    }

    /// Looks for last events up to the new `floor`. The old floor was looked at last time.
    pub fn keep(
        &mut self,
        dag: &Dag<Payload>,
        floor: Round,
        rounds: &Rounds,
        out: &mut Vec<Effect>,
    ) {
        let from = dag.floor() + 1;
        let (roster, before) = (dag.roster(), self.absent.clone());
        let at = |round| Height { epoch: roster.epoch, round };
        let mut later = MemberSet::new();
        for round in (from..=dag.frontier()).rev() {
            if round <= floor {
                let gone = dag.authors(round).difference(&later);
                self.absent.extend(gone.iter().map(|member| (member, at(round))));
            }
            later = later.union(dag.authors(round));
        }
        self.absent.retain(|&member, last| {
            roster.active(member).is_some() && (!later.contains(member) || *last >= at(from))
        });
        let heights = |last: &Height| {
            around(last.round).map(|round| Height { round, ..*last }).collect::<Vec<_>>()
        };
        let wanted: BTreeSet<Height> = self.absent.values().flat_map(heights).collect();
        // The rounds above the old floor may have had more signatures since they were kept.
        let new = Vec::from_iter(wanted.range(at(dag.floor())..=at(dag.frontier())).copied());
        if self.absent == before && new.is_empty() {
            return;
        }
        self.places.retain(|height, _| wanted.contains(height));
        let taken: BTreeSet<u16> = self.places.values().copied().collect();
        self.rounds.retain(|place, _| taken.contains(place));
        let mut free = (0..=u16::MAX).filter(|place| !taken.contains(place));
        for height in new {
            let Some(place) = self.places.get(&height).copied().or_else(|| free.next()) else {
                break;
            };
            let round = sums(rounds, height);
            out.push(Effect::Archive(Task::keep(Key::Sums(place), &round)));
            self.rounds.insert(place, round);
            self.places.insert(height, place);
        }
        out.push(Effect::Archive(Task::keep(Key::Absentees, self)));
    }

    /// Gives the signatures of each round in which what a neighbour recalls shows a fork.
    pub fn compare(
        &mut self,
        now: Duration,
        peer: MemberId,
        theirs: &[Sum],
        rounds: &Rounds,
        Agreement { crypto, ledger, .. }: &Agreement,
    ) -> Vec<Signatures> {
        if self.compared_at.get(&peer).is_some_and(|&at| now < at + COMPARE_EVERY) {
            return Vec::new();
        }
        self.compared_at.insert(peer, now);
        let mut forked = Vec::new();
        for round in
            theirs.chunk_by(|one, other| one.height == other.height).take(ROUNDS_RECALLED as usize)
        {
            let height = round[0].height;
            let kept = self.places.get(&height).and_then(|place| self.rounds.get(place)).cloned();
            let mut ours = Signatures::default();
            for sum in kept.unwrap_or_else(|| sums(rounds, height)) {
                ours.add(Arc::new(CheckedSum::from_own_disk(sum)));
            }
            let differs = |sum: &&Sum| {
                let rivals = ours.news_in(sum).intersection(ours.authors());
                sum.purpose == Purpose::Event
                    && rivals.iter().any(|it| ledger.roster().active(it).is_some())
            };
            let rivals: Vec<_> = round.iter().filter(differs).collect();
            let agreeing = Sum::agreeing(&rivals).into_iter().take(1).flatten();
            let rivals: Vec<_> = agreeing.map(|at| rivals[at]).collect();
            if let Some(rivals) = crypto.check_sums(ledger.roster(), &rivals) {
                ours.add(Arc::new(rivals));
                forked.push(ours);
            }
        }
        forked
    }
}

/// The side that returns: the last rounds of a DAG that it has just left behind.
pub(crate) struct LastRounds {
    sums: Vec<Sum>,
    told: MemberSet,
    tell_at: Duration,
    until: Duration,
}

impl LastRounds {
    pub fn of(
        now: Duration,
        dag: &Dag<Payload>,
        rounds: &Rounds,
        is_narrow: bool,
    ) -> Option<LastRounds> {
        let last = (0..=dag.frontier()).rev().take(ROUNDS_RECALLED as usize);
        // One that heard and could not ask has signatures of rounds that it never reached. A
        // narrow link has better uses.
        let above = rounds.signed_from(dag.at(dag.frontier() + 1));
        let last = last.chain(above.take(if is_narrow { 0 } else { ROUNDS_RECALLED as usize }));
        let mut room = MESSAGE_BYTES_MAX / 4;
        let fits =
            |sum: &Sum| room.checked_sub(codec::encoded_len(sum)).map(|left| room = left).is_some();
        // Of the rounds before, the fleet has all that was cited.
        let lowest = dag.at(dag.frontier().saturating_sub(ROUNDS_RECALLED - 1));
        let orphans =
            rounds.orphans_below(lowest).take(if is_narrow { 0 } else { ORPHANS_RECALLED });
        let last = last.flat_map(|round| sums(rounds, dag.at(round)));
        let sums: Vec<_> = last.chain(orphans).filter(fits).collect();
        let (told, until) = (MemberSet::new(), now + RECALL_FOR);
        (!sums.is_empty()).then_some(LastRounds { sums, told, tell_at: now, until })
    }

    pub fn is_over(&self, now: Duration) -> bool {
        now >= self.until || self.told.len() >= NEIGHBOURS_TOLD
    }

    pub fn tell(&mut self, neighbours: &MemberSet, rng: &mut impl Rng, post: &mut Post) {
        if post.now.uptime >= self.tell_at
            && post.has_room(Class::History)
            && let Some(peer) = neighbours.difference(&self.told).iter().choose(rng)
        {
            self.told.insert(peer);
            self.tell_at = post.now.uptime + TELL_EVERY;
            post.send(peer, Lane::Bulk, &Message::LastRounds(self.sums.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Crypto, Hash, trial};

    use super::*;
    use crate::sync::rig::Memory;

    #[test]
    fn a_place_that_was_reused_just_before_a_crash_does_not_pass_for_its_old_round() {
        let genesis = trial::genesis(&[1; 4]);
        let crypto = Crypto::new(genesis.fleet());
        let mut archive = Archive::open(Box::new(Memory::default()), &genesis, crypto.clone());
        let at = |round| Height { epoch: 0, round };
        let index = Absentees { places: [(at(5), 0), (at(6), 1)].into(), ..Absentees::default() };
        archive.run(Task::keep(Key::Absentees, &index));
        for (place, round) in [(0, 5), (1, 40)] {
            let key = trial::member_key(0);
            let sum = crypto.sign_sum(&key, MemberId(0), Purpose::Event, at(round), Hash::ZERO);
            archive.run(Task::keep(Key::Sums(place), &vec![sum.into_inner()]));
        }
        assert_eq!(Vec::from_iter(Absentees::load(&archive).rounds.into_keys()), [0]);
    }
}
