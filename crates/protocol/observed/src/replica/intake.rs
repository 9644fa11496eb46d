//! Everything that comes from a neighbour, on its way to being admitted or not.
//!
//! The one gate is the author's signature over the snapshot. A delta that fails it is never held
//! against the neighbour as a lie, since across a fork an honest one sends the same.

use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Evidence, Member, MemberId, MemberSet, Now, PublicKey, Statement};

use super::assembly::Assembly;
use super::message::{Claimed, Message, Pace, Reply, Request};
use super::{Output, Replica, skipped};
use crate::history::OldSeal;
use crate::port::{Envelope, Routes};
use crate::state::delta::Delta;
use crate::state::dictionary::Owner;
use crate::state::effort::Effort;
use crate::state::holding::BRANCHES_MAX;
use crate::state::patch;
use crate::state::snapshot::{Mark, Seal, Snapshot};
use crate::state::vector::KeyId;

/// A delta that would take more is left for its pages to bring. Effort is about nanoseconds.
pub const EFFORT_MAX: usize = 4_000_000;
/// A patch from further back than we stand takes a little more than its change is worth.
pub const WASTED_EFFORT_MAX: usize = EFFORT_MAX / 4;
pub const SIGNATURE_EFFORT: usize = 50_000;
/// Old and new pages are both held until a batch is checked, and more would outgrow the processor's cache.
pub const BATCH_MAX: usize = 31;
/// Decoding and sorting a page of keys.
const KEY_PAGE_EFFORT: usize = 50_000;
/// Each author may take its equal part of a fifth of a core, and be a while ahead of that.
const CORE_PARTS: u64 = 5;

#[derive(Debug)]
pub struct Arrival {
    pub peer: MemberId,
    pub delta: Delta,
    /// Unless it was fetched.
    pub pushed_at: Option<Duration>,
    /// When the first of the runs came that are joined in it.
    pub came_at: Duration,
}

impl Arrival {
    pub fn pushed(peer: MemberId, delta: Delta, now: Duration) -> Arrival {
        Arrival { peer, delta, pushed_at: Some(now), came_at: now }
    }
}

/// A snapshot that a delta has led to.
struct Folded {
    snapshot: Arc<Snapshot>,
    /// What its author is to answer for.
    effort: usize,
    /// Its signature is known to hold.
    is_checked: bool,
}

/// Each author's first, then each one's second, and so on. They are in the order of their authors.
pub fn in_waves<T>(all: &[T], author: impl Fn(&T) -> MemberId) -> Vec<Vec<&T>> {
    let mut waves = Vec::new();
    for (rank, it) in
        all.chunk_by(|a, b| author(a) == author(b)).flat_map(|it| it.iter().enumerate())
    {
        waves.resize_with(waves.len().max(rank + 1), Vec::new);
        waves[rank].push(it);
    }
    waves
}

