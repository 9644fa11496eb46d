//! One history that chance hardly ever makes: a stall in the middle of a round's elections.
//!
//! A bid on a list from after the stall comes before a head on a list from before it. Too few of the
//! head's voters are late for its recount to show that, so only the bid's time can.

use std::time::Duration;

use tidewatch_fleet::{Round, Timestamp};
use tidewatch_order::{Beat, Cargo, Citation, Leave, Role, Slot};

use crate::record::STANDSTILL;
use crate::world::{Id, Kind, World, member};
use crate::{Slip, Violation};

const LIAR: usize = 3;

struct Script(World);

impl Script {
    /// Every honest member gets it.
    fn shown(&mut self, made: Result<Id, Violation>) -> Result<Id, Violation> {
        let id = made?;
        (0..self.0.honest).for_each(|to| _ = self.0.give(to, id, Leave::Unasked, None));
        Ok(id)
    }

    fn citation(&self, list: Id) -> Citation {
        Citation { author: self.0.events[list].author, hash: self.0.events[list].hash }
    }

    fn beat(
        &mut self,
        by: usize,
        time: Timestamp,
        at: (Round, Option<Id>),
        cargo: &[Id],
    ) -> Result<Id, Violation> {
        let cited = cargo.iter().filter_map(|&id| match &self.0.events[id].kind {
            Kind::Cargo(it) => Some((it.slot, it.hash())),
            _ => None,
        });
        let (height, list) = (self.0.all().view.at(at.0), at.1.map(|it| self.citation(it)));
        let made = self.0.add_beat(member(by), Beat { height, time, list, cargo: cited.collect() });
        self.shown(made)
    }

    fn list(&mut self, by: usize, beats: &[Id]) -> Result<Id, Violation> {
        let named = Vec::from_iter(
            beats.iter().map(|&id| (self.0.events[id].author, self.0.events[id].hash)),
        );
        let made = self.0.list_of((member(by), self.0.events[beats[0]].height), &named, Vec::new());
        self.shown(made)
    }

    /// Members 0 and 1 and the liar sign, and member 0 lists them.
    fn round(&mut self, round: Round, list: Option<Id>) -> Result<(Id, [Id; 3]), Violation> {
        let mut beat = |by| self.beat(by, self.0.clock(), (round, list), &[]);
        let beats = [beat(0)?, beat(1)?, beat(LIAR)?];
        Ok((self.list(0, &beats)?, beats))
    }

    fn cargo(&mut self, by: usize, role: Role, list: Id) -> Result<Id, Violation> {
        let (height, slot) = (self.0.all().view.at(3), Slot { role, author: member(by) });
        let (list, load, time) = (self.citation(list), self.0.freight(Vec::new()), self.0.clock());
        let made = self.0.add_cargo(Cargo { height, slot, time, list_round: 2, list, load });
        self.shown(made)
    }
}

/// Gives the number of winners.
pub fn in_mid_round(slip: Option<Slip>, seed: u64) -> Result<u64, Violation> {
    let mut it = Script(World::new(&[1; 4], slip, seed));
    let (zero, one) = (it.round(0, None)?.0, it.round(1, None)?.0);
    let ((old_list, twos), mut odd) = (it.round(2, Some(zero))?, it.round(3, Some(one))?.0);
    let (head, before) = (it.cargo(0, Role::Candidacy, old_list)?, it.0.clock());
    let early_voter = it.beat(0, before, (4, Some(old_list)), &[head])?;

    it.0.uptime += STANDSTILL + Duration::from_secs(60);
    let after = it.0.clock();
    let stragglers =
        [it.beat(2, after, (2, Some(zero)), &[])?, it.beat(LIAR, after, (2, Some(zero)), &[])?];
    let new_list = it.list(2, &[twos[0], stragglers[0], stragglers[1]])?;
    let bid = it.cargo(2, Role::Bid, new_list)?;
    let mut voter = |by, time| it.beat(by, time, (4, Some(old_list)), &[bid, head]);
    let voters = [voter(1, after)?, voter(2, after)?, voter(LIAR, before)?];
    let (for_both, in_time) =
        (it.list(1, &voters)?, it.list(0, &[early_voter, voters[0], voters[2]])?);

    odd = it.round(5, Some(odd))?.0;
    let mut voter = |by, list| it.beat(by, after, (6, Some(list)), &[]);
    let split = [voter(0, in_time)?, voter(1, for_both)?, voter(LIAR, for_both)?];
    let mut lists = [it.list(0, &split)?, odd];
    for round in 7..12 {
        lists[round % 2] = it.round(round as Round, Some(lists[round % 2]))?.0;
    }
    it.0.check_everyone()?;
    Ok(it.0.tally.winners)
}
