//! What a want is answered with.
//!
//! A sum can't be split, so the proof of one event lists its whole line. The asker knows nearly all
//! of that already, so an answer names only *who* signed those parts, and the asker fills in what.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{Hash, MemberSet, Sum, SumSignature, codec};
use tidewatch_order::{Dag, Signatures};

use super::bundle::NAMES_MAX;
use super::inbox::Inbox;
use super::{Bundle, Draft, checking};
use crate::rounds::message::{Response, Want, Wanted};
use crate::{DATAGRAM_BYTES_MAX, MESSAGE_BYTES_MAX, Payload};

/// In one answer, so that asking for everything buys no more than a turn. The rest is asked again.
const PAYLOAD_BYTES_MAX: usize = MESSAGE_BYTES_MAX / 4;
/// A sum's signature and framing take about as many bytes as this many of its parts.
const SUM_COST: usize = 2;
/// An answer has one sum, or as many as fit a datagram. Each may expand to a whole round.
const SUMS_MAX: usize = DATAGRAM_BYTES_MAX / size_of::<SumSignature>();

impl Response {
    fn of(sum: &Sum, drafts: Vec<Draft>, known: &MemberSet) -> Response {
        let (mut sum, mut elided) = (sum.clone(), MemberSet::new());
        sum.parts.retain(|(_, signers)| {
            let is_known = signers.is_subset(known) && signers.overlap(&elided) == 0;
            if is_known {
                elided = elided.union(signers);
            }
            !is_known
        });
        Response {
            bundle: Bundle { height: sum.height, sums: vec![sum], drafts },
            elided: vec![elided],
        }
    }

    /// Lists each elided signer under what it is known here to have signed.
    pub(super) fn expand(self, known: &Signatures) -> Bundle {
        let Response { mut bundle, elided } = self;
        bundle.sums.truncate(SUMS_MAX);
        for (sum, elided) in bundle.sums.iter_mut().zip(elided).filter(|(_, it)| !it.is_empty()) {
            let parts = known.parts().filter(|(_, signers)| signers.overlap(&elided) > 0);
            sum.parts.extend(parts.map(|(&hash, signers)| (hash, signers.intersection(&elided))));
        }
        bundle
    }
}

/// Each fits a datagram, as far as whole sums allow.
pub(super) fn responses(want: &Want, dag: &Dag<Payload>, inbox: &Inbox) -> Vec<Response> {
    let (height, round) = (want.height, want.height.round);
    let is_held = |hash: &Hash| dag.body(round, hash).is_some();
    let (mut events, mut bodies) = (BTreeMap::<Hash, MemberSet>::new(), BTreeSet::new());
    match &want.wanted {
        Wanted::Authors(authors) | Wanted::Round(authors) | Wanted::Branches(authors) => {
            let is_first_enough = !want.is_thorough && !matches!(want.wanted, Wanted::Branches(_));
            let branches = if is_first_enough { 1 } else { usize::MAX };
            let held = authors.intersection(dag.authors(round));
            for event in held.iter().flat_map(|author| dag.slot(round, author).take(branches)) {
                events.entry(event.hash()).or_default().insert(event.author);
            }
        }
        Wanted::Events(wanted) => events.extend(wanted.iter().filter(|it| is_held(&it.0)).cloned()),
        Wanted::Bodies(wanted) | Wanted::Parents(wanted) => {
            bodies.extend(wanted.iter().copied().filter(is_held))
        }
    }

    let is_misread = matches!(want.wanted, Wanted::Parents(_));
    let name = if is_misread && want.is_thorough { dag.voters() } else { dag.forkers() };
    let (mut room, mut drafted) = (PAYLOAD_BYTES_MAX, BTreeSet::new());
    let drafts_max = NAMES_MAX / name.len().max(1);
    let mut draft = |hash: &Hash| {
        let reading = dag.body(round, hash).filter(|_| room > 0 && drafted.len() < drafts_max)?;
        let hint = || {
            if is_misread && !want.is_thorough {
                dag.printed_hint(reading)
            } else {
                dag.hint(reading, name)
            }
        };
        let mut hint = drafted.insert(*hash).then(hint)?;
        hint.digest.take_if(|_| !want.is_thorough);
        room = room.saturating_sub(
            codec::encoded_len(&reading.payload)
                + hint.named.len()
                + size_of_val(hint.prints.as_slice()),
        );
        // Several are asked for one author, and nearly every asker has a bulky proposal already.
        // But one that asks for a body may have filled in a mention with another of the same origin.
        let is_for_bodies = matches!(want.wanted, Wanted::Bodies(_) | Wanted::Parents(_));
        Some(Draft::mentioning(reading, hint, |proposal| proposal.is_bulky() && !is_for_bodies))
    };

    let mut answers = Vec::new();
    if !bodies.is_empty() {
        let drafts = bodies.iter().filter_map(&mut draft).collect();
        answers.push(Response {
            bundle: Bundle { height, sums: Vec::new(), drafts },
            elided: Vec::new(),
        });
    }
    let wanted = events.values().fold(MemberSet::new(), |all, it| all.union(it));
    let (known, mut used) = (want.known.difference(dag.forkers()).difference(&wanted), usize::MAX);
    for sum in proofs_of(events.clone(), inbox, want.is_wary) {
        let listed = sum.parts.iter().map(|(hash, _)| hash).filter(|it| events.contains_key(it));
        let drafts = listed.filter_map(&mut draft).collect();
        let answer = Response::of(sum, drafts, &known);
        let bytes = codec::encoded_len(&answer);
        match answers.last_mut() {
            Some(last) if used.saturating_add(bytes) < DATAGRAM_BYTES_MAX => {
                last.bundle.sums.extend(answer.bundle.sums);
                last.bundle.drafts.extend(answer.bundle.drafts);
                last.elided.extend(answer.elided);
                used += bytes;
            }
            _ => {
                answers.push(answer);
                used = bytes;
            }
        }
    }
    answers
}

