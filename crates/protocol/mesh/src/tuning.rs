//! What a node's link can carry, and what part in the mesh that is worth.

use serde::{Deserialize, Serialize};

/// What a neighbour costs however little it relays: our traffic, summaries and acknowledgements.
const NEIGHBOUR_BITS_S: u64 = 16_000;
/// Fewer would leave a node one or two failures from being alone.
const LEAN_DEGREE_MIN: usize = 4;
/// What a partner's aggregates and proposals take of the downlink,
const PARTNER_BITS_S: u64 = 4_400;
/// and the least that all take, since a small fleet makes as many proposals and more rounds.
const ROUNDS_BITS_S_MIN: u64 = 160_000;
/// A relay's burst then delays a round by no more than a tenth of a second.
pub const RELAY_BITS_S: u64 = 1_000_000;

/// What a frugal node says its link is, so that all treat it as the thin one that it can pay for.
pub(crate) const FRUGAL: Capacity = Capacity { up_bits_s: 64_000, down_bits_s: 512_000 };

/// The rates of a node's link to the outside, as it has measured them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    pub up_bits_s: u64,
    pub down_bits_s: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Tuning {
    /// Neighbours to keep. At 24, nearly every pair of 1,000 members is within three hops.
    pub degree: usize,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning { degree: 24 }
    }
}

impl Tuning {
    /// The cap, unless partners raise the target. They are let in even above it. The room above the
    /// degree lets a third of the fleet return without pushing out any link that the rest depend on.
    pub fn links_max(&self) -> usize {
        self.degree + (self.degree / 3).max(2)
    }

    /// The neighbours that one node aims for, among `others` members.
    pub(crate) fn target(&self, lean_link: Option<Capacity>, others: usize) -> usize {
        match lean_link {
            Some(capacity) => {
                let affordable = (capacity.least_bits_s() / NEIGHBOUR_BITS_S) as usize;
                self.degree.min(affordable.max(LEAN_DEGREE_MIN)).min(others)
            }
            None => self.degree.min(others),
        }
    }
}

impl Capacity {
    pub fn least_bits_s(self) -> u64 {
        self.up_bits_s.min(self.down_bits_s)
    }

    /// Whether it is too little to trade aggregates with this many partners in every round.
    pub(crate) fn is_lean(self, partners: usize) -> bool {
        self != self.widened_for(partners)
    }

    /// Raised in each direction, if need be, to the least that is not lean.
    pub(crate) fn widened_for(self, partners: usize) -> Capacity {
        let needed_bits_s = (partners as u64 * PARTNER_BITS_S).max(ROUNDS_BITS_S_MIN);
        Capacity {
            up_bits_s: self.up_bits_s.max(needed_bits_s / 2),
            down_bits_s: self.down_bits_s.max(needed_bits_s),
        }
    }

    /// Whether others had better relay. The bar is higher for a node that has already stepped back,
    /// or one near it would go back and forth.
    pub(crate) fn is_short(
        self,
        neighbours: impl Iterator<Item = Capacity>,
        was_short: bool,
    ) -> bool {
        let mut rates: Vec<u64> = neighbours.map(Capacity::least_bits_s).collect();
        rates.sort_unstable();
        // The highest that boasts can't move. With a third faded, the median is among the worst clear.
        let usual = rates.get(rates.len().saturating_sub(1) * 2 / 3).copied().unwrap_or_default();
        let bar = RELAY_BITS_S.min(usual * 2 / 3);
        self.least_bits_s() < if was_short { bar * 9 / 8 } else { bar * 15 / 16 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kbit(both_ways: u64) -> Capacity {
        Capacity { up_bits_s: both_ways * 1000, down_bits_s: both_ways * 1000 }
    }

    #[test]
    fn a_fade_costs_a_node_its_relaying_long_before_its_partners() {
        let role =
            |own| (kbit(own).is_short([kbit(2000); 9].into_iter(), false), kbit(own).is_lean(45));
        assert_eq!(
            [2000, 900, 300, 128].map(role),
            [(false, false), (true, false), (true, false), (true, true)]
        );
    }

    #[test]
    fn where_all_are_short_all_relay_and_a_few_boasts_change_nothing() {
        let neighbours = [500, 500, 500, 500, 90_000, 90_000].map(kbit);
        assert!(!kbit(500).is_short(neighbours.into_iter(), true));
    }

    #[test]
    fn a_faded_link_is_short_though_the_clear_ones_are_understated() {
        let neighbours = [500, 650, 800, 1100, 1300, 1600, 2000, 2000, 2000].map(kbit);
        assert!(kbit(850).is_short(neighbours.into_iter(), false));
    }

    #[test]
    fn a_node_at_the_bar_stays_as_it_is() {
        let is_short = |was| kbit(1000).is_short([kbit(2000); 9].into_iter(), was);
        assert_eq!([false, true].map(is_short), [false, true]);
    }
}
