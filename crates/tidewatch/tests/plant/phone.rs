//! A working day on phones, with passkeys, against real nodes.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

use crate::browser::{Browser, FIRST_PORT};
use crate::support::{Fleet, TIDEWATCH, eventually, output_of, until};

const P001: usize = 0;
const P002: usize = 1;
const V001: usize = 2;
const V002: usize = 3;

/// Each person's passkey. Whoever picks a phone up brings theirs, so that two browsers do for all.
type Passkeys = BTreeMap<&'static str, Value>;

struct Phone {
    page: Browser,
    tokens: Vec<String>,
}

impl Phone {
    fn at(fleet: &Fleet, node: usize) -> Phone {
        let page = Browser::phone(&fleet.nodes);
        let tokens = fleet.nodes.iter().map(|node| node.token.clone()).collect();
        let phone = Phone { page, tokens };
        phone.go_to(node);
        phone
    }

    fn go_to(&self, node: usize) {
        let (port, token) = (usize::from(FIRST_PORT) + node, &self.tokens[node]);
        self.page.visit(&format!("http://localhost:{port}/#token={token}"));
        self.page.shows("#state", "Live");
    }

    /// Gives the present window an authenticator that has these.
    fn hold(&self, passkeys: &[&Value]) -> Value {
        self.page.devtools("WebAuthn.enable", json!({}));
        let options = json!({"options": {
            "protocol": "ctap2", "transport": "internal",
            "hasResidentKey": true, "hasUserVerification": true, "isUserVerified": true,
        }});
        let authenticator = self.page.devtools("WebAuthn.addVirtualAuthenticator", options);
        for &passkey in passkeys {
            let mut parameters = authenticator.clone();
            parameters["credential"] = passkey.clone();
            self.page.devtools("WebAuthn.addCredential", parameters);
        }
        authenticator
    }

    /// Agrees on the signing page. Gives the words that it showed, and the passkeys that the phone
    /// has afterwards.
    #[track_caller]
    fn touch(&self, passkeys: &[&Value]) -> (Vec<String>, Vec<Value>) {
        self.page.in_new_window(|| {
            self.page.shows("#agree:enabled", "");
            self.fits();
            let (authenticator, words) = (self.hold(passkeys), self.page.texts("#words li"));
            // The authenticator would go with the window.
            self.page.evaluate("void (window.close = () => (window.isDone = true))");
            self.page.click("#agree");
            until("the page to answer", || self.page.evaluate("window.isDone") == true);
            let held = self.page.devtools("WebAuthn.getCredentials", authenticator);
            (words, held["credentials"].as_array().unwrap().clone())
        })
    }

    /// Gives all the passkeys that the phone has afterwards.
    fn offer_key(&self, person: &str, held: &[&Value]) -> Vec<Value> {
        self.page.tab("fleet");
        self.tap("New passkey");
        self.choose("person", person);
        self.page.click("#confirm");
        let (_, passkeys) = self.touch(held);
        self.ends("Final");
        self.page.tab("work");
        passkeys
    }

    #[track_caller]
    fn tap(&self, label: &str) {
        self.press(&format!("button[aria-label^='{label}']"));
    }

