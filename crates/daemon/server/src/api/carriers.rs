//! Looking for a member that has carried an absent author's history.
//!
//! Each node knows the neighbour that last brought it that author's state without the updates between. Those lead
//! back to whoever was sent them. If that trail is lost, the vessels in reach are tried.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Crypto, MemberId};
use tidewatch_observed::Enquiry;
use tidewatch_observed::history::{Item, Query};
use tokio::task::spawn_blocking;

use super::{Api, Problem, history};

/// For one step, in which several may be asked across a satellite link.
const ASKING_MAX: Duration = Duration::from_secs(5);
const ASKED_MAX: usize = 8;

#[derive(Serialize, Deserialize)]
pub(super) struct Search {
    gap: Query,
    /// It has given what came before.
    carrier: Option<MemberId>,
}

impl Search {
    pub fn of(gap: Query) -> Search {
        Search { gap, carrier: None }
    }

    /// Gives the next items, whose gaps are final, and what is left to look for.
    pub async fn step(
        self,
        api: &Api,
        until: Option<Instant>,
    ) -> Result<(Vec<Item>, Option<Search>), Problem> {
        let (gap, until) = (self.gap, until.unwrap_or(Instant::now() + ASKING_MAX));
        let look = api.node.with(|node, now, _| {
            (node.me(), node.ledger().fleet(), node.latest_roster().clone(), node.in_reach(now))
        });
        let (me, fleet, roster, in_reach) = look.await?;
        let author = gap.author.filter(|_| gap.through.is_some());
        let Some((author, member)) = author.and_then(|it| Some((it, roster.active(it)?))) else {
            return Ok((vec![Item::Gap(gap)], None));
        };
        let source =
            api.node.telemetry().with(move |replica, _, _| replica.source_of(author)).await?;
        let vessels =
            roster.all_active().filter(|(id, it)| it.address.is_none() && in_reach.contains(*id));
        let mut next = Vec::from_iter(vessels.map(|it| it.0).chain(source).chain(self.carrier));
        let mut asked = vec![me, author];
        while let Some(carrier) = next.pop().filter(|_| asked.len() < 2 + ASKED_MAX) {
            if asked.contains(&carrier) {
                continue;
            }
            asked.push(carrier);
            let answer = history::ask(api, (carrier, gap.clone()), None, Some(until)).await?;
            let Enquiry::Carried(carried) = answer else { continue };
            next.extend(carried.source);
            let (wanted, member) = (gap.clone(), member.clone());
            let eras = history::flat_eras(api, &wanted).await?;
            let read =
                spawn_blocking(move || carried.read(&wanted, &member, &Crypto::new(fleet), &eras));
            let Some(mut items) = read.await.ok().flatten() else { continue };
            let rest = match items.pop_if(|it| matches!(it, Item::Gap(_))) {
                // It has got no further, though it may have split the gap.
                Some(Item::Gap(rest)) if rest.after == gap.after && items.is_empty() => continue,
                Some(Item::Gap(gap)) => Some(Search { gap, carrier: Some(carrier) }),
                _ => None,
            };
            return Ok((items, rest));
        }
        Ok((vec![Item::Gap(gap)], None))
    }
}
