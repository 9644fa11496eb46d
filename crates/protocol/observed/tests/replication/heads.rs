//! A node takes itself to be up to date with an author only on that author's recent signature.

use std::time::Duration;

use tidewatch_fleet::{MemberSet, Timestamp};
use tidewatch_observed::sessions::{Heard, List, listing};
use tidewatch_observed::standing::Standing;
use tidewatch_observed::{Interests, Message, Source};

use super::network::{Disk, Network, id};
use super::*;

const SESSION: u32 = 7;
const FAST_BY: Duration = Duration::from_secs(300);

fn chain(members: usize) -> Network {
    let mut network = Network::ring(members, &[]);
    network.link((1..members).map(|it| (it - 1, it)).collect());
    network
}

/// Routes reach three hops, so from this node on the first member is only heard.
fn put_beyond_the_routes(network: &mut Network, first: usize) {
    for node in &mut network.nodes[first..] {
        node.paths.feeds[0] = None;
        node.paths.far.insert(id(0));
    }
}

fn list_sessions(network: &mut Network, node: usize, sessions: &[u32]) {
    let (name, sessions) = (format!("p{:03}", node + 1), sessions.iter().copied().collect());
    network.write(node, &[listing(&name, &sessions, &List::default(), network.now().wall)]);
}

/// Reads `keys` as the API does, while every member's votes are heard and no sign of a newer list has come.
fn read(network: &mut Network, reader: usize, keys: &str) -> Heard {
    let members = MemberSet::from_iter((0..network.nodes.len()).map(id));
    let lists_written = members.iter().map(|it| (it, Timestamp(0))).collect();
    let heard = Heard { members, lists_written, ..Heard::default() };
    while network.nodes[reader].replica.prove_authors(network.uptime, keys, &heard) {
        network.tick();
    }
    network.nodes[reader].replica.believed(network.uptime, heard)
}

fn believes_session(network: &mut Network, reader: usize) -> bool {
    let heard = read(network, reader, "p001/");
    heard.sessions(&network.nodes[reader].replica.view(), id(0)).contains(&SESSION)
}

fn assert_believed_for(network: &mut Network, reader: usize, seconds: u32) {
    for second in 0..seconds {
        assert!(believes_session(network, reader), "at {second} s");
        network.run(1.0);
    }
}

fn enquiry_bytes(network: &Network) -> usize {
    network.nodes.iter().map(|it| it.enquiry_bytes).sum()
}

fn take_on_a_period(network: &mut Network, node: usize) {
    let period = Some(Duration::from_secs(36_000));
    network.nodes[node].replica.set_interests(Interests { prefixes: Some(Vec::new()), period });
}

#[test]
fn a_quiet_authors_sessions_are_believed_from_the_first_read_on() {
    for has_interests in [false, true] {
        let mut network = chain(3);
        list_sessions(&mut network, 0, &[SESSION]);
        network.run(30.0);
        if has_interests {
            take_on_a_period(&mut network, 2);
            network.run(5.0);
            network.write(0, &[set("p001/speed", 1)]);
        }
        network.run(300.0);
        assert_believed_for(&mut network, 2, 200);
    }
}

#[test]
fn a_quiet_authors_sessions_are_believed_beyond_the_routes() {
    let mut network = Network::ring(10, &[]);
    network.link((0..6).map(|it| (it, it + 1)).chain([(4, 7), (5, 8), (6, 9)]).collect());
    list_sessions(&mut network, 0, &[SESSION]);
    put_beyond_the_routes(&mut network, 4);
    network.run(120.0);
    read(&mut network, 6, "p001/");
    network.run(3.0);
    assert_believed_for(&mut network, 6, 200);
}

