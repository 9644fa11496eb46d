//! Drawn refoundings, against a plain list of who is where.
//!
//! A fleet does drawn work, and its survivors have each seen a drawn part of it. Some extend the
//! draft. The rest are dark, and bring what they have in any order, amid drawn work of the new fleet.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::{
    Crypto, Genesis, Hash, Height, IncarnationId, MemberId, Now, RULES_NEWEST, SecretKey,
    Timestamp, codec, trial,
};
use tidewatch_ledger::{
    Amendment, Certificate, Crew, Decision, Doubt, Entry, Forward, Held, Hold, Ledger, Lockout,
    Origin, Owner, Person, PersonalKey, PersonalSignature, Proposal, Refounding, Refusal, Register,
    Request, Retracted, Role, Turbine, part_id,
};
use tidewatch_node::archive::Archive;
use tidewatch_node::{Config, Node, Record, Recovered, first_record};

const SEEDS: u64 = 300;
/// In each, a doubt of a key comes after the new fleet has enrolled it again. Draws follow the ids of
/// grants, so a change to what is hashed moves that to other seeds.
const LATE_DOUBTS: [u64; 3] = [1402, 3960, 6219];
const MEMBERS: u16 = 7;
const SURVIVORS: u16 = 4;
/// The last is not in the register until someone adds it.
const TURBINES: [&str; 4] = ["T1", "T2", "T3", "T4"];
const CREWS: [&str; 3] = ["C1", "C2", "C3"];
const SUPERVISORS: [&str; 3] = ["sam", "sue", "sid"];
const CONTROLLERS: [&str; 2] = ["cat", "cy"];

/// A turbine, what is on it, and whose that is.
type Place = (String, String, String);
/// By the id of its grant.
type Model = BTreeMap<Hash, Place>;

fn place(turbine: &str, Hold { of, owner, .. }: &Hold) -> Place {
    let what = match of {
        Held::Lockout => "lockout",
        Held::Crew(crew) => crew,
        Held::Lock => "lock",
    };
    (turbine.into(), what.into(), owner.person().cloned().unwrap_or_default())
}

fn shown(ledger: &Ledger) -> Model {
    let all = ledger.lockouts().flat_map(|it| it.as_holds().map(|hold| (&it.turbine, hold)));
    all.map(|(turbine, hold)| (hold.id, place(turbine, &hold))).collect()
}

fn key(person: &str, number: u8) -> SecretKey {
    SecretKey::from_seed(Hash::of("person", &(person, number)).0)
}

fn public(person: &str, number: u8) -> PersonalKey {
    PersonalKey::File(key(person, number).public())
}

fn keys(ledger: &Ledger) -> Vec<PersonalKey> {
    ledger.register().unwrap().people().filter_map(|it| it.key.clone()).collect()
}

fn turbine(name: &str) -> Turbine {
    Turbine {
        name: name.into(),
        position: (0, 0),
        platform: None,
        needs_isolation: false,
        groups: Vec::new(),
    }
}

fn founded() -> Genesis {
    let person = |name: &str, role| {
        let (key, full_name) = (Some(public(name, 0)), name.into());
        Person { name: name.into(), full_name, role, crew: None, key }
    };
    let supervisors = SUPERVISORS.iter().map(|it| person(it, Role::Supervisor));
    let rows = Amendment {
        turbines: TURBINES[..3].iter().map(|it| turbine(it)).collect(),
        crews: CREWS.map(|name| Crew { name: name.into(), vessel: None }).into(),
        people: supervisors.chain(CONTROLLERS.map(|it| person(it, Role::Controller))).collect(),
        ..Amendment::default()
    };
    let genesis = trial::genesis(&[1; MEMBERS as usize]);
    let register = Register::default().amended(&rows, &genesis.roster()).unwrap();
    Genesis { inheritance: Some(Ledger::endow(register)), ..genesis }
}

struct Fleet {
    rng: ChaCha8Rng,
    genesis: Genesis,
    ledger: Ledger,
    time: Timestamp,
    entries: Vec<Entry>,
    model: Model,
    /// What a person has ended, or handed over.
    ended: BTreeSet<Place>,
    signed: u64,
}

