use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{Crypto, Genesis, Standing, trial};
use tidewatch_ledger::start_under;

use super::*;
use crate::agreement::Agreement;

const ME: MemberId = MemberId(0);

struct Rig {
    proposals: Proposals,
    agreement: Agreement,
    log: Log,
}

impl Rig {
    fn new(genesis: &Genesis) -> Rig {
        Rig {
            proposals: Proposals::new(ME, IncarnationId(7), genesis.founded),
            agreement: Agreement::found(Crypto::new(genesis.fleet()), genesis),
            log: Log::default(),
        }
    }

    fn sign(&mut self, author: MemberId, decision: Decision) -> Arc<Proposal> {
        let (Agreement { crypto, ledger, .. }, made) = (&self.agreement, self.proposals.founded);
        let origin = Origin { author, ..self.proposals.next_origin(made, ledger, true) };
        let key = trial::member_key(author.index());
        Proposal::sign(crypto, &key, origin, made, Request::by("ada", decision)).into()
    }

    /// Whom a flush acknowledges, and how many it lets go.
    fn flush(&mut self, ticket: u64) -> (Vec<Hash>, usize) {
        let mut out = Vec::new();
        let released = self.proposals.flushed(Ticket(ticket), &mut out);
        let saved = |effect| if let Effect::Saved(id) = effect { Some(id) } else { None };
        (out.into_iter().filter_map(saved).collect(), released.len())
    }
}

fn lockout(turbine: &str) -> Decision {
    Decision::Lockout { turbine: turbine.into() }
}

#[test]
fn each_proposal_is_acknowledged_and_let_go_by_its_own_flush_and_only_once() {
    let mut rig = Rig::new(&trial::genesis(&[1; 4]));
    let [first, second] = ["T1", "T2"].map(|turbine| {
        let proposal = rig.sign(ME, lockout(turbine));
        rig.proposals.save(proposal.clone(), None, &mut rig.log, &mut Vec::new());
        proposal.id()
    });
    assert_eq!(rig.proposals.saved().count(), 0);
    assert_eq!(
        [1, 2, 2].map(|it| rig.flush(it)),
        [(vec![first], 1), (vec![second], 1), (vec![], 0)]
    );
}

#[test]
fn a_further_key_for_a_saved_proposal_is_not_acknowledged_until_that_key_is_saved() {
    let mut rig = Rig::new(&trial::genesis(&[1; 4]));
    let (proposal, out) = (rig.sign(ME, lockout("T1")), &mut Vec::new());
    rig.proposals.restore(proposal.clone());
    let id = rig.proposals.answer_with(proposal, Some("again".into()), &mut rig.log, out);
    assert!(!out.contains(&Effect::Saved(id)));
    assert_eq!(rig.flush(1), (vec![id], 0));
}

#[test]
fn what_is_signed_before_the_node_has_been_live_is_remembered_for_good() {
    let Rig { mut proposals, agreement, .. } = Rig::new(&trial::genesis(&[1; 4]));
    let mut memory = |has_been_live| {
        Memory::of(proposals.next_origin(proposals.founded, &agreement.ledger, has_been_live).start)
    };
    assert_eq!([memory(false), memory(true)], [Memory::Lasting, Memory::Passing]);
}

/// The ledger would forget a start with a true date before those.
#[test]
fn a_start_after_many_that_were_dated_ahead_is_remembered_for_good() {
    let Rig { agreement: Agreement { crypto, mut ledger, .. }, .. } =
        Rig::new(&trial::genesis(&[1; 4]));
    let (time, key) = (ledger.agreed_time(), trial::member_key(0));
    for life in 0..17 {
        let mut proposals =
            Proposals::new(ME, start_under(IncarnationId(life << 32), key.public()), time);
        let made = time.after(Duration::from_secs(if life < 16 { 86_400 } else { 1 }));
        let origin = proposals.next_origin(made, &ledger, true);
        let needed = if life < 16 { Memory::Passing } else { Memory::Lasting };
        assert_eq!(Memory::of(origin.start), needed, "in life {life}");
        let request = Request::by("ada", lockout(&format!("T{life}")));
        ledger.apply(&crypto, time, [&Proposal::sign(&crypto, &key, origin, made, request)]);
    }
}

#[test]
fn a_former_members_lockout_is_forwarded_in_turn_and_its_release_only_after_its_authors_turn() {
    let (mut genesis, author) = (trial::genesis(&[1, 1, 1, 0]), MemberId(3));
    genesis.members[3].standing = Standing::Removed;
    let mut rig = Rig::new(&genesis);
    let (mut pool, rng) = (Pool::default(), &mut ChaCha8Rng::seed_from_u64(0));
    let held =
        [lockout("T1"), Decision::Release { lockout: Hash::ZERO }].map(|it| rig.sign(author, it));
    held.iter().for_each(|it| pool.insert_backlog(Duration::ZERO, it.clone()));
    rig.proposals.forwarding.strand(Duration::ZERO, (&rig.agreement, &mut pool), rng, |_| true);
    let mut forwarded = |seconds| {
        let now = Duration::from_secs(seconds);
        let due = rig.proposals.forwards_due(now, &rig.agreement.ledger, &pool, &rig.log);
        let id = |it| if let Decision::Forward(it) = it { it.proposal.id() } else { None };
        Vec::from_iter(due.into_iter().filter_map(id))
    };
    assert_eq!(
        [0, 5, 100, 125].map(&mut forwarded),
        [vec![], vec![held[0].id()], vec![], vec![held[1].id()]]
    );
}