#[test]
fn an_ended_session_is_not_believed_after_45_seconds_though_the_only_neighbour_hides_its_end() {
    let keep_all: fn(&mut Message) = |_| {};
    let drop_answers: fn(&mut Message) = |message| {
        if matches!(message, Message::Answer(_)) {
            *message = Message::Skipped(Vec::new());
        }
    };
    for (tampers, has_interests) in [(keep_all, false), (keep_all, true), (drop_answers, false)] {
        let mut network = chain(3);
        list_sessions(&mut network, 0, &[SESSION]);
        network.run(30.0);
        has_interests.then(|| take_on_a_period(&mut network, 2));
        assert_believed_for(&mut network, 2, 30);
        // The liar takes in nothing more of the author's, so it claims nothing either.
        (network.nodes[0].withholds, network.nodes[0].answers_only_probes) = (true, true);
        network.nodes[1].tampers = tampers;
        list_sessions(&mut network, 0, &[]);
        let ended_at = network.uptime;
        while network.uptime < ended_at + Duration::from_secs(120) {
            let is_believed = believes_session(&mut network, 2);
            assert!(!is_believed || network.uptime < ended_at + Duration::from_secs(45));
            network.run(1.0);
        }
    }
}

#[test]
fn a_list_of_sessions_is_not_believed_once_a_sign_tells_of_a_later_list() {
    let mut network = chain(2);
    list_sessions(&mut network, 0, &[SESSION]);
    network.run(10.0);
    assert!(believes_session(&mut network, 1));
    let mut heard = read(&mut network, 1, "p001/");
    heard.lists_written.insert(id(0), network.now().wall);
    assert!(heard.sessions(&network.nodes[1].replica.view(), id(0)).is_empty());
}

#[test]
fn the_sessions_of_an_author_whose_disk_hangs_are_not_believed() {
    let mut network = chain(3);
    list_sessions(&mut network, 0, &[SESSION]);
    network.run(30.0);
    assert_believed_for(&mut network, 2, 30);
    network.nodes[0].disk_is_stuck = true;
    network.try_write(0, &[set("p001/speed", 1)]).unwrap();
    network.run(45.0);
    assert!(!believes_session(&mut network, 2));
    network.nodes[0].disk_is_stuck = false;
    network.run(25.0);
    assert_believed_for(&mut network, 2, 30);
}

#[test]
fn a_feed_that_drops_questions_turns_no_value_stale_while_another_neighbour_is_honest() {
    let mut network = Network::ring(4, &[1]);
    list_sessions(&mut network, 0, &[SESSION]);
    network.run(30.0);
    assert_believed_for(&mut network, 2, 5);
    let feed = network.nodes[2].paths.feed(id(0)).unwrap();
    network.nodes[feed.index()].tampers = |message| {
        if matches!(message, Message::Question(_)) {
            *message = Message::Skipped(Vec::new());
        }
    };
    assert_believed_for(&mut network, 2, 200);
}

#[test]
fn heads_are_asked_for_only_of_quiet_authors_that_are_read() {
    const MEMBERS: usize = 60;
    let mut network = Network::ring(MEMBERS, &[1, 2, 3, 8, 16, 24]);
    (0..MEMBERS).for_each(|node| list_sessions(&mut network, node, &[SESSION]));
    let bytes_in_a_minute = |network: &mut Network, keys: Option<&str>, are_busy: bool| {
        let mut before = 0;
        for second in (0..90).step_by(3) {
            before = if second == 30 { enquiry_bytes(network) } else { before };
            for node in (0..MEMBERS).filter(|_| are_busy) {
                network.try_write(node, &sweep(node, 1, second)).unwrap();
            }
            keys.map(|it| read(network, 30, it));
            network.run(3.0);
        }
        enquiry_bytes(network) - before
    };
    let unread = bytes_in_a_minute(&mut network, None, false);
    let at_the_start = enquiry_bytes(&network) / MEMBERS;
    let one_read = bytes_in_a_minute(&mut network, Some("p001/"), false);
    let all_read = bytes_in_a_minute(&mut network, Some(""), false);
    let all_busy = bytes_in_a_minute(&mut network, Some(""), true);
    println!(
        "{at_the_start} B a node at the start, then {one_read} and {all_read} B a minute in all"
    );
    assert_eq!((unread, all_busy), (0, 0));
    assert!((1..2_000).contains(&one_read), "{one_read} B");
    assert!((1..2_000 * MEMBERS).contains(&all_read), "{all_read} B");
    assert!(at_the_start < 500 * MEMBERS, "{at_the_start} B");
}

