//! Every roster since genesis, each vouched for by the one before.
//!
//! Trust only moves forward. The keys of a past roster may have been stolen since, so once an epoch
//! is closed here, nothing that they sign is believed but the certificate that closed it.

use std::sync::Arc;

use tidewatch_fleet::{Crypto, Epoch, Genesis, Roster};

use crate::{CertificateError, Succession};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Chain {
    /// By the epoch that each closes.
    successions: Vec<Succession>,
    roster: Arc<Roster>,
}

impl Chain {
    pub fn found(genesis: &Genesis) -> Chain {
        Chain { successions: Vec::new(), roster: Arc::new(genesis.roster()) }
    }

    /// The newest.
    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn successions(&self) -> &[Succession] {
        &self.successions
    }

    /// The succession that closed `epoch`.
    pub fn closing(&self, epoch: Epoch) -> Option<&Succession> {
        self.successions.get(usize::try_from(epoch).ok()?)
    }

    /// Passes over those for epochs that are closed already, and keeps what held before an error.
    pub fn extend(
        &mut self,
        crypto: &Crypto,
        successions: impl IntoIterator<Item = Succession>,
    ) -> Result<(), CertificateError> {
        for next in successions {
            if next.epoch() >= self.roster.epoch {
                self.roster = Arc::new(next.follow(crypto, &self.roster)?);
                self.successions.push(next);
            }
        }
        Ok(())
    }
}
