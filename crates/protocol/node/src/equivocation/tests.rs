use rand::SeedableRng;
use tidewatch_fleet::{
    Aggregate, Claim, Crypto, Hash, Height, IncarnationId, Now, Timestamp, trial,
};
use tidewatch_ledger::{Decision, Request};
use tidewatch_order::Checked;

use super::*;
use crate::Tuning;

const FORKER: MemberId = MemberId(3);

/// Member 0 of four.
struct Rig {
    witness: Witness,
    agreement: Agreement,
    rounds: Rounds,
    pool: Pool,
    rng: ChaCha8Rng,
}

impl Rig {
    fn new() -> Rig {
        let genesis = trial::genesis(&[1; 4]);
        Rig {
            witness: Witness::default(),
            agreement: Agreement::found(Crypto::new(genesis.fleet()), &genesis),
            rounds: Rounds::new(Now::default(), MemberId(0), Tuning::default()),
            pool: Pool::default(),
            rng: ChaCha8Rng::seed_from_u64(0),
        }
    }

    fn inquiry(&mut self) -> Inquiry<'_> {
        let Rig { witness, agreement, rounds, pool, rng } = self;
        Inquiry { now: Duration::ZERO, witness, agreement, rounds, pool, rng }
    }

    fn accused(&self) -> Vec<MemberId> {
        assert_eq!(self.witness.accused(), self.agreement.view.forkers(), "it is still cited");
        self.witness.accused().iter().collect()
    }

    /// In the forker's name, under the key of `signer`.
    fn event(&self, signer: usize, content: u8) -> Aggregate {
        let (key, height) = (trial::member_key(signer), Height { epoch: 0, round: 500 });
        let crypto = &self.agreement.crypto;
        crypto
            .sign_aggregate(&key, FORKER, Purpose::Event, height, Hash([content; 32]))
            .into_inner()
    }

    fn header(&self, signer: usize, (purpose, round): (Purpose, u64), content: u8) -> EvidenceItem {
        let claim =
            Claim { purpose, author: FORKER, place: (0, round), content: Hash([content; 32]) };
        Checked::sign(claim, &self.agreement.crypto, &trial::member_key(signer)).header().into()
    }

    fn proposal(&self, author: MemberId, decision: Decision) -> Proposal {
        let origin = Origin { author, start: IncarnationId(0), sequence: 0 };
        let (key, request) = (trial::member_key(author.index()), Request::by("ada", decision));
        Proposal::sign(&self.agreement.crypto, &key, origin, Timestamp(0), request)
    }

    fn expulsion(&self, signer: usize) -> Proposal {
        let fork = Evidence::Aggregates(vec![self.event(3, 1), self.event(signer, 2)]);
        self.proposal(MemberId(1), Decision::Expel(vec![fork]))
    }

    fn pending(&self, proposals: &[Proposal]) -> Expulsions {
        Expulsions::among(proposals.iter(), &self.agreement.ledger)
    }
}

#[test]
fn two_strays_from_different_neighbours_convict_their_signer_but_a_forged_one_does_not() {
    for (signer, accused) in [(3, vec![FORKER]), (2, vec![])] {
        let mut rig = Rig::new();
        let (one, other) = (rig.event(3, 1), rig.event(signer, 2));
        rig.inquiry().receive_strays(MemberId(1), vec![one.into()]);
        rig.inquiry().receive_strays(MemberId(2), vec![other.into()]);
        rig.inquiry().gather(true, &mut Vec::new());
        assert_eq!(rig.accused(), accused);
        assert_eq!(rig.witness.strays.is_ignored(Duration::ZERO, MemberId(2)), accused.is_empty());
    }
}

#[test]
fn two_stray_headers_convict_only_if_both_hold_and_differ_for_one_place() {
    for (signer, place, content, convicts) in [
        (3, (Purpose::ProposalBlock, 500), 2, true),
        (2, (Purpose::ProposalBlock, 500), 2, false),
        (3, (Purpose::ProposalBlock, 500), 1, false),
        (3, (Purpose::ProposalBlock, 501), 2, false),
        (3, (Purpose::List, 500), 2, false),
        (3, (Purpose::CandidateBlock, 500), 2, false),
    ] {
        let mut rig = Rig::new();
        let (one, other) =
            (rig.header(3, (Purpose::ProposalBlock, 500), 1), rig.header(signer, place, content));
        rig.inquiry().receive_strays(MemberId(1), vec![one]);
        rig.inquiry().receive_strays(MemberId(2), vec![other]);
        rig.inquiry().gather(true, &mut Vec::new());
        assert_eq!(rig.accused(), Vec::from_iter(convicts.then_some(FORKER)));
        assert_eq!(rig.witness.strays.is_ignored(Duration::ZERO, MemberId(2)), signer != 3);
    }
}

#[test]
fn a_second_proposal_under_one_origin_convicts_its_author_and_the_same_one_does_not() {
    let mut rig = Rig::new();
    let [first, second] =
        ["T1", "T2"].map(|it| rig.proposal(FORKER, Decision::Lockout { turbine: it.into() }));
    rig.pool.insert_backlog(Duration::ZERO, first.clone().into());
    rig.inquiry().look_for_rival(&(&first).into());
    assert_eq!(rig.accused(), []);
    rig.inquiry().look_for_rival(&(&second).into());
    assert_eq!(rig.accused(), [FORKER]);
}

#[test]
fn whoever_proposes_false_evidence_is_not_heard_again() {
    let mut rig = Rig::new();
    let (forged, sound, none) = (rig.expulsion(2), rig.expulsion(3), rig.pending(&[]));
    assert!(rig.witness.is_plausible(&rig.agreement.ledger, &sound));
    assert!(!rig.inquiry().weigh(&forged, none));
    assert_eq!(rig.accused(), []);
    assert!(!rig.witness.is_plausible(&rig.agreement.ledger, &sound));
}

#[test]
fn an_expulsion_is_taken_up_unless_three_like_it_are_pending() {
    for (pending, is_kept) in [(2, true), (3, false)] {
        let mut rig = Rig::new();
        let expulsion = rig.expulsion(3);
        let pending = rig.pending(&vec![expulsion.clone(); pending]);
        assert_eq!(rig.inquiry().weigh(&expulsion, pending), is_kept);
        assert_eq!(rig.accused() == [FORKER], is_kept);
    }
}
