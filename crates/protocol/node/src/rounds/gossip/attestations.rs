//! Attestations that have come and are unchecked. They take the grid's two hops, as round blocks
//! do.
//!
//! A relay checks its two lines at once, when their attestations have come, and passes on each
//! line's aggregate. Those aggregates ride in the round's next check, unless a quorum of them is
//! here sooner.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Aggregate, Crypto, Hash, Height, MemberId, MemberSet, Purpose};
use tidewatch_mesh::Grid;
use tidewatch_order::View;

use super::aggregates::{Source, Way, has_honest_member};
use super::checking::{self, Batch, Verdicts};
use super::timing::{Burst, Timing};
use super::{Admitted, Gossip};
use crate::Payload;
use crate::agreement::Agreement;
use crate::wire::Message;

/// Its own, and a few for each of its lines.
const PER_PEER_MAX: usize = 8;
/// Of the checkpoints that a line has attested to, those that are passed on at a time. The honest
/// are seldom spread over two, and liars can't all be in each of three.
const CHECKPOINTS_MAX: usize = 3;

/// A checkpoint's height and hash.
type Subject = (Height, Hash);

#[derive(Default)]
pub(super) struct Attestations {
    /// Aggregates that count someone twice are kept apart. A liar's may fit no total, and must
    /// displace no other.
    by_checkpoint: BTreeMap<(Subject, bool), Unchecked>,
    counts: BTreeMap<MemberId, usize>,
    lines: Lines,
    /// Whose attestations have just been checked, and since when. Each comes by a row and again by a column.
    proven: BTreeMap<Subject, (Duration, MemberSet)>,
}

struct Unchecked {
    since: Duration,
    signers: MemberSet,
    aggregates: Vec<(MemberId, Aggregate)>,
}

/// What this node has yet to pass on for its row and its column.
#[derive(Default)]
struct Lines {
    /// Each member's latest.
    singles: [BTreeMap<MemberId, Aggregate>; 2],
    since: Option<Duration>,
    /// It peaks at half of a line.
    burst: Burst,
}

/// Aggregates for one checkpoint that are being checked, each with its sender.
pub(super) struct Chosen {
    /// Their total is to be passed on for this line.
    line: Option<usize>,
    aggregates: Vec<(MemberId, Aggregate)>,
    /// Those that add nothing, if the chosen hold.
    spare: Vec<(MemberId, Aggregate)>,
}

impl Chosen {
    pub fn batch<'a>(&'a self, agreement: &'a Agreement) -> Batch<'a> {
        // A later roster would pass a newcomer's signature, which would spoil the whole total.
        let view = agreement.view_of(self.aggregates[0].1.height.epoch).unwrap_or(&agreement.view);
        Batch::of(view.roster(), self.aggregates.iter().map(|(_, aggregate)| aggregate))
    }
}

impl Gossip {
    /// A member's own is also added to those of its line.
    pub fn receive_attestations(
        &mut self,
        now: Duration,
        peer: MemberId,
        aggregate: Aggregate,
        grid: &Grid,
    ) {
        // Further parts list those who count again, as they do once aggregates have met off the
        // grid.
        let [(checkpoint, signers), again @ ..] = &aggregate.parts[..] else { return };
        let is_own = again.is_empty() && signers.iter().eq([peer]);
        if aggregate.purpose != Purpose::Attestation
            || again.len() >= Aggregate::MULTIPLICITY_MAX
            || again.iter().any(|it| it.0 != *checkpoint)
            || self.forgers.refuses(now, peer, is_own)
        {
            return;
        }
        for (at, line) in grid.lines_of(self.me).map(|it| grid.members(it)).enumerate() {
            if is_own && line.contains(peer) && !self.relays[at].subscribers.is_empty() {
                self.attestations.lines.gather(now, (at, line), (peer, aggregate.clone()));
            }
        }
        self.attestations.receive(now, peer, aggregate);
    }

