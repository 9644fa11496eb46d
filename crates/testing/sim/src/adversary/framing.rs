//! Forks under a member's first key, which the coalition has if that member is captured or has
//! changed keys since.

use tidewatch_fleet::{
    Claim, Equivocation, Hash, Height, IncarnationId, MemberId, Purpose, SignedClaim, codec, trial,
};
use tidewatch_ledger::{Decision, Origin, Proposal, Request};
use tidewatch_node::wire::{Message, Note};

use super::plan::Halves;
use crate::Fleet;

/// The messages that show the fork. An accusation is by the `accuser`, a captured host.
pub(super) fn frame(fleet: &Fleet, host: usize, halves: Halves, accuser: usize) -> Vec<Vec<u8>> {
    let (crypto, key, author) = (&fleet.crypto, trial::member_key(host), MemberId(host as u16));
    let contents = [1, 2].map(|half| Hash([half; 32]));
    let aggregates = |purpose| {
        let height = Height { epoch: 0, round: 3 };
        contents.map(|it| crypto.sign_aggregate(&key, author, purpose, height, it).into_inner())
    };
    let claims = |purpose, place| {
        contents.map(|content| {
            let claim = Claim { purpose, author, place, content };
            SignedClaim { claim, signature: crypto.sign(&key, purpose, claim.digest()) }
        })
    };
    let headers =
        |purpose| vec![Message::EvidenceItems(claims(purpose, (0, 3)).map(Into::into).into())];
    let messages = match halves {
        Halves::RoundBlocks => {
            vec![Message::EvidenceItems(aggregates(Purpose::Event).map(Into::into).into())]
        }
        Halves::Lists => headers(Purpose::List),
        Halves::ProposalBlocks => headers(Purpose::ProposalBlock),
        Halves::CandidateBlocks => headers(Purpose::CandidateBlock),
        Halves::Attestations => aggregates(Purpose::Attestation).map(Message::Attestations).into(),
        Halves::Accusation => {
            let [first, second] = claims(Purpose::Stream, (1, 1));
            let evidence = Equivocation { key: key.public(), first, second }.into();
            let (accuser, now) = (&fleet.hosts[accuser], fleet.now());
            let start = IncarnationId(now.as_millis() as u64);
            let origin = Origin { author: accuser.member, start, sequence: host as u64 };
            let (made, request) =
                (accuser.clock(now).wall, Request::by("liar", Decision::Expel(vec![evidence])));
            let proposal = Proposal::sign(crypto, &accuser.config.key, origin, made, request);
            vec![Message::Note(Note::Proposal((&proposal).into()))]
        }
    };
    messages.iter().map(codec::encode).collect()
}
