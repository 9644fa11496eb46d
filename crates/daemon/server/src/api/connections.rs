//! Who holds the API's connections.
//!
//! A connection is a *stranger* until a request on it shows a token. Strangers have a quarter of
//! the room to themselves, and a new one is never turned away, for it may be a crew: when that
//! room is full, the address that holds most of it loses its oldest. An eighth is set
//! aside in equal parts for the tokens that a node can have, and they share the rest.
//! Where a low limit on files makes those parts too small, a token's first connections are served
//! all the same, in the strangers' room if there is no other.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use tidewatch_storage::folder::tokens::TOKENS_MAX;
use tokio::sync::Notify;

use crate::share::{Claim, Pool};

/// For one stream, and for requests.
const RESERVE: usize = 2;

pub struct Connections {
    strangers: Mutex<Strangers>,
    tokens: Pool,
    /// Counts each token's first connections, if its part is less than the reserve.
    firsts: Pool,
}

#[derive(Default)]
struct Strangers {
    room: usize,
    arrivals: u64,
    /// How to hang up on each, by its address and then by when it came.
    by_address: HashMap<IpAddr, BTreeMap<u64, Arc<Notify>>>,
}

pub struct Connection {
    all: Arc<Connections>,
    address: IpAddr,
    evicted: Arc<Notify>,
    holder: Mutex<Holder>,
    first: Mutex<Option<Claim>>,
}

enum Holder {
    Stranger { arrival: u64 },
    Token(Claim),
}

impl Connections {
    pub fn new(room: usize) -> Arc<Connections> {
        let strangers = Strangers { room: room / 4, ..Strangers::default() };
        let floor = room / 8 / TOKENS_MAX;
        Arc::new(Connections {
            tokens: Pool::new(room - strangers.room - floor * TOKENS_MAX, floor),
            firsts: Pool::new(0, if floor < RESERVE { RESERVE } else { 0 }),
            strangers: strangers.into(),
        })
    }

    pub fn accept(self: &Arc<Self>, address: IpAddr) -> Connection {
        let evicted = Arc::default();
        let holder = locked(&self.strangers).add(address, &evicted).into();
        Connection { all: self.clone(), address, evicted, holder, first: Mutex::default() }
    }
}

impl Connection {
    /// Returns once it must make way for another.
    pub async fn evicted(&self) {
        self.evicted.notified().await;
    }

    /// Counts it as held by the token of its latest request. If that token has its share already,
    /// the connection stays a stranger and the answer is false.
    pub fn assign(&self, token: Option<&str>) -> bool {
        let mut holder = locked(&self.holder);
        if matches!(&*holder, Holder::Token(claim) if Some(claim.token()) == token) {
            return true;
        }
        let claim = token.and_then(|token| self.all.tokens.claim(token, 1));
        let mut first = locked(&self.first);
        drop(first.take());
        *first = token.and_then(|token| self.all.firsts.claim(token, 1));
        let is_within_share = claim.is_some() || first.is_some() || token.is_none();
        let mut strangers = locked(&self.all.strangers);
        match (claim, &*holder) {
            (Some(claim), was) => {
                strangers.remove(self.address, was);
                *holder = Holder::Token(claim);
            }
            (None, Holder::Token(_)) => *holder = strangers.add(self.address, &self.evicted),
            (None, Holder::Stranger { .. }) => {}
        }
        is_within_share
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        locked(&self.all.strangers).remove(self.address, &locked(&self.holder));
    }
}

impl Strangers {
    fn add(&mut self, address: IpAddr, evicted: &Arc<Notify>) -> Holder {
        if self.by_address.values().map(BTreeMap::len).sum::<usize>() >= self.room {
            let oldest_of_each = self.by_address.iter().filter_map(|(&address, held)| {
                let (&arrival, evicted) = held.first_key_value()?;
                Some(((held.len(), Reverse(arrival)), address, evicted))
            });
            if let Some(((_, Reverse(arrival)), address, evicted)) =
                oldest_of_each.max_by_key(|(rank, ..)| *rank)
            {
                evicted.notify_one();
                self.remove(address, &Holder::Stranger { arrival });
            }
        }
        self.arrivals += 1;
        self.by_address.entry(address).or_default().insert(self.arrivals, evicted.clone());
        Holder::Stranger { arrival: self.arrivals }
    }

    fn remove(&mut self, address: IpAddr, holder: &Holder) {
        if let Holder::Stranger { arrival } = holder
            && let Some(held) = self.by_address.get_mut(&address)
            && held.remove(arrival).is_some()
            && held.is_empty()
        {
            self.by_address.remove(&address);
        }
    }
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn is_evicted(connection: &Connection) -> bool {
        connection.evicted().now_or_never().is_some()
    }

    #[test]
    fn every_token_has_its_reserve_however_small_the_room() {
        for room in [16, 512, 2048, 4096] {
            let (all, address, mut held) = (Connections::new(room), [10, 0, 0, 1].into(), vec![]);
            for token in (0..TOKENS_MAX).map(|it| it.to_string()) {
                let before = held.len();
                let opened = (0..room).map(|_| all.accept(address));
                held.extend(opened.take_while(|it| it.assign(Some(&token))));
                assert!((RESERVE..room / 2).contains(&(held.len() - before)), "{token} of {room}");
            }
            assert!(held.iter().filter(|it| !is_evicted(it)).count() <= room);
        }
    }

    #[test]
    fn a_flood_evicts_only_its_own_connections() {
        let (all, flooder, tablet) = (Connections::new(16), [10, 0, 0, 1], [10, 0, 0, 2]);
        let (slow, known) = (all.accept(tablet.into()), all.accept(flooder.into()));
        assert!(known.assign(Some("ada")));
        let flood: Vec<_> = (0..100).map(|_| all.accept(flooder.into())).collect();
        assert!(!is_evicted(&slow) && !is_evicted(&known));
        assert_eq!(flood.iter().filter(|it| !is_evicted(it)).count(), 3);
    }

    #[test]
    fn a_connection_is_a_stranger_again_once_it_shows_no_token() {
        let (all, address) = (Connections::new(16), [10, 0, 0, 1].into());
        let held = (0..8).map(|_| all.accept(address)).filter(|it| it.assign(Some("ada")));
        let held: Vec<_> = held.collect();
        assert_eq!(held.len(), 6);
        held[0].assign(None);
        let _flood: Vec<_> = (0..4).map(|_| all.accept(address)).collect();
        assert!(is_evicted(&held[0]) && all.accept(address).assign(Some("ada")));
    }
}
