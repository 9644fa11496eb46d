//! How tokens share whatever a node has a fixed amount of: no token may take more than it leaves.
//!
//! So one token can use half, and a second a quarter, and nobody has to choose quotas. Switches
//! share their buffers in the same way, as *dynamic thresholds* (Choudhury and Hahne, 1998). Many
//! modest tokens can still use all of that between them, so as in a switch each also has a small
//! *floor* of its own, which no other can touch.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

/// Something that is held for a while, such as connections or memory. Clones share it.
#[derive(Clone)]
pub struct Pool(Arc<Mutex<Accounts>>);

struct Accounts {
    /// What all tokens share, above their floors.
    size: usize,
    floor: usize,
    used: usize,
    held: HashMap<String, usize>,
}

/// Goes back to its pool when dropped.
pub struct Claim {
    pool: Pool,
    token: String,
    amount: usize,
}

impl Pool {
    pub fn new(size: usize, floor: usize) -> Pool {
        Pool(Arc::new(Mutex::new(Accounts { size, floor, used: 0, held: HashMap::new() })))
    }

    /// A token that is under its share gets any `amount`, so that one large answer is possible.
    /// But that is booked at no more than half of what is free, or it could shut everyone out. It
    /// still ends the token's own share.
    pub fn claim(&self, token: &str, amount: usize) -> Option<Claim> {
        self.claim_leaving(token, amount, 0)
    }

    /// For what is held for hours. It leaves a quarter of the pool to what comes and goes.
    pub fn claim_for_long(&self, token: &str, amount: usize) -> Option<Claim> {
        let quarter = self.accounts().size / 4;
        self.claim_leaving(token, amount, quarter)
    }

    fn claim_leaving(&self, token: &str, amount: usize, left: usize) -> Option<Claim> {
        let mut accounts = self.accounts();
        let held = accounts.held.get(token).copied().unwrap_or(0);
        let from_floor = amount.min(accounts.floor.saturating_sub(held));
        let (shared, free) = (accounts.above_floor(held), accounts.size - accounts.used);
        let fits_floor = held.saturating_add(amount) <= accounts.floor;
        if !fits_floor && (shared >= free || free <= left) {
            return None;
        }
        let amount = from_floor + (amount - from_floor).min(free.div_ceil(2));
        accounts.set(token, held + amount);
        Some(Claim { pool: self.clone(), token: token.into(), amount })
    }

    fn accounts(&self) -> MutexGuard<'_, Accounts> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl Accounts {
    fn above_floor(&self, held: usize) -> usize {
        held.saturating_sub(self.floor)
    }

    fn set(&mut self, token: &str, held: usize) {
        let was = match held {
            0 => self.held.remove(token),
            _ => self.held.insert(token.into(), held),
        };
        self.used = self.used + self.above_floor(held) - self.above_floor(was.unwrap_or(0));
    }
}

impl Claim {
    pub fn token(&self) -> &str {
        &self.token
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut accounts = self.pool.accounts();
        let held = accounts.held.get(&self.token).copied().unwrap_or(0);
        accounts.set(&self.token, held - self.amount);
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    #[test]
    fn each_greedy_token_leaves_as_much_as_it_takes() {
        let pool = Pool::new(1024, 0);
        let take_all = |token| iter::from_fn(|| pool.claim(token, 1)).collect::<Vec<_>>();
        let taken = ["first", "second", "third"].map(take_all);
        assert_eq!(taken.each_ref().map(Vec::len), [512, 256, 128]);
        drop(taken);
        assert_eq!(take_all("third").len(), 512);
    }

    #[test]
    fn one_large_claim_ends_its_own_tokens_share_and_nobody_elses() {
        let pool = Pool::new(1024, 0);
        let _held = [500, 5000].map(|amount| pool.claim("greedy", amount).unwrap());
        assert!(pool.claim("greedy", 1).is_none());
        assert!(pool.claim("other", 1).is_some());
    }

    #[test]
    fn a_crowd_of_modest_tokens_leaves_each_its_floor() {
        let pool = Pool::new(64, 4);
        let names: Vec<String> = (0..100).map(|n| format!("viewer{n}")).collect();
        let crowd: Vec<_> = names.iter().filter_map(|name| pool.claim(name, 6)).collect();
        assert!(crowd.len() < 40, "the pool is used up");
        let own = [3, 1].map(|amount| pool.claim("crew", amount).unwrap());
        assert!(pool.claim("crew", 1).is_none());
        drop((crowd, own));
        assert_eq!(pool.accounts().used, 0);
    }

    #[test]
    fn what_is_held_for_long_leaves_room_for_a_large_request() {
        let pool = Pool::new(1024, 0);
        let streams = (0..1024).filter_map(|n| pool.claim_for_long(&format!("viewer{n}"), 1));
        let streams: Vec<_> = streams.collect();
        assert_eq!(streams.len(), 768);
        assert!(pool.claim("crew", 100).is_some());
    }
}
