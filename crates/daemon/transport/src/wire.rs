//! How the two ends of a link agree on a wire format, in the TLS handshake (ALPN, RFC 7301).
//!
//! Each offers `tidewatch/VERSION/FLEET` for every format that it has, and the newest in common
//! wins. Behind those it offers `tidewatch/last-VERSION/FLEET` for its newest and for every one
//! before. If only these match, the newest in common is the older end's last, so that end learns
//! from a member, and not from a bare failure, that it has been left behind. Two fleets match in
//! nothing.

use tidewatch_fleet::Hash;
use tidewatch_host::release::Format;

/// Those before it could not agree on anything.
const FIRST_VERSION: u8 = 3;

#[derive(Debug, Clone, Copy)]
pub enum Agreed {
    Speak(&'static Format),
    WeAreOutdated,
    TheyAreOutdated,
}

/// The names that this end offers, as it prefers them, and what each would mean.
pub struct Offer(Vec<(Vec<u8>, Agreed)>);

impl Offer {
    pub fn new(fleet: Hash, formats: &'static [Format]) -> Offer {
        let name = |version: String| format!("tidewatch/{version}/{fleet}").into_bytes();
        let spoken = formats.iter().map(|it| (name(it.version.to_string()), Agreed::Speak(it)));
        let newest = formats[0].version;
        let last = (FIRST_VERSION..=newest).rev().map(|last| {
            let who = if last == newest { Agreed::WeAreOutdated } else { Agreed::TheyAreOutdated };
            (name(format!("last-{last}")), who)
        });
        Offer(spoken.chain(last).collect())
    }

    pub fn protocols(&self) -> Vec<Vec<u8>> {
        self.0.iter().map(|(name, _)| name.clone()).collect()
    }

    pub fn agreed(&self, protocol: &[u8]) -> Option<Agreed> {
        self.0.iter().find(|(name, _)| name == protocol).map(|&(_, agreed)| agreed)
    }
}