impl Replica {
    pub(super) fn read_mail(
        &mut self,
        now: Now,
        mail: Vec<(MemberId, Envelope)>,
        routes: &Routes,
        out: &mut Vec<Output>,
    ) {
        // Pushes are taken together, so that their signatures can be checked as one batch.
        let (mut pushed, mut urgent_deltas) = (Vec::new(), Vec::new());
        for (peer, envelope) in mail {
            self.progress.received_bytes += envelope.bytes() as u64;
            match envelope.open() {
                Some(Message::Subscribe { cancel, cursors }) => {
                    let live = cursors.into_iter().map(|it| (it.0, Pace::Live, it.1)).collect();
                    self.take_subscriptions((now.uptime, peer), &cancel, live);
                }
                Some(Message::SubscribeAt(cursors)) => {
                    self.take_subscriptions((now.uptime, peer), &MemberSet::new(), cursors);
                }
                Some(it @ (Message::UrgentDeltas(_) | Message::CompactDeltas(_))) => {
                    urgent_deltas.push((peer, it))
                }
                Some(Message::Push { deltas, news }) => {
                    pushed
                        .extend(deltas.into_iter().map(|it| Arrival::pushed(peer, it, now.uptime)));
                    for claimed in news {
                        let is_from_feed = self.feeds.feed(claimed.0) == Some(peer);
                        self.note_claim(claimed, peer, (!is_from_feed).then_some(now.uptime));
                    }
                }
                Some(Message::Request(request)) => self.take_request(now.uptime, peer, request),
                Some(Message::Reply(Reply::Differences(claimed, standing))) => {
                    self.take_differences(now, peer, (claimed, standing), envelope.bytes());
                }
                Some(Message::Reply(Reply::Deltas(claimed, deltas))) => {
                    self.weigh_answer(now.uptime, peer, (claimed.0, envelope.bytes()));
                    self.take_fetched_deltas(now, (peer, routes), claimed, deltas);
                }
                Some(Message::Reply(Reply::Manifest(marks, manifest))) => {
                    self.take_manifest(now.uptime, peer, marks, *manifest);
                }
                Some(Message::Reply(Reply::Pages(span, bytes))) => {
                    self.weigh_answer(now.uptime, peer, (span.author, envelope.bytes()));
                    self.take_pages(now.uptime, peer, span, &bytes);
                }
                Some(Message::Reply(Reply::Findings(it))) => {
                    self.take_findings(now.uptime, peer, it)
                }
                Some(Message::Reply(Reply::Seals(seals))) => self.await_signed(peer, seals),
                Some(Message::Question(question)) => {
                    self.take_question(now.uptime, peer, question, out)
                }
                Some(Message::Answer(answer)) => self.take_answer((peer, Some(routes)), answer),
                Some(Message::Copy(part)) => self.take_part(peer, part),
                Some(Message::Copied(label, held)) => {
                    self.copies.take_receipt(now.uptime, peer, label, held);
                }
                Some(Message::Recall(missed, offset)) => {
                    self.recall.take_request(peer, missed, offset)
                }
                Some(Message::Lent(part)) => self.recall.take_part(now.uptime, peer, part),
                Some(Message::Fetching(authors)) => self.take_hint(now.uptime, peer, &authors),
                Some(Message::OrphansHeld(offer)) => {
                    self.take_orphan_offer(now.uptime, peer, offer)
                }
                Some(Message::OrphansWanted(wanted)) => self.take_orphan_request(peer, wanted),
                Some(Message::Orphan(bytes)) => self.take_orphan(now.uptime, peer, &bytes),
                Some(Message::Skipped(seals)) => {
                    self.take_skipped(now.uptime, peer, seals);
                }
                Some(Message::Gap(refused, footings)) => {
                    self.subscribers.go_back(now.uptime, peer, refused, footings);
                }
                None => {}
            }
        }
        self.sort_runs(now, pushed, routes);
        self.take_due(now.uptime);
        self.take_urgent_deltas(now.uptime, urgent_deltas);
    }

    fn take_subscriptions(
        &mut self,
        (now, peer): (Duration, MemberId),
        cancel: &MemberSet,
        mut cursors: Vec<(MemberId, Pace, Vec<patch::Footing>)>,
    ) {
        cursors.retain(|it| self.roster.get(it.0).is_some());
        let live = cursors.iter().filter(|it| it.1 == Pace::Live).map(|it| it.0);
        self.readers.cancel(peer, cancel.iter().chain(live));
        for (author, pace, footings) in &cursors {
            if matches!(pace, Pace::Urgent | Pace::Relayed) {
                self.readers.subscribe((now, peer), (*author, *pace, footings), &self.store);
            }
        }
        self.subscribers.subscribe(peer, cancel, cursors.into_iter());
    }

    fn take_request(&mut self, now: Duration, peer: MemberId, request: Request) {
        if let &Request::Snapshot { author, ref held, deltas_bytes_max, .. } = &request {
            for seal in held.iter().take(BRANCHES_MAX) {
                if self.shuns(now, peer) {
                    break;
                }
                self.cross_examine(author, seal).then(|| self.shun(now, peer));
                // Across a fork, deltas lead nowhere.
                self.look_up(peer, (author, *seal), deltas_bytes_max == 0);
            }
        }
        if let Request::Audit(_) = request {
            self.take_backlog(now, None);
        }
        if let Request::Probe(probe) = &request {
            self.quiet_at.insert(peer, (probe.quiet.clone(), probe.salt));
        }
        self.server.ask(peer, request);
    }