    /// Aims and presses in one step, since rows and alarms come and go. Nothing may cover the button.
    #[track_caller]
    fn press(&self, selector: &str) {
        let press = format!(
            "[...document.querySelectorAll({selector:?})].some(it => {{
                it.scrollIntoView({{ block: 'center' }});
                const {{ x, y, width, height }} = it.getBoundingClientRect();
                const isOnTop = document.elementFromPoint(x + width / 2, y + height / 2) === it;
                if (isOnTop) it.click();
                return isOnTop;
            }})"
        );
        until(&format!("{selector} to take a touch"), || self.page.evaluate(&press) == true);
        self.fits();
    }

    #[track_caller]
    fn choose(&self, field: &str, value: &str) {
        self.page.click(&format!("#{field} option[value='{value}']"));
    }

    /// Goes on from a form to the words that are to be signed.
    #[track_caller]
    fn reads(&self, words: &str) {
        self.fits();
        self.page.click("#confirm:enabled");
        self.page.shows("#terms", words);
    }

    #[track_caller]
    fn sign(&self, passkey: &Value) {
        self.page.shows("#confirm:enabled", "Sign with passkey");
        self.fits();
        let shown = self.page.texts("#terms li");
        self.page.click("#confirm");
        assert_eq!(self.touch(&[passkey]).0, shown);
    }

    #[track_caller]
    fn ends(&self, outcome: &str) {
        self.page.shows("#outcome", outcome);
        self.press("#dismiss");
    }

    #[track_caller]
    fn agree(&self, words: &str, passkey: &Value) {
        self.reads(words);
        self.sign(passkey);
        self.ends("Final");
    }

    /// Nothing is wider than the screen, and nothing to press is too small for a glove.
    #[track_caller]
    fn fits(&self) {
        let misfits = self.page.evaluate(
            "[...document.querySelectorAll('button, input, select, dialog, .panel, .badge, .what')]
                .filter(it => it.checkVisibility())
                .filter(it => {
                    const { left, right, width, height } = it.getBoundingClientRect();
                    const isTarget = it.matches('button:not(.plot), input, select');
                    return left < 0 || right > 360.5 || (isTarget && Math.min(width, height) < 47.5);
                })
                .map(it => it.outerHTML.slice(0, 120))",
        );
        assert_eq!(misfits, json!([]));
    }
}

fn command(fleet: &Fleet, node: usize, line: &str) -> Command {
    let mut command = Command::new(TIDEWATCH);
    command.current_dir(&fleet.dir).args(line.split(' '));
    command.env("TIDEWATCH_FLEET", ".").env("TIDEWATCH_NODE", &fleet.nodes[node].name);
    command
}

/// Offered at one node and enrolled at another. The controllers sign with a passkey once they have
/// one, and until then with the key files that the fleet was founded with.
fn enrol(fleet: &Fleet, phones: [&Phone; 2], passkeys: &mut Passkeys, person: &'static str) {
    let [first, second] = phones;
    let passkey = first.offer_key(person, &[]).remove(0);

    second.page.tab("fleet");
    second.tap(&format!("Enrol {person}"));
    second.reads(&format!("signs for {person}"));
    second.sign(&passkey);
    second.page.shows("#outcome", &format!("Signed by {person}"));
    let drafts: Value = fleet.client(P002).get("/v1/drafts").unwrap();
    let draft = drafts["drafts"][0]["id"].as_str().unwrap();
    for controller in ["cat", "cy"] {
        match passkeys.get(controller) {
            Some(passkey) => second.sign(passkey),
            None => {
                let line = format!("sign {draft} --yes --wait 0 --key people/{controller}.key");
                command(fleet, P002, &line).output().unwrap();
            }
        }
        until("the signature to count", || {
            let draft: Value = fleet.client(P002).get(&format!("/v1/drafts/{draft}")).unwrap();
            draft["signed_by"].as_array().unwrap().last() == Some(&json!(controller))
        });
    }
    second.ends("Final");
    second.page.tab("work");
    passkeys.insert(person, passkey);
}

