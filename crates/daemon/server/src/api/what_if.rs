//! Whether the fleet would go on deciding without some members. It counts weight, and changes nothing.

use std::collections::HashMap;

use axum::extract::State;
use serde::{Deserialize, Serialize};
use tidewatch_api_types::{Margin, WhatIf};
use tidewatch_fleet::{MemberSet, Roster};
use tidewatch_storage::folder::names_in_range;
use utoipa::IntoParams;

use super::extract::{Json, Query};
use super::freshness::{Staleness, Tense};
use super::{Api, Problem};

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Outage {
    /// Members' names, or ranges such as `p001..p150`, with commas between them. With none, it is the margin now.
    #[serde(default)]
    pub dark: String,
}

/// Whether decisions would go on if some members went dark, and how many liars that leaves room for.
///
/// It counts weight alone, so name those too whose only path is through a dark member. However many
/// are dark, liars with under a third of all the weight can't make a decision wrong.
#[utoipa::path(
    get, path = "/v1/members/what-if", tag = "fleet", params(Outage, Staleness),
    responses((status = OK, body = WhatIf)),
)]
pub async fn what_if(
    State(api): State<Api>,
    Query(outage): Query<Outage>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<WhatIf>, Problem> {
    let look = api.read(Tense::Present, staleness, |node, status, now| {
        Ok((node.ledger().roster().clone(), node.counted_on(now), status.state, status.as_of))
    });
    let (roster, heard, state, as_of) = look.await?;
    let dark = outage.members(&roster)?;
    let others = || roster.all_active().filter(|&(id, _)| !dark.contains(id));
    let unheard = others().filter(|&(id, _)| !heard.contains(id));
    let in_reach = others().filter(|&(id, _)| heard.contains(id));
    Ok(Json(WhatIf {
        current: state == tidewatch_node::State::Live,
        as_of: as_of.into(),
        total: roster.total_weight(),
        needed: roster.quorum(),
        alone: margin_of(others().map(|(_, it)| it.weight), roster.quorum()),
        out_of_reach: unheard.map(|(_, it)| it.name.clone()).collect(),
        with_out_of_reach: margin_of(in_reach.map(|(_, it)| it.weight), roster.quorum()),
    }))
}

impl Outage {
    fn members(&self, roster: &Roster) -> Result<MemberSet, Problem> {
        let ids = HashMap::<_, _>::from_iter(roster.iter().map(|(id, it)| (&it.name, id)));
        let unknown = |name: &str| {
            let detail = format!("{name:?} is no member, nor a range such as p001..p150");
            Problem::unprocessable("unknown_member", detail)
        };
        let mut members = MemberSet::default();
        for given in self.dark.split([',', ' ']).filter(|it| !it.is_empty()) {
            for name in names_in_range(given).ok_or_else(|| unknown(given))? {
                members.insert(*ids.get(&name).ok_or_else(|| unknown(&name))?);
            }
        }
        Ok(members)
    }
}

fn margin_of(weights_left: impl IntoIterator<Item = u32>, needed: u64) -> Margin {
    let mut weights = Vec::from_iter(weights_left.into_iter().map(u64::from));
    weights.sort_unstable();
    let left = weights.iter().sum();
    let without_the_heaviest = weights.iter().rev().scan(left, |rest, weight| {
        *rest -= weight;
        Some(*rest)
    });
    let liars = without_the_heaviest.take_while(|&rest| rest >= needed).count();
    Margin { left, decides: left >= needed, liars }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_margin_ends_exactly_at_the_quorum_and_takes_the_heaviest_for_liars() {
        let of = |weights: &[u32], needed| {
            let Margin { decides, liars, .. } = margin_of(weights.iter().copied(), needed);
            (decides, liars)
        };
        let equals = [330, 321, 320, 0].map(|left| of(&vec![1; left], 321));
        assert_eq!(equals, [(true, 9), (true, 0), (false, 0), (false, 0)]);
        assert_eq!(of(&[&[1; 270][..], &[2; 60]].concat(), 361), (true, 14));
        assert_eq!(of(&[1, 0, 3, 1, 1], 5), (true, 0));
    }
}
