//! What a new subscriber has just missed.
//!
//! A neighbour that subscribes has usually lost its feed, some seconds ago. When a third of the
//! fleet goes dark that is half of everyone's events at once, and asking around for them takes
//! several tries, since whoever is asked lacks half of them too. The new feed is nearer to the
//! author, so it sends the last of them unasked. One that is only changing feeds has missed
//! nothing, and says so.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Height, MemberId, MemberSet};

use super::Traveller;

/// Time for a dead feed to be noticed and replaced.
const RECENT: Duration = Duration::from_millis(3500);
/// For each author.
const EVENTS_MAX: usize = 2;

#[derive(Default)]
pub(super) struct Replay {
    /// By author, with when each was relayed.
    relayed: Vec<VecDeque<(Duration, Arc<Traveller>)>>,
    /// The authors replayed to each peer lately, so that subscribing over and over gains nothing.
    replayed: BTreeMap<MemberId, MemberSet>,
    forget_at: Duration,
}

impl Replay {
    pub fn relayed(&mut self, now: Duration, traveller: &Arc<Traveller>) {
        let author = traveller.event.author.index();
        self.relayed.resize_with(self.relayed.len().max(author + 1), VecDeque::new);
        self.relayed[author].truncate(EVENTS_MAX - 1);
        self.relayed[author].push_front((now, traveller.clone()));
    }

    /// What to send a peer that has just subscribed to these authors, from the `needed` round on.
    pub fn for_subscriber(
        &mut self,
        now: Duration,
        peer: MemberId,
        authors: &MemberSet,
        needed: Height,
    ) -> Vec<Arc<Traveller>> {
        if now >= self.forget_at {
            (self.replayed, self.forget_at) = (BTreeMap::new(), now + RECENT);
        }
        let replayed = self.replayed.entry(peer).or_default();
        let fresh = authors.iter().filter(|&author| replayed.insert(author));
        let events = fresh.filter_map(|author| self.relayed.get(author.index())).flatten();
        events
            .filter(|(at, it)| now < *at + RECENT && it.event.height >= needed)
            .map(|(_, it)| it.clone())
            .collect()
    }
}