    pub(super) fn take_attestations(
        &mut self,
        now: Duration,
        (Chosen { line, aggregates, spare }, Verdicts { totals, false_at }): (Chosen, Verdicts),
        crypto: &Crypto,
        news: &mut Admitted,
    ) {
        let forgers = MemberSet::from_iter(false_at.iter().map(|&at| aggregates[at].0));
        for peer in forgers.iter() {
            match line {
                Some(_) => self.catch_forger(now, Source { peer, way: Way::Own }),
                None => self.forgers.catch(now, peer, true),
            }
        }
        // A false aggregate that lists everyone is chosen alone, and the true ones get their turn
        // after it.
        for (peer, aggregate) in
            spare.into_iter().filter(|it| !forgers.is_empty() && !forgers.contains(it.0))
        {
            self.attestations.receive(Duration::ZERO, peer, aggregate);
        }
        if let Some(line) = line.filter(|_| !totals.is_empty()) {
            let aggregate = crypto.add_aggregates(&Vec::from_iter(&totals)).into_inner();
            self.outbox
                .push((self.relays[line].subscribers.clone(), Message::Attestations(aggregate)));
        }
        // An aggregate that counts a liar many times may fit no certificate, so its honest
        // attesters are still wanted.
        let are_plain = aggregates.iter().all(|(_, aggregate)| aggregate.parts.len() == 1);
        for total in totals {
            if are_plain {
                let proven = self.attestations.proven.entry(subject(&total));
                proven.or_insert_with(|| (now, MemberSet::new())).1.insert_all(&total.parts[0].1);
            }
            news.attestations.push((aggregates[0].0, total));
        }
    }
}

impl Attestations {
    /// Takes an aggregate for one checkpoint.
    fn receive(&mut self, now: Duration, peer: MemberId, aggregate: Aggregate) {
        if self.counts.get(&peer) == Some(&PER_PEER_MAX) {
            self.drop_smaller(peer, aggregate.parts[0].1.len());
        }
        let count = self.counts.entry(peer).or_default();
        if *count < PER_PEER_MAX {
            *count += 1;
            let new =
                || Unchecked { since: now, signers: MemberSet::new(), aggregates: Vec::new() };
            let unchecked = self
                .by_checkpoint
                .entry((subject(&aggregate), aggregate.parts.len() > 1))
                .or_insert_with(new);
            unchecked.signers.insert_all(&aggregate.parts[0].1);
            unchecked.aggregates.push((peer, aggregate));
        }
    }

    /// A relay passes on what liars in its line attest to as well, and that must not keep out the rest.
    fn drop_smaller(&mut self, peer: MemberId, signers: usize) {
        let theirs = self.by_checkpoint.values_mut().filter_map(|unchecked| {
            let aggregates = unchecked.aggregates.iter().enumerate().filter(|(_, it)| it.0 == peer);
            let (size, at) =
                aggregates.map(|(at, (_, aggregate))| (aggregate.parts[0].1.len(), at)).min()?;
            Some((size, at, unchecked))
        });
        if let Some((_, at, unchecked)) = theirs.min_by_key(|it| it.0).filter(|it| it.0 < signers) {
            unchecked.aggregates.remove(at);
            unchecked.signers = signers_of(&unchecked.aggregates);
            self.counts.entry(peer).and_modify(|count| *count -= 1);
            self.by_checkpoint.retain(|_, unchecked| !unchecked.aggregates.is_empty());
        }
    }

    /// Whether any are worth a check of their own. If so, [`Attestations::choose`] takes them.
    pub fn is_due(&self, (now, timing): (Duration, Timing), view: &View<Payload>) -> bool {
        self.lines.is_due((now, timing))
            || self
                .by_checkpoint
                .iter()
                .any(|((subject, _), it)| self.is_pressing((subject, it), (now, timing), view))
    }

    /// Whether they could make a certificate, or have waited long.
    fn is_pressing(
        &self,
        (subject, unchecked): (&Subject, &Unchecked),
        (now, timing): (Duration, Timing),
        view: &View<Payload>,
    ) -> bool {
        let proven = self.proven.get(subject).filter(|it| is_recent(it.0, (now, timing)));
        match proven.is_some_and(|it| has_honest_member(&it.1, view)) {
            true => now >= unchecked.since + timing.answer() * 2,
            false => view.is_quorum(&unchecked.signers) || now >= unchecked.since + timing.answer(),
        }
    }

