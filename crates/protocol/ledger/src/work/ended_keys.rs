//! People's keys that were revoked or replaced, or whose owners were removed.
//!
//! Each may still have signed a retraction that is on its way. And none
//! comes back by a row of the register: only an enrolment, which its holder signs before two
//! controllers, can do that.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Timestamp;

use super::annex::RETRACTS_FOR;
use crate::edition::Edition;
use crate::{PersonalKey, Register};

/// A lost phone a day for ten years, in about 300 KB. The oldest then goes.
const KEYS_MAX: usize = 4096;
/// Of one person's, the newest. Each may cost a check of a signature.
const RETRACTING_MAX: usize = 8;

/// With when each ended. A person's last is under their name. An earlier one is under a space, its
/// fingerprint, a space and their name, which is nobody's name.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EndedKeys(BTreeMap<String, (PersonalKey, Timestamp)>);

impl EndedKeys {
    pub fn redate(&mut self, now: Timestamp) {
        self.0.values_mut().for_each(|(_, ended)| *ended = now.min(*ended));
    }

    pub fn note(&mut self, before: &Register, after: &Register, now: Timestamp, edition: Edition) {
        if edition == Edition::Rules6 {
            self.0.retain(|_, (_, ended)| now.since(*ended) <= RETRACTS_FOR);
        }
        for person in before.people() {
            if let Some(key) = &person.key
                && !after.person(&person.name).is_ok_and(|it| it.key == person.key)
                && let Some(earlier) = self.0.insert(person.name.clone(), (key.clone(), now))
                && edition >= Edition::Rules7
            {
                self.0.insert(format!(" {} {}", earlier.0.fingerprint(), person.name), earlier);
            }
        }
        while edition >= Edition::Rules7
            && self.0.len() > KEYS_MAX
            && let Some((oldest, _)) = self.0.iter().min_by_key(|(_, (_, ended))| *ended)
        {
            self.0.remove(&oldest.clone());
        }
    }

    /// Those that may still sign this person's retraction, and when each ended.
    pub fn of(
        &self,
        person: &str,
        now: Timestamp,
        edition: Edition,
    ) -> Vec<&(PersonalKey, Timestamp)> {
        let counts = |ended| edition != Edition::Rules7 || now.since(ended) <= RETRACTS_FOR;
        let own = self.by_owner().filter(|&(owner, it)| owner == person && counts(it.1));
        let mut own = Vec::from_iter(own.map(|it| it.1));
        own.sort_by_key(|(_, ended)| Reverse(*ended));
        own.truncate(RETRACTING_MAX);
        own
    }

    pub fn by_owner(&self) -> impl Iterator<Item = (&str, &(PersonalKey, Timestamp))> {
        self.0.iter().map(|(under, it)| {
            let earlier = under.strip_prefix(' ').and_then(|it| it.split_once(' '));
            (earlier.map_or(under.as_str(), |(_, owner)| owner), it)
        })
    }

    pub fn contains(&self, key: &PersonalKey) -> bool {
        self.0.values().any(|(it, _)| it == key)
    }
}
