//! A fleet with a register, through a day's work at the command line.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::http::Caller;
use crate::support::{Fleet, TIDEWATCH, eventually, lockout, output_of, until};

pub const REFUSED: i32 = 3;
pub const PENDING: i32 = 4;
/// Of the four nodes, the first vessel. It is crew C3's.
pub const V001: usize = 2;

pub struct Day(pub Fleet);

impl Day {
    pub fn begin() -> Day {
        let mut fleet = Fleet::with_register(4);
        fleet.start_all();
        Day(fleet)
    }

    /// Once `node` holds all that any running node does. A word `@name` is that person's key.
    pub fn attempt(&self, node: &str, line: &str) -> (i32, String) {
        let position =
            |at| Some(self.0.client(at).get::<Value>("/v1/status").ok()?["position"].as_u64());
        let (latest, here) =
            ((0..4).filter_map(position).max(), self.0.nodes.iter().position(|it| it.name == node));
        until("the node to have the whole order", || position(here.unwrap()) >= latest);
        let word = |word: &str| {
            word.strip_prefix('@').map_or(word.into(), |it| format!("--key=people/{it}.key"))
        };
        let mut command = Command::new(TIDEWATCH);
        command.current_dir(&self.0.dir).args(line.split(' ').map(word));
        let output = command
            .env("TIDEWATCH_FLEET", ".")
            .env("TIDEWATCH_NODE", node)
            .env("TIDEWATCH_PASSPHRASE", "a long passphrase")
            .output()
            .unwrap();
        (
            output.status.code().unwrap(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    }

    #[track_caller]
    pub fn says(&self, node: &str, line: &str, expected: i32, saying: &str) -> String {
        let (code, printed) = self.attempt(node, line);
        assert!(code == expected && printed.contains(saying), "{line}: {code}, {printed}");
        printed
    }

    #[track_caller]
    pub fn run(&self, node: &str, line: &str) -> String {
        self.says(node, line, 0, "")
    }
}

#[test]
fn a_crew_boards_is_relieved_loses_its_vessel_and_is_overridden() {
    let mut day = Day::begin();
    let api = Caller::operator(&day.0, 0);
    let unknown = api.propose(&lockout("T24")).problem(422, "unknown_turbine");
    assert!(unknown["nearest"].as_array().unwrap().contains(&json!("T042")), "{unknown}");
    api.propose(&lockout("T042")).problem(409, "signature_needed");
    day.says("v001", "lockout T042 @ada", REFUSED, "not_supervisor");
    day.says("v001", "lockout t-42 @sam --reason =gearbox", 0, "Lock out T042.");
    day.says("v001", "dispatch T042 C9 @sam", 1, "unknown_crew");
    day.run("v001", "dispatch T042 C3 @sam");

    day.says("v001", "lockouts T042", 0, "Do NOT board");
    day.says("v001", "permit print T042", 1, "not_safe_to_board");
    day.says("p002", "isolated T042", REFUSED, "not_platform");
    let id = api.get("/v1/lockouts/T042").expect(200)["lockout"]["id"].as_str().unwrap()[..8]
        .to_string();
    let word = api.send(
        "POST",
        "/v1/turbines/T042/isolation",
        &json!({"lockout": id, "isolated": true}).to_string(),
    );
    assert_eq!(api.outcome(&word.expect(202))["status"], "final");
    day.run("v001", "lock-on T042 @ada");
    day.run("v001", "lock-on T042 @bo");
    day.says("v001", "lockouts T042", 0, "It is safe to board");

    eventually("a permit", || {
        (day.attempt("v001", "permit print T042 --svg permit.svg").0 == 0).then_some(())
    });
    let here = |program: &str, line: &str| {
        output_of(Command::new(program).current_dir(&day.0.dir).args(line.split(' ')))
    };
    here("rsvg-convert", "permit.svg --output permit.png");
    let scanned = here("zbarimg", "--quiet --raw permit.png");
    let check = |code: &str, expected, saying| {
        fs::write(day.0.dir.path().join("scanned"), code).unwrap();
        day.says("p001", "permit verify scanned --genesis genesis.json", expected, saying)
    };
    let printed = check(&scanned, 0, "T042 was locked out, and safe for crew C3");
    assert!(printed.contains("ada, bo") && printed.contains("does NOT prove that it still stands"));
    for at in (20..scanned.len() - 4).step_by(37) {
        let other = if &scanned[at..=at] == "A" { "B" } else { "A" };
        check(&[&scanned[..at], other, &scanned[at + 1..]].concat(), 1, "does NOT hold");
    }

    day.run("v001", "relieve C3 C4 @sam");
    day.run("v002", "lock-on T042 @dag");
    day.0.kill(V001);
    until("an alarm", || day.run("p002", "alarms").contains("their vessel v001 is dark"));
    day.run("v002", "lock-off T042 @ada");
    day.says("p001", "clear C4 @sam", REFUSED, "bo has a lock on");

    let first = "override T042 --remove bo --to sue --reason ashore @cat --wait 0";
    let shown = day.says("p002", first, PENDING, "v001 (DARK since");
    let draft = shown.split("tidewatch sign ").nth(1).unwrap().trim();
    day.says("p002", &format!("sign {draft} --yes @sue"), PENDING, "not_controller");
    day.says("p002", &format!("sign {draft} --yes @cy"), 0, "crew C4, and the locks of bo, dag");
    day.says("p002", "alarms", 0, "No alarms");
    for line in
        ["lock-off T042 @dag", "clear C4 @sue", "handover T042 cy @sue @cy", "release T042 @cy"]
    {
        day.run("v002", line);
    }

    let column = |filter: &str, at: usize| -> Vec<String> {
        let rows = day.run("p001", &format!("log --csv {filter}"));
        rows.lines().skip(1).map(|row| row.split(',').nth(at).unwrap().into()).collect()
    };
    assert_eq!(column("--person bo", 4), ["lock_on", "override"]);
    assert_eq!(
        column("--crew c3", 4),
        ["dispatch", "isolation", "lock_on", "lock_on", "relieve", "lock_off", "override"]
    );
    assert_eq!(column("--turbine T43", 4), [""; 0]);
    assert_eq!(column("--turbine T42", 11)[0], "'=gearbox");
    let (times, made) = (column("--turbine T42", 1), column("--turbine T42", 12));
    assert!(
        times.len() == 13
            && times.is_sorted()
            && times.iter().zip(made).all(|(at, made)| *at >= made)
    );
    // Decisions that follow within a second may share an agreed time.
    let first_at = |time| times.iter().position(|it| it == time).unwrap() + 1;
    let to = times[5..].iter().find(|&time| *time != times[3]).unwrap();
    let between = (first_at(&times[3])..first_at(to)).map(|position| position.to_string());
    let found = column(&format!("--from {} --to {to}", times[3]), 0);
    assert!(found.contains(&"4".into()) && found.iter().cloned().eq(between), "{found:?}");
    assert_eq!(api.get("/v1/order.csv").text, day.run("p001", "log --csv"));

    let release = &column("--person cy", 13)[2][..8];
    until("a proof", || day.attempt("p001", &format!("proof save {release} proof.json")).0 == 0);
    day.says("p001", "proof verify proof.json --genesis genesis.json", 0, "release T042");
}

/// The override has ended the lockout that it names, so only its key can say what the repeat means.
#[test]
fn a_repeat_of_an_override_that_freed_its_turbine_names_the_same_decision() {
    let day = Day::begin();
    day.run("p001", "lockout T042 @sam");
    let api = Caller::operator(&day.0, 0).with("Idempotency-Key", "storm");
    let lockouts = || api.get("/v1/lockouts").json()["lockouts"].clone();
    let id = eventually("the lockout", || lockouts()[0]["id"].as_str().map(String::from));
    let draft = |id: &str| {
        let asked = json!({"kind": "override", "lockout": id, "release": true, "reason": "storm"});
        api.send("POST", "/v1/drafts", &asked.to_string()).expect(201)
    };
    let first = draft(&id)["id"].as_str().unwrap().to_owned();
    for controller in ["cat", "cy"] {
        day.attempt("p001", &format!("sign {first} --yes --wait 0 @{controller}"));
    }
    until("the turbine to be free", || lockouts() == json!([]));
    let decision = api.get(&format!("/v1/drafts/{first}")).json()["decision"].clone();
    assert!(decision.is_string());
    for id in [&id[..], &id[..8]] {
        assert_eq!(draft(id)["decision"], decision);
    }
}

#[test]
fn a_repeat_names_the_same_decision_after_the_register_has_dropped_its_turbine() {
    let day = Day::begin();
    day.run("p001", "lockout T044 --idempotency-key job @sam");
    day.run("p001", "release T044 @sam");
    day.run("p001", "register change --remove-turbine T044 @cat @cy");
    let api = Caller::operator(&day.0, 0).with("Idempotency-Key", "job");
    let repeat = api.send("POST", "/v1/drafts", r#"{"kind": "lockout", "turbine": "t44"}"#);
    let (repeat, first) = (repeat.expect(409), api.get("/v1/decisions?key=job").expect(200));
    assert_eq!((&repeat["code"], &repeat["conflicts_with"]), (&json!("ended"), &first["id"]));
}

#[test]
fn a_lost_key_is_replaced_and_overdue_work_raises_an_alarm() {
    let day = Day::begin();
    day.run("p001", "lockout T043 @sam --due-in 0");
    until("an alarm", || day.run("p002", "alarms").contains("T043 is overdue"));
    day.run("p001", "lock-on T043 @ada");
    day.run("p002", "register revoke ada @cat");
    day.says("p001", "lock-off T043 @ada", 1, "nobody's key");

    day.run("p001", "new person people/new.key");
    day.run("p001", "register offer ada people/new.key.pub");
    let enrol = "register enrol ada people/new.key.pub @new @cat @cy";
    day.says("p001", enrol, REFUSED, "same_node");
    day.run("p002", enrol);
    day.run("v001", "lock-off T043 @new");

    day.says("p001", "register change --remove-turbine T043 @cat @cy", 1, "live lockout");
    day.run("p001", "register change --remove-turbine T044 @cat @cy");
    day.says("p001", "lockout T044 @sam", 1, "unknown_turbine");
}

#[test]
fn what_a_stall_held_up_frees_nothing() {
    let mut day = Day::begin();
    for line in ["lockout T043 @sam", "lockout T044 @sam"] {
        day.run("p001", line);
    }
    let ids = Caller::operator(&day.0, 0).get("/v1/lockouts").expect(200)["lockouts"].clone();
    [2, 3].into_iter().for_each(|node| day.0.kill(node));
    day.0.await_state(0, "isolated");
    let release = |at: usize, terms: &str| {
        let line =
            format!("release {} @sam --json --wait 0 {terms}", ids[at]["id"].as_str().unwrap());
        let printed = day.says("p001", &line, PENDING, "");
        let record: Value = serde_json::from_str(printed.lines().next().unwrap()).unwrap();
        record["id"].as_str().unwrap()[..12].to_string()
    };
    let (hasty, regretted) = (release(0, "--expires-in 5"), release(1, "--expires-in 600"));
    day.says("p001", &format!("withdraw {regretted} @sam --wait 6"), PENDING, "");

    [2, 3].into_iter().for_each(|node| day.0.start(node));
    day.says("p001", &format!("wait {hasty} --wait 120"), REFUSED, "(expired)");
    day.says("p001", &format!("wait {regretted} --wait 120"), REFUSED, "(withdrawn)");
}

#[test]
fn no_key_that_was_given_is_dropped() {
    let day = Day::begin();
    day.says("p001", "lockout T043 @sam @sue", 1, "2 keys were given");
    day.run("p001", "lockout T043 @sam");
    let locks = || {
        let shown = Caller::operator(&day.0, 0).get("/v1/lockouts/T043").expect(200);
        shown["lockout"]["locks"].as_array().unwrap().len()
    };
    for _ in 0..2 {
        day.run("p001", "lock-on T043 --idempotency-key job @ada @bo");
        assert_eq!(locks(), 2);
    }
    day.says("p001", "lock-off T043 @ada @dag @bo", 1, "dag has no lock");
    assert_eq!(locks(), 0);
    day.says("p001", "register revoke dag @cat @cy", 0, "the signature of cy did NOT count");
    day.run("v001", "isolated T043 --no-longer --person adda @ada @bo");
    let log = day.run("v001", "log");
    assert!(log.contains("ada at v001") && log.contains("bo at v001"), "{log}");
    // A revoked key still shows who spoke.
    day.run("p002", "isolated T043 --no-longer @dag");
    assert!(day.run("p002", "log").contains("dag at p002"));
}

#[test]
fn a_technicians_key_and_a_persons_token_do_not_give_the_platforms_report() {
    let day = Day::begin();
    let issued = day.run("p001", "token issue ada --role person --dir p001");
    let token = issued.lines().next().unwrap();
    let says = |line: &str, code, saying| {
        day.says("p001", &format!("{line} --token {token}"), code, saying)
    };
    says("lockout T042 @sam", 0, "final");
    says("isolated T042", 1, "forbidden");
    says("isolated T042 @ada", REFUSED, "not_supervisor");
    day.says("p001", "isolated T042 @ada", REFUSED, "not_supervisor");
    says("observed set p001/rotor 1", 1, "forbidden");
    day.run("p001", "isolated T042 @sam");
    says("isolated T042 --no-longer", 0, "NOT isolated");
}

#[test]
fn a_blank_in_a_row_does_not_undo_a_change_that_overtook_its_draft() {
    let day = Day::begin();
    fs::create_dir(day.0.dir.path().join("rows")).unwrap();
    let sheet = |text| fs::write(day.0.dir.path().join("rows/turbines.csv"), text).unwrap();
    let (change, positions) =
        ("register change --register rows @cat", "name,latitude,longitude\nT042,54,6");
    sheet(positions);
    let shown =
        day.says("p001", &format!("{change} --wait 0"), PENDING, "p001. Its groups: south, S1.");
    let draft = shown.split("tidewatch sign ").nth(1).unwrap().trim();
    sheet("name,latitude,longitude,platform\nT042,54,7,p002");
    day.run("p001", &format!("{change} @cy"));
    day.says("p001", &format!("sign {draft} --yes @cy"), PENDING, "would undo that");
    day.says("p001", &format!("wait {draft} --wait 0"), PENDING, "waits to be signed");
    day.says("p001", &format!("withdraw {draft}"), 0, "never proposed");
    sheet(positions);
    day.says("p001", &format!("{change} @cy"), 0, "p002. Its groups: south, S1.");
}
