//! A node's console can have a passkey sign anything, so what it signs there frees nothing.

use tidewatch_fleet::{Hash, Timestamp, trial};
use tidewatch_ledger::trial::{Phone, SIGNING_ORIGIN};
use tidewatch_ledger::{
    Aboard, Act, Amendment, Consent, Decision, Enclosed, Flaw, Held, Hold, Owner, Person,
    PersonalSignature, Refusal, Register, Replaced, Request, Role, Turbine, words,
};

use crate::fleet::{Fleet, MINUTE, dispatch, lockout, retraction};
use crate::site::{DOMAIN, founding, person, public, turbine};

type Page = fn(&Phone, &Request, Hash) -> PersonalSignature;

const HOST: &str = "sign.example";
const CONSOLE: Page = |phone, _, draft| phone.sign_at_a_console(draft);
const SIGNING_PAGE: Page = Phone::sign;

fn pinning(origin: Option<&str>) -> Amendment {
    Amendment { signing_origin: origin.map(String::from), ..Amendment::default() }
}

fn with_phones(origin: Option<&str>) -> Fleet {
    let mut rows = Amendment { signing_origin: origin.map(String::from), ..founding() };
    rows.people.iter_mut().for_each(|it| it.key = Some(Phone::of(&it.name).key()));
    Fleet::with(&rows)
}

fn touch(fleet: &mut Fleet, page: Page, person: &str, decision: Decision) -> Result<Hash, Refusal> {
    let (mut request, challenge) = fleet.draft(1, decision);
    let signature = page(&Phone::of(person), &request, challenge);
    request.consent.as_mut().unwrap().signatures.push((person.into(), signature));
    fleet.submit(1, request)
}

#[test]
fn a_console_gets_nothing_signed_but_what_protects_and_with_no_page_a_dispatch() {
    for origin in [None, Some(SIGNING_ORIGIN)] {
        let fleet = &mut with_phones(origin);
        let id = touch(fleet, CONSOLE, "cat", lockout("T002")).unwrap();
        let crew = touch(fleet, CONSOLE, "cat", dispatch(id, "C1"));
        assert_eq!(crew.is_ok(), origin.is_none());
        let crew = crew.or_else(|_| touch(fleet, SIGNING_PAGE, "cat", dispatch(id, "C1"))).unwrap();
        let person = || "cat".to_string();
        let lock = touch(fleet, CONSOLE, "cat", Decision::LockOn { lockout: id, person: person() });
        touch(fleet, CONSOLE, "cat", retraction("T002")).unwrap();
        for decision in [
            Decision::LockOff { lock: lock.unwrap() },
            Decision::Clear { dispatch: crew },
            Decision::Release { lockout: id },
            Decision::Relieve { dispatch: crew, crew: "C2".into() },
            Decision::Handover { grant: id, to: "sue".into() },
            Decision::Enrol { person: person(), key: Phone::of("cat").key() },
            Decision::Enrol { person: "bo".into(), key: Phone::of("thief").key() },
            Decision::Register(Box::default()),
            crate::proving_dead::proving(fleet, "cat"),
            fleet.overriding(&["cat"], None, true),
        ] {
            let refusal = Refusal::SigningPageNeeded { origin: origin.map(String::from) };
            assert_eq!(touch(fleet, CONSOLE, "cat", decision), Err(refusal));
        }
        touch(fleet, CONSOLE, "cat", Decision::Revoke { person: "bo".into() }).unwrap();
    }
}