impl Fleet {
    fn found(genesis: Genesis, rng: ChaCha8Rng) -> Fleet {
        let (ledger, time) = (Ledger::found(&genesis), genesis.founded);
        let (entries, model, ended) = Default::default();
        Fleet { rng, genesis, ledger, time, entries, model, ended, signed: 0 }
    }

    fn order(&mut self, proposal: &Proposal) -> bool {
        let entries = self.ledger.apply(&Crypto::new(self.genesis.fleet()), self.time, [proposal]);
        let is_granted = entries.first().is_some_and(|it| it.refusal.is_none());
        self.entries.extend(entries);
        is_granted
    }

    fn propose(&mut self, author: MemberId, request: Request) -> Option<Hash> {
        let start = IncarnationId(self.ledger.former_fleets().len() as u64);
        let origin = Origin { author, start, sequence: self.signed };
        let (crypto, key) = (Crypto::new(self.genesis.fleet()), trial::member_key(author.index()));
        let proposal = Proposal::sign(&crypto, &key, origin, self.time, request);
        self.signed += 1;
        self.order(&proposal).then(|| proposal.id())
    }

    /// Orders what a survivor's first log in this fleet holds.
    fn bring(&mut self, member: u16, record: Record) {
        match record {
            // A node signs its own again for the fleet that it starts in.
            Record::Proposed { proposal, .. } => {
                let (crypto, key) =
                    (Crypto::new(self.genesis.fleet()), trial::member_key(member.into()));
                self.order(&Proposal::clone(&proposal).signed_with(&crypto, &key));
            }
            Record::Held(it) => {
                let key = trial::member_key(it.author().index()).public();
                let forward = Decision::Forward(Forward::of(&it, key).unwrap().into());
                self.propose(MemberId(member), Request::by("tidewatch", forward));
            }
            _ => {}
        }
    }

    /// Each signs with the key that the register has for them, or with the one that is being enrolled.
    fn ask(&mut self, signers: &[&str], decision: Decision) -> Option<Hash> {
        let members = self.ledger.roster().all_active().count() as u16;
        let via = MemberId(self.rng.random_range(0..members));
        let after = self.ledger.receipt(via, &decision);
        let reason = Some(format!("request {}", self.signed));
        let mut request = Request { after, reason, ..Request::by("desk", decision) };
        request.consent = Some(self.ledger.consent(&request, self.time).into());
        let first = self.ledger.first_fleet();
        let challenge = request.challenge(first, via);
        for &name in signers {
            let enrolled = match &request.decision {
                Decision::Enrol { person, key } if person == name => Some(key.clone()),
                _ => self.ledger.register()?.person(name).ok()?.key.clone(),
            };
            let number = (0..4).find(|&it| Some(public(name, it)) == enrolled)?;
            let signature =
                PersonalSignature::sign(&Crypto::new(first), &key(name, number), challenge);
            request.consent.as_mut()?.signatures.push((name.into(), signature));
        }
        self.propose(via, request)
    }

    /// It is refused if the node that is drawn for it is the one that took the offer.
    fn enrol(&mut self, who: &str, key: PersonalKey) -> Option<Hash> {
        let offer = Decision::OfferKey { person: who.into(), key: key.clone() };
        self.propose(MemberId(0), Request::by("desk", offer));
        self.ask(&[who, "cat", "cy"], Decision::Enrol { person: who.into(), key })
    }

    /// Every grant with that place counts as ended, since the model can't tell a hold from its twin.
    fn end(&mut self, place: &Place) {
        self.model.retain(|_, it| it != place);
        self.ended.insert(place.clone());
    }

    fn ending(&self, id: Hash, (_, what, _): &Place) -> Decision {
        if let Some(hold) = self.ledger.lockouts().flat_map(|it| &it.holds).find(|it| it.id == id) {
            return Decision::EndHold { hold: hold.clone().into(), overrides: false };
        }
        match &what[..] {
            "lockout" => Decision::Release { lockout: id },
            "lock" => Decision::LockOff { lock: id },
            _ => Decision::Clear { dispatch: id },
        }
    }

