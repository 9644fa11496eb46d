//! A node whose only way to the fleet is a light peer.
//!
//! Nothing is pushed to a light peer, so such a node fetches the rounds and is never heard. Its other
//! neighbours, if it has any, may claim the sky and be dead ends. It can't tell that from routes, so it
//! goes by the outcome: rounds keep coming, and none proves it current. It is then *stranded*, and
//! asks each light peer among its neighbours in turn to be its host.

use std::time::Duration;

use tidewatch_fleet::MemberSet;

/// A node that is heard has its proof well within this. Each host has as long again.
const UNHEARD_MAX: Duration = Duration::from_secs(20);
/// A dead end may have found the sky by then, and the host's bytes may be dear.
const TRY_WITHOUT_AFTER: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Stranded {
    unheard_since: Option<Duration>,
    way: Option<Way>,
}

struct Way {
    since: Duration,
    /// The neighbours that took its pushes, in vain.
    dead_ends: MemberSet,
    /// Those that are still to be tried. The first is the host.
    hosts: MemberSet,
}

/// How things stand, as of one tick.
pub(super) struct Outlook {
    /// Rounds come, and nothing has proved this node current for long.
    pub is_unheard: bool,
    /// The neighbours that take pushes.
    pub relays: MemberSet,
    /// Of its neighbours, other than its own.
    pub light_peers: MemberSet,
}

impl Stranded {
    pub fn is_at_ease(&self) -> bool {
        self.unheard_since.is_none() && self.way.is_none()
    }

    /// Gives the one neighbour that is to be its host, if it is stranded.
    pub fn review(&mut self, now: Duration, outlook: &Outlook) -> Option<MemberSet> {
        self.unheard_since = outlook.is_unheard.then(|| self.unheard_since.unwrap_or(now));
        if self.unheard_since.take_if(|since| now > *since + UNHEARD_MAX).is_some() {
            match &mut self.way {
                Some(way) => way.hosts = way.hosts.iter().skip(1).collect(),
                None => {
                    let (dead_ends, hosts) = (outlook.relays.clone(), outlook.light_peers.clone());
                    self.way = Some(Way { since: now, dead_ends, hosts });
                }
            }
        }
        self.way.take_if(|way| {
            way.hosts = way.hosts.intersection(&outlook.light_peers);
            way.hosts.is_empty()
                || !outlook.relays.is_subset(&way.dead_ends)
                || now > way.since + TRY_WITHOUT_AFTER
        });
        self.way.as_ref().map(|way| way.hosts.iter().take(1).collect())
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::MemberId;

    use super::*;

    /// The host at each of these seconds.
    fn hosts<const N: usize>(story: [(u64, bool, &[u16]); N]) -> [Option<u16>; N] {
        let (mut stranded, set) =
            (Stranded::default(), |ids: &[u16]| ids.iter().copied().map(MemberId).collect());
        story.map(|(second, is_unheard, relays)| {
            let outlook = Outlook { is_unheard, relays: set(relays), light_peers: set(&[1, 2]) };
            stranded.review(Duration::from_secs(second), &outlook)?.iter().next().map(|it| it.0)
        })
    }

    #[test]
    fn an_unheard_node_tries_each_light_peer_and_then_does_without() {
        let story = [0, 21, 22, 43, 44, 65].map(|second| (second, true, &[9][..]));
        assert_eq!(hosts(story), [None, Some(1), Some(1), Some(2), Some(2), None]);
    }

    #[test]
    fn an_unheard_node_keeps_the_host_that_has_it_heard_until_a_new_relay_comes() {
        let story = [(0, true, &[9][..]), (21, true, &[9]), (600, false, &[9]), (601, false, &[8])];
        assert_eq!(hosts(story), [None, Some(1), Some(1), None]);
    }
}
