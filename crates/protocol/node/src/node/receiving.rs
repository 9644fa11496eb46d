//! Handing each message to the part that it is for, and letting notes into the pool.

use std::sync::Arc;

use tidewatch_fleet::{MemberId, Now};
use tidewatch_ledger::{Proposal, UnverifiedProposal};

use super::Node;
use crate::agreement::Agreement;
use crate::pool::Verified;
use crate::pool::shares::Usage;
use crate::rounds::Unplaced;
use crate::voting::roll_call_shares::Way;
use crate::wire::{Message, Note, NoteId, Post, RollCallMessage, Unrouted};
use crate::{Effect, sync};

impl Node {
    pub(super) fn receive(
        &mut self,
        now: Now,
        peer: MemberId,
        message: Message,
        out: &mut Vec<Effect>,
    ) {
        self.mesh.heard(now, peer);
        match message {
            Message::Mesh(message) => {
                self.mesh.receive(now, peer, message);
                self.follow_mesh();
            }
            // A newcomer asks for the way in before it is anyone's neighbour.
            Message::Request(mut wants) => {
                let is_neighbour = self.neighbours.members().contains(peer);
                wants.retain(|want| is_neighbour || matches!(want, sync::Want::Successions(_)));
                if !is_neighbour {
                    let asked = Message::Request(wants.clone());
                    self.sync.visits.hear(now.uptime, peer, asked, &self.sync.trust);
                }
                self.sync.requested(peer, wants);
            }
            Message::Answer(..) if !self.neighbours.members().contains(peer) => {
                self.sync.visits.hear(now.uptime, peer, message, &self.sync.trust)
            }
            Message::Answer(want, answer) => {
                let passed = self.sync.answered(peer, (want, answer), &self.agreement, out);
                passed.inspect(|certificate| self.accept_certificate(now, certificate, out));
            }
            // It is sent once, and may come before this end takes its sender for a neighbour.
            Message::Unrouted(Unrouted::Heartbeats(tip))
                if self.latest_roster().active(peer).is_some() =>
            {
                let members = self.latest_roster().members.len();
                self.presence.receive_tip(now.uptime, peer, tip, members);
            }
            // A subscription may overtake the mesh's first message, which is on another lane.
            Message::Observed(envelope) if self.latest_roster().active(peer).is_some() => {
                self.port.receive(peer, envelope)
            }
            Message::Observed(_) => {}
            _ if !self.neighbours.members().contains(peer) => {}
            Message::Unrouted(Unrouted::Ping(nonce)) => self.echo(now, peer, nonce, out),
            Message::Unrouted(Unrouted::Echo(nonce, fence)) => {
                self.freshness.echoes.hear((peer, self.mesh.roster().epoch), nonce, fence)
            }
            Message::Summary(summary) => {
                self.rounds.subscribe(peer, &summary, &self.mesh);
                self.neighbours.heard(peer, summary);
            }
            Message::Note(note) => {
                let id = note.id();
                self.receive_note(now, peer, note, out);
                self.sync.heard_note(peer, id, self.is_lacking(now, id));
            }
            Message::Certificate(certificate) => {
                let height = certificate.checkpoint.height;
                if self.agreement.checkpoints.to_attest() == Some(height)
                    && self.sync.trust.can_check(height)
                    && self.rounds.expects_certificate(peer, height)
                    && let Some(certificate) = self.sync.trust.check(*certificate)
                {
                    self.accept_certificate(now, &certificate, out);
                }
            }
            Message::Entrusted(came) => self.receive_entrusted(now, peer, came),
            Message::Backlog(proposal) => {
                let id = NoteId::Proposal(proposal.claimed_origin());
                self.receive_backlog(now, &proposal);
                self.sync.heard_note(peer, id, self.is_lacking(now, id));
            }
            Message::OfferNotes(mut ids) => {
                let own = ids.iter().filter(|id| id.author() == self.me);
                own.for_each(|&id| self.pool.note_holder(id, peer));
                ids.retain(|&id| self.is_lacking(now, id) && self.is_worth_fetching(now, id));
                self.sync.offered(peer, ids.into_iter());
            }
            Message::Presence(said) => self.receive_presence(now, peer, said, out),
            message => {
                match self.rounds.receive(now.uptime, (peer, message), &self.agreement, &self.mesh)
                {
                    Some(Unplaced::OutOfReach(aggregates)) => {
                        self.inquiry(now).receive_strays(peer, aggregates)
                    }
                    Some(Unplaced::LastRounds(aggregates)) => {
                        self.inquiry(now).receive_last_rounds(peer, aggregates)
                    }
                    None => {}
                }
            }
        }
    }