    fn take_skipped(&mut self, now: Duration, peer: MemberId, seals: Vec<(MemberId, Seal)>) {
        for (author, seal) in seals.into_iter().take(skipped::SEALS_MAX) {
            if self.shuns(now, peer) {
                return;
            }
            match self.signer(author, &seal) {
                Some(_) => {
                    self.cross_examine(author, &seal);
                    self.look_up(peer, (author, seal), false);
                    if self.skipped.source(author).is_some() {
                        self.skipped.pass_back(author, seal);
                    }
                    // If it is of the branch that is being pushed to us, we shall soon be past it. If the
                    // pushes have stopped, the next probe should be the one to find that out.
                    if !self.store.holding(author).covers(seal.place)
                        && self.claims.get(author).is_none()
                        && !self.tiers.periodic.contains(author)
                    {
                        self.note_claim(
                            (author, vec![Mark::of(&seal)]),
                            peer,
                            Some(now + self.cadence.quiet),
                        );
                    }
                }
                // An honest neighbour may know of a member, or a key, before we do.
                None if self
                    .roster
                    .get(author)
                    .is_none_or(|it| seal.statements(author, it).count() == 0) => {}
                None => self.shun(now, peer),
            }
        }
    }

    /// Has a neighbour's seal held against the disk, if memory does not go back so far.
    fn look_up(&mut self, peer: MemberId, (author, seal): (MemberId, Seal), is_suspect: bool) {
        if let Some(&Member { key, .. }) = self.roster.active(author)
            && seal.place.key() == KeyId::of(&key)
            && !self.convicted.contains(&key)
            && self.store.holding(author).has_forgotten(seal.place)
        {
            self.errands.look_up(peer, OldSeal { author, key, seal }, is_suspect);
        }
    }

    pub(super) fn note_claim(&mut self, claimed: Claimed, peer: MemberId, since: Option<Duration>) {
        if self.roster.get(claimed.0).is_some() {
            let holding = self.store.holding(claimed.0);
            self.claims.add(claimed, peer, since, holding);
        }
    }

    /// Gives how many were admitted.
    pub(super) fn take_deltas(
        &mut self,
        now: Duration,
        arrivals: impl Iterator<Item = Arrival>,
    ) -> usize {
        let mut left =
            Vec::from_iter(arrivals.filter(|it| self.roster.get(it.delta.author()).is_some()));
        left.sort_by_key(|it| it.delta.author());
        let mut admitted = 0;
        // One of each author at a time, since its next can't be folded until this one is admitted.
        for batch in in_waves(&left, |it| it.delta.author()) {
            admitted += batch.chunks(BATCH_MAX).map(|it| self.take_batch(now, it)).sum::<usize>();
        }
        left.iter().for_each(|it| self.note_if_wasted(now, it));
        admitted
    }

    fn take_batch(&mut self, now: Duration, batch: &[&Arrival]) -> usize {
        let roster = self.roster.clone();
        let (mut folded, mut statements) =
            (Vec::with_capacity(batch.len()), Vec::with_capacity(batch.len()));
        for &arrival in batch {
            let member = &roster.members[arrival.delta.author().index()];
            let Some(it) = self.fold(now, &member.name, arrival) else { continue };
            if !it.is_checked {
                let mut signed = it.snapshot.seal.statements(it.snapshot.author, member);
                let Some(statement) = signed.next() else { continue };
                statements.push(statement);
            }
            folded.push((it, arrival));
        }
        let (mut verdicts, mut admitted) = (self.crypto.verify_each(&statements).into_iter(), 0);
        for (Folded { snapshot, effort, is_checked }, arrival) in folded {
            let holds = is_checked || verdicts.next() == Some(true);
            if !holds && self.signer(snapshot.author, &snapshot.seal).is_none() {
                self.refuse(now, arrival);
            } else if self.admit(now, arrival.peer, &snapshot, Some(&arrival.delta)) {
                self.charge_effort(now, snapshot.author, effort + SIGNATURE_EFFORT);
                self.feeds.admitted(
                    arrival.pushed_at.unwrap_or(now),
                    snapshot.author,
                    arrival.pushed_at.is_some(),
                );
                if arrival.pushed_at.is_some() {
                    let is_relayed = arrival.peer != snapshot.author && snapshot.author != self.me;
                    self.store.unsaved_relayed +=
                        usize::from(is_relayed && self.tiers.has_interests());
                    self.tiers
                        .strain
                        .pushed(arrival.delta.bytes(), arrival.delta.as_run().is_none());
                }
                match arrival.delta {
                    Delta::Run(_) => self.progress.runs += 1,
                    Delta::Patch(_) => self.progress.patches += 1,
                }
                admitted += 1;
            }
        }
        admitted
    }

    pub(super) fn is_welcome(&self, now: Duration, arrival: &Arrival) -> bool {
        self.may_take(now, arrival.delta.author())
            && !(arrival.pushed_at.is_some() && self.shuns(now, arrival.peer))
    }