/// Its three neighbours weigh too little to be believed, and hold back the first member's last write.
#[test]
fn a_node_that_starts_lists_an_author_as_incomplete_until_it_holds_what_that_author_signed() {
    let mut network = Network::ring(13, &[1]);
    network.link(network.links().into_iter().chain([(6, 9)]).collect());
    network.write(0, &[set("p001/r", 0)]);
    network.run(60.0);
    (network.nodes[0].withholds, network.nodes[0].answers_only_probes) = (true, true);
    network.nodes[0].tampers = |message| {
        if matches!(message, Message::Reply(_)) {
            *message = Message::Skipped(Vec::new());
        }
    };
    network.write(0, &[set("p001/r", 1)]);
    network.restart_on(6, Disk::default());
    network.run(60.0);
    let incomplete = |it: &Network| Vec::from_iter(it.nodes[6].replica.incomplete().iter());
    assert!(network.nodes[6].replica.progress().has_caught_up);
    assert_eq!((network.read(6, "p001/r"), incomplete(&network)), (register(0), vec![id(0)]));
    network.restart(0);
    network.run(30.0);
    assert_eq!((network.read(6, "p001/r"), incomplete(&network)), (register(1), vec![]));
}

#[test]
fn an_author_on_a_new_disk_is_incomplete_until_it_has_caught_up_itself() {
    for (writes, starts_again) in [(false, false), (true, false), (true, true)] {
        let mut network = Network::ring(13, &[1, 2]);
        network.run(30.0);
        network.restart_with(0, Disk::default(), Vec::new());
        network.nodes[0].is_isolated = true;
        if starts_again {
            network.run(5.0);
            network.restart(0);
            network.nodes[0].is_isolated = true;
        }
        network.restart(6);
        for step in 0..30 {
            writes.then(|| network.write(0, &[set("p001/r", step)]));
            network.run(1.0);
        }
        let incomplete = |it: &Network| Vec::from_iter(it.nodes[6].replica.incomplete().iter());
        assert_eq!(incomplete(&network), [id(0)], "the author is not incomplete");
        network.nodes[0].is_isolated = false;
        network.run(30.0);
        assert_eq!(incomplete(&network), []);
    }
}

#[test]
fn a_recovering_author_that_keeps_writing_is_asked_for_no_head() {
    let mut network = Network::ring(13, &[1, 2]);
    network.run(30.0);
    network.restart(0);
    network.nodes[0].is_isolated = true;
    network.restart(6);
    let write_for = |network: &mut Network, seconds| {
        for step in 0..seconds {
            network.write(0, &[set("p001/r", step)]);
            network.run(1.0);
        }
        let node = &network.nodes[6];
        (Vec::from_iter(node.replica.incomplete().iter()), node.enquiry_bytes)
    };
    let (_, bytes) = write_for(&mut network, 20);
    assert_eq!(write_for(&mut network, 20), (vec![id(0)], bytes));
    network.nodes[0].is_isolated = false;
    // The author now asks for heads itself. An answer would be longer than its signature.
    let (incomplete, later) = write_for(&mut network, 20);
    assert!(incomplete.is_empty() && later < bytes + 64, "{incomplete:?}, {bytes}, {later}");
}

#[test]
fn a_dark_member_is_not_listed_as_incomplete_once_a_quorum_has_answered() {
    let mut network = Network::ring(13, &[1, 2]);
    network.write(0, &[set("p001/r", 0)]);
    network.run(30.0);
    network.cut_off(|node| node == 0);
    network.restart(6);
    network.run(20.0);
    let replica = &network.nodes[6].replica;
    assert!(replica.progress().has_caught_up && replica.incomplete().is_empty());
}

