//! Passing on that an author's updates are a period behind.
//!
//! A host that took an author on a period holds only an old snapshot when a neighbour begins to take that one live,
//! and has nothing newer to claim until it has fetched it. So it says that it is fetching, again and again. The
//! neighbour shows the author as delayed meanwhile, and says the same to its own.
//!
//! A liar could say so for ever. So it counts only until another neighbour, which takes all live, has said what it holds.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};
use tidewatch_mesh::Class;

use super::Replica;
use super::message::Message;
use super::outbox::Outbox;

const TELL_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Upstream {
    /// By author.
    words: BTreeMap<MemberId, Word>,
    /// What each neighbour was last told, and when.
    told: BTreeMap<MemberId, (MemberSet, Duration)>,
}

#[derive(Debug)]
struct Word {
    feed: MemberId,
    until: Duration,
    is_overtaken: bool,
}

impl Upstream {
    /// Gives the authors that their feeds have now fetched.
    pub fn expire(&mut self, now: Duration) -> MemberSet {
        self.told.retain(|_, it| now < it.1 + TELL_EVERY);
        let over = self.words.extract_if(.., |_, it| now >= it.until);
        over.filter(|it| !it.1.is_overtaken).map(|it| it.0).collect()
    }

    /// The authors that their feeds are still fetching.
    pub fn fetching(&self) -> MemberSet {
        self.words.iter().filter(|it| !it.1.is_overtaken).map(|it| *it.0).collect()
    }

    /// It takes every author live, and has claimed all that it holds.
    pub fn hear_whole(&mut self, peer: MemberId) {
        self.words.values_mut().for_each(|it| it.is_overtaken |= it.feed != peer);
    }
}

impl Replica {
    pub(super) fn take_fetching(&mut self, now: Duration, feed: MemberId, authors: &MemberSet) {
        let until = now + self.cadence.patience();
        let named = self.roster.iter().map(|it| it.0).filter(|&it| authors.contains(it));
        for author in named.filter(|&it| self.feeds.feed(it) == Some(feed)) {
            let words = &mut self.tiers.upstream.words;
            let is_overtaken = words.get(&author).is_some_and(|it| it.is_overtaken);
            words.insert(author, Word { feed, until, is_overtaken });
        }
    }

    /// Before any push, whose news would pass for all that there is.
    pub(super) fn tell_fetching(&mut self, now: Duration, outbox: &mut Outbox) {
        let fetching = self.yet_to_wake(outbox.routes);
        if fetching.is_empty() {
            return;
        }
        let told = &mut self.tiers.upstream.told;
        for peer in self.server.behind_for.intersection(&outbox.routes.ready).iter() {
            if told.get(&peer).is_none_or(|it| !fetching.is_subset(&it.0)) {
                outbox.send(peer, Class::Observed, &Message::Fetching(fetching.clone()));
                told.insert(peer, (fetching.clone(), now));
            }
        }
    }
}