    fn fold(&mut self, now: Duration, name: &str, arrival: &Arrival) -> Option<Folded> {
        let Arrival { peer, delta, .. } = arrival;
        let (author, end) = (delta.author(), delta.end());
        let holding = self.store.holding(author);
        if holding.covers(end) {
            if holding.seal_at(end).is_some_and(|seal| seal.signature != delta.signature()) {
                self.want_pages(arrival);
            }
            return None;
        }
        let is_welcome = self.is_welcome(now, arrival);
        let Some(base) = holding.base_for(delta).filter(|_| is_welcome) else {
            if is_welcome && *peer == author && arrival.pushed_at.is_some() {
                self.feeds.note_gap(author, end);
            }
            // What a new key's first run follows may be shut out.
            match is_welcome
                && (arrival.pushed_at.is_none() || self.claims.need_pages.contains(author))
            {
                true => self.want_pages(arrival),
                false => self.feeds.missed(author, *peer),
            }
            return None;
        };
        let checked = self.groundwork.as_mut().and_then(|it| it.take(delta, base));
        let is_checked = checked.is_some();
        let fold = || {
            let mut effort = Effort::up_to(EFFORT_MAX);
            let snapshot = delta.take(Owner::Named(name), base, &mut effort).ok()?;
            Some((Arc::new(snapshot), effort.spent()))
        };
        let Some((snapshot, spent)) = checked.or_else(fold) else {
            self.refuse(now, arrival);
            return None;
        };
        // A run is its author's very bytes. A patch is its sender's work, who may have padded it.
        let effort = match delta {
            Delta::Run(_) => spent,
            Delta::Patch(_) => spent.min(patch::worth(base, &snapshot.contribution)),
        };
        if spent - effort > WASTED_EFFORT_MAX {
            self.shun(now, *peer);
        }
        Some(Folded { snapshot, effort, is_checked })
    }

    fn refuse(&mut self, now: Duration, arrival: &Arrival) {
        self.progress.refused_runs += 1;
        self.shun(now, arrival.peer);
        self.want_pages(arrival);
    }

    /// The delta's sender claims a snapshot that the delta does not give us. We don't know its
    /// hash, but any mark that is not ours will do to ask for it.
    fn want_pages(&mut self, Arrival { peer, delta, .. }: &Arrival) {
        let (author, mark) = (delta.author(), Mark::unknown(delta.end()));
        self.note_claim((author, vec![mark]), *peer, None);
        self.claims.need_pages.insert(author);
    }

    pub(super) fn take_assembly(
        &mut self,
        now: Duration,
        Assembly { peer, manifest, pages, seal, .. }: Assembly,
    ) {
        let (author, roster) = (manifest.author, self.roster.clone());
        let (holding, owner) =
            (self.store.holding(author), Owner::Named(&roster.members[author.index()].name));
        let known = holding.branches().first().map_or(&[][..], |it| it.contribution.keys.pages());
        let same =
            manifest.keys.iter().zip(known).take_while(|(id, page)| **id == page.id()).count();
        match holding.assemble(owner, &manifest, &pages) {
            Ok(snapshot) => {
                if self.admit(now, peer, &Arc::new(snapshot), None) {
                    self.progress.snapshots += 1;
                    self.feeds.admitted(now, author, false);
                }
            }
            Err(_) => self.claims.note_useless(author, seal.content, holding),
        }
        self.charge_effort(now, author, (manifest.keys.len() - same) * KEY_PAGE_EFFORT);
    }

    pub(super) fn take_back_branches(&mut self, now: Duration) {
        for author in self.store.crowded().iter() {
            while let Some(branch) = self.store.take_back(author) {
                self.admit(now, author, &branch, None);
            }
        }
        self.crowded = self.store.crowded();
    }