#[test]
fn a_phone_locks_out_with_a_crew_and_boards_with_one_signature_each() {
    let mut fleet = Fleet::with_register(4);
    fleet.start_all();
    let (deck, desk) = (Phone::at(&fleet, V001), Phone::at(&fleet, P002));
    let mut passkeys = Passkeys::new();
    for person in ["sam", "ada"] {
        enrol(&fleet, [&deck, &desk], &mut passkeys, person);
    }
    deck.page.fill("#turbine", "T042");
    deck.press("#lock-out");
    deck.choose("crew", "C3");
    deck.agree("Lock out T042 and send crew C3 to it", &passkeys["sam"]);

    deck.tap("Board T042");
    deck.choose("person", "ada");
    deck.reads("Put the lock of ada on T042.");
    deck.sign(&passkeys["ada"]);
    deck.page.shows("#permit", "Waiting for the turbine's word");
    let situation: Value = fleet.client(V001).get("/v1/lockouts/T042").unwrap();
    assert_eq!(situation["lockout"]["locks"], json!([]));
    output_of(&mut command(&fleet, P001, "isolated T042"));
    deck.page.shows("#permit", "Locks on: ada");
    deck.page.screenshot("phone-boarding");

    output_of(&mut command(&fleet, P002, "isolated T042 --no-longer"));
    deck.page.shows("#permit", "Do NOT board");
    deck.press("#permit-close");
    deck.ends("Final");
}