#[test]
fn current_readings_are_good_behind_three_hosts_with_interests() {
    let mut network = chain(6);
    network.write(0, &[set("p001/gas", 0)]);
    network.run(30.0);
    network.cut_off(|node| node == 5);
    (2..5).for_each(|host| take_on_a_period(&mut network, host));
    network.run(10.0);
    network.link((1..6).map(|it| (it - 1, it)).collect());
    network.restart(5);
    put_beyond_the_routes(&mut network, 4);
    for step in 1..=200 {
        network.write(0, &[set("p001/gas", step)]);
        network.run(0.5);
        let shown = network.nodes[5].replica.view().get("p001/gas").unwrap();
        // Each neighbour has a turn of 20 s to bring an author that is beyond the routes.
        assert!(step < 80 || shown.delay.is_none(), "{shown:?} at step {step}");
    }
    network.run(3.0);
    assert_eq!(network.read(5, "p001/gas"), register(200));
}

/// The vessel does not restart, so only its host's hint can make it ask.
#[test]
fn a_vessel_that_returns_behind_a_slow_host_with_interests_shows_an_old_reading_as_delayed() {
    let mut network = chain(4);
    network.write(0, &[set("p001/gas", 0)]);
    network.run(30.0);
    let links = network.links();
    network.cut_off(|node| node == 3);
    take_on_a_period(&mut network, 2);
    network.run(30.0);
    network.write(0, &[noise(0, 9_999, 60, 0), vec![set("p001/gas", 90)]].concat());
    network.run(10.0);
    let thin = tidewatch_mesh::Capacity { up_bits_s: 400_000, down_bits_s: 32_000 };
    network.capacities.insert(2, thin);
    network.link(links);
    network.run(10.0);
    let shown = |it: &Network| it.nodes[3].replica.view().get("p001/gas").unwrap();
    assert_eq!(Some(shown(&network).content), register(0));
    for second in 0..240 {
        let it = shown(&network);
        assert!(it.delay.is_some() || Some(it.content) == register(90), "at {second} s");
        network.run(1.0);
    }
    assert_eq!(shown(&network).delay, None);
}

fn write_with_an_age_limit(network: &mut Network) {
    let source = Source { stale_after_s: Some(60), ..Source::default() };
    network.write(
        0,
        &[Update { key: "p001/r".into(), action: Action::Measure(Value::Int(1), source) }],
    );
}

fn is_stale(network: &mut Network) -> Option<bool> {
    let heard = read(network, 1, "p001/r");
    let reading = network.nodes[1].replica.view().get("p001/r").unwrap();
    Standing::of(&reading, (network.now().wall, &heard.fast_clocks), |_, _| true).is_stale
}

fn set_clock_ahead(network: &mut Network, ahead: Duration) {
    (network.nodes[0].clock_ahead, network.nodes[0].turns_ahead) = (ahead, ahead);
}

#[test]
fn a_reading_from_a_fast_clock_is_stale_to_a_reader_that_first_sees_it_at_its_date() {
    for (is_put_right, has_a_new_disk) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut network = chain(2);
        set_clock_ahead(&mut network, FAST_BY);
        network.run(10.0);
        network.link(Vec::new());
        write_with_an_age_limit(&mut network);
        network.run(280.0);
        is_put_right.then(|| set_clock_ahead(&mut network, Duration::ZERO));
        network.run(10.0);
        network.link(vec![(0, 1)]);
        has_a_new_disk.then(|| network.restart_on(1, Disk::default()));
        network.run(15.0);
        assert_eq!(is_stale(&mut network), Some(true), "{is_put_right}, {has_a_new_disk}");

        set_clock_ahead(&mut network, Duration::ZERO);
        network.run(5.0);
        write_with_an_age_limit(&mut network);
        network.run(5.0);
        assert_eq!(is_stale(&mut network), Some(false), "{is_put_right}, {has_a_new_disk}");
    }
}

