//! What `sync` is told of the rest of the node, and what the node does when the roster moves on.

use std::sync::Arc;

use tidewatch_fleet::{MemberSet, Now, PublicKey, Roster};
use tidewatch_ledger::Chain;
use tidewatch_mesh::{Owed, Path};

use super::Node;
use super::isolation::old_refusals::OldRefusals;
use crate::Effect;
use crate::archive::{Report, Task};
use crate::rounds::DIRECT_MEMBERS_MAX;
use crate::sync::{Context, Neighbour};
use crate::wire::Post;

impl Node {
    pub(super) fn tick_sync(&mut self, now: Now, out: &mut Vec<Effect>) {
        let now = self.steadied(now);
        self.acknowledge_backlog();
        let neighbour = |(peer, summary)| Neighbour {
            peer,
            proven: self.mesh.proven(peer),
            links: self.mesh.links_of(peer),
            summary,
        };
        let mut listeners =
            self.neighbours.listeners(self.rounds.progress.is_stalled(now) && !self.is_behind());
        listeners.extend(self.rounds.host());
        listeners = listeners.union(&self.light_peers_that_make_the_heads(&listeners));
        let mut neighbours = Vec::with_capacity(self.neighbours.members().len());
        neighbours.extend(self.neighbours.responsive(&self.mesh).map(neighbour));
        let context = &Context {
            me: self.me,
            reach: self.reach(),
            agreement: &self.agreement,
            pool: &self.pool,
            neighbours,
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

    /// An author that knows all to hold its backlog need only mention it. Only in a small fleet can it know.
    fn acknowledge_backlog(&mut self) {
        let roster = self.agreement.roster();
        if !self.pool.backlog().is_empty() {
            self.pool.readers = self.agreement.recent_signers().unwrap_or_else(|| roster.voters());
            self.pool.readers.remove(self.me);
        }
        if self.pool.has_long_backlog()
            && roster.members.len() <= DIRECT_MEMBERS_MAX
            && !self.mesh.is_lean()
            && !self.is_behind()
        {
            self.sync.acknowledge(self.pool.take_unacknowledged(self.neighbours.members()));
        }
    }

    /// Light peers are spared offers, unless they are most of the weight that signs around here.
    fn light_peers_that_make_the_heads(&self, listeners: &MemberSet) -> MemberSet {
        let (view, near) = (&self.agreement.view, self.neighbours.members());
        let signers = view.authors(view.frontier().saturating_sub(1));
        let light_peers = signers.intersection(near).difference(listeners);
        let mut others = listeners.clone();
        others.insert(self.me);
        let are_most = view.weight_of(&light_peers) > view.weight_of(&others.intersection(signers));
        if are_most { light_peers } else { MemberSet::new() }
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
        }
        self.relink(now);
        self.mesh.set_proven(self.sync.trust.roster().epoch);
    }

    /// Every roster that this node has seen certified.
    pub fn chain(&self) -> &Chain {
        self.sync.trust.chain()
    }

    /// Whom to link to. A key keeps its links until the certificate that retires it. Its member signs
    /// on until then, and the attestations that make the certificate may have no other way to meet.
    pub(super) fn linking_roster(&self) -> &Arc<Roster> {
        let (certified, latest) = (self.sync.trust.roster(), self.latest_roster());
        let is_kept = |id, key| latest.active(id).is_some_and(|it| it.key == key);
        let retires = latest.epoch > certified.epoch
            && !certified.all_active().all(|(id, member)| is_kept(id, member.key));
        if retires { certified } else { latest }
    }

    pub(super) fn relink(&mut self, now: Now) {
        if self.linking_roster().epoch > self.mesh.roster().epoch {
            self.mesh.set_roster(now, self.linking_roster().clone());
            self.follow_mesh();
        }
    }

    pub(super) fn tend_visits(&mut self, now: Now, out: &mut Vec<Effect>) {
        self.sync.visits.is_current = self.freshness.is_current(now.uptime);
        let post = &mut Post { now, budget: &mut self.budget, informed: Default::default(), out };
        self.sync.visits.tick(&mut self.sync.trust, post);
    }

    /// `key` has answered a dial that was for another.
    pub(super) fn call_on(&mut self, now: Now, key: &PublicKey, path: Path, out: &mut Vec<Effect>) {
        // A neighbour would take the call for a new link, in place of the one that works.
        if self.admits(key).is_none_or(|peer| !self.neighbours.members().contains(peer)) {
            let newest = self.latest_roster().clone();
            out.extend(self.sync.visits.call(now.uptime, (key, path), &newest));
        }
    }

    pub(super) fn take_archive_report(&mut self, now: Now, report: Report, out: &mut Vec<Effect>) {
        match report {
            Report::Rivals(rivals) => {
                rivals.into_iter().for_each(|it| self.inquiry(now).accuse_of_rivals(it))
            }
            Report::RivalHalves(pairs) => {
                pairs.into_iter().for_each(|it| self.inquiry(now).examine(it.map(|it| (None, it))))
            }
            Report::Compared { peer, pairs, news } => {
                for [theirs, ours] in pairs {
                    self.inquiry(now).examine([(Some(peer), theirs), (None, ours)]);
                }
                self.inquiry(now).take_up(peer, news);
            }
            Report::Found(all) => all.into_iter().for_each(|(id, it)| self.resolve(id, it)),
            Report::Refusals(search) => self.old_refusals = OldRefusals::Searching(search),
            Report::GoneThrough(skipped) => self.take_skipped(skipped, out),
            Report::Diverged(position) => self.log.diverge(position, out),
            Report::Remembered(key) => self.proposals.remembered(&key),
            report => self.sync.reported(
                report,
                &mut Post { now, budget: &mut self.budget, informed: self.mesh.informed(), out },
            ),
        }
    }
}
