//! How a node's clients share its room for keys: none may take more than it leaves.
//!
//! A client is charged for what its writes add, and credited with what they free. Keys have no
//! owners, so what one frees of another's is credited to the wrong one. The charges are therefore
//! cut back, in proportion, whenever they add up to more than there is.
//!
//! What is left shrinks as others come, which could stop a client that is already at work. So as much
//! again as a client holds is set aside for it, as far as its share went when it took that. And a
//! floor is set aside for every client that a node can have, so that no number of others leave it nothing.
//!
//! The node's own writer of what people sign has a reserve besides, so that no telemetry keeps out a roll call.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::state::usage::{QUOTA, Usage};

/// As many tokens as a node can have.
const CLIENTS_MAX: usize = 256;
/// For all of them together it is an eighth of the room.
const FLOOR: Usage = Usage { keys: 100, bytes: 8 << 10 };
/// The name under which a node saves what people sign. No token can have it.
pub const DECLARER: &str = "$declarations";
/// About 5,000 sightings of one person each. One client that is alone still gets half of the room.
const RESERVE: Usage = Usage { keys: 16_000, bytes: 4 << 20 };

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shares(BTreeMap<String, Share>);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Share {
    held: Usage,
    /// It may hold this much, whatever others take.
    assured: Usage,
}

/// What the keys that a write touches take, before it and after.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Change {
    pub before: Usage,
    pub after: Usage,
}

impl Shares {
    /// Whether `client` may make a change that leaves the node using `used`.
    pub(crate) fn allow(&self, client: &str, change: Change, used: Usage) -> bool {
        let (held, limit) = (self.after(client, change), self.limit(client, change, used));
        let fits =
            |of: fn(Usage) -> usize| of(change.after) <= of(change.before) || of(held) <= of(limit);
        fits(|it| it.keys) && fits(|it| it.bytes)
    }

    pub(crate) fn charge(&mut self, client: &str, change: Change, used: Usage) {
        let (held, limit) = (self.after(client, change), self.limit(client, change, used));
        let assured = each(|of| of(limit).min(2 * of(held)));
        self.0.insert(client.into(), Share { held, assured });
    }

    pub(crate) fn cut_back_to(&mut self, used: Usage) {
        let charged = each(|of| self.0.values().map(|it| of(it.held)).sum());
        for Share { held, assured } in self.0.values_mut() {
            *held = each(|of| of(*held) * of(used) / of(charged).max(of(used)).max(1));
            *assured = each(|of| of(*assured).min(2 * of(*held)));
        }
    }

    /// Whether some client's charge has moved by a hundredth of the room since `saved`.
    pub fn has_moved_since(&self, saved: &Shares) -> bool {
        self.0.iter().any(|(client, Share { held: now, .. })| {
            let then = saved.of(client).held;
            now.keys.abs_diff(then.keys) > QUOTA.keys / 100
                || now.bytes.abs_diff(then.bytes) > QUOTA.bytes / 100
        })
    }

    fn of(&self, client: &str) -> Share {
        self.0.get(client).copied().unwrap_or_default()
    }

    fn after(&self, client: &str, Change { before, after }: Change) -> Usage {
        let held = self.of(client).held;
        each(|of| (of(held) + of(after)).saturating_sub(of(before)))
    }

    /// Half of what others neither hold nor are assured of, or what `client` was assured of. Of what
    /// lies above the floors it gets no more than two thirds, and of what lies above the reserve too, four fifths.
    fn limit(&self, client: &str, change: Change, used: Usage) -> Usage {
        let (held, assured) = (self.after(client, change), self.of(client).assured);
        each(|of| {
            let others = self.0.iter().filter(|(other, it)| *other != client && of(it.held) > 0);
            let left = |floor: usize| {
                let set_aside = |it: &Share| of(it.assured).max(floor).saturating_sub(of(it.held));
                let set_aside = others.clone().map(|(_, it)| set_aside(it)).sum::<usize>()
                    + floor * CLIENTS_MAX.saturating_sub(others.clone().count());
                (of(QUOTA) + of(held)).saturating_sub(of(used) + set_aside)
            };
            let share = (left(0) / 2).min(left(of(FLOOR)) * 2 / 3);
            if client == DECLARER {
                return share.max(of(RESERVE)).max(of(assured));
            }
            let declared = self.of(DECLARER);
            let reserve = of(RESERVE).saturating_sub(of(declared.held).max(of(declared.assured)));
            let above_reserve = left(of(FLOOR)).saturating_sub(reserve);
            share.min(above_reserve * 4 / 5).max(of(FLOOR)).max(of(assured))
        })
    }
}

/// Works the same sum out for keys and for bytes.
fn each(sum: impl Fn(fn(Usage) -> usize) -> usize) -> Usage {
    Usage { keys: sum(|it| it.keys), bytes: sum(|it| it.bytes) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_that_writes_large_values_stops_at_half_of_the_bytes() {
        let (mut shares, mut used) = (Shares::default(), Usage::default());
        let change = Change { before: used, after: Usage { keys: 1, bytes: 4096 } };
        loop {
            let next = Usage { keys: used.keys + 1, bytes: used.bytes + 4096 };
            if !shares.allow("greedy", change, next) {
                break assert!(shares.allow("alarms", change, next));
            }
            shares.charge("greedy", change, next);
            used = next;
        }
        assert_eq!(used.bytes, QUOTA.bytes / 2);
    }

    #[test]
    fn greedy_clients_leave_the_reserve_for_what_people_sign() {
        let (mut shares, mut used) = (Shares::default(), Usage::default());
        let change = Change { before: used, after: Usage { keys: 1, bytes: 4096 } };
        for client in (0..CLIENTS_MAX).map(|it| it.to_string()).chain([DECLARER.into()]) {
            while let next = each(|of| of(used) + of(change.after))
                && next.bytes <= QUOTA.bytes
                && shares.allow(&client, change, next)
            {
                shares.charge(&client, change, next);
                used = next;
            }
        }
        assert!(shares.of(DECLARER).held.bytes >= RESERVE.bytes, "{:?}", shares.of(DECLARER));
    }

    #[test]
    fn a_dozen_greedy_clients_leave_a_newcomer_a_hundred_keys() {
        let (mut shares, mut keys) = (Shares::default(), 0);
        let usage = |keys| Usage { keys, bytes: 0 };
        let adding = |keys| Change { before: usage(0), after: usage(keys) };
        for client in (0..12).map(|number| format!("greedy{number}")) {
            while shares.allow(&client, adding(1), usage(keys + 1)) {
                keys += 1;
                shares.charge(&client, adding(1), usage(keys));
            }
        }
        assert!(shares.allow("new", adding(100), usage(keys + 100)), "no room for a newcomer");
    }

    #[test]
    fn every_client_gets_its_floor_within_the_quota_however_greedy_the_rest() {
        let (mut shares, mut keys) = (Shares::default(), 0);
        let usage = |keys| Usage { keys, bytes: 0 };
        let adding = Change { before: usage(0), after: usage(10) };
        for client in (0..CLIENTS_MAX).map(|number| number.to_string()) {
            let before = keys;
            while shares.allow(&client, adding, usage(keys + 10)) {
                keys += 10;
                shares.charge(&client, adding, usage(keys));
            }
            assert!(keys >= before + FLOOR.keys && keys <= QUOTA.keys, "{client} at {keys}");
        }
    }
}
