//! Wherever an id is asked for, its first digits will do.

use std::ops::RangeInclusive;

use serde::Deserialize;
use tidewatch_api_types::ID_DIGITS_MIN;
use tidewatch_fleet::Hash;
use tidewatch_ledger::{Lockout, Proposal};
use tidewatch_node::Node;
use utoipa::ToSchema;

use super::{Api, Problem};

/// A decision's id, or at least its first 8 digits.
#[derive(Debug, Clone, Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(value_type = String)]
pub struct ShortId(RangeInclusive<Hash>);

impl TryFrom<String> for ShortId {
    type Error = &'static str;

    fn try_from(digits: String) -> Result<ShortId, Self::Error> {
        let (first, last) = (format!("{digits:0<64}").parse(), format!("{digits:f<64}").parse());
        match (first, last) {
            (Ok(first), Ok(last)) if digits.len() >= ID_DIGITS_MIN => Ok(ShortId(first..=last)),
            _ => Err("an id is 64 hex digits, or at least the first 8 of them"),
        }
    }
}

impl From<Hash> for ShortId {
    fn from(id: Hash) -> ShortId {
        ShortId(id..=id)
    }
}

impl ShortId {
    /// Among the live grants and what is pending, which is all that a decision can cite.
    pub fn live(&self, node: &Node) -> Result<Hash, Problem> {
        self.only(|| self.live_ids(node))
    }

    /// Among the whole order as well.
    pub async fn any(&self, api: &Api) -> Result<Hash, Problem> {
        let mut found = Vec::new();
        if !self.is_whole() {
            // In this order, one that is ordered meanwhile is found twice and not never.
            let (id, range) = (self.clone(), self.range());
            let held = api.node.with(move |node, now, _| {
                let in_doubt = node.in_doubt(now).map(Proposal::id).filter(|it| id.0.contains(it));
                Vec::from_iter(in_doubt.chain(id.live_ids(node)))
            });
            found.extend(held.await?);
            let is_live = !found.is_empty();
            let ordered = api.node.archive(move |archive| match is_live {
                true => Ok(archive.ids_in(&range)),
                false => archive.find_ids(&range),
            });
            found.extend(ordered.await??);
        }
        self.only(|| found)
    }

    /// As a whole id, with zeros for the digits that were not given.
    pub fn padded(&self) -> ShortId {
        ShortId(*self.0.start()..=*self.0.start())
    }

    pub fn range(&self) -> RangeInclusive<Hash> {
        self.0.clone()
    }

    fn is_whole(&self) -> bool {
        self.0.start() == self.0.end()
    }

    fn live_ids(&self, node: &Node) -> Vec<Hash> {
        let grants = node.ledger().lockouts().flat_map(Lockout::grants);
        grants.chain(node.pending().map(Proposal::id)).filter(|id| self.0.contains(id)).collect()
    }

    fn only(&self, find: impl FnOnce() -> Vec<Hash>) -> Result<Hash, Problem> {
        if self.is_whole() {
            return Ok(*self.0.start());
        }
        let mut found = find();
        found.sort_unstable();
        found.dedup();
        match found[..] {
            [id] => Ok(id),
            [] => Err(Problem::not_found("this node has no fitting id that starts like that")),
            _ => Err(Problem::unprocessable(
                "ambiguous_id",
                "several ids start so: give more digits",
            )),
        }
    }
}
