//! The shaper under weather. The first node is the one that is watched, and pairs are up and down.

mod sky;

use std::time::Duration;

use tidewatch_mesh::Reading;
use tidewatch_weather::{Link, Profile, Weather};

use self::sky::{Lie, Sky};

const GEO: Link = Profile::Geo.link(false);
const NODES: usize = 16;

fn rain(kbit: u64) -> Weather {
    Weather { kbit: Some([kbit; 2]), burst_loss: 0.03, ..Weather::CLEAR }
}

/// The watched node fetches and serves as much as it can.
fn greedy(link: Link) -> Sky {
    let mut sky = Sky::new(NODES, link, 1);
    (sky.stations[0].is_fetching, sky.stations[0].is_serving) = (true, true);
    sky
}

fn measured_kbit(reading: Reading) -> [u64; 2] {
    [reading.up, reading.down].map(|it| it.capacity_bits_s / 1000)
}

#[track_caller]
fn assert_within(pair: [u64; 2], least: u64, most: u64) {
    assert!(pair.iter().all(|it| (least..=most).contains(it)), "{pair:?}: not {least} to {most}");
}

#[test]
fn a_fast_link_and_a_slow_one_are_found_with_nothing_configured() {
    for (link, decisions_kbit) in [(Profile::Leo.link(false), 180), (GEO, 20)] {
        let (mut sky, kbit) = (greedy(link), if link == GEO { 128 } else { 20_000 });
        sky.decisions_kbit = decisions_kbit;
        sky.fade([0], Weather { kbit: Some([kbit; 2]), ..Weather::CLEAR });
        sky.run(40);
        assert_within(sky.run(30).paced_kbit(), kbit / 2, kbit);
        assert_within(measured_kbit(sky.reading()), kbit * 2 / 3, kbit * 4 / 3);
    }
}

#[test]
fn offered_traffic_never_rises_as_capacity_falls_and_comes_back_unaided() {
    let mut sky = greedy(GEO);
    sky.run(20);
    let calm = sky.run(20).offered_kbit();
    let mut before = calm;
    // The last is less than decisions alone need.
    for kbit in [1200, 700, 400, 100] {
        sky.fade([0], rain(kbit));
        let (onset, then) = (sky.run(10).offered_kbit(), sky.run(20).offered_kbit());
        for way in 0..2 {
            assert!(
                onset[way].max(then[way]) <= before[way],
                "{kbit}: {before:?} {onset:?} {then:?}"
            );
        }
        assert_within(then, 0, kbit.max(250));
        before = then;
    }
    sky.fade([0], Weather::CLEAR);
    sky.run(40);
    assert_within(sky.run(20).offered_kbit(), calm[0].min(calm[1]) * 3 / 4, 2000);
}

#[test]
fn decisions_do_not_wait_behind_a_backlog_even_in_a_deep_buffer() {
    let mut sky = greedy(GEO);
    sky.run(20);
    sky.fade([0], Weather { buffer_ms: Some(3000), ..rain(900) });
    sky.run(20);
    let tally = sky.run(60);
    // A round's own burst takes 80 ms.
    assert_within(tally.wait_ms(50), 0, 80);
    assert_within(tally.wait_ms(90), 0, 250);
    assert_within(tally.paced_kbit(), 400, 900);
}

#[test]
fn loss_and_jitter_are_not_taken_for_congestion() {
    let mut sky = greedy(GEO);
    sky.fade([0], Weather { burst_loss: 0.1, jitter_ms: 60, reorder: 0.05, ..Weather::CLEAR });
    sky.run(30);
    assert_within(sky.run(60).paced_kbit(), 1100, 2000);
}

#[test]
fn rain_on_a_third_of_its_peers_does_not_lower_a_nodes_estimate() {
    let mut sky = greedy(GEO);
    sky.run(20);
    sky.fade(1..=NODES / 3, rain(250));
    assert_within(sky.run(60).paced_kbit(), 1200, 2000);
    assert_within(measured_kbit(sky.reading()), 1600, 2500);
}

/// A report is a tag, a number, two bytes of clock, and then the echo's flag, number and delay.
#[test]
fn a_third_of_its_peers_can_not_lie_its_estimate_up_or_down() {
    let ever_later: Lie = |now, report| {
        let clock = (now - now.mul_f64(0.2)).as_millis() as u16;
        report[2..4].copy_from_slice(&clock.to_le_bytes());
        if report[4] == 1 && report[6] < 128 {
            report.splice(6..7, [0xff, 0x0f]);
        }
    };
    let never_late: Lie = |now, report| {
        let clock = (now * 2 + Duration::from_secs(1)).as_millis() as u16;
        report[2..4].copy_from_slice(&clock.to_le_bytes());
        if report[4] == 1 {
            report.splice(6..if report[6] < 128 { 7 } else { 8 }, [0]);
        }
    };
    for lie in [ever_later, never_late] {
        let mut sky = greedy(GEO);
        sky.stations[1..=NODES / 3].iter_mut().for_each(|liar| liar.lie = Some(lie));
        sky.fade([0], rain(1000));
        sky.run(40);
        let tally = sky.run(60);
        assert_within(tally.offered_kbit(), 650, 1000);
        assert_within(tally.wait_ms(50), 0, 100);
    }
}

#[test]
fn telemetry_goes_on_beside_a_crews_downloads_and_leaves_them_room() {
    let mut sky = greedy(GEO);
    sky.run(20);
    sky.fade([0], Weather { downloads: 2, uploads: 1, ..Weather::CLEAR });
    sky.run(30);
    let tally = sky.run(120);
    assert_within(tally.paced_kbit(), 350, 2000);
    assert_within(tally.offered_kbit(), 0, 1400);
}

#[test]
fn a_node_that_can_not_be_heard_is_sent_only_decisions() {
    let mut sky = greedy(GEO);
    sky.run(20);
    sky.stations[0].is_mute = true;
    sky.run(5);
    assert_eq!(sky.run(10).paced_kbit()[1], 0);
    sky.stations[0].is_mute = false;
    sky.run(5);
    assert!(sky.run(10).paced_kbit()[1] > 1000);
}

#[test]
fn a_longer_route_is_not_taken_for_a_thin_link() {
    for detour_ms in [300, 1700] {
        let mut sky = Sky::new(NODES, GEO, 1);
        (sky.decisions_kbit, sky.telemetry_kbit) = (40, 10);
        sky.run(20);
        sky.stations[0].detour = Duration::from_millis(detour_ms);
        for second in 0..60 {
            sky.run(1);
            assert_within(measured_kbit(sky.reading()), if second < 25 { 150 } else { 1000 }, 2500);
        }
    }
}

#[test]
fn a_link_that_was_thin_and_has_little_to_carry_is_soon_believed_wide_again() {
    let mut sky = Sky::new(NODES, GEO, 1);
    sky.fade([0], rain(200));
    sky.run(14);
    let [up, down] = measured_kbit(sky.reading());
    assert!(up.min(down) < 400, "{up} {down}");
    (sky.decisions_kbit, sky.telemetry_kbit) = (20, 0);
    sky.fade([0], Weather::CLEAR);
    sky.run(25);
    assert_within(measured_kbit(sky.reading()), 1000, 2500);
}