#[test]
fn only_the_origin_that_the_stewards_have_pinned_takes_a_lock_off() {
    let fleet = &mut with_phones(None);
    let lockout = touch(fleet, CONSOLE, "sam", lockout("T002")).unwrap();
    let lock = touch(fleet, CONSOLE, "ada", Decision::LockOn { lockout, person: "ada".into() });
    let off = Decision::LockOff { lock: lock.unwrap() };
    let forged = Err(Refusal::BadSignature { person: "ada".into() });
    assert_eq!(touch(fleet, SIGNING_PAGE, "ada", off.clone()), forged);

    fleet.enact(Act::Register(pinning(Some(SIGNING_ORIGIN)).into())).unwrap();
    fn at(
        origin: &str,
        domain: &str,
        phone: &Phone,
        lines: &[String],
        id: Hash,
    ) -> PersonalSignature {
        let challenge = words::challenge(id, lines);
        Phone::pack(challenge, phone.answer_at(origin, domain, challenge))
    }
    let others: [Page; 7] = [
        |it, asked, id| at("https://sign.example:7401", HOST, it, &words::request(asked), id),
        |it, asked, id| at("https://p001.sign.example", HOST, it, &words::request(asked), id),
        |it, asked, id| at("https://sign.example.net", HOST, it, &words::request(asked), id),
        |it, asked, id| at("https://fleet.example", HOST, it, &words::request(asked), id),
        |it, asked, id| at(SIGNING_ORIGIN, DOMAIN, it, &words::request(asked), id),
        // The page was given other words to show, or none.
        |it, _, id| at(SIGNING_ORIGIN, HOST, it, &["Put the lock of ada on T001.".into()], id),
        |it, _, id| Phone::pack(id, it.answer_at(SIGNING_ORIGIN, HOST, id)),
    ];
    others.into_iter().for_each(|page| assert_eq!(touch(fleet, page, "ada", off.clone()), forged));
    touch(fleet, SIGNING_PAGE, "ada", off).unwrap();
}

#[test]
fn controllers_can_not_pin_one() {
    let mut fleet = Fleet::with(&founding());
    let change = Decision::Register(pinning(Some(SIGNING_ORIGIN)).into());
    assert_eq!(fleet.ask(0, &["cat", "cy"], change), Err(Refusal::StewardsOnly));
}

#[test]
fn no_origin_is_taken_that_a_node_could_hold_or_whose_keys_it_could_use() {
    let flaw = |domain: &str, origin: &str| {
        let rows = Amendment { domain: Some(domain.into()), ..pinning(Some(origin)) };
        match Register::default().amended(&rows, &trial::genesis(&[1]).roster()) {
            Err(Refusal::UnsoundRegister { flaw, .. }) => Some(flaw),
            verdict => verdict.map(|_| None).unwrap(),
        }
    };
    let nodes = "nodes.wind.example";
    for origin in ["https://sign.wind.example", "https://xnodes.wind.example:8443"] {
        assert_eq!(flaw(nodes, origin), None, "{origin}");
    }
    assert_eq!(flaw("localhost", "http://sign.localhost:7399"), None);
    for origin in
        ["https://nodes.wind.example:1", "https://sign.nodes.wind.example", "https://wind.example"]
    {
        assert_eq!(flaw(nodes, origin), Some(Flaw::NodesOrigin), "{origin}");
    }
    for origin in [
        "http://sign.example",
        "https://sign.example/",
        "https://Sign.example",
        "sign.example",
        "https://sign.example:443",
        "https://sign.example:08443",
        "https://10.0.0.1",
        "https://a@sign.example",
        "http://localhost:7399",
        "https://sign.example.",
    ] {
        assert_eq!(flaw(nodes, origin), Some(Flaw::BadOrigin), "{origin}");
    }

    let mut fleet = with_phones(Some(SIGNING_ORIGIN));
    let moved = Amendment { domain: Some("nodes.sign.example".into()), ..Amendment::default() };
    assert!(fleet.enact(Act::Register(moved.into())).is_err());
}

#[test]
fn controllers_sign_for_whom_a_row_replaces() {
    let mut fleet = Fleet::with(&founding());
    let row =
        Person { full_name: "Ada Other".into(), key: None, ..person("ada", Role::Controller) };
    let mut change = |replaces| {
        let rows = Amendment { people: vec![row.clone()], replaces, ..Amendment::default() };
        fleet.ask(0, &["cat", "cy"], Decision::Register(rows.into())).map(drop)
    };
    let was = |full_name: &str| vec![Replaced { name: "ada".into(), full_name: full_name.into() }];
    assert_eq!(change(Vec::new()), Err(Refusal::NotAsSigned));
    assert_eq!(change(was("someone else")), Err(Refusal::NotAsSigned));
    assert_eq!(change(was("ada")), Ok(()));
}

