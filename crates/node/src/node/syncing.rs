//! What `sync` is told of the rest of the node, and what the node does when the roster moves on.

use tidewatch_fleet::{MemberId, Now};
use tidewatch_mesh::Owed;

use super::Node;
use crate::Effect;
use crate::archive::{Report, Task};
use crate::sync::{Context, Neighbour};
use crate::wire::Post;

impl Node {
    pub(super) fn tick_sync(&mut self, now: Now, out: &mut Vec<Effect>) {
        let now = self.steadied(now);
        let neighbour =
            |(peer, summary)| Neighbour { peer, proven: self.mesh.proven(peer), summary };
        let mut listeners =
            self.neighbours.listeners(self.rounds.progress.is_stalled(now) && !self.is_behind());
        listeners.extend(self.rounds.host());
        let context = &Context {
            me: self.me,
            reach: self.reach(),
            agreement: &self.agreement,
            pool: &self.pool,
            neighbours: self.neighbours.responsive(&self.mesh).map(neighbour).collect(),
            round_trip: self.neighbours.typical().round_trip,
            catch_up_bits_s: self.budget.reading().catch_up_bits_s(),
            down_bits_s: self.budget.reading().unhurried_down_bits_s(),
            is_lean: self.mesh.is_lean(),
            is_behind: self.is_behind(),
            is_in_the_past: self.is_in_the_past(now),
            listeners,
        };
        let post = &mut Post { now, budget: &mut self.budget, informed: self.mesh.informed(), out };
        self.sync.serve(context, post);
        self.sync.ask(context, &mut self.rng, post);
        if self.proposals.is_time_to_look(now.uptime) {
            self.proposals.look_for_verdicts(&self.agreement.ledger, out);
        }
    }

    /// Has the link's credit go where the requests went.
    pub(super) fn expect_answers(&mut self, now: Now, out: &mut Vec<Effect>) {
        let mut owed = Owed {
            is_behind: self.is_behind(),
            is_stalled: self.rounds.progress.is_stalled(now),
            ..Owed::default()
        };
        for (peer, bytes) in self.sync.owed().chain(self.rounds.owed()) {
            *owed.bytes.entry(peer).or_default() += bytes;
        }
        if owed != self.lag.owed {
            self.lag.owed = owed.clone();
            out.push(Effect::Expect(owed));
        }
    }

    /// Saves a newer roster, and hangs up on whoever it removes before anything more is sent.
    pub(super) fn follow_trust(&mut self, now: Now, out: &mut Vec<Effect>) {
        if let Some(chain) = self.sync.trust.take_unsaved() {
            out.push(Effect::SaveChain(chain.clone()));
            out.push(Effect::Archive(Task::Chain(chain.clone())));
            self.mesh.set_roster(now, self.latest_roster().clone());
            self.follow_mesh();
        }
        self.mesh.set_proven(self.sync.trust.roster().epoch);
    }

    /// Another key has answered at the address of `expected`.
    pub(super) fn bootstrap(&mut self, now: Now, expected: MemberId, out: &mut Vec<Effect>) {
        // A node that is current will have the new key from its own ledger in a moment.
        if !self.freshness.is_current(now.uptime)
            && let Some(path) = self.mesh.best_path(expected)
        {
            out.extend(self.sync.bootstrap.dial(now.uptime, path));
        }
    }

    pub(super) fn take_archive_report(&mut self, now: Now, report: Report, out: &mut Vec<Effect>) {
        match report {
            Report::Rivals(rivals) => {
                rivals.into_iter().for_each(|it| self.inquiry(now).accuse_of_rivals(it))
            }
            Report::RivalHalves(peer, pairs) => {
                for [theirs, ours] in pairs {
                    self.inquiry(now).examine([(Some(peer), theirs), (None, ours)]);
                }
            }
            Report::Found(all) => all.into_iter().for_each(|(id, it)| self.resolve(id, it)),
            Report::Remembered(key) => self.proposals.remembered(&key),
            report => self.sync.reported(
                report,
                &mut Post { now, budget: &mut self.budget, informed: self.mesh.informed(), out },
            ),
        }
    }
}
