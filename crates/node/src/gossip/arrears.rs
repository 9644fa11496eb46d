//! Telling a feed that withholds from one that is late.
//!
//! When links are full, repair beats many honest feeds to their events. Blaming them would move
//! routes all over the fleet, and every move costs more bytes, on the same full links. An honest
//! feed passes an event on however late it gets it, so blame waits for a round to see if it does.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Height, MemberId};

/// By author, so no more than the roster.
#[derive(Default)]
pub(super) struct Arrears(BTreeMap<MemberId, Debt>);

struct Debt {
    feed: MemberId,
    height: Height,
    since: Duration,
}

impl Arrears {
    /// An event has come from another neighbour than its author's feed.
    pub fn owe(&mut self, now: Duration, feed: MemberId, (height, author): (Height, MemberId)) {
        self.0.entry(author).or_insert(Debt { feed, height, since: now });
    }

    /// `peer` has sent an event that is already here.
    pub fn pay(&mut self, peer: MemberId, (height, author): (Height, MemberId)) {
        if self.0.get(&author).is_some_and(|debt| (debt.feed, debt.height) == (peer, height)) {
            self.0.remove(&author);
        }
    }

    /// Gives up on what has been owed for `patience`, as pairs of author and feed.
    pub fn write_off(&mut self, now: Duration, patience: Duration) -> Vec<(MemberId, MemberId)> {
        let overdue = self.0.extract_if(.., |_, debt| now >= debt.since + patience);
        overdue.map(|(author, debt)| (author, debt.feed)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_feed_can_pay_and_only_with_the_event_that_it_owes() {
        let (mut arrears, at) = (Arrears::default(), Duration::from_secs);
        let [feed, other, late, withheld] = [0, 1, 2, 3].map(MemberId);
        let [height, next] = [7, 8].map(|round| Height { epoch: 0, round });
        [late, withheld].into_iter().for_each(|author| arrears.owe(at(0), feed, (height, author)));
        assert_eq!(arrears.write_off(at(1), at(2)), []);

        arrears.pay(feed, (height, late));
        arrears.pay(other, (height, withheld));
        arrears.pay(feed, (next, withheld));
        assert_eq!(arrears.write_off(at(2), at(2)), [(withheld, feed)]);
    }
}