    /// One request, which may well be refused.
    fn work(&mut self) -> Option<()> {
        self.time = self.time.after(Duration::from_secs(self.rng.random_range(0..2)));
        let pick = |rng: &mut ChaCha8Rng, names: &[&'static str]| *names.choose(rng).unwrap();
        let (who, crew) = (pick(&mut self.rng, &SUPERVISORS), pick(&mut self.rng, &CREWS));
        let grants = Vec::from_iter(shown(&self.ledger));
        let (id, place) = match (self.rng.random_range(0..20), grants.choose(&mut self.rng)) {
            (0, _) => {
                let key = public(who, self.rng.random_range(1..4));
                return self.enrol(who, key).map(drop);
            }
            (1, _) if self.rng.random_bool(0.3) => {
                return self.ask(&["cat"], Decision::Revoke { person: who.into() }).map(drop);
            }
            (1, _) => {
                let rows = Amendment { turbines: vec![turbine("T4")], ..Amendment::default() };
                return self.ask(&CONTROLLERS, Decision::Register(rows.into())).map(drop);
            }
            (2..6, _) | (_, None) => {
                let turbine = pick(&mut self.rng, &TURBINES).to_string();
                let id = self.ask(&[who], Decision::Lockout { turbine: turbine.clone() })?;
                (id, (turbine, "lockout".into(), who.into()))
            }
            (6..13, Some((id, place))) => {
                self.ask(&[&place.2], self.ending(*id, place))?;
                self.end(place);
                return Some(());
            }
            (13, Some((id, place @ (turbine, what, owner)))) => {
                self.ask(&[owner, who], Decision::Handover { grant: *id, to: who.into() })?;
                self.end(place);
                (*id, (turbine.clone(), what.clone(), who.into()))
            }
            (14..16, Some((lockout, (turbine, ..)))) => {
                let id =
                    self.ask(&[who], Decision::LockOn { lockout: *lockout, person: who.into() })?;
                (id, (turbine.clone(), "lock".into(), who.into()))
            }
            (_, Some((lockout, (turbine, what, _)))) if what == "lockout" => {
                let id =
                    self.ask(&[who], Decision::Dispatch { lockout: *lockout, crew: crew.into() })?;
                (id, (turbine.clone(), crew.into(), who.into()))
            }
            (_, Some((dispatch, place @ (turbine, _, owner)))) => {
                let relief = Decision::Relieve { dispatch: *dispatch, crew: crew.into() };
                let id = self.ask(&[owner], relief)?;
                self.end(place);
                (id, (turbine.clone(), crew.into(), owner.clone()))
            }
        };
        self.model.insert(id, place);
        Some(())
    }

    fn check(&self) {
        let shown: BTreeSet<_> = shown(&self.ledger).into_values().collect();
        for place in self.model.values() {
            assert!(shown.contains(place), "{place:?} is not among {shown:?}");
        }
        let mut crews = BTreeSet::new();
        for lockout in self.ledger.lockouts() {
            let crew = lockout.dispatch.as_ref().map(|it| &it.crew);
            assert!(crew.is_none_or(|it| crews.insert(it)), "{crew:?} has two places");
            let is_another = |(turbine, what, _): &&Place| {
                *turbine == lockout.turbine && CREWS.contains(&&what[..]) && Some(what) != crew
            };
            let another = self.model.values().find(is_another);
            assert!(
                another.is_none() || lockout.boarding(lockout.since).is_none(),
                "safe beside {another:?}"
            );
        }
    }
}

/// A stopped node, which has a certificate of one ledger and has seen the order go further.
fn survivor(old: &Fleet, member: u16, certified: &Ledger, held: &[Entry]) -> (Node, Archive) {
    let (genesis, key) = (old.genesis.clone(), trial::member_key(member.into()));
    let crypto = Crypto::new(genesis.fleet());
    let checkpoint =
        certified.checkpoint(Height { epoch: 0, round: 12 * (certified.position() + 1) });
    let attesters = (0..3).map(|id| (MemberId(id), trial::member_key(id.into())));
    let base = Record::Base(
        Certificate::by(&crypto, checkpoint, attesters).into(),
        certified.clone().into(),
    );
    let records = vec![first_record(&genesis, &key.public()), codec::encode(&base)];
    let (successions, tuning) = Default::default();
    let config = Config {
        genesis,
        successions,
        key,
        crypto,
        rules: RULES_NEWEST,
        tuning,
        seed: [member as u8; 32],
    };
    let (disk, store) = (Recovered { records, ..Recovered::default() }, Box::new(BTreeMap::new()));
    let (node, mut archive) = Node::start(config, disk, store, Now::default()).unwrap();
    let mut order = Ledger::found(&old.genesis).order().clone();
    let before = &old.entries[..held.first().map_or(0, |it| it.position as usize - 1)];
    before.iter().for_each(|it| drop(order.push(it.hash())));
    if !held.is_empty() {
        archive.anchor(&order);
    }
    held.iter().for_each(|entry| archive.append(entry));
    (node, archive)
}

/// Gives how many holds it led to.
fn play(seed: u64) -> usize {
    let mut old = Fleet::found(founded(), ChaCha8Rng::seed_from_u64(seed));
    let mut history = Vec::new();
    for _ in 0..70 {
        old.work();
        assert_eq!(shown(&old.ledger), old.model);
        history.push((old.ledger.clone(), old.model.clone()));
    }
    let mut rng = old.rng.clone();
    let mut survivors = Vec::from_iter((0..SURVIVORS).map(|member| {
        let seen = rng.random_range(10..history.len());
        let certified = &history[rng.random_range(0..=seen)].0;
        // One that has jumped to its checkpoint lacks the entries before that.
        let first = if rng.random_bool(0.2) { certified.position() } else { 0 };
        let held = &old.entries[first as usize..history[seen].0.position() as usize];
        (survivor(&old, member, certified, held), seen)
    }));

    let lost = old.genesis.members[SURVIVORS.into()..].iter().map(|it| it.name.clone()).collect();
    let mut draft = Refounding { lost, ..survivors[0].0.0.draft_refounding().unwrap().unwrap() };
    let in_reach = *[1, 1, 1, 2, 4].choose(&mut rng).unwrap();
    for ((node, archive), _) in &survivors[..in_reach] {
        draft = node.extend_refounding(archive, &draft).unwrap().unwrap_or(draft);
    }
    let (kept, model) = &history[survivors[..in_reach].iter().map(|it| it.1).max().unwrap()];
    let mut new = Fleet::found(draft.draft(&old.genesis).unwrap(), rng.clone());
    assert_eq!((new.ledger.order(), &shown(&new.ledger)), (kept.order(), model));
    assert_eq!(new.ledger.register(), kept.register());
    new.model = model.clone();
    new.time = old.time.after(Duration::from_secs(*[1, 100_000].choose(&mut rng).unwrap()));

    let (mut brought, mut owed) = (Vec::new(), BTreeMap::new());
    let (mut void, mut doubted) = (Vec::new(), Vec::new());
    for (member, ((node, archive), seen)) in (0..).zip(&mut survivors) {
        node.check_refounding(archive, &draft, &new.genesis).unwrap();
        let log = node.migrate(archive, &draft, &new.genesis, Box::new(BTreeMap::new()));
        let is_late = history[*seen].0.position() > kept.position();
        let mut records = Vec::from_iter(log[1..].iter().map(|it| codec::decode(it).unwrap()));
        records.retain(|it| {
            !matches!(it, Record::Coverages(_) | Record::Provenance(_) | Record::Opening { .. })
        });
        assert!(is_late || records.is_empty(), "one that knows no more brings something");
        brought.extend(records.into_iter().map(|it| (member, it)));
        let later_keys = keys(&history[*seen].0);
        let ended = keys(kept).into_iter().filter(|it| is_late && !later_keys.contains(it));
        let (ended, told) = (Vec::from_iter(ended), node.left_out(archive, kept));
        assert_eq!(told.unkeyed.len(), ended.len());
        // What lies in a gap has no proof.
        doubted.extend(ended.iter().cloned());
        void.extend(ended.into_iter().filter(|_| told.gaps.is_empty()));
        let later = history[*seen].1.iter().filter(|(id, it)| is_late && model.get(id) != Some(it));
        owed.insert(member, Vec::from_iter(later.map(|(_, place)| place.clone())));
    }
    // They are taken from the end.
    if rng.random() {
        brought.shuffle(&mut rng)
    } else {
        brought.reverse()
    }

    let mut holds = BTreeSet::new();
    while !owed.is_empty() {
        match brought.pop_if(|_| rng.random()) {
            Some((member, record)) => new.bring(member, record),
            None => _ = new.work(),
        }
        let has_brought_all = |member: &u16, _: &mut _| brought.iter().all(|it| it.0 != *member);
        for place in owed.extract_if(.., has_brought_all).flat_map(|(_, places)| places) {
            if !new.ended.contains(&place) {
                new.model.insert(Hash::of("owed", &place), place);
            }
        }
        new.check();
        holds.extend(new.ledger.lockouts().flat_map(|it| &it.holds).map(|it| it.id));
    }

    // The new fleet may have enrolled one again.
    let is_enrolled = |key: &PersonalKey| {
        let mut granted = new.entries.iter().filter(|it| it.refusal.is_none());
        granted.any(
            |it| matches!(it.proposal.decision(), Decision::Enrol { key: it, .. } if it == key),
        )
    };
    let signs = keys(&new.ledger);
    assert!(void.iter().all(|it| !signs.contains(it) || is_enrolled(it)), "a void key signs");

    let (crypto, mut replayed) = (Crypto::new(new.genesis.fleet()), Ledger::found(&new.genesis));
    for head in new.entries.chunks(1) {
        replayed.replay(&crypto, head[0].agreed_time, head);
    }
    assert_eq!(replayed.order(), new.ledger.order());
    assert!(replayed.lockouts().eq(new.ledger.lockouts()));

    // An enrolment answers no later doubt, unless a void had told its signers as much.
    let is_answered = |key: &PersonalKey| {
        let mut granted = new.entries.iter().rev().filter(|it| it.refusal.is_none());
        let last = granted.find_map(|it| match it.proposal.decision() {
            Decision::Enrol { key: it, .. } if it == key => Some(true),
            Decision::Doubt(it) if matches!(&**it, Doubt::Key { key: it, .. } if it == key) => {
                Some(false)
            }
            _ => None,
        });
        let was_void = new
            .entries
            .iter()
            .filter(|it| it.refusal.is_none())
            .any(|it| matches!(it.proposal.decision(), Decision::Void(it) if it.key == *key));
        last == Some(true) || was_void && is_enrolled(key)
    };
    let is_ended = |key: &PersonalKey| doubted.contains(key) && !is_answered(key);
    let people = new.ledger.register().unwrap().people();
    let ended = people.filter(|it| it.key.as_ref().is_some_and(is_ended));
    let ended = Vec::from_iter(ended.map(|it| it.name.clone()));
    for (id, place) in shown(&new.ledger).iter().filter(|(_, it)| ended.contains(&it.2)) {
        assert_eq!(new.ask(&[&place.2], new.ending(*id, place)), None, "an ended key frees");
    }

    // No hold is for ever, if its owner still has a key that was not ended.
    for lockout in Vec::from_iter(new.ledger.lockouts().cloned()) {
        for hold @ Hold { id, owner, .. } in &lockout.holds {
            let Owner::Person(name) = owner else { panic!("{owner:?}") };
            let has_key = new.ledger.register().unwrap().person(name).unwrap().key.is_some();
            let ending = new.ending(*id, &place(&lockout.turbine, hold));
            let may_end = has_key && !ended.contains(name);
            assert_eq!(new.ask(&[name], ending).is_some(), may_end, "{hold:?}");
        }
    }

    // Nor is it if the key was ended, once that is enrolled again.
    for name in &ended {
        let key = new.ledger.register().unwrap().person(name).unwrap().key.clone().unwrap();
        assert!((0..20).any(|_| new.enrol(name, key.clone()).is_some()), "{name} can't enrol");
        for lockout in Vec::from_iter(new.ledger.lockouts().cloned()) {
            for hold in lockout.holds.iter().filter(|it| it.owner.person() == Some(name)) {
                let ending = new.ending(hold.id, &place(&lockout.turbine, hold));
                assert!(new.ask(&[name], ending).is_some(), "{hold:?}");
            }
        }
    }
    holds.len()
}

#[test]
fn whoever_was_on_a_turbine_at_any_survivor_is_protected_whoever_comes_first() {
    let told =
        |seed| std::panic::catch_unwind(|| play(seed)).unwrap_or_else(|_| panic!("seed {seed}"));
    let holds: usize = (0..SEEDS).map(told).sum();
    LATE_DOUBTS.into_iter().for_each(|seed| _ = told(seed));
    assert!(holds as u64 > SEEDS / 2, "only {holds} holds were drawn");
}

#[test]
fn a_dark_survivor_brings_a_stop_that_stands_and_a_groups_ties_to_the_new_fleet() {
    let mut old = Fleet::found(founded(), ChaCha8Rng::seed_from_u64(0));
    let turbines = ["T1", "T2"].map(|it| Turbine { groups: vec!["S1".into()], ..turbine(it) });
    let rows = Amendment { turbines: turbines.into(), ..Amendment::default() };
    old.ask(&CONTROLLERS, Decision::Register(rows.into())).unwrap();
    let kept = old.ledger.clone();
    let group =
        old.ask(&["sam"], kept.register().unwrap().lockout_of_group("S1").unwrap()).unwrap();
    old.ask(&["sue"], Decision::LockOn { lockout: part_id(group, 1), person: "sue".into() })
        .unwrap();
    let [lifted, standing] =
        [(); 2].map(|()| old.ask(&["sid"], Decision::StopWork { group: None }).unwrap());
    old.ask(&["cat"], Decision::Resume { stop: lifted, group: None }).unwrap();

    let lost = old.genesis.members[SURVIVORS.into()..].iter().map(|it| it.name.clone()).collect();
    let drafter = survivor(&old, 0, &kept, &old.entries[..1]).0;
    let draft = Refounding { lost, ..drafter.draft_refounding().unwrap().unwrap() };
    let mut new = Fleet::found(draft.draft(&old.genesis).unwrap(), old.rng.clone());
    let (node, mut archive) = survivor(&old, 1, &kept, &old.entries);
    assert!(node.left_out(&archive, &kept).stops.iter().map(|it| it.id).eq([standing]));
    for record in &node.migrate(&mut archive, &draft, &new.genesis, Box::new(BTreeMap::new()))[1..]
    {
        new.bring(1, codec::decode(record).unwrap());
    }
    assert!(new.ledger.stops().map(|it| it.id).eq([standing]));
    assert_eq!(shown(&new.ledger), shown(&old.ledger));
    assert!(new.ledger.groups().eq(old.ledger.groups()));
    assert_eq!(new.ask(&["sam"], Decision::Release { lockout: group }), None);
}

/// The groups that turbines join and leave.
const STRINGS: [&str; 2] = ["S1", "S2"];

impl Fleet {
    /// As `work`, with strings, stops and plants too.
    fn work_on_strings(&mut self) -> Option<Hash> {
        let (name, group) =
            (*TURBINES[..3].choose(&mut self.rng)?, *STRINGS.choose(&mut self.rng)?);
        let decision = match self.rng.random_range(0..12) {
            0 | 1 => {
                let groups = Vec::from_iter(self.rng.random_bool(0.8).then(|| group.into()));
                let rows = Amendment {
                    turbines: vec![Turbine { groups, ..turbine(name) }],
                    ..Amendment::default()
                };
                let rows = self.ledger.naming_what_it_leaves(rows);
                return self.ask(&CONTROLLERS, Decision::Register(rows.into()));
            }
            2 | 3 => self.ledger.register()?.lockout_of_group(group).ok()?,
            4 if self.rng.random() => {
                Decision::StopWork { group: self.rng.random_bool(0.8).then(|| group.into()) }
            }
            4 | 5 => {
                let stop = self.ledger.stops().next()?;
                Decision::Resume { stop: stop.id, group: stop.group.clone() }
            }
            6 if self.rng.random_bool(0.2) => {
                let plants = Decision::Retraction(Retracted::Turbine(name.into()));
                return self.propose(MemberId(0), Request::by("bridge", plants));
            }
            _ => return self.work().map(|()| Hash::ZERO),
        };
        self.ask(&["cat"], decision)
    }

