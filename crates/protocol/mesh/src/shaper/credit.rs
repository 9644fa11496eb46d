//! Sharing out the downlink.
//!
//! Dozens of senders, each within its own uplink, can together bury one downlink, and only the
//! receiver can see that. So it grants each a rate, so that what comes adds up to what decisions leave.

use std::time::Duration;

use crate::Class;

/// A sender that is not held back may grow by this much before it has to ask,
const HEADROOM: f64 = 1.5;
/// and one that has asked by this much, so that asking without sending takes little from others.
const RAMP: f64 = 4.0;
const OVERCOMMITMENT_MAX: f64 = 3.0;
const NEARLY_FULL: f64 = 0.9;

/// What a sender has lately done. Rates are in bytes a second.
#[derive(Debug, Clone, Copy)]
pub(super) struct Demand {
    pub used: f64,
    pub waiting: Option<Class>,
}

/// By how much the grants exceed what is spare. A grant takes a round trip to follow its demand, so
/// where demand moves from sender to sender, much of each goes unused (Homa overcommits likewise).
#[derive(Debug, Default)]
pub(super) struct Overcommitment(f64);

impl Overcommitment {
    /// What to share out. It rises only while senders wait and the link is not full.
    pub fn review(&mut self, elapsed: Duration, spare: f64, demands: &[Demand]) -> f64 {
        let fill = demands.iter().map(|demand| demand.used).sum::<f64>() / spare;
        let is_wanted = demands.iter().any(|demand| demand.waiting.is_some());
        let growth = match fill {
            NEARLY_FULL.. => 2.0 * (NEARLY_FULL - fill),
            _ if is_wanted => (NEARLY_FULL - fill) / 4.0,
            _ => -0.1,
        };
        self.0 = (self.0 + growth * elapsed.as_secs_f64()).clamp(0.0, OVERCOMMITMENT_MAX.ln());
        spare * self.0.exp()
    }
}

/// One grant for each demand. They add up to `spare`.
pub(super) fn share(spare: f64, demands: &[Demand]) -> Vec<f64> {
    let even = spare / demands.len() as f64;
    let wanted = |demand: &Demand| match demand.waiting {
        Some(_) => (demand.used * RAMP).max(even * 2.0),
        None => (demand.used * HEADROOM).max(even / RAMP),
    };
    // A sender that does not wait is most likely pushing live telemetry.
    let weight = |demand: &Demand| demand.waiting.unwrap_or(Class::Observed).weight();
    let mut order: Vec<usize> = (0..demands.len()).collect();
    let need = |at: &usize| wanted(&demands[*at]) / weight(&demands[*at]);
    order.sort_by(|a, b| need(a).total_cmp(&need(b)));

    // Weighted max-min fairness: the modest get all that they want, and the rest share what is left.
    let (mut left, mut weights) = (spare, demands.iter().map(weight).sum::<f64>());
    let mut grants = vec![0.0; demands.len()];
    for at in order {
        grants[at] = wanted(&demands[at]).min(left * weight(&demands[at]) / weights);
        (left, weights) = (left - grants[at], weights - weight(&demands[at]));
    }
    let scale = spare / (spare - left);
    grants.into_iter().map(|grant| grant * scale).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares<const N: usize>(demands: [(f64, Option<Class>); N]) -> Vec<u32> {
        let demands = demands.map(|(used, waiting)| Demand { used, waiting });
        share(1000.0, &demands).into_iter().map(|grant| grant.round() as u32).collect()
    }

    #[test]
    fn the_modest_get_what_they_use_and_the_higher_class_most_of_the_rest() {
        let (history, ledger) = (Some(Class::History), Some(Class::ObservedCatchUp));
        assert_eq!(shares([(100.0, None), (400.0, history), (400.0, ledger)]), [150, 170, 680]);
    }

    #[test]
    fn asking_without_sending_takes_only_a_few_even_shares() {
        let mut demands = [(100.0, Some(Class::History)); 40];
        demands[0] = (0.0, Some(Class::DecisionCatchUp));
        assert_eq!(shares(demands)[..2], [50, 24]);
    }
}
