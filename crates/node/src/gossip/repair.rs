//! Asking for the events that feeds did not bring.
//!
//! An event is asked for when a later one cites it, when it is late and its author was heard in
//! the round before, and when the node is stalled or behind. Each is asked of one neighbour at a
//! time, drawn afresh for every try, so a neighbour that withholds costs one round trip.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Round};
use tidewatch_order::Dag;

use super::Surroundings;
use super::inbox::{Inbox, Obstacle, Waiting};
use super::neighbours::leads;
use super::survey::{Asked, Survey, is_promising};
use crate::Cargo;
use crate::wire::Want;

/// How many events a node that is behind asks for at once: about what a geo link has in flight.
const WINDOW_EVENTS: usize = 1400;
const WINDOW_ROUNDS_MAX: usize = 16;
/// Beyond the window it asks ahead, at the pace of its link, for up to this many rounds. So the
/// link is not idle while the lowest round waits for a second try at a lost answer.
const AHEAD_ROUNDS: Round = 6;
/// Of the downlink. The rest is for the live rounds, which are kept until they can be read.
const FETCH_SHARE: f32 = 0.65;
/// It has many rounds to look through, and needs its CPU for their signatures.
const SURVEY_PAST_EVERY: Duration = Duration::from_millis(150);
/// On top of the round trip, for the ticks and the queue at both ends.
const ANSWER_SLACK: Duration = Duration::from_millis(200);
/// How long after its quorum a round is over, as a share of the round trip.
const TAIL_SHARE: f32 = 0.35;
/// How long after a stall one neighbour's claim to be ahead is acted on.
const CHASE: Duration = Duration::from_secs(5);
/// Longer than an idle round, and than a certificate usually takes to fetch.
const EPOCH_END_WAIT: Duration = Duration::from_secs(8);
/// If that has not ended the epoch, what is lacking may be another branch of a slot that is held.
/// Asking for those takes whole rounds, so it is done only this often.
const BRANCHES_WAIT: Duration = Duration::from_secs(30);
/// For each neighbour at once. It bounds how fast a fork bomb can grow the DAG.
const VARIANTS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Repair {
    rounds: BTreeMap<Height, Asked>,
    /// Who was asked for each branch, and when to ask again.
    variants: BTreeMap<(Height, MemberId, Hash), (MemberId, Duration)>,
    frontier: (Height, Duration),
    chase_until: Duration,
    surveyed_at: Duration,
    /// The first round that is not yet being fetched, and when it may be.
    horizon: (Height, Duration),
}

