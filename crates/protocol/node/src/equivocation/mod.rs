//! From two branches of a fork, wherever they are, to the forker's expulsion.
//!
//! Most forks come to light in the rounds (see `rounds::forks`). `absentees` finds those that a long
//! cut hides, `strays` and `sifting` those out of the rounds' reach, and `dissents` those of attestations.
//! `evidence_items` makes evidence of all those, and `proposals` of two proposals under one origin.
//! `accusations` sees each proof into the order.

mod absentees;
mod accusations;
mod dissents;
mod evidence_items;
mod judged;
mod proposals;
mod sifting;
mod strays;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Evidence, MemberId, MemberSet, Purpose, Standing};
use tidewatch_ledger::{Ledger, Origin, Proposal};
use tidewatch_mesh::{Class, Mesh};

use self::absentees::{Absentees, LastRounds};
use self::accusations::Accusations;
pub(crate) use self::accusations::{PATIENCE, wait_for_turn};
use self::dissents::Dissents;
use self::judged::Judged;
pub(crate) use self::proposals::{Expulsions, evidence_in, is_needless, lapses_with};
use self::sifting::Crier;
use self::strays::Strays;
use crate::Lane;
use crate::agreement::Agreement;
use crate::archive::Archive;
use crate::neighbours::Neighbours;
use crate::pool::Pool;
use crate::rounds::Rounds;
use crate::wire::{EvidenceItem, Message, Post};

/// All that a node keeps about forks.
#[derive(Default)]
pub(crate) struct Witness {
    accusations: Accusations,
    judged: Judged,
    absentees: Absentees,
    strays: Strays,
    dissents: Dissents,
    /// What those who dissent have attested truly.
    assents: Dissents,
    crier: Crier,
    /// Checked signatures that no round, tally or entry holds.
    unarchived: Vec<EvidenceItem>,
    last_rounds: Option<LastRounds>,
}

/// A witness at work. Whoever it convicts is cited no more, and may lose its share of the pool.
pub(crate) struct Inquiry<'a> {
    pub now: Duration,
    pub witness: &'a mut Witness,
    pub agreement: &'a mut Agreement,
    pub rounds: &'a mut Rounds,
    pub pool: &'a mut Pool,
    pub rng: &'a mut ChaCha8Rng,
}

impl Witness {
    pub fn load(archive: &Archive) -> Witness {
        Witness { absentees: Absentees::load(archive), ..Witness::default() }
    }

    /// Those against whom it holds a proof, and who have yet to be expelled.
    pub fn accused(&self) -> &MemberSet {
        self.accusations.accused()
    }

    /// It holds.
    pub fn evidence(&self) -> impl Iterator<Item = &Evidence> {
        self.accusations.evidence()
    }

    /// Whether something at this origin has lately been judged.
    pub fn has_seen_judged(&self, origin: Origin) -> bool {
        self.judged.claim(origin).is_some()
    }

    /// Has the archive look for a rival of a proposal whose origin was spent long ago.
    pub fn came_late(&mut self, proposal: Arc<Proposal>) {
        self.judged.came_late(proposal);
    }

    pub fn pardon(&mut self, member: MemberId) {
        self.accusations.discredited.remove(member);
    }

    /// For when the roster has changed, which shows that others' accusations are getting somewhere.
    pub fn renew_patience(&mut self, now: Duration) {
        self.accusations.renew_patience(now);
    }

    /// Whether it is for this node to speak now.
    pub fn take_turn(&mut self, now: Duration, me: MemberId, agreement: &Agreement) -> bool {
        self.accusations.take_turn(now, me, agreement.roster())
    }

    /// What to propose, beside the expulsions that are pending: `ours` and `all`.
    pub fn to_propose(&self, now: Duration, ours: Expulsions, all: Expulsions) -> Vec<Evidence> {
        self.accusations.bundle(now, &ours.members, &all.members)
    }

