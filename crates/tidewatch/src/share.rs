//! How tokens share whatever a node has a fixed amount of: no token may take more than it leaves.
//!
//! So one token can use half, a second a quarter, and a newcomer finds room. Nothing is set aside
//! for tokens that are idle, and nobody has to choose quotas. Switches share their buffers in the
//! same way, as *dynamic thresholds* (Choudhury and Hahne, 1998).

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

/// Something that is held for a while, such as connections or memory. Clones share it.
#[derive(Clone)]
pub struct Pool(Arc<Mutex<Accounts>>);

struct Accounts {
    size: usize,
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
    pub fn new(size: usize) -> Pool {
        Pool(Arc::new(Mutex::new(Accounts { size, used: 0, held: HashMap::new() })))
    }

    /// A token that is under its share gets any `amount`, so that one large answer is possible.
    /// But that is booked at no more than half of what is free, or it could shut everyone out. It
    /// still ends the token's own share.
    pub fn claim(&self, token: &str, amount: usize) -> Option<Claim> {
        let mut accounts = self.accounts();
        let held = accounts.held.get(token).copied().unwrap_or(0);
        let free = accounts.size.saturating_sub(accounts.used);
        if held >= free {
            return None;
        }
        let amount = amount.min(free.div_ceil(2));
        accounts.used += amount;
        accounts.held.insert(token.into(), held + amount);
        Some(Claim { pool: self.clone(), token: token.into(), amount })
    }

    fn accounts(&self) -> MutexGuard<'_, Accounts> {
        self.0.lock().expect("no holder of this lock panics")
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
        accounts.used -= self.amount;
        if let Some(held) = accounts.held.remove(&self.token).filter(|&held| held > self.amount) {
            accounts.held.insert(self.token.clone(), held - self.amount);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    #[test]
    fn each_greedy_token_leaves_as_much_as_it_takes() {
        let pool = Pool::new(1024);
        let take_all = |token| iter::from_fn(|| pool.claim(token, 1)).collect::<Vec<_>>();
        let taken = ["first", "second", "third"].map(take_all);
        assert_eq!(taken.each_ref().map(Vec::len), [512, 256, 128]);
        drop(taken);
        assert_eq!(take_all("third").len(), 512);
    }

    #[test]
    fn one_large_claim_ends_its_own_tokens_share_and_nobody_elses() {
        let pool = Pool::new(1024);
        let _held = [500, 5000].map(|amount| pool.claim("greedy", amount).unwrap());
        assert!(pool.claim("greedy", 1).is_none());
        assert!(pool.claim("other", 1).is_some());
    }
}
