//! The coalition's keys, and how each signed thing is signed again once it has been altered.
//!
//! Only this must be told of a new signed type.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewatch_fleet::{
    Claim, Crypto, MemberId, Purpose, Roster, SecretKey, Signature, SignedClaim, Sum,
};
use tidewatch_ledger::{Certificate, Proposal};
use tidewatch_liars::first_in;
use tidewatch_node::wire::{Beats, Parcel, Solo, Word};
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
    /// The sum with a signature that holds, if the coalition has the key of all whom it lists.
    pub fn sum(&self, Sum { purpose, height, parts, .. }: &Sum) -> Option<Sum> {
        let listed =
            parts.iter().flat_map(|(content, signers)| signers.iter().map(|it| (it, *content)));
        let sign = |(member, content)| {
            Some(self.crypto.sign_sum(self.held.get(&member)?, member, *purpose, *height, content))
        };
        let terms: Vec<_> = listed.map(sign).collect::<Option<_>>()?;
        let total = (!terms.is_empty()).then(|| self.crypto.add_sums(&Vec::from_iter(&terms)))?;
        Some(Sum { parts: parts.clone(), ..total.into_inner() })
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

    /// Pushed beats are sealed as they now read, and signed again if all are the coalition's.
    pub fn seal_again(&self, tree: &mut Tree, view: &View<Payload>) {
        let sealed = |beats: &Beats| {
            let (sum, bodies) = beats.unpack(|place| first_in(view, place, beats.height)).ok()?;
            let bodies = Vec::from_iter(bodies.into_iter().map(|(_, body)| body));
            Beats::spelt(&self.sum(&sum).unwrap_or(sum), &bodies)
        };
        tree.each("Beats", |beats: Beats| sealed(&beats).unwrap_or(beats));
    }

    /// What others signed keeps its signature, and so is now a forgery if it was changed.
    pub fn sign_again(&self, tree: &mut Tree) {
        let Keys { crypto, held, .. } = self;
        tree.each("Sum", |sum: Sum| self.sum(&sum).unwrap_or(sum));
        tree.each("SignedClaim", |mut header: SignedClaim| {
            self.renew(&mut header.signature, header.claim);
            header
        });
        tree.each("Parcel", |mut parcel: Parcel| {
            let claim = parcel.header().claim;
            let (Solo::List(Signed { signature, .. }) | Solo::Cargo(Signed { signature, .. })) =
                &mut parcel.event;
            self.renew(signature, claim);
            parcel
        });
        tree.each("Packed", |mut events: Events| {
            events.sums = events.sums.into_iter().map(|it| self.sum(&it).unwrap_or(it)).collect();
            events
                .lists
                .iter_mut()
                .for_each(|(it, _)| self.renew(&mut it.signature, it.event.claim()));
            events.cargo.iter_mut().for_each(|it| self.renew(&mut it.signature, it.event.claim()));
            events
        });
        tree.each("Proposal", |proposal: Proposal| match held.get(&proposal.author()) {
            Some(key) => proposal.signed_with(crypto, key),
            None => proposal,
        });
        tree.each("Word", |mut word: Word| {
            if let Some(key) = held.get(&word.author) {
                word.signature = crypto.sign(key, Purpose::Word, word.digest());
            }
            word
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
