//! What the rounds keep in the log.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{CheckedSum, Height, MemberId, Sum};
use tidewatch_order::{Dag, Reading};

use super::message::{Bundle, Draft};
use crate::Payload;

/// Of one round: sums that were checked, and bodies that were read, whole and with their parents' digest.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Events(pub Bundle);

impl Events {
    pub fn height(&self) -> Height {
        self.0.height
    }

    pub fn has_one_by(&self, member: MemberId) -> bool {
        self.0.sums.iter().any(|sum| sum.contents_of(member).next().is_some())
    }

    /// One for each round, and more if a round has so many forks that they might not unpack.
    pub(super) fn of<'a>(
        dag: &Dag<Payload>,
        sums: impl IntoIterator<Item = &'a Arc<CheckedSum>>,
        bodies: impl IntoIterator<Item = &'a Arc<Reading<Payload>>>,
    ) -> Vec<Events> {
        let mut rounds = BTreeMap::<Height, (Vec<Sum>, Vec<Draft>)>::new();
        for sum in sums {
            rounds.entry(sum.height).or_default().0.push(Sum::clone(sum));
        }
        for body in bodies {
            let draft = Draft::whole(body, dag.hint(body, dag.forkers()));
            rounds.entry(body.height).or_default().1.push(draft);
        }
        let bundles = rounds
            .into_iter()
            .flat_map(|(height, (sums, drafts))| Bundle { height, sums, drafts }.split());
        bundles.map(Events).collect()
    }
}