impl Repair {
    pub fn wants(
        &mut self,
        now: Duration,
        me: MemberId,
        dag: &Dag<Cargo>,
        inbox: &Inbox,
        around: &Surroundings,
        rng: &mut impl Rng,
    ) -> Vec<(MemberId, Want)> {
        if around.in_the_past && now < self.surveyed_at + SURVEY_PAST_EVERY {
            return Vec::new();
        }
        self.surveyed_at = now;
        let frontier = dag.at(dag.frontier());
        if frontier != self.frontier.0 {
            self.frontier = (frontier, now);
            self.rounds = self.rounds.split_off(&dag.at(dag.floor()));
        }
        let stalled = now > self.frontier.1 + around.period + around.round_trip * 2 + ANSWER_SLACK
            || dag.frontier() == dag.floor();
        if stalled {
            self.chase_until = now + CHASE;
        }
        let behind = around.in_the_past
            || now < self.chase_until
            || leads(around.typical_frontier, frontier, 1);
        let horizon = if behind { self.horizon(now, dag, around) } else { frontier.round + 2 };

        let retry_at = now + around.round_trip * 9 / 8 + ANSWER_SLACK;
        let mut survey = Survey { now, retry_at, dag, around, rng, wants: Vec::new() };
        self.variants.retain(|_, (_, again)| now < *again);
        let is_over = now >= self.frontier.1 + around.round_trip.mul_f32(TAIL_SHARE)
            || dag.authors(frontier.round).contains(me);
        // A member that has seen the epoch end signs no more in it. What showed it the end may be
        // an old event that nothing here cites, and without that the rest could wait for ever.
        let finished = match now > self.frontier.1 + EPOCH_END_WAIT {
            true => around.holders(Height { epoch: frontier.epoch + 1, round: 0 }),
            false => Vec::new(),
        };
        for round in dag.floor()..horizon {
            let height = dag.at(round);
            let asked = self.rounds.entry(height).or_default();
            asked.authors.retain(|(again, _)| now < *again);
            if round < frontier.round && !finished.is_empty() {
                let mut covered = asked.or_held(dag.authors(round));
                if now > asked.branches_again.max(self.frontier.1 + BRANCHES_WAIT) {
                    (asked.branches_again, covered) = (now + BRANCHES_WAIT, MemberSet::new());
                }
                survey.blindly(
                    height,
                    &dag.roster().voters(),
                    finished.clone(),
                    asked,
                    &mut covered,
                );
            }
            if round + 1 < frontier.round
                && inbox.round(height).chain(inbox.round(dag.at(round + 1))).next().is_none()
            {
                continue;
            }
            let mut covered = asked.or_held(dag.authors(round));
            covered.extend(
                inbox
                    .round(height)
                    .filter(|waiting| is_promising(now, waiting))
                    .map(|waiting| waiting.traveller.event.author),
            );

            survey.cited(height, inbox, asked, &mut covered);
            survey.obstructed(height, inbox, asked, &mut covered);
            if round >= frontier.round && behind {
                survey.blindly(
                    height,
                    &dag.roster().voters(),
                    around.suppliers(dag.at(round + 2)),
                    asked,
                    &mut covered,
                );
            }
            if round == frontier.round && stalled {
                let ahead = around.holders(dag.at(round + 1));
                let peers = if ahead.is_empty() || survey.rng.random() {
                    around.holders(height)
                } else {
                    ahead
                };
                survey.blindly(height, &dag.roster().voters(), peers, asked, &mut covered);
            }
            if round == frontier.round {
                survey.stragglers(height, asked, &covered);
            }
            if round + 1 == frontier.round && is_over {
                survey.lost(height, asked, &covered);
            }
            self.ask_for_variants(&mut survey, inbox.round(height));
        }
        survey.wants
    }

    fn horizon(&mut self, now: Duration, dag: &Dag<Cargo>, around: &Surroundings) -> Round {
        let window = (WINDOW_EVENTS / dag.roster().members.len()).clamp(2, WINDOW_ROUNDS_MAX);
        let least = dag.frontier() + window as Round;
        let next_due = now + around.round_on_link.div_f32(FETCH_SHARE);
        let (horizon, due) = &mut self.horizon;
        if *horizon < dag.at(least) {
            (*horizon, *due) = (dag.at(least), next_due);
        } else if now >= *due
            && horizon.round < least + AHEAD_ROUNDS
            && !around.suppliers(dag.at(horizon.round + 2)).is_empty()
        {
            (*horizon, *due) = (dag.at(horizon.round + 1), next_due);
        }
        horizon.round
    }

    fn ask_for_variants<'w>(
        &mut self,
        survey: &mut Survey<impl Rng>,
        travellers: impl Iterator<Item = &'w Waiting>,
    ) {
        let mut blocked: Vec<_> = travellers
            .filter(|waiting| matches!(waiting.obstacle, Some((Obstacle::Variants(_), _))))
            .collect();
        blocked.shuffle(survey.rng);
        for Waiting { traveller, from, obstacle, .. } in blocked {
            let Some((Obstacle::Variants(variants), _)) = obstacle else { continue };
            let height =
                Height { round: traveller.event.height.round - 1, ..traveller.event.height };
            let room = VARIANTS_MAX
                .saturating_sub(self.variants.values().filter(|(asked, _)| asked == from).count());
            for &(author, hash) in variants.iter().take(room) {
                self.variants.entry((height, author, hash)).or_insert_with(|| {
                    survey.wants.push((*from, Want::Variant { height, author, hash }));
                    (*from, survey.retry_at + survey.around.round_trip)
                });
            }
        }
    }
}