    fn is_lacking(&self, now: Now, id: NoteId) -> bool {
        sync::is_lacking(now.uptime, &self.agreement.ledger, &self.pool, id)
    }

    fn is_worth_fetching(&self, now: Now, id: NoteId) -> bool {
        let NoteId::RollCallMessage(author, serial) = id else { return true };
        let members = self.agreement.roster().members.len();
        author != self.me
            && !self.do_rounds_go_on(now)
            && self.roll_call.shares.allow(now.uptime, (author, self.way_passed(serial)), members)
    }

    fn way_passed(&self, serial: u32) -> Way {
        if self.pool.is_recent(serial) { Way::Passed } else { Way::Old }
    }

    /// Then a nonce clears whoever needs it, attestations go with events, and no roll-call message
    /// is of any use.
    pub(super) fn do_rounds_go_on(&self, now: Now) -> bool {
        !self.rounds.progress.is_stalled(now) && self.freshness.is_current(now.uptime)
    }

    fn receive_note(&mut self, now: Now, from: MemberId, note: Note, out: &mut Vec<Effect>) {
        match &note {
            Note::Proposal(unverified) => {
                self.take_pushed(now, unverified);
                if from == note.id().author() && self.pool.note_push(unverified) {
                    self.rounds.spread_note(from, note, &self.mesh);
                }
            }
            Note::RollCallMessage(roll_call_message) => {
                // Our own old roll-call messages would come from us as if they were new, and use up
                // our share.
                if roll_call_message.author != self.me
                    && self.pool.is_new(note.id())
                    && roll_call_message.verify(&self.agreement.crypto, self.agreement.roster())
                    && self.pool.take_hearing(now.uptime, roll_call_message, from)
                {
                    self.receive_roll_call_message(now, from, roll_call_message);
                    // An answer that objects is only outvoted. The event itself voids the caller's disk.
                    if from == roll_call_message.author && roll_call_message.call.is_some() {
                        let (budget, informed) = (&mut self.budget, self.mesh.informed());
                        self.rounds.show_own(from, &mut Post { now, budget, informed, out });
                    }
                }
            }
        }
    }

    /// It is heard in any case, and passed on only in a stall and within its author's share.
    fn receive_roll_call_message(
        &mut self,
        now: Now,
        from: MemberId,
        roll_call_message: &Arc<RollCallMessage>,
    ) {
        let way = if from == roll_call_message.author {
            Way::Direct
        } else {
            self.way_passed(roll_call_message.serial)
        };
        let id = NoteId::RollCallMessage(roll_call_message.author, roll_call_message.serial);
        let members = self.agreement.roster().members.len();
        if !self.do_rounds_go_on(now)
            && self.roll_call.shares.take(now.uptime, (roll_call_message, way), members)
            && (way == Way::Direct || self.pool.has_room_for(now.uptime, id))
        {
            self.take_note(now, Some(from), Verified::RollCallMessage(roll_call_message.clone()));
        } else {
            self.hear_roll_call_message(now, roll_call_message);
            self.pool.pass_over(now.uptime, roll_call_message);
        }
    }

    fn hear_roll_call_message(&mut self, now: Now, roll_call_message: &RollCallMessage) {
        self.roll_call.hear(now.uptime, roll_call_message);
        if let Some(attestation) = roll_call_message.attestation {
            let (head, crypto) = (self.agreement.head(), &self.agreement.crypto);
            self.agreement.checkpoints.hear(crypto, roll_call_message.author, attestation, head);
        }
    }