    /// With no `delta`, it came as pages.
    fn admit(
        &mut self,
        now: Duration,
        peer: MemberId,
        snapshot: &Arc<Snapshot>,
        delta: Option<&Delta>,
    ) -> bool {
        let (author, run) = (snapshot.author, delta.and_then(Delta::as_run));
        let bytes = delta.map_or_else(|| snapshot.contribution.cell_bytes(), Delta::bytes);
        if snapshot.check_keys(&self.roster.members[author.index()]).is_err() {
            self.progress.refused_runs += 1;
            self.claims.note_useless(author, snapshot.seal.content, self.store.holding(author));
            return false;
        }
        let is_shut_out = self.shuts_out(author, &snapshot.seal);
        if author == self.me {
            // It may replace the snapshot that our open batches follow, so they go in the log first.
            self.writer.commit(&mut self.store);
        }
        let mut seals = self.store.holding(author).branches().iter().map(|branch| branch.seal);
        let replaced = seals.find(|it| it.place.start == snapshot.seal.place.start);
        (!is_shut_out).then(|| self.keep_last_saved(now, snapshot));
        let is_new = !is_shut_out && self.store.admit(now, snapshot, delta, author == self.me);
        self.store.suspects_a_loss |= is_new && author == self.me;
        let holding = self.store.holding(author);
        if is_shut_out {
            // Deltas lead to a vouched snapshot only through others that are not. Pages skip them.
            self.claims.need_pages.insert(author);
            self.claims.note_shut_out(author, snapshot.seal.content, holding);
            return false;
        }
        if !is_new {
            self.claims.note_useless(author, snapshot.seal.content, holding);
            return false;
        }
        self.prove_by_date(snapshot);
        self.note_if_late(now, author, &snapshot.seal);
        let holding = self.store.holding(author);
        if self.claims.get(author).is_some() {
            self.author_bytes = (self.author_bytes * 15 + bytes) / 16;
        }
        self.claims.admitted(author, holding);
        match run {
            Some(_) => self.skipped.followed(author),
            // Its relay holds the runs, and is the one to find a fork.
            None if self.tiers.periodic.contains(author) => {
                self.skipped.leapt(now, author, peer, None)
            }
            None => self.skipped.leapt(now, author, peer, replaced),
        }
        self.fetching
            .admitted(author, |it| holding.supersedes(&it.manifest.vector, it.seal.content));
        self.subscribers.changed(now, author, bytes, &self.cadence);
        self.readers.changed(author, now + self.cadence.settle);
        true
    }

    /// False while the disk is behind, or the author has had more than its share of the CPU.
    pub(super) fn may_take(&self, now: Duration, author: MemberId) -> bool {
        !self.store.is_overloaded()
            && self
                .worked_until
                .get(author.index())
                .is_none_or(|&until| until <= now + self.cadence.quiet)
    }

    pub(super) fn charge_effort(&mut self, now: Duration, author: MemberId, effort: usize) {
        let parts = self.roster.members.len() as u64 * CORE_PARTS;
        self.worked_until.resize(self.worked_until.len().max(author.index() + 1), Duration::ZERO);
        let until = &mut self.worked_until[author.index()];
        *until = now.max(*until) + Duration::from_nanos(effort as u64 * parts);
    }

    /// A bad signature spoils the batch that it is checked in, so its sender must wait.
    pub(super) fn shun(&mut self, now: Duration, peer: MemberId) {
        self.shunned_until.insert(peer, now + self.cadence.settle);
    }

    pub(super) fn shuns(&self, now: Duration, peer: MemberId) -> bool {
        self.shunned_until.get(&peer).is_some_and(|&until| now < until)
    }

    /// Any key that the author has held. An honest neighbour may not know yet that it is retired.
    pub(super) fn signer(&self, author: MemberId, seal: &Seal) -> Option<PublicKey> {
        let mut statements = seal.statements(author, self.roster.get(author)?);
        statements.find(|statement| self.holds(statement)).map(|statement| statement.key)
    }

    /// In this fleet, or in one that was refounded as this. A lost member can't sign again.
    pub(super) fn holds(&self, statement: &Statement) -> bool {
        [&self.crypto].into_iter().chain(&self.former_fleets).any(|it| it.verify(statement))
    }

    /// Holds a seal of the author's present key against the one that we know for its place. True if
    /// it turns out to be forged.
    pub(super) fn cross_examine(&mut self, author: MemberId, seal: &Seal) -> bool {
        if let Some(&Member { key, .. }) = self.roster.get(author)
            && !self.convicted.contains(&key)
            && let Some(proof) = self.store.holding(author).cross_examine(author, key, seal)
            && !self.convict(proof)
        {
            // In a former key's stream either seal may be that key's own, and either may be a former fleet's.
            return seal.place.key() == KeyId::of(&key) && self.signer(author, seal).is_none();
        }
        false
    }

    /// False if the proof does not hold.
    pub(super) fn convict(&mut self, proof: Evidence) -> bool {
        let holds = proof.verify(&self.crypto, &self.roster).is_ok();
        let key = proof.accused().iter().find_map(|it| Some(self.roster.get(it)?.key));
        if holds && key.is_some_and(|key| self.convicted.insert(key)) {
            self.equivocations.push(proof);
        }
        holds
    }
}
