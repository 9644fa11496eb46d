//! Showing neighbours the seals that a patch or pages replaced.
//!
//! Neither brings the batches in between, so neither shows that the new snapshot grew from the old.
//! A neighbour that holds the runs can tell. If the author writes no more, several are shown the seal, and
//! otherwise it waits to go beside a probe. Only one node may have the runs, so a seal also goes back the way that
//! the patch came.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::MemberId;
use tidewatch_mesh::Class;

use super::cadence::Cadence;
use super::message::Message;
use super::outbox::Outbox;
use crate::state::snapshot::Seal;

/// About a packet of them.
pub const SEALS_MAX: usize = 5;
const FAN_OUT: usize = 8;

#[derive(Debug, Default)]
pub struct Skipped {
    /// What each author's last change replaced unproven, and when.
    seals: BTreeMap<MemberId, (Seal, Duration)>,
    show_at: Duration,
    /// The first such seal of each author that has since written more.
    pub overtaken: BTreeMap<MemberId, Seal>,
    /// By author, of the last change that came without its runs.
    sources: BTreeMap<MemberId, Source>,
    to_pass_back: BTreeMap<MemberId, Vec<(MemberId, Seal)>>,
}

#[derive(Debug)]
struct Source {
    peer: MemberId,
    is_followed: bool,
    /// Each goes back once, since the sources of two branches may be each other.
    passed_back: Vec<Seal>,
}

impl Skipped {
    /// A run has brought the author's last change.
    pub fn followed(&mut self, author: MemberId) {
        if let Some((seal, _)) = self.seals.remove(&author) {
            self.overtaken.entry(author).or_insert(seal);
        }
        self.sources.entry(author).and_modify(|it| it.is_followed = true);
    }

    /// A patch or pages from `peer` have, perhaps in the place of a seal of the same stream.
    pub fn leapt(&mut self, now: Duration, author: MemberId, peer: MemberId, over: Option<Seal>) {
        self.followed(author);
        self.seals.extend(over.map(|seal| (author, (seal, now))));
        self.sources.insert(author, Source { peer, is_followed: false, passed_back: Vec::new() });
    }

    /// The neighbour that brought the author's last change, if that came without its runs.
    pub fn source(&self, author: MemberId) -> Option<MemberId> {
        self.sources.get(&author).filter(|it| !it.is_followed).map(|it| it.peer)
    }

    /// Takes a seal whose signature holds.
    pub fn pass_back(&mut self, author: MemberId, seal: Seal) {
        if let Some(Source { peer, passed_back, .. }) = self.sources.get_mut(&author)
            && passed_back.len() < SEALS_MAX
            && !passed_back.contains(&seal)
        {
            passed_back.push(seal);
            self.to_pass_back.entry(*peer).or_default().push((author, seal));
        }
    }

    pub fn show(
        &mut self,
        now: Duration,
        cadence: &Cadence,
        rng: &mut impl Rng,
        outbox: &mut Outbox,
    ) {
        for (peer, seals) in std::mem::take(&mut self.to_pass_back) {
            for seals in seals.chunks(SEALS_MAX) {
                if outbox.may_send(peer, Class::ObservedCatchUp) {
                    outbox.send(peer, Class::ObservedCatchUp, &Message::Skipped(seals.into()));
                }
            }
        }
        if now < self.show_at || outbox.room(Class::ObservedCatchUp) == 0 {
            return;
        }
        let quiet = self.seals.extract_if(.., |_, (_, at)| now > *at + 2 * cadence.quiet);
        let seals: Vec<_> =
            quiet.take(SEALS_MAX).map(|(author, (seal, _))| (author, seal)).collect();
        if !seals.is_empty() {
            self.show_at = now + cadence.quiet;
            seals.iter().for_each(|&(author, seal)| self.pass_back(author, seal));
            let message = Message::Skipped(seals);
            for peer in outbox.routes.ready.iter().choose_multiple(rng, FAN_OUT) {
                outbox.send(peer, Class::ObservedCatchUp, &message);
            }
        }
    }
}
