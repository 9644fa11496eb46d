//! The coalition's keys, and how each signed thing is signed again once it has been altered.
//!
//! Only this must be told of a new signed type.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewatch_fleet::{
    Aggregate, Claim, Crypto, MemberId, Purpose, Roster, SecretKey, Signature, SignedClaim,
};
use tidewatch_ledger::{Certificate, Proposal};
use tidewatch_liars::first_in;
use tidewatch_node::wire::{Parcel, RollCallMessage, RoundBlocks, Solo};
use tidewatch_node::{Events, Payload};
use tidewatch_observed::state::snapshot::Manifest;
use tidewatch_order::{Claimed, Signed, View};

use super::tree::Tree;

pub(super) struct Keys {
    pub crypto: Crypto,
    /// All that the fleet has had, to tell a certificate that is still good.
    pub rosters: Vec<Arc<Roster>>,
    /// Each member's first key, which is retired unless the member is captured.
    pub held: BTreeMap<MemberId, SecretKey>,
}

impl Keys {
    /// The aggregate with a signature that holds, if the coalition has the key of all whom it
    /// lists.
    pub fn aggregate(
        &self,
        Aggregate { purpose, height, parts, .. }: &Aggregate,
    ) -> Option<Aggregate> {
        let listed =
            parts.iter().flat_map(|(content, signers)| signers.iter().map(|it| (it, *content)));
        let sign = |(member, content)| {
            Some(self.crypto.sign_aggregate(
                self.held.get(&member)?,
                member,
                *purpose,
                *height,
                content,
            ))
        };
        let terms: Vec<_> = listed.map(sign).collect::<Option<_>>()?;
        let total =
            (!terms.is_empty()).then(|| self.crypto.add_aggregates(&Vec::from_iter(&terms)))?;
        Some(Aggregate { parts: parts.clone(), ..total.into_inner() })
    }

    pub fn signed<T: Claimed>(&self, event: T) -> Option<Signed<T>> {
        let claim = event.claim();
        let signature =
            self.crypto.sign(self.held.get(&claim.author)?, claim.purpose, claim.digest());
        Some(Signed { event, signature })
    }

    fn renew(&self, signature: &mut Signature, claim: Claim) {
        *signature = self.signed(claim).map_or(*signature, |it| it.signature);
    }

    /// Pushed round blocks are sealed as they now read, and signed again if all are the
    /// coalition's.
    pub fn seal_again(&self, tree: &mut Tree, view: &View<Payload>) {
        let sealed = |round_blocks: &RoundBlocks| {
            let (aggregate, bodies) =
                round_blocks.unpack(|place| first_in(view, place, round_blocks.height)).ok()?;
            let bodies = Vec::from_iter(bodies.into_iter().map(|(_, body)| body));
            RoundBlocks::spelt(&self.aggregate(&aggregate).unwrap_or(aggregate), &bodies)
        };
        tree.each("RoundBlocks", |round_blocks: RoundBlocks| {
            sealed(&round_blocks).unwrap_or(round_blocks)
        });
    }

    /// What others signed keeps its signature, and so is now a forgery if it was changed.
    pub fn sign_again(&self, tree: &mut Tree) {
        let Keys { crypto, held, .. } = self;
        tree.each("Aggregate", |aggregate: Aggregate| {
            self.aggregate(&aggregate).unwrap_or(aggregate)
        });
        tree.each("SignedClaim", |mut header: SignedClaim| {
            self.renew(&mut header.signature, header.claim);
            header
        });
        tree.each("Parcel", |mut parcel: Parcel| {
            let claim = parcel.header().claim;
            let (Solo::List(Signed { signature, .. })
            | Solo::PayloadBlock(Signed { signature, .. })) = &mut parcel.event;
            self.renew(signature, claim);
            parcel
        });
        tree.each("Packed", |mut events: Events| {
            events.aggregates =
                events.aggregates.into_iter().map(|it| self.aggregate(&it).unwrap_or(it)).collect();
            events
                .lists
                .iter_mut()
                .for_each(|(it, _)| self.renew(&mut it.signature, it.event.claim()));
            events
                .payload_blocks
                .iter_mut()
                .for_each(|it| self.renew(&mut it.signature, it.event.claim()));
            events
        });
        tree.each("Proposal", |proposal: Proposal| match held.get(&proposal.author()) {
            Some(key) => proposal.signed_with(crypto, key),
            None => proposal,
        });
        tree.each("RollCallMessage", |mut roll_call_message: RollCallMessage| {
            if let Some(key) = held.get(&roll_call_message.author) {
                roll_call_message.signature =
                    crypto.sign(key, Purpose::Notice, roll_call_message.digest());
            }
            roll_call_message
        });
        tree.each("Manifest", |mut manifest: Manifest| {
            if let (Some(key), Ok(seal)) = (held.get(&manifest.author), manifest.seal()) {
                let claim = seal.signed_claim(manifest.author).claim;
                manifest.signature = crypto.sign(key, claim.purpose, claim.digest());
            }
            manifest
        });
        tree.each("Certificate", |certificate: Certificate| {
            if self.rosters.iter().any(|roster| certificate.verify(crypto, roster).is_ok()) {
                return certificate;
            }
            Certificate::by(crypto, certificate.checkpoint, held.clone())
        });
    }
}
