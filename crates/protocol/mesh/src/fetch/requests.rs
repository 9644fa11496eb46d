//! The other end of a fetch: peers' requests, waiting for room on the uplink.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_fleet::MemberId;

use super::{PEER_REQUESTS_MAX, Request};
use crate::Class;

/// Classes are served in their order, and within a class peers take turns.
#[derive(Debug)]
pub struct Requests<W> {
    queues: BTreeMap<(Class, MemberId), VecDeque<W>>,
    served: BTreeMap<Class, MemberId>,
}

impl<W> Default for Requests<W> {
    fn default() -> Requests<W> {
        Requests { queues: BTreeMap::new(), served: BTreeMap::new() }
    }
}

impl<W: PartialEq> Requests<W> {
    /// A peer that asks for more than a fetcher would has given up on its oldest.
    pub fn push(&mut self, Request { peer, class, want }: Request<W>) {
        let queue = self.queues.entry((class, peer)).or_default();
        if !queue.contains(&want) {
            queue.push_back(want);
        }
        if queue.len() > PEER_REQUESTS_MAX {
            queue.pop_front();
        }
    }

    pub fn unlink(&mut self, peer: MemberId) {
        self.queues.retain(|&(_, asker), _| asker != peer);
    }

    /// The next to answer, of those that `may_answer` allows now.
    pub fn pop(
        &mut self,
        mut may_answer: impl FnMut(MemberId, Class) -> bool,
    ) -> Option<Request<W>> {
        let allowed = self.queues.keys().copied().filter(|&(class, peer)| may_answer(peer, class));
        let has_had_turn = |class, peer| self.served.get(&class).is_some_and(|&last| peer <= last);
        let (class, peer) =
            allowed.min_by_key(|&(class, peer)| (class, has_had_turn(class, peer)))?;
        self.served.insert(class, peer);
        self.pop_from(peer, class)
    }

    /// This peer's next, out of turn.
    pub fn pop_from(&mut self, peer: MemberId, class: Class) -> Option<Request<W>> {
        let mut queue = self.queues.remove(&(class, peer))?;
        let want = queue.pop_front()?;
        if !queue.is_empty() {
            self.queues.insert((class, peer), queue);
        }
        Some(Request { peer, class, want })
    }
}