/// A passkey signs these very letters, so a release that changed one would judge otherwise.
#[test]
fn the_words_are_part_of_the_rules() {
    use Decision::*;
    let (id, name) = (Hash([0xab; 32]), String::from);
    let seen = Aboard { crew: Some(name("C1")), people: vec![name("ada"), name("bo")], digest: id };
    let order = |to, release| tidewatch_ledger::Override {
        lockout: id,
        seen: seen.clone(),
        remove: vec![name("bo")],
        to,
        release,
    };
    let hold = |of| Hold { id, of, owner: Owner::Person(name("sam")), due: None }.into();
    let rows = Amendment {
        turbines: vec![Turbine { position: (54_500_000, -60), ..turbine("T003", false) }],
        people: vec![person("ada", Role::Supervisor)],
        remove_crews: vec![name("C9")],
        replaces: vec![Replaced { name: name("ada"), full_name: name("Ada Okafor") }],
        signing_origin: Some(SIGNING_ORIGIN.into()),
        ..founding()
    };
    let withdrawn = Fleet::of(1).sign(0, LockOff { lock: id });
    let all = [
        lockout("T042"),
        dispatch(id, "C1"),
        Clear { dispatch: id },
        Release { lockout: id },
        LockOn { lockout: id, person: name("ada") },
        LockOff { lock: id },
        Relieve { dispatch: id, crew: name("C2") },
        Handover { grant: id, to: name("sue") },
        Override(order(Some(name("sue")), false).into()),
        Override(order(None, true).into()),
        EndHold { hold: hold(Held::Lockout), overrides: false },
        EndHold { hold: hold(Held::Crew(name("C1"))), overrides: false },
        EndHold { hold: hold(Held::Lock), overrides: true },
        Isolation { lockout: id, after: None, source: None },
        ProveDead { lockout: id, after: Some(812), person: name("sam"), lasts: MINUTE * 90 },
        retraction("T042"),
        Withdraw(Enclosed::of(&withdrawn)),
        OfferKey { person: name("ada"), key: public("ada") },
        Enrol { person: name("ada"), key: public("ada") },
        Revoke { person: name("ada") },
        Register(rows.into()),
    ];
    let in_words = Fleet::on_rules_6(&founding()).ledger.words();
    let said = all.map(|decision| {
        let crew = matches!(decision, Clear { .. }).then(|| name("C1"));
        let due_in = decision.crew().map(|it| MINUTE * if it == "C1" { 480 } else { 150 });
        let reason = matches!(decision, Override(_)).then(|| name("seen ashore"));
        let (at, turbine) = (Timestamp(1_800_000_000_000), Some(name("T042")));
        let consent = Some(Consent { at, turbine, crew, after: vec![], signatures: vec![] }.into());
        in_words(&Request { consent, due_in, reason, ..Request::by("desk", decision) }).join("\n")
    });
    assert_eq!(said.join("\n\n"), include_str!("words-of-rules-6.txt").trim_end());
}

#[test]
fn a_handover_says_whether_it_is_of_the_lockout_or_the_dispatch() {
    let fleet = &mut with_phones(Some(SIGNING_ORIGIN));
    let id = touch(fleet, SIGNING_PAGE, "sam", lockout("T002")).unwrap();
    let crew = touch(fleet, SIGNING_PAGE, "sam", dispatch(id, "C1")).unwrap();
    for (grant, said) in [
        (id, "This is about the LOCKOUT, which its holder can end."),
        (crew, "This is about the dispatch of crew C1."),
    ] {
        let (mut request, draft) = fleet.draft(1, Decision::Handover { grant, to: "sue".into() });
        assert_eq!(fleet.ledger.words()(&request)[1], said);
        let signatures = ["sam", "sue"].map(|it| (it.into(), Phone::of(it).sign(&request, draft)));
        request.consent.as_mut().unwrap().signatures = signatures.into();
        fleet.submit(1, request).unwrap();
    }
}

#[test]
#[should_panic(expected = "a touch at a console revoked a key")] // Open: K41
fn known_bug_a_console_can_misuse_a_touch_for_what_protects() {
    let fleet = &mut with_phones(Some(SIGNING_ORIGIN));
    let verdict = touch(fleet, CONSOLE, "cat", Decision::Revoke { person: "bo".into() });
    assert!(verdict.is_err(), "a touch at a console revoked a key");
}

#[test]
fn a_turbines_row_says_when_it_is_in_no_group_and_never_that_it_needs_no_report() {
    let said = |groups: &[&str]| {
        let groups = groups.iter().map(|it| it.to_string()).collect();
        let row = Turbine { needs_isolation: false, groups, ..founding().turbines[0].clone() };
        words::amendment(&Amendment { turbines: vec![row], ..Amendment::default() }).join("\n")
    };
    assert!(said(&[]).ends_with(". It is in no group."), "{}", said(&[]));
    assert!(said(&["S1", "south"]).ends_with(". Its groups: S1, south."));
    assert!(!said(&[]).contains("need"));
}
