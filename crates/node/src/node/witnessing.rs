//! What the node does about forks: it stops citing the forker, and proposes to expel it.

use std::sync::Arc;

use tidewatch_fleet::{
    Equivocation, Evidence, MemberId, MemberSet, Now, Purpose, Round, SignedClaim, Standing, Sum,
    codec,
};
use tidewatch_ledger::{Checkpoint, Decision, Entry, Ledger, Proposal, UnverifiedProposal};
use tidewatch_mesh::Class;
use tidewatch_order::{Signatures, floor_below};

use super::Node;
use crate::agreement::Agreement;
use crate::archive::Task;
use crate::wire::{Bundle, Message, Post};
use crate::witness::Half;
use crate::{DATAGRAM_BYTES_MAX, Effect, Lane};

/// About as many nodes speak at once, and an event may mention the proposal of any of them. Past
/// that, an expulsion must convict someone new, which is all that limits a flood of their checks.
const REPEATS_MAX: usize = 3;
/// More than the quickest fleet makes while a node that has lost it still counts as current.
const EARLY_ROUNDS: Round = 1000;

impl Node {
    /// A sum or a chain must have been checked. Claims are checked here, since that costs little.
    pub(super) fn accuse(&mut self, now: Now, evidence: impl Into<Evidence>) {
        let (Agreement { crypto, ledger, dag, .. }, evidence) =
            (&mut self.agreement, evidence.into());
        let members = ledger.convictable(&evidence);
        if !matches!(&evidence, Evidence::Claims(claims) if claims.verify(crypto).is_err()) {
            members.iter().for_each(|member| dag.distrust(member));
            if let Evidence::Claims(claims) = &evidence
                && claims.first.claim.purpose == Purpose::Proposal
                && !members.is_empty()
            {
                self.pool.shares.forfeit(now.uptime, claims.member());
            }
            self.accusations.add(now.uptime, evidence, members, &mut self.rng);
        }
    }

    /// Whether a proposal is worth keeping, as far as any evidence in it goes. Whatever a node
    /// keeps it also takes up itself, in case the proposer is a liar.
    pub(super) fn weigh_evidence(&mut self, now: Now, proposal: &Proposal) -> bool {
        let Decision::Expel(evidence) = proposal.decision() else { return true };
        let (Agreement { crypto, ledger, .. }, author) = (&self.agreement, proposal.author());
        let members = would_expel(ledger, proposal);
        if members.is_empty()
            || self.accusations.discredited.contains(author)
            || !evidence.iter().all(|it| it.is_known_to(ledger.roster()))
        {
            return false;
        }
        let expulsions = || self.pending().filter(|it| matches!(it.decision(), Decision::Expel(_)));
        let is_repeat = members.is_subset(&self.expelled_by(expulsions()));
        if is_repeat && expulsions().count() >= REPEATS_MAX {
            self.pool.refuse(now.uptime, proposal.origin());
            return false;
        }
        if evidence.iter().any(|it| it.verify(crypto, ledger.roster()).is_err()) {
            self.accusations.discredited.insert(author);
            return false;
        }
        evidence.iter().for_each(|it| self.accuse(now, it.clone()));
        if !is_repeat && evidence.iter().any(|it| matches!(it, Evidence::Sums(_))) {
            self.accusations.defer(now.uptime);
        }
        true
    }

    /// Convicts an author that has used this proposal's origin for another.
    pub(super) fn look_for_rival(&mut self, now: Now, proposal: &UnverifiedProposal) {
        let origin = proposal.claimed_origin();
        let pending = || self.pool.proposal(origin).map(|pending| pending.signed_claim());
        if !self.pool.holds(proposal)
            && !self.accusations.accused().contains(origin.author)
            && let Some(first) = self.judged.claim(origin).or_else(pending)
        {
            self.accuse_of_rivals(now, [first, proposal.signed_claim()]);
        }
    }

    pub(super) fn accuse_of_rivals(&mut self, now: Now, [first, second]: [SignedClaim; 2]) {
        if first.claim != second.claim {
            for key in Vec::from_iter(self.agreement.ledger.liable_keys(first.claim.author)) {
                self.accuse(now, Equivocation { key, first, second });
            }
        }
    }