    /// Takes out what is to go in the next check: the lines if they are due, and a cover of the other attesters.
    pub fn choose(&mut self, at: (Duration, Timing), agreement: &Agreement) -> Vec<Chosen> {
        let view = &agreement.view;
        self.proven.retain(|_, (since, _)| is_recent(*since, at));
        let mut chosen =
            if self.lines.is_due(at) { self.lines.take(agreement) } else { Vec::new() };
        for (key @ (about, _), unchecked) in std::mem::take(&mut self.by_checkpoint) {
            // The line's check will cover most of these.
            if self.lines.has(about) && !self.is_pressing((&about, &unchecked), at, view) {
                self.by_checkpoint.insert(key, unchecked);
                continue;
            }
            let Unchecked { signers, aggregates: mut spare, .. } = unchecked;
            spare
                .iter()
                .for_each(|(peer, _)| _ = self.counts.entry(*peer).and_modify(|it| *it -= 1));
            let mut wanted =
                self.proven.get(&about).map_or(signers.clone(), |it| signers.difference(&it.1));
            for line in chosen
                .iter()
                .filter(|it| it.line.is_some() && subject(&it.aggregates[0].1) == about)
            {
                spare.retain(|it| !line.aggregates.contains(it));
            }
            wanted = wanted.intersection(&signers_of(&spare));
            let mut cover = checking::cover(
                wanted,
                &Vec::from_iter(spare.iter().map(|it| (it.1.signers(), 1))),
            );
            cover.sort_unstable();
            let aggregates = Vec::from_iter(cover.into_iter().rev().map(|at| spare.remove(at)));
            if !aggregates.is_empty() && about.0.epoch <= view.roster().epoch {
                chosen.push(Chosen { line: None, aggregates, spare });
            }
        }
        chosen
    }
}

impl Lines {
    fn gather(
        &mut self,
        now: Duration,
        (at, line): (usize, &MemberSet),
        (attester, aggregate): (MemberId, Aggregate),
    ) {
        self.singles[at].insert(attester, aggregate);
        self.since.get_or_insert(now);
        self.burst.note_news(now, self.singles[at].len() * 2 > line.len());
    }

    /// By then the round blocks that they came with have been passed on, so a check holds up
    /// nobody.
    fn is_due(&self, (now, timing): (Duration, Timing)) -> bool {
        let overdue_at = self.since.map(|since| since + timing.answer());
        self.burst.ends_at(timing.quiet(), timing).or(overdue_at).is_some_and(|at| now >= at)
    }

    fn has(&self, about: Subject) -> bool {
        self.singles.iter().flat_map(BTreeMap::values).any(|aggregate| subject(aggregate) == about)
    }

    fn take(&mut self, agreement: &Agreement) -> Vec<Chosen> {
        let mut chosen = Vec::new();
        for (line, singles) in std::mem::take(self).singles.into_iter().enumerate() {
            // A certificate lists one checkpoint alone, so no other may be added to its aggregates.
            let mut alike = BTreeMap::<Subject, Vec<_>>::new();
            for (attester, aggregate) in singles {
                // A newcomer's signature on the epoch before it would spoil this relay's aggregate.
                if agreement
                    .view_of(aggregate.height.epoch)
                    .is_some_and(|it| it.roster().get(attester).is_some())
                {
                    alike.entry(subject(&aggregate)).or_default().push((attester, aggregate));
                }
            }
            // Each costs every subscriber a pairing, and a liar can make one up for every round.
            let mut alike = Vec::from_iter(alike.into_values());
            alike.sort_by_key(|same| Reverse(agreement.view.weight_of(&signers_of(same))));
            let heaviest = alike.into_iter().take(CHECKPOINTS_MAX);
            chosen.extend(heaviest.map(|aggregates| Chosen {
                line: Some(line),
                aggregates,
                spare: Vec::new(),
            }));
        }
        chosen
    }
}

