//! Finding a fork whose branches were shown to the two sides of a long cut.
//!
//! The side that goes on prunes its branch long before the other returns, and the other drops its
//! own as it jumps to a checkpoint. So each side keeps a little. A node that goes on keeps the
//! signatures of the rounds around each absent member's last event, until that member is back.
//! A node that jumps sends a few neighbours the signatures of its last rounds, to hold against those.
//! The archive has the other rounds too, but only for as long as it has room.
//!
//! The order never depends on this: no fork can split it, proven or not.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Aggregate, Height, MemberId, MemberSet, Round, SignedClaim, codec};
use tidewatch_mesh::{Class, Mesh};
use tidewatch_order::{PAYLOAD_BLOCK_REACH, View};

use super::sifting::Crier;
use crate::agreement::Agreement;
use crate::archive::{Archive, Key, Task};
use crate::rounds::Rounds;
use crate::wire::{EvidenceItem, Message, Post};
use crate::{Effect, Lane, MESSAGE_BYTES_MAX, Payload};

/// A stalled node's last rounds. It may have gone on hearing for some after it was last heard, so
/// the other side keeps as many, from one below the last event that it saw.
const ROUNDS_RECALLED: Round = 8;
/// Aggregates and headers. A neighbour looks up each in its archive, and does only so much of that.
const ORPHANS_RECALLED: usize = 96;
/// Some will be liars, and some will have been in the same cut.
const NEIGHBOURS_TOLD: usize = 10;
/// Any liar can say that it stayed, and be the first to link. So the last few copies are for others.
const STAYERS_TOLD_MAX: usize = 7;
/// In a large fleet the message takes 32 kB, and a third of the fleet may be sending it while those
/// links fetch the rounds. So it has a small share of the uplink, within these waits between neighbours.
const UPLINK_ONE_IN: u64 = 32;
const TELL_EVERY: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(8);
const RECALL_FOR: Duration = Duration::from_secs(120);
/// A node may sign again before its recollection has got through.
const CHECKPOINTS_AFTER_RETURN: u8 = 10;
/// After a shorter absence, the rounds are in memory for that long in any case.
const LONG_ROUNDS: Round = 100;
/// Of one neighbour's recollection: more than fit in what an honest one sends.
const COMPARED_MAX: usize = 1024;
/// For each neighbour, since a comparison may cost pairings.
const COMPARE_EVERY: Duration = Duration::from_secs(10);

fn around(last: Round) -> RangeInclusive<Round> {
    last.saturating_sub(1)..=last + ROUNDS_RECALLED - 2
}

/// The side that goes on. It holds eight rounds for each member that is absent, or just back.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Absentees {
    /// The last rounds of those who are back, and for how many more checkpoints each is kept.
    #[serde(skip)]
    returned: BTreeMap<Height, u8>,
    /// With the last event of each.
    absent: BTreeMap<MemberId, Height>,
    /// Where in the store each kept round is. Places are reused.
    places: BTreeMap<Height, u16>,
    #[serde(skip)]
    rounds: BTreeMap<u16, Vec<EvidenceItem>>,
    #[serde(skip)]
    compared_at: BTreeMap<MemberId, Duration>,
}

impl Absentees {
    pub fn load(archive: &Archive) -> Absentees {
        let index: Absentees = archive.kept(Key::Absentees).unwrap_or_default();
        // A crash may have come between the reuse of a place and the index that tells of it.
        let round = |(&height, &place)| {
            let mut kept =
                EvidenceItem::all(archive.kept::<Vec<Aggregate>>(Key::Aggregates(place))?);
            let headers = archive.kept::<Vec<SignedClaim>>(Key::Headers(place));
            kept.extend(EvidenceItem::all(headers.unwrap_or_default()));
            kept.retain(|it| it.height() == height);
            (!kept.is_empty()).then_some((place, kept))
        };
        Absentees { rounds: index.places.iter().filter_map(round).collect(), ..index }
    }