    /// Whether the rules would let a request's signers have it, whoever those are.
    fn would_grant(&self, decision: Decision) -> Result<(), Refusal> {
        let request = Request::by("desk", decision);
        self.ledger.screen_newcomer(MemberId(0), &request, self.time).map(drop)
    }
}

/// Gives how many protections the draft lacked.
fn play_on_strings(seed: u64) -> usize {
    let mut old = Fleet::found(founded(), ChaCha8Rng::seed_from_u64(seed));
    let mut history = Vec::new();
    for _ in 0..60 {
        old.work_on_strings();
        history.push(old.ledger.clone());
    }
    let (kept, last) = (history.choose(&mut old.rng).unwrap(), old.ledger.clone());
    let lost = old.genesis.members[SURVIVORS.into()..].iter().map(|it| it.name.clone()).collect();
    let drafter = survivor(&old, 0, kept, &old.entries[..kept.position() as usize]).0;
    let draft = Refounding { lost, ..drafter.draft_refounding().unwrap().unwrap() };
    let mut new = Fleet::found(draft.draft(&old.genesis).unwrap(), old.rng.clone());
    new.time = old.time;
    // The new fleet may have locked part of a string out before the dark survivor comes.
    if new.rng.random() {
        let turbine = TURBINES.choose(&mut new.rng).unwrap().to_string();
        new.ask(&["cat"], Decision::Lockout { turbine });
    }
    let (node, mut archive) = match new.rng.random() {
        true => survivor(&old, 1, kept, &old.entries),
        false => survivor(&old, 1, &last, &[]),
    };
    for record in &node.migrate(&mut archive, &draft, &new.genesis, Box::new(BTreeMap::new()))[1..]
    {
        new.bring(1, codec::decode(record).unwrap());
    }

    let mut lacked = 0;
    for name in &TURBINES[..3] {
        let safeguards =
            |it: &Ledger| [it.stop_on(name).is_some(), it.has_a_plant(name) == Some(true)];
        for ((was, kept), is) in
            safeguards(&last).into_iter().zip(safeguards(kept)).zip(safeguards(&new.ledger))
        {
            assert!(is || !was, "{name} has lost its stop or its plant");
            lacked += usize::from(was && !kept);
        }
        let is_in_use = |it: &Lockout| last.worksite(it).is_manned();
        if last.lockout_on(name).is_some_and(|it| last.other_parts(it).any(is_in_use)) {
            let live = new.ledger.lockout_on(name).unwrap();
            let is_held_for_people = live.holds.iter().any(|it| it.of != Held::Lockout);
            let release = new.would_grant(Decision::Release { lockout: live.id });
            let is_refused_for_people = !matches!(release, Ok(()) | Err(Refusal::Held { .. }));
            let is_tied =
                new.ledger.other_parts(live).any(|it| new.ledger.worksite(it).is_manned());
            assert!(
                is_held_for_people || is_refused_for_people || is_tied,
                "{name} can be released beside people"
            );
        }
    }
    for group in STRINGS {
        let rows = |it: &Ledger| {
            it.register()
                .unwrap()
                .group(group)
                .map_or(Vec::new(), |it| Vec::from_iter(it.1.iter().map(|it| it.name.clone())))
        };
        let short = rows(&new.ledger);
        for turbine in short.iter().filter(|_| rows(&last).iter().any(|it| !short.contains(it))) {
            new.ask(&["cat"], Decision::Lockout { turbine: turbine.clone() });
            let (lockout, crew) = (new.ledger.lockout_on(turbine).unwrap().id, CREWS[0].into());
            let dispatch = new.would_grant(Decision::Dispatch { lockout, crew });
            assert!(
                matches!(dispatch, Err(Refusal::InDoubt { .. })),
                "{turbine} of half a string: {dispatch:?}"
            );
            lacked += 1;
        }
    }
    lacked
}

#[test]
fn no_stop_plant_or_tie_of_a_string_that_a_dark_survivor_knew_is_lost() {
    let told = |seed| {
        std::panic::catch_unwind(|| play_on_strings(seed)).unwrap_or_else(|_| panic!("seed {seed}"))
    };
    let lacked: usize = (0..SEEDS).map(told).sum();
    assert!(lacked as u64 > SEEDS / 2, "only {lacked} protections were left out");
}