/// Members attest again two rounds later if there is no certificate, and that must be heard afresh.
fn is_recent(since: Duration, (now, timing): (Duration, Timing)) -> bool {
    now < since + timing.answer() * 2
}

fn subject(aggregate: &Aggregate) -> Subject {
    (aggregate.height, aggregate.parts[0].0)
}

fn signers_of(aggregates: &[(MemberId, Aggregate)]) -> MemberSet {
    aggregates.iter().fold(MemberSet::new(), |all, (_, aggregate)| all.union(&aggregate.parts[0].1))
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::trial;

    use super::*;

    const RELAY: MemberId = MemberId(20);
    const TRUE: Hash = Hash([0xff; 32]);

    fn attested(members: std::ops::Range<u16>, checkpoint: Hash) -> Aggregate {
        let crypto = Crypto::simulated(Hash::ZERO);
        let sign = |id: u16| {
            let (key, height) = (trial::member_key(id.into()), Height::default());
            crypto.sign_aggregate(&key, MemberId(id), Purpose::Attestation, height, checkpoint)
        };
        let terms: Vec<_> = members.map(sign).collect();
        crypto.add_aggregates(&Vec::from_iter(&terms)).into_inner()
    }

    fn agreement() -> Agreement {
        Agreement::found(Crypto::simulated(Hash::ZERO).metered(), &trial::genesis(&[1; 30]))
    }

    /// How many are found to attest to the true checkpoint, once these have come at one moment.
    fn counted(aggregates: impl IntoIterator<Item = (MemberId, Aggregate)>) -> usize {
        let (mut gossip, mut news) = (Gossip::new(MemberId(29)), Admitted::default());
        aggregates.into_iter().for_each(|(peer, aggregate)| {
            gossip.attestations.receive(Duration::ZERO, peer, aggregate)
        });
        gossip.check(Duration::ZERO, &[], &agreement(), &mut news);
        let true_ones =
            news.attestations.iter().filter(|(_, aggregate)| aggregate.parts[0].0 == TRUE);
        true_ones.map(|(_, aggregate)| aggregate.signers().len()).sum()
    }

    #[test]
    fn what_liars_attest_to_does_not_crowd_out_the_rest_of_their_line() {
        let lies = (0..9).map(|liar| attested(liar..liar + 1, Hash([liar as u8; 32])));
        assert_eq!(
            counted(lies.chain([attested(9..22, TRUE)]).map(|aggregate| (RELAY, aggregate))),
            13
        );
    }

    #[test]
    fn a_false_aggregate_that_lists_everyone_takes_no_true_one_with_it() {
        let forged = Aggregate { parts: attested(0..30, TRUE).parts, ..attested(0..1, TRUE) };
        assert_eq!(counted([(RELAY, attested(9..22, TRUE)), (MemberId(0), forged)]), 13);
    }

    #[test]
    fn a_relay_checks_both_lines_at_once_and_adds_up_each_checkpoint_apart() {
        let (mut gossip, agreement, line) =
            (Gossip::new(RELAY), agreement(), (0..30).map(MemberId).collect());
        for (at, id, checkpoint) in [(0, 0, TRUE), (0, 1, Hash::ZERO), (0, 2, TRUE), (1, 3, TRUE)] {
            let single = (MemberId(id), attested(id..id + 1, checkpoint));
            gossip.attestations.lines.gather(Duration::ZERO, (at, &line), single);
        }
        gossip.check(gossip.timing.answer(), &[], &agreement, &mut Admitted::default());
        assert_eq!(agreement.crypto.take_work().bls_checks, 1);
        let sent = gossip.outbox.iter().map(|(_, message)| match message {
            Message::Attestations(aggregate) => {
                let aggregate =
                    agreement.crypto.check_aggregates(agreement.roster(), &[aggregate]).unwrap();
                (aggregate.parts.len(), aggregate.signers().len())
            }
            _ => (0, 0),
        });
        assert_eq!(Vec::from_iter(sent), [(1, 2), (1, 1), (1, 1)]);
    }
}
