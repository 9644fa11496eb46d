//! A bounded memory of what has lately been worked out.

use std::collections::HashMap;
use std::hash::Hash;

/// It holds at least the last `HALF` entries, and at most twice as many.
#[derive(Debug)]
pub(crate) struct Recent<K, V, const HALF: usize> {
    newer: HashMap<K, V>,
    older: HashMap<K, V>,
}

impl<K, V, const HALF: usize> Default for Recent<K, V, HALF> {
    fn default() -> Self {
        Recent { newer: HashMap::new(), older: HashMap::new() }
    }
}

impl<K: Eq + Hash, V: Copy, const HALF: usize> Recent<K, V, HALF> {
    pub fn get(&self, key: &K) -> Option<V> {
        self.newer.get(key).or_else(|| self.older.get(key)).copied()
    }

    pub fn insert(&mut self, key: K, value: V) -> V {
        if self.newer.len() >= HALF {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.insert(key, value);
        value
    }
}

impl<K: Eq + Hash, const HALF: usize> Recent<K, (), HALF> {
    /// Remembers `key`, and says whether it is new.
    pub fn note(&mut self, key: K) -> bool {
        self.get(&key).is_none().then(|| self.insert(key, ())).is_some()
    }
}
