//! Gathers what the count is given, from the ledger, the archive and observed state.

use std::collections::HashMap;
use std::sync::Arc;

use tidewatch_api_types::LockOff;
use tidewatch_fleet::{Hash, RULES_WITHOUT_0_3_0, Roster, Timestamp};
use tidewatch_ledger::{Place, Register, Topic};
use tidewatch_muster::{Known, Mark, RollCalls, Source, Trails, Work};
use tidewatch_node::State;
use tokio::sync::OwnedMutexGuard;

use super::trails::Need;
use super::{register_of, rows};
use crate::api::declarations::Found;
use crate::api::observed::aside;
use crate::api::{Api, Problem};

pub struct Facts {
    pub register: Arc<Register>,
    pub roster: Arc<Roster>,
    pub mark: Mark,
    pub roll_calls: RollCalls,
    pub pending_lock_offs: HashMap<Hash, LockOff>,
    /// This node's, from which ages count.
    pub time: Timestamp,
    /// This node is live, and has read all that it needs of the order.
    pub is_current: bool,
    work: Work,
    sightings: Found,
}

impl Facts {
    pub fn with<'a>(&'a self, trails: &'a Trails) -> Known<'a> {
        let Facts { register, work, roll_calls, sightings, .. } = self;
        let has_old_nodes = self.roster.rules <= RULES_WITHOUT_0_3_0;
        let (sightings, now) = (&sightings.all, sightings.now);
        Known { register, work, trails, sightings, roll_calls, has_old_nodes, now }
    }
}

impl Api {
    /// The declarations are read first, so the ledger is no older than what their signers had seen of it here.
    pub(super) async fn facts(
        &self,
        roll_calls: RollCalls,
        sightings: Found,
    ) -> Result<(Facts, OwnedMutexGuard<Trails>), Problem> {
        // Held from here, so that the trails reach exactly as far as the ledger that is read next.
        let mut trails = self.trails.trails.clone().lock_owned().await;
        let look = self.node.with(move |node, now, _| {
            Ok::<_, Problem>(Facts {
                register: register_of(node)?,
                roster: node.ledger().roster().clone(),
                mark: Mark::of(node.ledger()),
                pending_lock_offs: rows::pending_lock_offs(node, now),
                time: node.fleet_time(now),
                is_current: node.state(now) == State::Live,
                work: Work::of(node.ledger()),
                roll_calls,
                sightings,
            })
        });
        let mut facts = look.await??;
        trails.reach(facts.mark);
        let marks = facts.with(&trails).marks();
        facts.is_current &= self.look_up_hashes(&mut trails, marks).await?;
        let need =
            Need { answered: facts.with(&trails).first_answered(), now: facts.sightings.now };
        facts.is_current &= self.read_order(&mut trails, need).await?;
        Ok((facts, trails))
    }

    /// The turbine, the person and the sighting's id, for everyone who may last have been seen on a turbine. It reads
    /// nothing of the order while no sighting names a turbine.
    pub(in crate::api) async fn sighted_on_turbines(
        &self,
    ) -> Result<Vec<(String, String, Hash)>, Problem> {
        let sightings = self.declared_at_a_glance(Topic::Sightings).await?;
        if !sightings.all.iter().any(|it| matches!(it.place(), Place::Turbine(_))) {
            return Ok(Vec::new());
        }
        let roll_calls = self.declared_at_a_glance(Topic::RollCalls).await?.roll_calls();
        let (mut facts, trails) = self.facts(roll_calls, sightings).await?;
        // That a crew has been sent elsewhere does not show that anyone has left.
        facts.work.forget_dispatches();
        aside(move || {
            let mut sighted = Vec::new();
            for row in facts.with(&trails).everyone() {
                for source in row.source.iter().chain(&row.rivals) {
                    if let Source::Sighting(it) = source
                        && let Place::Turbine(turbine) = it.place()
                    {
                        sighted.push((turbine.clone(), row.name.into(), it.id));
                    }
                }
            }
            sighted
        })
        .await
    }
}