#[test]
fn a_working_day_with_passkeys_on_a_phone() {
    let mut fleet = Fleet::with_register(4);
    fleet.start_all();
    let (deck, desk) = (Phone::at(&fleet, V001), Phone::at(&fleet, P002));
    let mut passkeys = Passkeys::new();
    for person in ["cat", "cy", "sam", "ada", "bo"] {
        enrol(&fleet, [&deck, &desk], &mut passkeys, person);
    }
    let [cat, cy, sam, ada, bo] = ["cat", "cy", "sam", "ada", "bo"].map(|it| &passkeys[it]);

    // Lock out. An unknown name is refused, and so is a technician's signature.
    deck.page.fill("#turbine", "T24");
    deck.page.shows("#verdict", "Not in the register");
    deck.press("#lock-out");
    deck.page.click("#confirm");
    deck.ends("The nearest are");
    deck.page.fill("#turbine", "t-42");
    deck.press("#lock-out");
    deck.page.fill("#reason", "gearbox");
    deck.reads("Lock out T042.");
    deck.sign(ada);
    deck.page.shows("#outcome", "Not signed");
    deck.sign(sam);
    deck.ends("Final");
    deck.tap("Dispatch T042");
    deck.choose("crew", "C3");
    deck.agree("Send crew C3 to T042.", sam);

    // Board, but not before the platform's word.
    deck.page.shows("#lockouts", "Do NOT board");
    assert!(!deck.page.has("#lockouts", "Safe to board") && deck.page.has("#lockouts", "gearbox"));
    desk.go_to(P001);
    desk.tap("More about T042");
    desk.tap("Isolated T042");
    desk.page.click("#confirm");
    desk.ends("Final");
    deck.page.shows("#lockouts", "Safe to board");
    for (person, passkey) in [("ada", ada), ("bo", bo)] {
        deck.tap("Lock on T042");
        deck.choose("person", person);
        deck.agree(&format!("Put the lock of {person} on T042."), passkey);
    }
    deck.page.shows("#lockouts", "Locks on: ada, bo");
    deck.page.screenshot("phone-aboard");

    // The permit, read from the screen by a decoder that is not ours.
    deck.tap("Permit T042");
    deck.page.shows("#permit", "Locks on: ada, bo");
    assert!(deck.page.has("#permit", "does NOT prove that it still stands"));
    let picture = deck.page.screenshot("phone-permit");
    let code = output_of(Command::new("zbarimg").args(["--quiet", "--raw"]).arg(&picture));
    fs::write(fleet.dir.path().join("scanned"), &code).unwrap();
    let checked =
        output_of(&mut command(&fleet, P001, "permit verify scanned --genesis genesis.json"));
    assert!(checked.contains("T042 was locked out, and safe for crew C3"), "{checked}");
    deck.press("#permit-close");

    deck.tap("More about T042");
    deck.tap("Relieve T042");
    deck.choose("crew", "C4");
    deck.agree("Crew C4 relieves the crew on T042.", sam);

    // The vessel is lost. Ada comes off by another, and can't take Bo's lock off for him.
    desk.page.shows("#lockouts", "Crew C4");
    fleet.kill(V001);
    deck.page.shows("#lockouts", "Do NOT board on this view");
    desk.page.shows("#alarms", "their vessel v001 is dark");
    deck.go_to(V002);
    deck.tap("Lock off bo");
    deck.reads("Take my lock OFF T042.");
    deck.sign(ada);
    deck.ends("Not signed");
    deck.tap("Lock off ada");
    deck.agree("Take my lock OFF T042.", ada);

    // Two controllers act for Bo, each on a phone of their own, and each sees what they sign.
    desk.page.shows("#lockouts", "Locks on: bo");
    desk.tap("More about T042");
    desk.tap("Override T042");
    desk.press("#remove-0");
    desk.choose("to", "cy");
    desk.page.fill("#reason", "seen ashore");
    desk.reads("Take OFF the locks of bo.");
    desk.sign(cat);
    desk.page.shows("#outcome", "Signed by cat");
    deck.go_to(P001);
    deck.tap("Read and sign: OVERRIDE on T042");
    deck.page.shows("#terms", "Recorded aboard: crew C4, and the locks of bo.");
    deck.page.shows("#signing-for li", "Bo Lindqvist");
    assert!(deck.page.has("#signing-for li", "Vessel v001 is DARK, last heard"));
    deck.page.screenshot("phone-override");
    deck.sign(cy);
    deck.ends("Final");
    desk.ends("Final");
    until("the alarm to end", || !desk.page.has("#alarms", "is dark"));

    desk.tap("Clear T042");
    desk.agree("The crew has LEFT T042.", cy);
    desk.tap("More about T042");
    desk.tap("Hand over lockout T042");
    desk.choose("to", "sam");
    desk.reads("sam takes over");
    desk.sign(cy);
    desk.page.shows("#outcome", "It needs sam");
    desk.sign(sam);
    desk.ends("Final");
    desk.tap("Release T042");
    desk.agree("END the lockout of T042.", sam);
    desk.page.shows("#lockouts", "No turbine is locked out");

    // The audit.
    desk.page.tab("record");
    desk.press("#open-record");
    desk.page.fill("#record [name=turbine]", "t42");
    desk.page.fill("#record [name=person]", "bo");
    desk.page.click("#record-search");
    desk.page.shows("#record-note", "2 decisions");
    desk.fits();
    let found = desk.page.texts("#found .what > span");
    assert_eq!(found, ["Lock of bo on T042", "Override on T042: locks of bo off; given to cy"]);
    desk.page.click("#record-csv");
    let saved = eventually("the CSV file", || desk.page.download("order.csv"));
    let printed = output_of(&mut command(&fleet, P001, "log --csv --turbine T042 --person bo"));
    assert_eq!(fs::read_to_string(saved).unwrap().trim(), printed.trim());

    desk.page.click("#record-close");

    // A new turbine, and a lost phone.
    desk.page.tab("fleet");
    desk.tap("Add a turbine");
    for (field, text) in
        [("#name", "T099"), ("#latitude", "54.5"), ("#longitude", "6.25"), ("#platform", "none")]
    {
        desk.page.fill(field, text);
    }
    desk.reads("Turbine T099 at 54.5, 6.25");
    desk.sign(cat);
    desk.page.shows("#outcome", "Signed by cat");
    desk.sign(cy);
    desk.ends("Final");
    desk.tap("Lost phone");
    desk.choose("person", "bo");
    desk.agree("The key of bo signs no more.", cat);
    desk.page.shows("#register-note", "7 turbines · 2 crews · 6 of 7 have a key");

    // A release that a stall holds up is withdrawn.
    desk.page.tab("work");
    desk.page.fill("#turbine", "T099");
    desk.press("#lock-out");
    desk.agree("Lock out T099.", sam);
    fleet.kill(V002);
    desk.page.shows("#alarms", "This node is cut off");
    desk.tap("Release T099");
    desk.reads("END the lockout of T099.");
    desk.sign(sam);
    desk.ends("Pending");
    desk.tap("Withdraw: Release T099");
    desk.reads("Withdraw pending decision");
    desk.sign(sam);
    desk.page.shows("#outcome", "Pending");
    fleet.start(V002);
    desk.ends("Final");
    desk.page.tab("record");
    desk.page.shows("#order li.lost", "Release T099");
    desk.page.tab("work");
    desk.page.shows("#verdict", "Locked out");

    [P001, P002, V002].into_iter().for_each(|node| fleet.kill(node));
    check_with_no_network(&desk, &picture, code.trim());
}

