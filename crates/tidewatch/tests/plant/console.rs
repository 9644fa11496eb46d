use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewatch_storage::folder::tokens::{Role, Tokens};
use tidewatch_storage::folder::trial::Listing;

use crate::browser::{Browser, ENTER, ESCAPE, TAB};
use crate::demo::Demo;
use crate::support::{Fleet, TIDEWATCH, client, decide, eventually, lockout, output_of, until};

fn signed_in(node: &Listing, width: u32, height: u32) -> Browser {
    let page = Browser::open(node, width, height);
    page.sign_in(&node.token);
    page
}

/// Presses a lockout's button, reads the question, confirms, and waits for the fleet.
#[track_caller]
fn confirm(page: &Browser, button: &str, question: &str) {
    page.click(&format!("button[aria-label='{button}']"));
    page.shows("#question", question);
    page.click("#confirm");
    page.shows("#outcome", "Final");
    page.press(ESCAPE);
}

#[test]
fn two_control_rooms_see_the_truth_through_a_cut_and_a_heal() {
    let mut demo = Demo::start(&["--round-trip-ms", "100"]);
    let ashore = signed_in(&demo.nodes[0], 1440, 1160);
    let aboard = signed_in(&demo.nodes[12], 820, 1180);
    ashore.tab("fleet");
    ashore.shows("#margin", "4 to spare");
    ashore.tab("work");
    until("no alarm", || ashore.texts("#alarms li").is_empty());

    // By keyboard alone. A second Enter cancels; it does not confirm.
    ashore.fill("#turbine", &format!("T042{ENTER}"));
    ashore.shows("#question", "Lock out T042?");
    ashore.press(ENTER);
    assert!(!ashore.has("dialog", ""));
    ashore.press(ENTER);
    ashore.press(TAB);
    ashore.press(ENTER);
    ashore.shows("#outcome", "Final");
    ashore.press(ESCAPE);
    ashore.click("button[aria-label='Dispatch T042']");
    ashore.press("C3");
    ashore.shows("#question", "Dispatch crew C3 to T042?");
    ashore.screenshot("confirming");
    ashore.press(ENTER);
    ashore.shows("#outcome", "Final");
    ashore.press(ESCAPE);
    aboard.shows("#lockouts li", "Crew C3");
    assert_eq!(aboard.texts("#lockouts button"), [""; 0], "only p001 may clear or release");
    aboard.fill("#turbine", "t-42");
    aboard.shows("#verdict", "Did you mean T042?");
    aboard.fill("#turbine", "T007");
    aboard.shows("#verdict", "No lockout");

    // The vessel must stop vouching for any turbine. Ashore, three lost members are one alarm.
    demo.process.type_line("cut");
    aboard.shows("#alarms", "This node is cut off");
    assert!(aboard.has("#alarms", " s old") && aboard.has("#verdict", "Unknown"));
    assert_eq!(aboard.texts("#alarms li").len(), 1);
    ashore.tab("fleet");
    let [alarms, dark] = eventually("an alarm for the three", || {
        let shown = ashore.texts_at_once(["#alarms li", "#chart .dark"]);
        shown[0].iter().any(|it| it.contains("3 members out of reach")).then_some(shown)
    });
    assert_eq!(alarms.len(), 1);
    assert_eq!(dark, ["p011", "v001", "v002"]);

    // Both sides want T007. Only one has a supermajority.
    aboard.click("#lock-out");
    aboard.click("#confirm");
    aboard.shows("#outcome", "Pending");
    let winner = json!({"kind": "lockout", "turbine": "T007", "reason": "blade inspection"});
    assert_eq!(decide(&client(&demo.nodes[3]), winner)["status"], "final");
    ashore.tab("record");
    ashore.shows("#order", "T007");
    ashore.tab("work");
    ashore.fill("#turbine", "");
    ashore.shows("#lockouts", "T007");
    ashore.screenshot("ashore-in-a-cut");
    assert!(aboard.has("#outcome", "Pending"));
    aboard.screenshot("pending");
    aboard.press(ESCAPE);
    aboard.shows("#pending", "Lock out T007");
    aboard.click("#lock-out");
    aboard.click("#confirm");
    aboard.shows("#outcome", "That is still pending");
    aboard.press(ESCAPE);
    aboard.tab("record");
    assert!(aboard.has("#order", "T042") && !aboard.has("#order", "T007"));
    aboard.tab("work");
    assert!(!aboard.has("#lockouts", "T007") && aboard.has("#verdict", "Unknown"));
    aboard.screenshot("aboard-in-a-cut");

    demo.process.type_line("heal");
    aboard.shows("#verdict", "Locked out");
    aboard.shows("#lockouts", "held by p004");
    aboard.tab("record");
    aboard.shows("#order li.lost", "Lock out T007");
    aboard.tab("work");
    aboard.shows("#pending", "Nothing is pending");
    until("the alarms to end", || {
        [&ashore, &aboard].iter().all(|page| !page.has("#alarms li", ""))
    });

    confirm(&ashore, "Clear T042", "Clear crew C3 from T042?");
    confirm(&ashore, "Release T042", "Release T042?");
    aboard.fill("#turbine", "T042");
    aboard.shows("#verdict", "No lockout");

    ashore.tab("telemetry");
    ashore.shows("#telemetry", "WROT/RotSpd");
    let trend = "document.querySelector('#telemetry polyline').points.length";
    until("a trend", || ashore.evaluate(trend).as_u64().unwrap() > 1);
    ashore.tab("fleet");

    demo.process.type_line("fork p003");
    ashore.shows("#alarms", "p003 signed two conflicting messages");
    ashore.shows("#members li", "Expelled");
    ashore.screenshot("a-forker");
    ashore.click("#alarms button");
    until("the alarm to end", || !ashore.has("#alarms", "p003"));
    for (tab, whose, file) in [
        ("fleet", "against p003", "equivocation-p003.json"),
        ("record", "of entry 1", "final-1.json"),
    ] {
        ashore.tab(tab);
        let proof = eventually(file, || {
            ashore.click(&format!("button[aria-label='Download the proof {whose}']"));
            ashore.download(file)
        });
        let genesis = demo.dir.join("genesis.json");
        output_of(
            Command::new(TIDEWATCH)
                .args(["proof", "verify"])
                .arg(proof)
                .arg("--genesis")
                .arg(genesis),
        );
    }
}