    /// To be called before a jump to `ledger`.
    pub(super) fn keep_skipped(&self, ledger: &Ledger, out: &mut Vec<Effect>) {
        let skipped = self.pool.proposals().map(|(it, _)| it).filter(|it| ledger.is_spent(it));
        out.push(Effect::Archive(Task::Compare(skipped.cloned().collect())));
    }

    /// To be called before the pool forgets what was pending at the entry's origin.
    pub(super) fn witness_entry(&mut self, now: Now, entry: &Entry) {
        // A withdrawal may enclose a forgery, which must not keep out the real one at its origin.
        if !self.ledger().has_judged(&entry.proposal.origin()) {
            return;
        }
        if self.pool.proposal(entry.proposal.origin()).is_some() {
            self.look_for_rival(now, &(&entry.proposal).into());
        }
        // What was only forwarded or withdrawn may be a forgery, and leaves its origin unspent.
        if self.agreement.ledger.has_judged(&entry.proposal.origin()) {
            self.judged.keep(&entry.proposal);
        }
    }

    /// The same for all that a winner carried, since not all of it leaves an entry.
    pub(super) fn witness_ordered(&mut self, now: Now, proposal: &UnverifiedProposal) {
        self.look_for_rival(now, proposal);
        let held = self.pool.proposal(proposal.claimed_origin());
        if let Some(held) = held.filter(|it| self.agreement.ledger.is_spent(it)) {
            self.judged.keep(held);
        }
    }

    pub(super) fn accuse_forkers(&mut self, now: Now, signatures: &Signatures) {
        let sums: Vec<_> = signatures.sums().iter().map(Arc::as_ref).collect();
        if !signatures.forkers().is_subset(self.accusations.accused())
            && let Some(evidence) = Evidence::of_sums(&self.agreement.crypto, &sums)
        {
            // Padded sums may leave room for only some of the forkers, and those long expelled.
            let mut left = signatures.forkers().difference(&evidence.accused());
            self.accuse(now, evidence);
            while !left.is_empty()
                && let Some(evidence) = Evidence::against(&self.agreement.crypto, &sums, |id| {
                    left.contains(id) && self.is_suspect(id)
                })
            {
                left = left.difference(&evidence.accused());
                self.accuse(now, evidence);
            }
        }
    }

    /// Whether a proof against it would be news.
    fn is_suspect(&self, member: MemberId) -> bool {
        is_suspect(&self.agreement.ledger, self.accusations.accused(), member)
    }

    pub(super) fn receive_last_rounds(&mut self, now: Now, peer: MemberId, mut theirs: Vec<Sum>) {
        theirs.retain(|sum| sum.purpose == Purpose::Event);
        let kept = &self.gossip;
        for signatures in self.absentees.compare(now.uptime, peer, &theirs, kept, &self.agreement) {
            self.accuse_forkers(now, &signatures);
        }
        self.receive_strays(now, peer, theirs);
    }

    pub(super) fn receive_strays(&mut self, now: Now, peer: MemberId, sums: Vec<Sum>) {
        self.strays.receive(now.uptime, peer, sums, self.agreement.frontier());
    }

    /// A node that is in step knows that nobody has got so far. The other half may be at one node alone.
    pub(super) fn pass_on_if_early(&mut self, now: Now, peer: MemberId, sum: &Sum) {
        let (frontier, roster) = (self.agreement.frontier(), self.agreement.roster());
        let is_new =
            |&id: &MemberId| self.is_suspect(id) && self.early_strays.has_room(id, sum.height);
        if sum.purpose == Purpose::Event
            && sum.height.epoch == frontier.epoch
            && sum.height.round > frontier.round + EARLY_ROUNDS
            && codec::encoded_len(sum) <= DATAGRAM_BYTES_MAX
            && self.freshness.is_current(now.uptime)
            && !self.strays.is_ignored(now.uptime, peer)
            && let Some(member) = sum.signers().iter().find(is_new)
        {
            match self.agreement.crypto.check_sums(roster, &[sum]) {
                Some(sum) => self.early_strays.add(now.uptime, member, sum.into_inner()),
                None => self.strays.ignore(now.uptime, peer),
            }
        }
    }

    fn compare_strays(&mut self, now: Now, out: &mut Vec<Effect>) {
        for (peer, stray) in self.agreement.checkpoints.take_strays() {
            self.receive_strays(now, peer, vec![stray]);
        }
        for (peer, sums) in self.strays.take_past() {
            let members = 0..self.agreement.roster().members.len() as u16;
            let suspects = members.map(MemberId).filter(|&id| self.is_suspect(id)).collect();
            out.push(Effect::Archive(Task::CompareSums(peer, sums, suspects)));
        }
        for pair in self.strays.take_met() {
            self.examine(now, pair);
        }
    }