    /// Says whether it is new, and within its author's share. A retraction may have a place even if not.
    pub(super) fn take_pushed(&mut self, now: Now, unverified: &UnverifiedProposal) -> bool {
        let is_new = self.verify_if_new(now, unverified).map(|it| self.take_fresh(now, it));
        let is_taken = is_new.is_some() && self.pool.holds(unverified);
        if !self.pool.has_room_for(now.uptime, NoteId::Proposal(unverified.claimed_origin())) {
            self.place_retraction(now, unverified);
        }
        is_taken
    }

    fn receive_backlog(&mut self, now: Now, unverified: &UnverifiedProposal) {
        if !self.pool.has_room_for_backlog(now.uptime, unverified.claimed_origin()) {
            self.inquiry(now).look_for_rival(unverified);
            self.place_retraction(now, unverified);
        } else if let Some(proposal) = self.verify_if_new(now, unverified) {
            self.take_backlog(now, proposal);
        }
    }

    /// One that is overdue comes as backlog, whatever its age.
    fn place_retraction(&mut self, now: Now, unverified: &UnverifiedProposal) {
        if unverified.may_act_while_pending()
            && self.pool.has_place_for(unverified.claimed_origin())
            && let Some(retraction) = self.verify_if_unspent(unverified)
        {
            self.pool.place(now.uptime, retraction.clone());
            self.pool.heed_withdrawal(&retraction, &self.agreement.ledger);
        }
    }

    /// The proposal, if it holds, and is neither here already nor spent.
    pub(super) fn verify_if_new(
        &mut self,
        now: Now,
        unverified: &UnverifiedProposal,
    ) -> Option<Arc<Proposal>> {
        self.inquiry(now).look_for_rival(unverified);
        if self.pool.shares.usage(unverified.claimed_origin().author) == Usage::FarOver
            || self.pool.holds(unverified)
        {
            return None;
        }
        self.verify_if_unspent(unverified)
    }

    fn verify_if_unspent(&mut self, unverified: &UnverifiedProposal) -> Option<Arc<Proposal>> {
        let Agreement { crypto, ledger, .. } = &self.agreement;
        if self.witness.has_seen_judged(unverified.claimed_origin()) {
            return None;
        }
        let proposal = unverified.verify(crypto, ledger.roster())?.clone();
        if ledger.is_spent(&proposal) {
            self.witness.came_late(proposal);
            return None;
        }
        Some(proposal)
    }

    pub(super) fn take_fresh(&mut self, now: Now, proposal: Arc<Proposal>) {
        if !self.pool.has_room_for(now.uptime, NoteId::Proposal(proposal.origin())) {
            self.pool.turn_away(&proposal);
        } else if self.weigh_evidence(now, &proposal) {
            self.take_note(now, None, Verified::Proposal(proposal));
        }
    }

    pub(super) fn take_backlog(&mut self, now: Now, proposal: Arc<Proposal>) {
        if self.pool.has_room_for_backlog(now.uptime, proposal.origin())
            && self.weigh_evidence(now, &proposal)
        {
            self.pool.insert_backlog(now.uptime, proposal.clone());
            self.pool.heed_withdrawal(&proposal, &self.agreement.ledger);
        }
    }

    /// `from` is whoever pushed it. One that came in an event has spread with that event.
    pub(super) fn take_note(&mut self, now: Now, from: Option<MemberId>, note: Verified) {
        if let Verified::RollCallMessage(roll_call_message) = &note {
            self.hear_roll_call_message(now, roll_call_message);
        }
        if let Some(from) = from {
            self.rounds.spread_note(from, note.note(), &self.mesh);
        }
        self.pool.insert(now.uptime, note.clone(), false);
        if let Verified::Proposal(proposal) = &note {
            self.pool.heed_withdrawal(proposal, &self.agreement.ledger);
        }
    }
}
