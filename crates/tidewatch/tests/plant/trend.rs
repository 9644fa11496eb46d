//! Readings and their trends, in the console.

use std::fs;

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};

use crate::browser::Browser;
use crate::support::{Fleet, eventually, until};

/// The columns of the plot in which anything is drawn in the colour of a warning.
const HATCHED: &str = "(() => {
    const canvas = document.querySelector('#trend canvas');
    const { data } = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
    const columns = new Set();
    for (let at = 0; at < data.length; at += 4) {
        if (data[at + 3] > 0 && data[at] > data[at + 2] + 60) columns.add(at / 4 % canvas.width);
    }
    return columns.size;
})()";

#[test]
fn a_reading_shows_its_unit_and_doubts_and_its_trend_shows_a_gap_as_a_gap() {
    let mut fleet = Fleet::live(4);
    let reading = |key: &str, minutes_ago: i64, quality| {
        let time = Timestamp::now() - SignedDuration::from_mins(minutes_ago);
        let value = 10.0 + (minutes_ago as f64 / 5.0).sin();
        json!({"key": key, "set": value, "source_time": time, "quality": quality, "unit": "rpm"})
    };
    let write = |fleet: &Fleet, node, updates: Vec<Value>| {
        fleet.client(node).post::<Value>("/v1/observed", &json!({"updates": updates})).unwrap();
    };
    write(
        &fleet,
        0,
        (20..55)
            .rev()
            .filter(|ago| !(35..40).contains(ago))
            .map(|ago| reading("fleet/speed", ago, "good"))
            .collect(),
    );
    write(&fleet, 0, vec![reading("p001/quiet", 20, "good"), reading("p001/broken", 0, "bad")]);

    let page = Browser::open(&fleet.nodes[0], 1280, 900);
    page.sign_in(&fleet.nodes[0].token);
    page.tab("telemetry");
    page.shows("#telemetry strong", "rpm");
    page.shows("#telemetry .badge", "stale, 20 min");
    page.shows("#telemetry .badge", "bad, ");
    page.click("#watched option[value=fleet]");
    page.click("button[aria-label='Plot fleet/speed']");
    page.shows("#trend-note", "30 readings");
    page.screenshot("a-trend");
    assert_eq!(page.evaluate(HATCHED), 0);
    page.click("#trend-csv");
    let csv = eventually("the CSV", || page.download("fleet-speed.csv"));
    assert_eq!(fs::read_to_string(csv).unwrap().lines().count(), 1 + 240);
    drop(page);

    // A node on an empty disk gets the value and not its past, and the author is gone.
    write(&fleet, 0, vec![json!({"key": "p001/filler", "set": "x".repeat(4000)}); 20]);
    let digest = |fleet: &Fleet, node| {
        fleet.client(node).get::<Value>("/v1/status").unwrap()["observed_digest"].take()
    };
    until("it has spread", || (1..4).all(|node| digest(&fleet, node) == digest(&fleet, 0)));
    [0, 3].into_iter().for_each(|node| fleet.kill(node));
    fs::remove_dir_all(fleet.folder(3).join("data")).unwrap();
    fleet.start(3);
    eventually("it has the value", || {
        let page: Value = fleet.client(3).get("/v1/observed?key=fleet/speed&stale=true").ok()?;
        page["values"].get(0).cloned()
    });
    write(&fleet, 3, (0..15).rev().map(|ago| reading("fleet/speed", ago, "good")).collect());
    let page = Browser::open(&fleet.nodes[3], 1280, 900);
    page.sign_in(&fleet.nodes[3].token);
    page.tab("telemetry");
    page.click("#watched option[value=fleet]");
    page.click("button[aria-label='Plot fleet/speed']");
    page.shows("#trend-note", "History is missing");
    page.screenshot("a-gap");
    assert!(page.evaluate(HATCHED).as_u64() > Some(100));
}

#[test]
fn small_numbers_are_shown_whole_at_their_own_times_and_found_by_any_part_of_their_key() {
    let fleet = Fleet::live(4);
    let (key, now) = ("p003/T042/GbxTemp", Timestamp::now());
    let ago = |minutes| now - SignedDuration::from_mins(minutes);
    let updates = json!({"updates": [
        {"key": key, "set": 0.0001, "source_time": ago(40)},
        {"key": key, "set": 0.0004, "source_time": ago(10)},
        {"key": "p003/T042/Leak", "set": 1.2345678901234567e-7, "unit": "bar"},
        {"key": "p003/Wind", "set": 7},
    ]});
    fleet.client(2).post::<Value>("/v1/observed", &updates).unwrap();
    let page = Browser::open(&fleet.nodes[0], 1280, 900);
    page.sign_in(&fleet.nodes[0].token);
    page.tab("telemetry");
    page.shows("#watched", "p003");
    page.fill("#find-key", "p003/T042");
    page.shows("#telemetry strong", "1.23457e-7 bar");
    let is_whole = "[...document.querySelectorAll('.tile strong')].every(it => it.scrollWidth <= it.clientWidth)";
    assert_eq!(page.evaluate(is_whole), true);
    page.fill("#find-key", "gbxtemp");
    until("only that key", || page.texts("#telemetry .tile > small[title]") == ["T042/GbxTemp"]);

    page.click(&format!("button[aria-label='Plot {key}']"));
    page.shows("#trend-note", "2 readings");
    // Two thirds of the way across is twenty minutes ago, when nothing was measured.
    page.evaluate(
        "(plot => {
            const { x, y, width } = plot.getBoundingClientRect();
            for (const type of ['mouseenter', 'mousemove']) {
                plot.dispatchEvent(new MouseEvent(type, { clientX: x + width * 2 / 3, clientY: y + 50 }));
            }
        })(document.querySelector('#trend .u-over'))",
    );
    page.shows("#trend .u-value", "0.0004");
    let shown = format!("{}Z", page.texts("#trend .u-value")[0]).parse::<Timestamp>().unwrap();
    assert!((0..=15).contains(&ago(10).duration_since(shown).as_secs()), "{shown}");
    page.screenshot("small-numbers");
}