    /// Checks two sums that seem to show a fork, if it would convict anyone new.
    pub(super) fn examine(&mut self, now: Now, pair: [Half; 2]) {
        let Agreement { crypto, ledger, .. } = &self.agreement;
        let (roster, epoch) = (ledger.roster(), pair[0].1.height.epoch);
        let is_liable = |id| {
            let key = roster.get(id).and_then(|member| member.key_in(epoch));
            self.is_suspect(id) && ledger.liable_keys(id).any(|it| Some(it) == key)
        };
        if epoch > roster.epoch
            || pair.iter().flat_map(|it| it.0).any(|from| self.strays.is_ignored(now.uptime, from))
            || !pair[0].1.rivals(&pair[1].1).iter().any(is_liable)
        {
            return;
        }
        let mut checked = Vec::new();
        for (from, sum) in &pair {
            match (crypto.check_sums(roster, &[sum]), from) {
                (Some(sum), _) => checked.push(sum),
                (None, &Some(forger)) => return self.strays.ignore(now.uptime, forger),
                (None, None) => return,
            }
        }
        if let Some(evidence) = Evidence::of_sums(crypto, &Vec::from_iter(&checked)) {
            self.accuse(now, evidence);
        }
    }

    /// To be called before a certified checkpoint lets any be forgotten.
    pub(super) fn archive_sums(&mut self, out: &mut Vec<Effect>) {
        let mut sums = self.gossip.take_unarchived();
        sums.extend(self.agreement.checkpoints.take_unarchived());
        sums.iter().for_each(|sum| self.strays.compare(None, sum));
        out.push(Effect::Archive(Task::KeepSums(sums)));
    }

    /// Evidence that holds and has yet to be ordered, with whom it would expel. Each is named once.
    pub fn unordered_evidence(&self) -> Vec<(MemberSet, Evidence)> {
        // A start forgets what it held, and keeps what it had proposed.
        let proposed = self.pending().flat_map(|proposal| match proposal.decision() {
            Decision::Expel(evidence) => &evidence[..],
            _ => &[],
        });
        let (mut named, mut all) = (MemberSet::new(), Vec::new());
        let Agreement { crypto, ledger, .. } = &self.agreement;
        let held = self.accusations.evidence().map(|it| (it, true));
        for (evidence, is_checked) in held.chain(proposed.map(|it| (it, false))) {
            let members = ledger.convictable(evidence).difference(&named);
            if !members.is_empty()
                && (is_checked || evidence.verify(crypto, ledger.roster()).is_ok())
            {
                named = named.union(&members);
                all.push((members, evidence.clone()));
            }
        }
        all
    }

    /// To be called before the rounds below a certified checkpoint are pruned. A replay of the
    /// log calls it too, which puts back what a crash took from the store.
    pub(super) fn keep_for_absentees(&mut self, checkpoint: &Checkpoint, out: &mut Vec<Effect>) {
        if checkpoint.height <= self.agreement.head()
            && let Some(dag) = self.agreement.dag_of(checkpoint.height.epoch)
        {
            self.absentees.keep(dag, floor_below(checkpoint.height.round), &self.gossip, out);
        }
    }

    /// A new epoch's DAG knows of no forkers, and those that it has expelled need no accusing.
    pub(super) fn review_accusations(&mut self) {
        let Agreement { ledger, dag, .. } = &mut self.agreement;
        let before = self.accusations.accused().clone();
        self.accusations.review(|evidence| ledger.convictable(evidence));
        let dropped = before.difference(self.accusations.accused());
        for member in dropped.iter().filter_map(|id| ledger.roster().active(id)) {
            tracing::warn!(member.name, "equivocated under a key that convicts no longer");
        }
        self.accusations.accused().iter().for_each(|member| dag.distrust(member));
        let is_needless = |proposal: &Proposal| {
            matches!(proposal.decision(), Decision::Expel(_))
                && would_expel(ledger, proposal).is_empty()
        };
        self.pool.remove_proposals(is_needless);
        let ours = self.proposals.open().filter(|proposal| is_needless(proposal));
        Vec::from_iter(ours.map(Proposal::id)).iter().for_each(|id| self.proposals.resolve(id));
    }