#[test]
fn a_reading_from_a_dead_authors_fast_clock_is_stale_after_the_reader_restarts_twice() {
    let mut network = chain(2);
    set_clock_ahead(&mut network, FAST_BY);
    write_with_an_age_limit(&mut network);
    network.run(10.0);
    network.link(Vec::new());
    for seconds in [100.0, 195.0] {
        network.restart(1);
        network.run(seconds);
        assert_eq!(is_stale(&mut network), Some(true));
    }
}

#[test]
fn a_clock_is_unchecked_only_at_a_reader_that_gets_its_readings_after_their_author_has_gone_dark() {
    let mut network = chain(3);
    network.run(10.0);
    network.link(vec![(0, 1)]);
    write_with_an_age_limit(&mut network);
    network.run(10.0);
    network.link(vec![(1, 2)]);
    network.run(30.0);
    assert_eq!(network.read(2, "p001/r"), register(1));
    let is_unchecked =
        |it: &mut Network, node| read(it, node, "p001/r").unchecked_clocks.contains(id(0));
    assert_eq!([1, 2].map(|it| is_unchecked(&mut network, it)), [false, true]);
    network.link(vec![(0, 1), (1, 2)]);
    network.run(5.0);
    assert!(!is_unchecked(&mut network, 2));
}

#[test]
fn a_clock_that_leaps_ahead_and_back_between_writes_turns_no_reading_stale() {
    let mut network = chain(2);
    write_with_an_age_limit(&mut network);
    for ahead in [Duration::ZERO, FAST_BY, Duration::ZERO] {
        set_clock_ahead(&mut network, ahead);
        network.run(5.0);
    }
    assert_eq!(is_stale(&mut network), Some(false));
}

#[test]
fn a_recovering_author_that_stops_writing_is_asked_for_its_head() {
    let mut network = Network::ring(13, &[1, 2]);
    network.run(30.0);
    network.restart(0);
    network.nodes[0].is_isolated = true;
    network.restart(6);
    for step in 0..20 {
        network.write(0, &[set("p001/r", step)]);
        network.run(1.0);
    }
    assert!(network.nodes[6].replica.incomplete().contains(id(0)));
    network.nodes[0].is_isolated = false;
    network.run(20.0);
    assert!(network.nodes[6].replica.incomplete().is_empty());
}

/// Every node of an idle fleet has just caught up on the word of its neighbours.
fn idle_fleet_after_its_founding(members: usize) -> Network {
    let mut network = Network::ring(members, &[1, 5, 25]);
    while !network.nodes.iter().all(|it| it.replica.progress().has_caught_up) {
        network.tick();
    }
    network
}

#[test]
fn after_a_founding_an_idle_fleet_asks_for_heads_at_a_pace_that_does_not_grow_with_it() {
    let [small, large] = [110, 220].map(|members| {
        let mut network = idle_fleet_after_its_founding(members);
        network.run(6.0);
        assert!(network.nodes[0].replica.incomplete().len() > members / 2);
        network.nodes.iter().map(|it| it.enquiry_bytes).sum::<usize>() / members
    });
    // The ways are longer in the larger ring.
    assert!(large < small * 3 / 2 && small < 30_000, "{small} and {large} bytes");
}

#[test]
fn idle_authors_are_asked_at_once_when_a_client_reads_them_and_the_rest_in_the_end() {
    let mut network = idle_fleet_after_its_founding(110);
    let heard = Heard::default();
    assert!(network.nodes[0].replica.prove_authors(network.uptime, "", &heard));
    network.run(8.0);
    let left = |it: &Network, node: usize| it.nodes[node].replica.incomplete().len();
    assert!(left(&network, 0) == 0 && left(&network, 1) > 50);
    network.run(30.0);
    assert!((0..110).all(|node| left(&network, node) == 0));
}
