//! A historian refills its gap.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::commands::{command, run};
use crate::http::Caller;
use crate::support::{Fleet, Process, eventually, until};

fn write(fleet: &Fleet, node: usize, updates: Value) {
    fleet.client(node).post::<Value>("/v1/observed", &json!({"updates": updates})).unwrap();
}

fn rows(csv: &[u8]) -> Vec<csv::StringRecord> {
    csv::Reader::from_reader(csv).records().map(Result::unwrap).collect()
}

#[test]
fn an_export_has_each_authors_updates_fills_what_it_can_and_lists_the_rest_as_gaps() {
    let mut fleet = Fleet::live(7);
    fleet.kill(6);
    for value in 0..30 {
        for (node, name) in ["p001", "p002"].into_iter().enumerate() {
            let own = (0..200)
                .map(|at| json!({"key": format!("{name}/k{}", at % 3), "set": value * 200 + at}));
            write(&fleet, node, own.chain([json!({"key": "fleet/n", "add": 1})]).collect());
        }
    }
    let total = |fleet: &Fleet, node| {
        fleet
            .client(node)
            .get::<Value>("/v1/observed?key=fleet/n")
            .is_ok_and(|it| it["values"][0]["value"] == 60)
    };
    fleet.start(6);
    until("it has the sum", || total(&fleet, 6));
    let export = |fleet: &Fleet, prefix: &str, file: &str| {
        let done = run(fleet, &format!("observed export {prefix} {file} --node p007"));
        let printed = done.printed.clone();
        done.exits(0);
        (rows(&fs::read(fleet.dir.path().join(file)).unwrap()), printed)
    };
    // An author that is starved, or to which there is no route yet, leaves a gap. No row may be missing without one.
    let filled = |prefix, file, expected: &dyn Fn(&str) -> Vec<String>| {
        eventually("every gap is filled", || {
            let _ = fs::remove_file(fleet.dir.path().join(file));
            let (gaps, updates): (Vec<_>, Vec<_>) =
                export(&fleet, prefix, file).0.into_iter().partition(|it| &it[3] == "gap");
            let (mut listed, mut is_whole) = (updates.iter().peekable(), true);
            for name in ["p001", "p002"] {
                let _ = fs::remove_file(fleet.dir.path().join("own.csv"));
                let line =
                    format!("observed export {prefix} own.csv --author {name} --node {name}");
                run(&fleet, &line).exits(0);
                let written = rows(&fs::read(fleet.dir.path().join("own.csv")).unwrap());
                assert_eq!(written.len(), expected(name).len());
                for (row, time) in expected(name).into_iter().zip(written.iter().map(|it| &it[0])) {
                    let has_gap =
                        gaps.iter().any(|it| &it[1] == name && (&it[0]..=&it[9]).contains(&time));
                    let is_next = |it: &&csv::StringRecord| {
                        &it[1] == name && format!("{} {}", &it[2], &it[5]) == row
                    };
                    let is_listed = listed.next_if(is_next).is_some();
                    assert!(is_listed || has_gap, "{row} is in none of {gaps:?}");
                    is_whole &= is_listed;
                }
            }
            assert_eq!(listed.next(), None, "it was not written, or not there");
            is_whole.then_some(updates)
        })
    };
    let own = |name: &str| (0..6000).map(|it| format!("{name}/k{} {it}", it % 200 % 3)).collect();
    filled("p00", "all.csv", &own);
    let shared = filled("fleet/", "shared.csv", &|_| vec!["fleet/n 1".into(); 30]);
    assert_eq!(shared.iter().filter(|it| &it[3] == "add").count(), 60);
    assert!(run(&fleet, "observed export p00 all.csv").exits(1).contains("exists"));

    (0..6).for_each(|node| fleet.kill(node));
    let (left, printed) = export(&fleet, "p001/", "left.csv");
    assert!(left.iter().all(|it| &it[3] == "gap") && left.iter().any(|it| !it[9].is_empty()));
    assert!(printed.contains("MISSING: updates by p001"), "{printed}");
}

#[test]
fn text_stays_text_and_a_bad_request_is_told_why() {
    let fleet = Fleet::live(1);
    let node = Caller::operator(&fleet, 0);
    let updates = json!([
        {"key": "p001/a,\"b", "set": "=1+1\n\"x\"", "unit": "@u"},
        {"key": "p001/r", "set": -1.5, "quality": "bad", "source_time": "2020-01-01T00:00:00.000Z"},
        {"key": "p001/t", "set": "-007"},
        {"key": "p001/s", "insert": "+1"},
        {"key": "p001/r", "mark": "stale"},
        {"key": "p001/t", "delete": true},
    ]);
    write(&fleet, 0, updates.clone());
    let page = node.get("/v1/observed/export").expect(200);
    assert_eq!(
        Value::from_iter(page["updates"].as_array().unwrap().iter().map(|it| it["update"].clone())),
        updates
    );
    let csv = rows(node.get("/v1/observed/export?format=csv").text.as_bytes());
    let cells = Vec::from_iter(csv.iter().map(|it| Vec::from_iter(it.iter().skip(2)).join("|")));
    let expected = [
        r#"p001/a,"b|set|text|'=1+1\n"x"|'@u|||"#,
        "p001/r|set|number|-1.5||bad|2020-01-01T00:00:00.000Z|",
        "p001/t|set|text|'-007||||",
        "p001/s|insert|text|'+1||||",
        "p001/r|mark||||stale||",
        "p001/t|delete||||||",
    ];
    assert_eq!(cells, expected);

    let export = |query: &str| node.get(&format!("/v1/observed/export?{query}"));
    let written = &csv[0][0];
    assert_eq!(
        export(&format!("from={written}&to={written}")).expect(200)["updates"],
        page["updates"]
    );
    assert_eq!(export("to=2020-01-02T00:00:00Z").expect(200)["updates"], json!([]));
    for bad in [
        "after=zz",
        "after=00",
        "format=xml",
        "from=today",
        "from=2021-01-01T00:00:00Z&to=2020-01-01T00:00:00Z",
    ] {
        assert_eq!(export(bad).status, 400, "{bad}");
    }
    for unknown in ["prefix=P001/", "author=p002"] {
        assert_eq!(export(unknown).status, 404, "{unknown}");
    }
}

#[test]
fn an_export_that_was_killed_goes_on_after_a_restart_with_no_row_lost_or_doubled() {
    const UPDATES: usize = 500_000;
    let mut fleet = Fleet::live(1);
    for first in (0..UPDATES).step_by(5000) {
        let update = |it| json!({"key": format!("p001/k{}", it % 70), "set": it});
        write(&fleet, 0, (first..first + 5000).map(update).collect());
    }
    let (line, dir) = ("observed export p001/ out.csv", fleet.dir.path().to_owned());
    let export = Process::start(&mut command(&fleet, line));
    until("a page", || dir.join("out.csv.resume").exists());
    fleet.process(0).signal(Signal::STOP);
    drop(export);
    assert!(!dir.join("out.csv").exists());
    fleet.kill(0);
    fleet.start_all();

    assert!(
        run(&fleet, "observed export p001/k1 out.csv").exits(1).contains("another node, prefix")
    );
    run(&fleet, line).exits(0);
    let rows = rows(&fs::read(dir.join("out.csv")).unwrap());
    assert!(rows.iter().map(|it| it[5].parse::<usize>().unwrap()).eq(0..UPDATES));
    assert!(!dir.join("out.csv.resume").exists());
}