/// A captured node serves what script it likes. This one shows a second lock going on, and has the
/// first signed off.
#[test]
fn a_false_console_gets_no_other_request_signed_than_it_shows() {
    let mut fleet = Fleet::with_register(4);
    fleet.start_all();
    let (deck, desk) = (Phone::at(&fleet, V001), Phone::at(&fleet, P002));
    let mut passkeys = Passkeys::new();
    enrol(&fleet, [&deck, &desk], &mut passkeys, "ada");
    for turbine in ["T042", "T043"] {
        output_of(&mut command(&fleet, V001, &format!("lockout {turbine} --key people/sam.key")));
    }
    let lock_on = |turbine: &str| {
        deck.tap(&format!("Lock on {turbine}"));
        deck.choose("person", "ada");
        deck.agree(&format!("Put the lock of ada on {turbine}."), &passkeys["ada"]);
    };
    let locks =
        || fleet.client(P001).get::<Value>("/v1/lockouts/T042").unwrap()["lockout"]["locks"].take();
    lock_on("T042");
    deck.page.evaluate(&format!(
        "(honest => {{ window.fetch = async (path, options) => {{
            if (path !== 'v1/drafts') return honest(path, options);
            const body = JSON.stringify({{ kind: 'lock_off', lock: {} }});
            const draft = await (await honest(path, {{ ...options, body }})).json();
            return Response.json({{ ...draft, words: ['Put the lock of ada on T043.'] }});
        }} }})(fetch.bind(window))",
        locks()[0]["id"]
    ));
    deck.tap("Lock on T043");
    deck.choose("person", "ada");
    deck.reads("Put the lock of ada on T043.");
    deck.sign(&passkeys["ada"]);
    deck.ends("Not signed");
    assert_ne!(locks(), json!([]), "a touch for one request took a lock off");

    // Nor can its own page ask for the passkey.
    deck.hold(&[&passkeys["ada"]]);
    let asked = deck.page.evaluate(
        "navigator.credentials.get({ publicKey: { rpId: 'sign.localhost', challenge: new Uint8Array(32) } })
            .then(() => 'signed', (error) => error.name)",
    );
    assert_eq!(asked, "SecurityError");
}

#[test]
fn a_new_passkey_leaves_the_enrolled_one_working() {
    let mut fleet = Fleet::with_register(4);
    fleet.start_all();
    let (deck, desk) = (Phone::at(&fleet, V001), Phone::at(&fleet, P002));
    let mut passkeys = Passkeys::new();
    enrol(&fleet, [&deck, &desk], &mut passkeys, "ada");
    output_of(&mut command(&fleet, V001, "lockout T043 --key people/sam.key"));
    deck.tap("Lock on T043");
    deck.choose("person", "ada");
    deck.agree("Put the lock of ada on T043.", &passkeys["ada"]);

    let held = deck.offer_key("ada", &[&passkeys["ada"]]);
    let enrolled = held.iter().find(|it| it["credentialId"] == passkeys["ada"]["credentialId"]);
    assert_eq!(held.len(), 2);
    deck.tap("Lock off ada");
    deck.agree("Take my lock OFF T043.", enrolled.expect("the phone keeps the enrolled key"));
    deck.page.tab("record");
    deck.page.shows("#order", "Lock of ada off T043");
}