    /// Looks for last events up to the new `floor`. The old floor was looked at last time.
    pub fn keep(
        &mut self,
        view: &View<Payload>,
        floor: Round,
        evidence_items: impl Fn(Height) -> Vec<EvidenceItem>,
        out: &mut Vec<Effect>,
    ) {
        let from = view.floor() + 1;
        let (roster, before) = (view.roster(), self.absent.clone());
        let at = |round| Height { epoch: roster.epoch, round };
        let mut later = MemberSet::new();
        for round in (from..=view.frontier()).rev() {
            if round <= floor {
                let gone = view.authors(round).difference(&later);
                self.absent.extend(gone.iter().map(|member| (member, at(round))));
            }
            later = later.union(view.authors(round));
        }
        self.absent.retain(|&member, last| {
            roster.active(member).is_some() && (!later.contains(member) || *last >= at(from))
        });
        let heights = |last: &Height| {
            around(last.round).map(|round| Height { round, ..*last }).collect::<Vec<_>>()
        };
        self.returned.retain(|_, left| std::mem::replace(left, left.saturating_sub(1)) > 0);
        let back = before.iter().filter(|&(member, last)| self.absent.get(member) != Some(last));
        let after_long = back.filter(|(_, last)| **last < at(from.saturating_sub(LONG_ROUNDS)));
        self.returned.extend(after_long.map(|(_, &last)| (last, CHECKPOINTS_AFTER_RETURN)));
        let wanted: BTreeSet<Height> =
            self.absent.values().chain(self.returned.keys()).flat_map(heights).collect();
        // The rounds above the old floor may have had more signatures since they were kept.
        let new = Vec::from_iter(wanted.range(at(view.floor())..=at(view.frontier())).copied());
        if self.absent == before
            && new.is_empty()
            && self.places.keys().all(|it| wanted.contains(it))
        {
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
            // The log has no header that came without its event, so a replay must not replace those.
            let (mut round, kept) =
                (evidence_items(height), self.rounds.remove(&place).unwrap_or_default());
            let headers = EvidenceItem::all(EvidenceItem::split(kept).1).into_iter();
            round.extend(Vec::from_iter(headers.filter(|it| !round.contains(it))));
            let (aggregates, headers) = EvidenceItem::split(round.iter().cloned());
            out.push(Effect::Archive(Task::keep(Key::Aggregates(place), &aggregates)));
            out.push(Effect::Archive(Task::keep(Key::Headers(place), &headers)));
            self.rounds.insert(place, round);
            self.places.insert(height, place);
        }
        out.push(Effect::Archive(Task::keep(Key::Absentees, self)));
    }

    /// Gives each of the last rounds that a neighbour recalls, with what is held of it here.
    pub fn look_up<'a>(
        &mut self,
        now: Duration,
        peer: MemberId,
        theirs: &'a [EvidenceItem],
        rounds: &Rounds,
        Agreement { crypto, .. }: &Agreement,
    ) -> Vec<(&'a [EvidenceItem], Vec<EvidenceItem>)> {
        if self.compared_at.get(&peer).is_some_and(|&at| now < at + COMPARE_EVERY) {
            return Vec::new();
        }
        self.compared_at.insert(peer, now);
        let ours = |height| {
            let kept = self.places.get(&height).and_then(|place| self.rounds.get(place));
            [kept.cloned().unwrap_or_default(), rounds.evidence_items(height, crypto)].concat()
        };
        let by_round =
            theirs[..theirs.len().min(COMPARED_MAX)].chunk_by(|a, b| a.height() == b.height());
        let last = by_round.take((ROUNDS_RECALLED + PAYLOAD_BLOCK_REACH) as usize);
        last.map(|round| (round, ours(round[0].height()))).collect()
    }
}

/// The side that returns: the last rounds of a view that it has just left behind.
pub(crate) struct LastRounds {
    evidence_items: Vec<EvidenceItem>,
    /// The neighbours that were in step with the fleet when it first told one. They hold the other branch.
    stayers: MemberSet,
    told: MemberSet,
    tell_at: Duration,
    until: Duration,
}

