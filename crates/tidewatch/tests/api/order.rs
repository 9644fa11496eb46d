use std::fs;

use serde_json::{Value, json};

use crate::http::Caller;
use crate::support::{Fleet, eventually, lockout};

/// More than one page.
const ENTRIES: u64 = 300;

/// Asks again where history is still being fetched, and counts the pages.
fn whole_order(node: &Caller) -> (Vec<Value>, usize) {
    let (mut entries, mut pages, mut next) = (Vec::new(), 0, json!(0));
    while !next.is_null() {
        let page = eventually("a page", || {
            let answer = node.get(&format!("/v1/order?after={next}"));
            (answer.status != 503).then(|| answer.expect(200))
        });
        entries.extend(page["entries"].as_array().unwrap().iter().cloned());
        (pages, next) = (pages + 1, page["next"].clone());
    }
    (entries, pages)
}

#[test]
fn pages_and_streams_give_one_order_with_no_gaps_even_after_a_lost_disk() {
    let mut fleet = Fleet::live(4);
    let nodes = [0, 1, 2, 3].map(|node| Caller::operator(&fleet, node));
    let from_the_start = nodes[1].stream("?after=0");
    let propose = |n| nodes[n as usize % 3].propose(&lockout(&format!("T{n}"))).expect(202);
    for record in (0..ENTRIES).map(propose).collect::<Vec<_>>() {
        nodes[0].outcome(&record);
    }

    let (order, pages) = whole_order(&nodes[0]);
    assert!(pages > 1);
    assert!(order.iter().map(|record| record["position"].as_u64().unwrap()).eq(1..=ENTRIES));
    let events = order.iter().map(|record| (record["position"].to_string(), record.clone()));
    let events: Vec<_> = events.collect();
    assert_eq!(from_the_start.take(events.len()).collect::<Vec<_>>(), events);
    assert_eq!(nodes[0].stream("?after=7").next().as_ref(), Some(&events[7]));
    // A browser that reconnects sends its first address again, and the header with it.
    let resumed = nodes[0].with("Last-Event-ID", "290").stream("?after=0");
    assert_eq!(resumed.take(10).collect::<Vec<_>>(), events[290..]);

    fleet.kill(3);
    fs::remove_dir_all(fleet.folder(3).join("data")).unwrap();
    fleet.start(3);
    assert_eq!(whole_order(&nodes[3]).0, order);
    assert_eq!(nodes[3].outcome(&order[0]), order[0]);
    let [ours, theirs] = [0, 3].map(|node| nodes[node].get("/v1/status").expect(200));
    assert_eq!((&ours["position"], &ours["order_hash"]), (&json!(ENTRIES), &theirs["order_hash"]));
}