/// Few and small sums that list all of `events`.
pub(super) fn proofs_of(
    mut events: BTreeMap<Hash, MemberSet>,
    inbox: &Inbox,
    checked_only: bool,
) -> Vec<&Sum> {
    let totals = inbox.signatures.sums().iter().map(|total| &***total);
    let sums: Vec<&Sum> = totals.chain(inbox.terms.iter().filter(|_| !checked_only)).collect();
    let mut proofs = Vec::new();
    // A pass proves one event of each author, so only forks take a second.
    while !events.is_empty() {
        let offer = |sum: &&Sum| {
            let wanted =
                |(hash, signers): &(Hash, MemberSet)| Some(events.get(hash)?.intersection(signers));
            let proven = sum.parts.iter().filter_map(wanted);
            (proven.fold(MemberSet::new(), |all, it| all.union(&it)), SUM_COST + sum.parts.len())
        };
        let offers: Vec<_> = sums.iter().map(offer).collect();
        let authors = events.values().fold(MemberSet::new(), |all, it| all.union(it));
        let chosen = checking::cover(authors, &offers);
        if chosen.is_empty() {
            break;
        }
        for sum in chosen.into_iter().map(|at| sums[at]) {
            for (hash, signers) in &sum.parts {
                events.entry(*hash).and_modify(|left| *left = left.difference(signers));
            }
            proofs.push(sum);
        }
        events.retain(|_, left| !left.is_empty());
    }
    proofs
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Crypto, Height, MemberId, Purpose, Timestamp, trial};

    use super::*;

    /// An epoch may have ended by any of them, and the asker can't say which.
    #[test]
    fn whoever_asks_for_the_branches_of_a_slot_is_sent_every_one() {
        let (crypto, mut inbox) = (Crypto::simulated(Hash::ZERO), Inbox::default());
        let mut dag = Dag::new(trial::genesis(&[1; 4]).roster().into(), 0);
        let (forker, key, height) = (MemberId(3), trial::member_key(3), dag.at(0));
        let mut branches = BTreeSet::new();
        for time in 0..200 {
            let body = dag.compose(0, Timestamp(time), Payload::new());
            let sum = crypto.sign_sum(&key, forker, Purpose::Event, height, body.hash());
            branches.insert(body.hash());
            dag.admit(&body.into(), &sum, |_| true);
            inbox.signatures.add(sum.into());
        }
        let (wanted, known) = (Wanted::Branches([forker].into_iter().collect()), MemberSet::new());
        let want = Want { height, wanted, known, is_thorough: false, is_wary: false };
        let answers = responses(&want, &dag, &inbox);
        let bundles = || answers.iter().map(|it| &it.bundle);
        let signed = bundles().flat_map(|it| &it.sums).flat_map(|it| &it.parts).map(|it| it.0);
        let drafted = bundles().flat_map(|it| &it.drafts).map(|it| it.hash);
        assert_eq!(BTreeSet::from_iter(signed), branches);
        assert_eq!(BTreeSet::from_iter(drafted), branches);
    }

    #[test]
    fn an_answer_of_many_sums_does_not_expand_each_to_a_whole_round() {
        let (crypto, mut known) = (Crypto::simulated(Hash::ZERO), Signatures::default());
        for id in 0..100 {
            let (key, body) = (trial::member_key(id.into()), Hash::of("test", &id));
            let sum = crypto.sign_sum(&key, MemberId(id), Purpose::Event, Height::default(), body);
            known.add(sum.into());
        }
        let empty = Sum { parts: Vec::new(), ..Sum::clone(&known.sums()[0]) };
        let bundle = Bundle { sums: vec![empty; 4000], ..Bundle::default() };
        let answer = Response { bundle, elided: vec![known.authors().clone(); 4000] };
        assert!(codec::encoded_len(&answer) < MESSAGE_BYTES_MAX);
        let parts: usize = answer.expand(&known).sums.iter().map(|sum| sum.parts.len()).sum();
        assert_eq!(parts, SUMS_MAX * 100);
    }
}