impl LastRounds {
    /// The orphans that it has no room for go to the `crier`, but for lists that were due.
    pub fn of(
        now: Duration,
        agreement: &Agreement,
        rounds: &Rounds,
        is_narrow: bool,
        crier: &mut Crier,
    ) -> Option<LastRounds> {
        let Agreement { crypto, view, .. } = agreement;
        let last = (0..=view.frontier()).rev().take(ROUNDS_RECALLED as usize).map(|it| view.at(it));
        // A payload block comes early. And one that heard and could not ask has signatures of
        // rounds that it never reached, for which a narrow link has no room.
        let above = rounds.signed_from(view.at(view.frontier() + 1));
        let above =
            above.take(if is_narrow { PAYLOAD_BLOCK_REACH } else { ROUNDS_RECALLED } as usize);
        let mut room = MESSAGE_BYTES_MAX / 4;
        let fits = |it: &EvidenceItem| {
            room.checked_sub(codec::encoded_len(it)).map(|left| room = left).is_some()
        };
        let lowest = view.at(view.frontier().saturating_sub(ROUNDS_RECALLED - 1));
        let [odd, usual] = rounds.orphans_below(lowest, agreement, is_narrow);
        let recalled = ORPHANS_RECALLED / if is_narrow { 4 } else { 1 };
        odd.iter().skip(recalled).for_each(|it| crier.add(it));
        let orphans = odd.into_iter().chain(usual).take(recalled);
        let last = last.chain(above).flat_map(|height| rounds.evidence_items(height, crypto));
        let evidence_items: Vec<_> = last.chain(orphans).filter(fits).collect();
        let (stayers, told, until) = (MemberSet::new(), MemberSet::new(), now + RECALL_FOR);
        (!evidence_items.is_empty()).then_some(LastRounds {
            evidence_items,
            stayers,
            told,
            tell_at: now,
            until,
        })
    }

    pub fn is_over(&self, now: Duration) -> bool {
        now >= self.until || self.told.len() >= NEIGHBOURS_TOLD
    }

    pub fn tell(&mut self, mesh: &Mesh, rng: &mut impl Rng, post: &mut Post) {
        if post.now.uptime < self.tell_at || !post.has_room(Class::History) {
            return;
        }
        if self.told.is_empty() {
            self.stayers = mesh.in_step();
        }
        let untold = mesh.responsive().difference(&self.told);
        let likely = match self.told.len() < STAYERS_TOLD_MAX {
            true => self.stayers.clone(),
            false => mesh.in_step().difference(&self.stayers),
        };
        let best = untold.intersection(&likely).iter().choose(rng);
        let Some(peer) = best.or_else(|| untold.iter().choose(rng)) else { return };
        let message = Message::LastRounds(self.evidence_items.clone());
        let share_bits_s = (post.budget.capacity().up_bits_s / UPLINK_ONE_IN).max(1);
        let wait = Duration::from_secs(8 * codec::encoded_len(&message) as u64 / share_bits_s);
        self.told.insert(peer);
        self.tell_at = post.now.uptime + wait.clamp(*TELL_EVERY.start(), *TELL_EVERY.end());
        post.send(peer, Lane::Bulk, &message);
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Claim, Crypto, Hash, Purpose, Timestamp, trial};
    use tidewatch_order::{Checked, RoundBlock};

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
            let aggregate =
                crypto.sign_aggregate(&key, MemberId(0), Purpose::Event, at(round), Hash::ZERO);
            archive.run(Task::keep(Key::Aggregates(place), &vec![aggregate.into_inner()]));
        }
        assert_eq!(Vec::from_iter(Absentees::load(&archive).rounds.into_keys()), [0]);
    }

    #[test]
    fn a_header_that_is_kept_for_an_absentee_outlives_a_start_and_a_replay_that_lacks_it() {
        let (genesis, crypto) = (trial::genesis(&[1; 4]), Crypto::simulated(Hash::ZERO));
        let mut archive = Archive::open(Box::new(Memory::default()), &genesis, crypto.clone());
        let mut view = View::new(genesis.roster().into(), 0);
        let round_block = RoundBlock {
            height: view.at(1),
            time: Timestamp(0),
            list: None,
            payload_blocks: [].into(),
        };
        for author in (0..4).map(MemberId) {
            let key = trial::member_key(author.index());
            let aggregate = crypto.sign_aggregate(
                &key,
                author,
                Purpose::Event,
                round_block.height,
                round_block.hash(),
            );
            view.take_round_blocks(&round_block, &aggregate).unwrap();
        }
        let claim = Claim {
            purpose: Purpose::ProposalBlock,
            author: MemberId(0),
            place: (0, 1),
            content: Hash::ZERO,
        };
        let header =
            EvidenceItem::Header(Checked::sign(claim, &crypto, &trial::member_key(0)).header());
        for is_held in [true, false] {
            let held = |height| {
                Vec::from_iter((is_held && height == round_block.height).then(|| header.clone()))
            };
            let mut out = Vec::new();
            Absentees::load(&archive).keep(&view, 1, held, &mut out);
            for effect in out {
                let Effect::Archive(task) = effect else { panic!("it only writes") };
                archive.run(task);
            }
            assert!(Absentees::load(&archive).rounds.values().flatten().eq([&header]));
        }
    }
}