#[test]
fn a_page_whose_node_hangs_stops_calling_turbines_free() {
    let fleet = Fleet::live(1);
    let page = signed_in(&fleet.nodes[0], 1280, 800);
    page.fill("#turbine", "T042");
    page.shows("#verdict", "No lockout");

    // Unlike a crash, this gives the page no error to notice.
    fleet.process(0).signal(Signal::STOP);
    page.shows("#alarms", "This page has lost its node");
    assert!(page.has("#alarms", " s old") && page.has("#verdict", "Unknown"));
    assert!(!page.has("body", "No turbine is locked out"));
    page.screenshot("lost-node");

    // What is sent meanwhile has an unknown fate, and sending it again makes no second proposal.
    page.click("#lock-out");
    page.click("#confirm");
    page.shows("#outcome", "Unknown");
    fleet.process(0).signal(Signal::CONT);
    page.click("#confirm");
    page.shows("#outcome", "Final");
    page.shows("#verdict", "Locked out");
    page.tab("record");
    page.shows("#order-note", "position 1 ");
}

#[test]
fn a_node_that_can_save_nothing_raises_an_alarm() {
    let fleet = Fleet::live(1);
    let page = signed_in(&fleet.nodes[0], 1280, 800);
    fleet.limit_files(0, Some(0));
    page.shows("#alarms", "This node can save nothing");
    page.shows("#alarms", "The disk is full");
    page.screenshot("a-full-disk");
}

#[test]
fn hostile_text_stays_text_and_a_viewer_only_views() {
    let fleet = Fleet::live(1);
    let markup = "<img src=x onerror=alert(1)>";
    let api = fleet.client(0);
    decide(
        &api,
        json!({"kind": "lockout", "turbine": "T1", "reason": format!("{markup}\u{202e}lanif")}),
    );
    let update = json!({"updates": [{"key": "p001/note", "set": markup}]});
    api.post::<Value>("/v1/observed", &update).unwrap();

    let tokens = Tokens::at(&fleet.folder(0));
    let page = Browser::open(&fleet.nodes[0], 1280, 800);
    page.sign_in("a guess");
    page.shows("#sign-in-problem", "token");
    page.sign_in(&tokens.issue("visitor", Role::Viewer).unwrap());
    page.tab("record");
    page.shows("#order", &format!("{markup}\\u{{202e}}lanif"));
    assert!(!page.has("main img", ""));
    page.tab("telemetry");
    page.shows("#telemetry", markup);
    assert!(!page.has("main img", ""));
    page.tab("work");
    page.shows("#lockouts", "T1");
    assert!(!page.has("main img, #lockouts button, #lock-out", ""));

    tokens.revoke("visitor").unwrap();
    page.shows("#sign-in", "Sign in");
}

#[test]
fn a_thousand_members_fit_one_screen_and_raise_one_alarm() {
    let mut fleet = Fleet::found(1000);
    fleet.start(0);
    let page = signed_in(&fleet.nodes[0], 1440, 1100);
    page.tab("fleet");
    until("the whole chart", || page.texts("#chart .member").len() == 1000);
    assert_eq!(page.texts("#alarms li").len(), 1);
    page.shows("#margin", "666 short of a quorum");
    assert!(page.evaluate("document.querySelector('#chart').offsetHeight").as_u64().unwrap() < 400);
    page.screenshot("a-thousand");

    page.fill("#find-member", "p999");
    until("one member", || page.texts("#members strong") == ["p999"]);
}

#[test]
fn an_occupied_turbine_is_first_among_many_and_found_by_its_crew() {
    let fleet = Fleet::live(4);
    let node = fleet.client(0);
    for number in 1..60 {
        node.post::<Value>("/v1/decisions", &lockout(&format!("A{number}"))).unwrap();
    }
    let last = decide(&node, lockout("Z1"));
    decide(&node, json!({"kind": "dispatch", "lockout": last["id"], "crew": "C3"}));
    let page = Browser::open(&fleet.nodes[0], 1280, 900);
    page.sign_in(&fleet.nodes[0].token);
    page.shows("#lockouts-note", "60 turbines");
    assert_eq!(page.texts("#lockouts .turbine")[0], "Z1");
    page.fill("#turbine", "c3");
    page.shows("#verdict", "C3 is on Z1");
    assert_eq!(page.texts("#lockouts .turbine"), ["Z1"]);
}