/// The phone has never opened the checker, and never saw the permit but in this picture.
fn check_with_no_network(phone: &Phone, picture: &Path, code: &str) {
    let page = &phone.page;
    page.visit(&format!("http://localhost:{FIRST_PORT}/console/check.html"));
    page.upload("#photo", picture);
    page.shows("#outcome", "The fleet granted this");
    for words in
        ["T042 was locked out", "crew C3", "ada, bo", "does NOT prove that it still stands"]
    {
        assert!(page.has("#outcome", words), "{words}");
    }
    phone.fits();
    page.screenshot("phone-check");

    let verdict = |code: &str| {
        page.evaluate(&format!("document.querySelector('#code').value = {code:?}"));
        page.evaluate("document.querySelector('#check').click()");
        page.texts("#outcome").concat()
    };
    for at in (20..code.len() - 4).step_by(23) {
        let other = if &code[at..=at] == "A" { "B" } else { "A" };
        let said = verdict(&[&code[..at], other, &code[at + 1..]].concat());
        assert!(said.contains("does NOT hold") || said.contains("Can't tell"), "{at}: {said}");
    }
    assert!(verdict(code).contains("The fleet granted this"));

    // The same signers are too few in a fleet that has one more member, of twice the weight of the rest.
    page.evaluate(
        "localStorage.rosters = JSON.stringify(JSON.parse(localStorage.rosters)
            .map(it => ({...it, members: [...it.members, {...it.members[0], weight: 8}]})))",
    );
    assert!(verdict(code).contains("The fleet did not sign it"));
}

#[test]
fn a_dead_turbine_is_boarded_on_peoples_word_until_anyone_takes_that_back() {
    let mut fleet = Fleet::with_register(4);
    fleet.start_all();
    let (deck, desk) = (Phone::at(&fleet, V001), Phone::at(&fleet, P002));
    let mut passkeys = Passkeys::new();
    for person in ["cat", "sue", "ada"] {
        enrol(&fleet, [&deck, &desk], &mut passkeys, person);
    }
    fleet.kill(P001);
    for line in ["lockout T042", "dispatch T042 C3"] {
        output_of(&mut command(&fleet, V001, &format!("{line} --key people/sam.key")));
    }
    deck.page.shows("#lockouts", "Do NOT board");
    deck.tap("More about T042");
    deck.tap("Proved dead T042");
    deck.choose("person", "sue");
    deck.page.fill("#hours", "4");
    deck.reads("T042");
    deck.sign(&passkeys["sue"]);
    deck.page.shows("#outcome", "Signed by sue");
    deck.sign(&passkeys["cat"]);
    deck.ends("Final");
    deck.page.shows("#lockouts", "Safe to board");

    let whose = "on the word of sue, countersigned by cat";
    deck.tap("Permit T042");
    deck.page.shows("#permit", whose);
    deck.press("#permit-close");
    let permit: Value = fleet.client(P002).get("/v1/lockouts/T042/permit").unwrap();
    let (page, code) = (&desk.page, &permit["code"]);
    until("the phone to know the roster", || {
        page.evaluate("JSON.parse(localStorage.rosters ?? '[]').length") != 0
    });
    page.visit(&format!("http://localhost:{}/console/check.html", usize::from(FIRST_PORT) + P002));
    let check = || {
        page.evaluate(&format!("document.querySelector('#code').value = {code}"));
        page.evaluate("document.querySelector('#check').click()");
    };
    check();
    page.shows("#outcome", whose);
    page.evaluate("(now => void (Date.now = () => now + 5 * 3600_000))(Date.now())");
    check();
    page.shows("#outcome", "It lapsed at");

    deck.tap("More about T042");
    deck.tap("Not isolated T042");
    // It waits for no passkey, at any node.
    deck.press("#confirm");
    deck.ends("Final");
    deck.page.shows("#lockouts", "said that it is NOT isolated");
    assert!(!deck.page.has("#lockouts", "Safe to board"));
}
