//! A liar's proposals, judged as a head's payload is, and as a returning node judges fetched entries.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use tidewatch_fleet::{Crypto, Genesis, Hash, IncarnationId, MemberId, Timestamp, codec};
use tidewatch_ledger::trial::{self, Phone};
use tidewatch_ledger::{
    Aboard, Approved, Consent, Decision, Enclosed, Ledger, Origin, Override, Proposal, Register,
    Request, Retracted, Vouch, canonical,
};

use crate::files::motions;
use crate::rehearsal::{LIAR, REHEARSAL, liars_fork, liars_proposal};
use crate::{join, split};

/// Each frame is an agreed time and a proposal. The liar can lock out and dispatch, but never twice
/// over, and can change no member but itself.
pub fn run(input: &[u8]) {
    [&REHEARSAL.genesis, &*WITH_REGISTER].into_iter().for_each(|genesis| judge(genesis, input));
}

/// The same members. Signatures are still made for the rehearsal's fleet.
static WITH_REGISTER: LazyLock<Genesis> = LazyLock::new(|| {
    let genesis = REHEARSAL.genesis.clone();
    let register = Register::default().amended(&trial::register(4, 2, 4), &genesis.roster());
    Genesis { inheritance: Some(Ledger::endow(register.expect("it is sound"))), ..genesis }
});

fn judge(genesis: &Genesis, input: &[u8]) {
    let (mut ledger, crypto) = (Ledger::found(genesis), Crypto::new(REHEARSAL.genesis.fleet()));
    for (time, proposal) in split(input).flat_map(codec::decode::<(Timestamp, Proposal)>) {
        let _ = ledger.screen(LIAR, proposal.request(), time, [&proposal].into_iter());
        for entry in ledger.apply(&crypto, time, [&proposal]) {
            assert_eq!(entry.proposal.author(), LIAR);
            assert_eq!(ledger.apply(&crypto, time, [&proposal]), []);
        }
    }
    let (mut turbines, mut crews) = (BTreeSet::new(), BTreeSet::new());
    for lockout in ledger.lockouts() {
        assert!(turbines.insert(canonical(&lockout.turbine)));
        assert!(lockout.dispatch.iter().all(|it| crews.insert(canonical(&it.crew))));
    }
    assert_eq!(ledger.roster().members[..LIAR.index()], genesis.members[..LIAR.index()]);
    assert_eq!(codec::decode(&codec::encode(&ledger)), Ok(ledger));
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (time, mut sequences) = (Timestamp(1), 0..);
    let mut propose = |decision| {
        let sequence = sequences.next().expect("they never end");
        liars_proposal(
            Origin { author: LIAR, start: IncarnationId(1), sequence },
            time,
            &Request::by("crew", decision),
        )
    };
    let [first, second] = ["T1", "T2"].map(|it| propose(Decision::Lockout { turbine: it.into() }));
    let [aboard, busy] = [&first, &second]
        .map(|lockout| propose(Decision::Dispatch { lockout: lockout.id(), crew: "C1".into() }));
    let clear = propose(Decision::Clear { dispatch: aboard.id() });
    let release = propose(Decision::Release { lockout: first.id() });
    let vouch = Vouch { member: MemberId(0), retired_keys: 1, snapshots: vec![Hash::ZERO] };
    let unapproved =
        |motion| Decision::Motion(Box::new(Approved { motion, approvals: Vec::new() }));
    let stories = [
        vec![first.clone(), second.clone(), aboard.clone(), busy, release.clone()],
        vec![first, aboard, clear, release],
        vec![
            propose(Decision::Vouch(vouch)),
            propose(Decision::Expel(vec![liars_fork().into()])),
            second,
        ],
        motions().into_iter().map(unapproved).map(propose).collect(),
        working_day(),
    ];
    let frames = |story: Vec<Proposal>| story.iter().map(|it| codec::encode(&(time, it))).collect();
    stories.map(frames).map(|frames: Vec<_>| join(&frames)).into()
}

/// Every kind of decision that people sign, all through the liar's node.
fn working_day() -> Vec<Proposal> {
    let (mut day, name) = (Vec::new(), trial::person);
    let mut ask = |people: &[usize], decision: Decision| {
        let (sequence, at) = (day.len() as u64, Timestamp(day.len() as u64));
        let is_on_turbine =
            decision.cites().is_some() || matches!(decision, Decision::Lockout { .. });
        let crew = matches!(decision, Decision::Relieve { .. }).then(|| "C0".into());
        let turbine = is_on_turbine.then(|| "T1".into());
        let unsigned = Consent { at, turbine, crew, after: vec![], signatures: vec![] };
        let mut request = Request { reason: Some("why".into()), ..Request::by("crew", decision) };
        request.consent = Some(unsigned.clone().into());
        let challenge = request.challenge(REHEARSAL.genesis.fleet(), LIAR);
        let sign =
            |&person: &usize| (name(person), Phone::of(&name(person)).sign(&request, challenge));
        request.consent =
            Some(Consent { signatures: people.iter().map(sign).collect(), ..unsigned }.into());
        day.push(liars_proposal(
            Origin { author: LIAR, start: IncarnationId(2), sequence },
            at,
            &request,
        ));
        day[day.len() - 1].clone()
    };
    let lockout = ask(&[2], Decision::Lockout { turbine: "T1".into() }).id();
    let dispatch = ask(&[2], Decision::Dispatch { lockout, crew: "C0".into() }).id();
    ask(&[], Decision::Isolation { lockout, after: None, source: None });
    ask(&[], Decision::Retraction(Retracted::Turbine("T1".into())));
    let lock = ask(&[3], Decision::LockOn { lockout, person: name(3) }).id();
    ask(&[2], Decision::Relieve { dispatch, crew: "C1".into() });
    ask(&[2, 3], Decision::Handover { grant: lockout, to: name(3) });
    let off = ask(&[3], Decision::LockOff { lock });
    ask(&[3], Decision::Withdraw(Enclosed::of(&off)));
    let seen = Aboard { crew: Some("C1".into()), people: vec![name(3)], digest: Hash::ZERO };
    let order =
        Override { lockout, seen, remove: vec![name(3)], to: Some(name(2)), release: false };
    ask(&[0, 1], Decision::Override(order.into()));
    let key = Phone::of("new").key();
    ask(&[0], Decision::Revoke { person: name(3) });
    ask(&[], Decision::OfferKey { person: name(3), key: key.clone() });
    ask(&[0, 1], Decision::Enrol { person: name(3), key });
    ask(&[0, 1], Decision::Register(trial::register(1, 1, 1).into()));
    day
}
