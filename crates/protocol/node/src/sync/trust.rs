//! The newest roster that this node has seen certified, from which it checks everything else.
//!
//! The chain that leads there is saved beside the node's key, so a lost disk does not send it back
//! to the founders, whose keys may by then be few, retired or stolen.

use std::sync::Arc;

use tidewatch_fleet::{Crypto, Height, Roster};
use tidewatch_ledger::{Certificate, Chain, Succession};
use tidewatch_mesh::fetch::Verdict;

use super::SUCCESSIONS_MAX;

pub(crate) struct Trust {
    crypto: Crypto,
    roster: Arc<Roster>,
    /// It ends at `roster`, unless it was lost while a later ledger was not.
    chain: Chain,
    /// A lost part is fetched again under old keys, and so counts only once it arrives at `roster`.
    draft: Option<Chain>,
    is_saved: bool,
}

impl Trust {
    pub fn new(crypto: Crypto, saved: Chain) -> Trust {
        Trust { crypto, roster: saved.roster().clone(), chain: saved, draft: None, is_saved: true }
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// The roster whose succession is needed next.
    pub fn reached(&self) -> &Arc<Roster> {
        self.draft.as_ref().unwrap_or(&self.chain).roster()
    }

    /// Takes the roster of a ledger that this node has seen certified.
    pub fn certified(&mut self, roster: &Arc<Roster>) {
        if roster.epoch > self.roster.epoch {
            self.roster = roster.clone();
        }
    }

    /// Says whether it holds. One that is known already does.
    pub fn follow(&mut self, succession: Succession) -> bool {
        if succession.epoch() < self.reached().epoch {
            return true;
        }
        let mut draft = self.draft.take().unwrap_or_else(|| self.chain.clone());
        if draft.extend(&self.crypto, [succession]).is_err() {
            return false;
        }
        if draft.roster().epoch < self.roster.epoch {
            self.draft = Some(draft);
        } else if draft.roster().epoch > self.roster.epoch || *draft.roster() == self.roster {
            (self.roster, self.chain, self.is_saved) = (draft.roster().clone(), draft, false);
        } else {
            return false;
        }
        true
    }

    /// Takes a peer's answer.
    pub fn follow_all(&mut self, successions: Vec<Succession>) -> Verdict {
        let before = self.reached().epoch;
        match successions.into_iter().take(SUCCESSIONS_MAX).all(|next| self.follow(next)) {
            true if self.reached().epoch > before => Verdict::Good,
            true => Verdict::Lacking,
            false => Verdict::False,
        }
    }

    /// Whether a certificate of this height could be believed.
    pub fn can_check(&self, height: Height) -> bool {
        let closing = self.chain.closing(height.epoch);
        closing.map_or(height.epoch == self.roster.epoch, |it| {
            it.certificate.checkpoint.height == height
        })
    }

    /// The certificate as this node would keep it, if it is to be believed. Of a closed epoch, only
    /// the closing checkpoint is.
    pub fn check(&self, certificate: Certificate) -> Option<Certificate> {
        match self.chain.closing(certificate.checkpoint.height.epoch) {
            Some(closing) => Some(closing.certificate.clone())
                .filter(|closing| closing.checkpoint == certificate.checkpoint),
            None => certificate.verify(&self.crypto, &self.roster).is_ok().then_some(certificate),
        }
    }

    /// The chain, if it has grown since this was last called.
    pub fn take_unsaved(&mut self) -> Option<&Chain> {
        (!std::mem::replace(&mut self.is_saved, true)).then_some(&self.chain)
    }
}