    pub(super) fn witness(&mut self, now: Now, out: &mut Vec<Effect>) {
        self.last_rounds.take_if(|last_rounds| last_rounds.is_over(now.uptime));
        let post = &mut Post { now, budget: &mut self.budget, informed: self.mesh.informed(), out };
        if let Some(last_rounds) = &mut self.last_rounds {
            last_rounds.tell(self.mesh.responsive(), &mut self.rng, post);
        }
        let Agreement { crypto, ledger, checkpoints, .. } = &mut self.agreement;
        let is_suspect = |id| is_suspect(ledger, self.accusations.accused(), id);
        let mut marked = self.dissents.signers();
        for (member, dissent) in checkpoints.take_dissents() {
            // A first lie may be summed with another's tenth.
            let signers = dissent.signers();
            let new = signers.difference(&marked).iter().find(|&id| is_suspect(id));
            marked = marked.union(&signers);
            self.dissents.add(now.uptime, new.unwrap_or(member), dissent);
        }
        let marked = marked.iter().filter(|&id| is_suspect(id)).collect();
        for (member, assent) in checkpoints.take_assents(crypto, &marked) {
            self.assents.add(now.uptime, member, assent);
        }
        for rumours in [&mut self.dissents, &mut self.assents] {
            if post.has_room(Class::History)
                && let Some((peers, sum)) =
                    rumours.next(now.uptime, self.mesh.responsive(), is_suspect, &mut self.rng)
            {
                post.send_to_all(&peers, Lane::Bulk, &Message::Attestations(sum));
            }
        }
        let listeners = self.neighbours.responsive(&self.mesh).filter(|it| !it.1.following);
        let listeners = listeners.map(|(peer, _)| peer).collect();
        if post.has_room(Class::History)
            && let Some((peers, sum)) =
                self.early_strays.next(now.uptime, &listeners, is_suspect, &mut self.rng)
        {
            let bundle = Bundle { height: sum.height, sums: vec![sum], drafts: Vec::new() };
            post.send_to_all(&peers, Lane::Bulk, &Message::Events(bundle));
        }
        self.compare_strays(now, out);
        let late = self.judged.take_late();
        out.extend((!late.is_empty()).then_some(Effect::Archive(Task::Compare(late))));
        for height in self.accusations.take_forked(now.uptime) {
            let signatures = self.gossip.signatures(height).cloned().unwrap_or_default();
            self.accuse_forkers(now, &signatures);
        }
        for evidence in self.agreement.checkpoints.take_evidence() {
            self.accuse(now, evidence);
        }
        if !self.accusations.take_turn(now.uptime, self.me, self.agreement.roster()) {
            return;
        }
        // A replaced key may have ceased to convict, with no change of roster.
        self.review_accusations();
        let ledger = &self.agreement.ledger;
        let ours = self.expelled_by(self.proposals.open().filter(|it| !ledger.is_spent(it)));
        let bundle = self.accusations.bundle(now.uptime, &ours, &self.expelled_by(self.pending()));
        if self.log.failure.is_none() && !bundle.is_empty() {
            let members = self.accusations.accused();
            tracing::warn!(?members, "members have equivocated; proposing to expel them");
            self.propose_unasked(now, Decision::Expel(bundle), out);
        }
    }

    fn expelled_by<'a>(&self, proposals: impl Iterator<Item = &'a Proposal>) -> MemberSet {
        // One whose author has been expelled in the meantime will be refused.
        let ledger = &self.agreement.ledger;
        let live = proposals.filter(|it| ledger.roster().active(it.author()).is_some());
        let each = live.map(|proposal| would_expel(ledger, proposal));
        each.fold(MemberSet::new(), |all, some| all.union(&some))
    }
}

fn is_suspect(ledger: &Ledger, accused: &MemberSet, member: MemberId) -> bool {
    !accused.contains(member)
        && ledger.roster().get(member).is_some_and(|it| it.standing != Standing::Expelled)
}

fn would_expel(ledger: &Ledger, proposal: &Proposal) -> MemberSet {
    let Decision::Expel(evidence) = proposal.decision() else { return MemberSet::new() };
    evidence.iter().fold(MemberSet::new(), |all, it| all.union(&ledger.convictable(it)))
}