    /// Passes on the halves of forks whose other halves may be at other nodes.
    pub fn tell(
        &mut self,
        agreement: &mut Agreement,
        (mesh, neighbours, is_current): (&Mesh, &Neighbours, bool),
        rng: &mut ChaCha8Rng,
        post: &mut Post,
    ) {
        let now = post.now.uptime;
        self.last_rounds.take_if(|last_rounds| last_rounds.is_over(now));
        if let Some(last_rounds) = &mut self.last_rounds {
            last_rounds.tell(mesh, rng, post);
        }
        let Agreement { crypto, ledger, checkpoints, .. } = agreement;
        let is_suspect = |id| is_suspect(ledger, self.accusations.accused(), id);
        let mut marked = self.dissents.signers();
        for (member, dissent) in checkpoints.take_dissents() {
            // A first lie may be aggregated with another's tenth.
            let signers = dissent.signers();
            let new = signers.difference(&marked).iter().find(|&id| is_suspect(id));
            marked = marked.union(&signers);
            self.dissents.add(now, new.unwrap_or(member), dissent.into());
        }
        let marked = marked.iter().filter(|&id| is_suspect(id)).collect();
        for (member, assent) in checkpoints.take_assents(crypto, &marked) {
            self.assents.add(now, member, assent.into());
        }
        for rumours in [&mut self.dissents, &mut self.assents] {
            if post.has_room(Class::History)
                && let Some((peers, EvidenceItem::Aggregate(aggregate))) =
                    rumours.next(now, mesh.responsive(), is_suspect, rng)
            {
                post.send_to_all(&peers, Lane::Bulk, &Message::Attestations(aggregate));
            }
        }
        let listeners = || {
            let are_all_light_peers = neighbours.listeners(false).is_empty();
            neighbours.listeners(are_all_light_peers).intersection(mesh.responsive())
        };
        match is_current {
            true => self.crier.tell(listeners, rng, post),
            false => self.crier.doubt(),
        }
    }
}

impl Inquiry<'_> {
    /// An aggregate or a chain must have been checked. Claims are checked here, since that costs
    /// little.
    pub fn accuse(&mut self, evidence: impl Into<Evidence>) {
        let (Agreement { crypto, ledger, .. }, evidence) = (&*self.agreement, evidence.into());
        let members = ledger.convictable(&evidence);
        if !matches!(&evidence, Evidence::Claims(claims) if claims.verify(crypto).is_err()) {
            self.agreement.distrust(&members);
            if let Evidence::Claims(claims) = &evidence
                && claims.first.claim.purpose == Purpose::Proposal
                && !members.is_empty()
            {
                self.pool.shares.forfeit(self.now, claims.member());
            }
            self.witness.accusations.add(self.now, evidence, members, self.rng);
        }
    }

    /// Drops what convicts no longer. A new epoch's view knows of no forkers, so it is told again.
    pub fn review(&mut self) {
        let (accusations, ledger) = (&mut self.witness.accusations, &self.agreement.ledger);
        let before = accusations.accused().clone();
        accusations.review(|evidence| ledger.convictable(evidence));
        let dropped = before.difference(accusations.accused());
        for member in dropped.iter().filter_map(|id| ledger.roster().active(id)) {
            tracing::warn!(member.name, "equivocated under a key that convicts no longer");
        }
        let expelled = dropped.iter().filter(|&id| ledger.roster().active(id).is_none()).collect();
        self.pool.remove_proposals(|it| is_needless(ledger, it) || lapses_with(&expelled, it));
        self.agreement.distrust(accusations.accused());
    }

    /// Whether a proof against it would be news.
    fn is_suspect(&self, member: MemberId) -> bool {
        is_suspect(&self.agreement.ledger, self.witness.accused(), member)
    }
}

fn is_suspect(ledger: &Ledger, accused: &MemberSet, member: MemberId) -> bool {
    !accused.contains(member)
        && ledger.roster().get(member).is_some_and(|it| it.standing != Standing::Expelled)
}
