use srad_types::payload::metric::Value::{DoubleValue, IntValue, LongValue, TemplateValue};
use srad_types::payload::{PropertySet, PropertyValue, Template, property_value};

use super::*;

fn declare(name: &str, alias: u64, datatype: DataType, value: metric::Value) -> Metric {
    Metric { name: Some(name.into()), datatype: Some(datatype as u32), ..by_alias(alias, value) }
}

fn by_alias(alias: u64, value: metric::Value) -> Metric {
    Metric { alias: Some(alias), value: Some(value), ..Metric::default() }
}

fn life(number: u64) -> Metric {
    declare(BDSEQ, 0, DataType::Int64, LongValue(number))
}

/// What a message leads to, in few words.
fn hear(group: &mut Group, levels: &str, seq: u64, metrics: &[Metric]) -> Vec<String> {
    let payload = Payload { seq: Some(seq), metrics: metrics.into(), ..Payload::default() };
    let changes = group.hear(&format!("spBv1.0/wind/{levels}"), Ok(&payload.encode_to_vec()));
    let told = |change| match change {
        Change::Update(it) => {
            let (value, unit) = (serde_json::json!(it.set), it.unit.unwrap_or_default());
            format!("{} {value}{unit} {:?}", it.key, it.quality.unwrap())
        }
        Change::Down(key) | Change::Spoilt(key) => format!("{key} down"),
        Change::Gone(prefix) => format!("{prefix} gone"),
        Change::Reborn(prefix) => format!("{prefix} reborn"),
        Change::Dropped { .. } => "dropped".into(),
        other => panic!("{other:?} is not for Sparkplug"),
    };
    let parts = |change| match change {
        Change::Backfill { past, present } => {
            past.into_iter().chain([present]).map(Change::Update).collect()
        }
        change => vec![change],
    };
    changes
        .map_or(vec!["dropped".into()], |all| all.into_iter().flat_map(parts).map(told).collect())
}

/// Another host asks the edge node `e` for a birth.
fn ask(group: &mut Group) {
    group.hear("spBv1.0/wind/NCMD/e", Ok(&rebirth())).unwrap();
}

/// A group whose edge node `e` is in its seventh life, and has a metric `t` with a confirmed alias.
fn group() -> Group {
    let mut group = Group::new("p", "wind");
    let birth = [life(7), declare("t", 1, DataType::Int8, IntValue(5))];
    assert_eq!(hear(&mut group, "NBIRTH/e", 255, &birth), ["p/wind/e/ gone", "p/wind/e/t 5 Good"]);
    ask(&mut group);
    assert_eq!(hear(&mut group, "NBIRTH/e", 255, &birth)[0], "p/wind/e/ reborn");
    group
}

#[test]
fn data_takes_its_name_and_type_from_the_latest_birth() {
    let (mut group, data) = (group(), [by_alias(1, IntValue(0xfe))]);
    assert_eq!(hear(&mut group, "NDATA/e", 0, &data), ["p/wind/e/t -2 Good"]);
    assert_eq!(group.rebirths(Instant::now()), []);
    ask(&mut group);
    hear(&mut group, "NBIRTH/e", 0, &[declare("u", 1, DataType::UInt8, IntValue(0))]);
    assert_eq!(hear(&mut group, "NDATA/e", 1, &data), ["p/wind/e/u 254 Good"]);
}

#[test]
fn a_birth_under_a_first_number_goes_on_with_the_last_only_if_it_was_asked_for() {
    for birth in [vec![], vec![life(0)], vec![life(1)]] {
        let mut group = Group::new("p", "wind");
        let is_unbroken =
            |group: &mut Group| hear(group, "NBIRTH/e", 0, &birth) == ["p/wind/e/ reborn"];
        assert!(!is_unbroken(&mut group) && !is_unbroken(&mut group));
        group.want_all_births();
        assert_eq!(group.rebirths(Instant::now()).len(), 1);
        assert!(is_unbroken(&mut group) && !is_unbroken(&mut group));
        ask(&mut group);
        assert!(is_unbroken(&mut group));
        group.edges.get_mut("e").unwrap().commanded = Some(Instant::now() - ANSWER_SOON);
        assert!(!is_unbroken(&mut group));
    }
}

#[test]
fn new_aliases_are_uncertain_until_a_requested_birth_confirms_them() {
    let (mut group, now, data) = (group(), Instant::now(), [by_alias(1, IntValue(1))]);
    let lives = [
        ("u", "Uncertain", 1),
        ("u", "Good", 0),
        ("v", "Uncertain", 1),
        ("w", "Good", 0),
        ("w", "Good", 0),
    ];
    for (turn, (name, quality, asked)) in (0..).zip(lives) {
        hear(&mut group, "NDEATH/e", 0, &[]);
        hear(&mut group, "NBIRTH/e", 0, &[declare(name, 1, DataType::Int8, IntValue(0))]);
        assert_eq!(hear(&mut group, "NDATA/e", 1, &data), [format!("p/wind/e/{name} 1 {quality}")]);
        assert_eq!(group.rebirths(now + REBIRTH_EVERY * turn).len(), asked);
    }
}

#[test]
fn aliases_of_an_edge_node_that_never_answers_stay_uncertain_through_its_restarts() {
    let (mut group, data) = (Group::new("p", "wind"), [by_alias(1, IntValue(1))]);
    for _ in 0..3 {
        hear(&mut group, "NBIRTH/e", 0, &[declare("t", 1, DataType::Int8, IntValue(0))]);
        assert_eq!(hear(&mut group, "NDATA/e", 1, &data), ["p/wind/e/t 1 Uncertain"]);
        assert_eq!(group.rebirths(Instant::now() - ANSWER_WAIT).len(), 1);
        hear(&mut group, "NDEATH/e", 0, &[]);
    }
}

#[test]
fn an_alias_is_looked_up_within_its_template_and_one_that_is_unclear_marks_all_that_it_could_mean()
{
    let holding = |member| TemplateValue(Template { metrics: vec![member], ..Template::default() });
    let gas = || holding(declare("gas", 1, DataType::Int8, IntValue(0)));
    let mut group = group();
    let birth =
        [("a", 10), ("b", 11)].map(|(name, alias)| declare(name, alias, DataType::Template, gas()));
    ask(&mut group);
    hear(&mut group, "NBIRTH/e", 0, &birth);
    let data = [by_alias(10, holding(by_alias(1, IntValue(90))))];
    assert_eq!(hear(&mut group, "NDATA/e", 1, &data), ["p/wind/e/a/gas 90 Good"]);
    let marked = hear(&mut group, "NDATA/e", 2, &[by_alias(1, IntValue(5))]);
    assert_eq!(marked, ["dropped", "p/wind/e/a/gas 90 Bad", "p/wind/e/b/gas 0 Bad"]);
}

#[test]
fn a_death_of_another_number_makes_values_stale_and_ends_no_life() {
    let mut group = group();
    assert_eq!(hear(&mut group, "NDEATH/e", 0, &[life(6)]), ["p/wind/e/ gone"]);
    assert_eq!(group.rebirths(Instant::now()).len(), 1);
    assert_eq!(hear(&mut group, "NDATA/e", 0, &[by_alias(1, IntValue(1))]), ["p/wind/e/t 1 Good"]);
    assert_eq!(hear(&mut group, "NDEATH/e", 0, &[life(7)]), ["p/wind/e/ gone"]);
    assert_eq!(hear(&mut group, "NDATA/e", 0, &[by_alias(1, IntValue(1))]), ["dropped"]);
}

#[test]
fn whatever_was_missed_is_counted_and_a_birth_is_asked_for_now_and_then() {
    for (levels, seq, alias) in [("NDATA/e", 3, 1), ("NDATA/e", 0, 9), ("DDATA/e/d", 0, 1)] {
        let (mut group, now, data) = (group(), Instant::now(), [by_alias(alias, IntValue(1))]);
        assert_eq!(hear(&mut group, levels, seq, &data)[0], "dropped");
        assert_eq!(group.rebirths(now)[0].0, "spBv1.0/wind/NCMD/e");
        hear(&mut group, levels, seq, &data);
        assert_eq!([now, now + REBIRTH_EVERY].map(|at| group.rebirths(at).len()), [0, 1]);
    }
}

#[test]
fn a_gap_breaks_the_whole_group_unless_each_life_has_it() {
    let (mut group, now, birth) = (group(), Instant::now(), [life(1)]);
    for (turn, is_new) in (0..).zip([true, true, true, false]) {
        hear(&mut group, "NBIRTH/e", 0, &birth);
        hear(&mut group, "NBIRTH/busy", 0, &birth);
        hear(&mut group, "DBIRTH/busy/d", 2, &[]);
        assert_eq!(group.take_break(), is_new);
        assert_eq!(group.rebirths(now + REBIRTH_EVERY * turn).len(), 1 + usize::from(is_new));
    }
    assert_eq!(group.rebirths(now + CALM * 2).len(), 2);
    assert!(group.take_break());
}

#[test]
fn a_birth_is_asked_for_until_it_comes_and_aliases_are_not_trusted_for_ever() {
    let (mut group, now) = (group(), Instant::now());
    let asked = |group: &mut Group, s| group.rebirths(now + Duration::from_secs(s)).len();
    hear(&mut group, "NDATA/e", 0, &[by_alias(1, IntValue(1))]);
    let times = [0, 3599, 3600, 3619, 3620, 3659, 3660];
    assert_eq!(times.map(|s| asked(&mut group, s)), [0, 0, 1, 0, 1, 0, 1]);
    hear(&mut group, "NBIRTH/e", 0, &[life(7)]);
    assert_eq!([4000, 9000].map(|s| asked(&mut group, s)), [0, 0]);
}

#[test]
fn aliases_are_checked_within_a_minute_if_a_birth_may_have_been_lost_before_the_first_data() {
    let (mut group, now) = (group(), Instant::now());
    group.edges.get_mut("e").unwrap().born_at = Some(now - BIRTH_UNSEEN_MIN * 2);
    hear(&mut group, "NDATA/e", 0, &[by_alias(1, IntValue(1))]);
    assert_eq!([0, 59, 60].map(|s| group.rebirths(now + Duration::from_secs(s)).len()), [0, 0, 1]);
}

#[test]
fn data_of_another_type_than_its_alias_has_is_not_saved_and_asks_for_a_birth() {
    let moved = Metric { name: None, ..declare("", 1, DataType::Double, DoubleValue(0.5)) };
    let mut group = group();
    assert_eq!(hear(&mut group, "NDATA/e", 0, &[moved]), ["dropped", "p/wind/e/t 5 Bad"]);
    assert_eq!(group.rebirths(Instant::now()).len(), 1);
}

#[test]
fn no_alias_is_trusted_after_a_gap() {
    let (mut group, data) = (group(), [by_alias(1, IntValue(1))]);
    assert_eq!(hear(&mut group, "NDATA/e", 1, &data), ["dropped", "p/wind/e/ gone"]);
    assert_eq!(hear(&mut group, "NDATA/e", 2, &data), ["dropped"]);
}

#[test]
fn a_devices_birth_that_can_not_be_read_ends_only_that_devices_life() {
    let (mut group, data) = (group(), [by_alias(1, IntValue(1))]);
    hear(&mut group, "DBIRTH/e/d", 0, &[declare("u", 1, DataType::Int8, IntValue(5))]);
    let changes = group.hear("spBv1.0/wind/DBIRTH/e/d", Ok(b"rubbish")).unwrap();
    assert!(matches!(&changes[..], [_, Change::Gone(keys)] if keys == "p/wind/e/d/"));
    assert_eq!(hear(&mut group, "DDATA/e/d", 2, &data), ["dropped"]);
    assert_eq!(hear(&mut group, "NDATA/e", 3, &data), ["p/wind/e/t 1 Good"]);
}

#[test]
fn history_is_saved_and_the_live_value_stands() {
    let old = Metric { is_historical: Some(true), ..by_alias(1, IntValue(3)) };
    let saved = ["p/wind/e/t 3 Good", "p/wind/e/t 5 Good"];
    assert_eq!(hear(&mut group(), "NDATA/e", 0, &[old]), saved);
}

#[test]
fn data_from_before_a_later_value_is_stale_and_asks_for_one_birth() {
    let at = |ms, metric| [Metric { timestamp: Some(ms), ..metric }];
    let gas = |value| declare("gas", 1, DataType::Int8, IntValue(value));
    let (mut group, now) = (Group::new("p", "wind"), Instant::now());
    for (turn, asked) in [(0, 1), (1, 0)] {
        hear(&mut group, "NBIRTH/e", 0, &at(9000, gas(90)));
        for (seq, ms, quality) in [(1, 1000, "Stale"), (2, 2000, "Stale"), (3, 9000, "Good")] {
            let saved = hear(&mut group, "NDATA/e", seq, &at(ms, gas(2)));
            assert_eq!(saved, [format!("p/wind/e/gas 2 {quality}")]);
        }
        assert_eq!(group.rebirths(now + REBIRTH_EVERY * turn).len(), asked);
    }
}

#[test]
fn a_missing_value_makes_the_last_one_bad() {
    let null = Metric { is_null: Some(true), ..by_alias(1, IntValue(0)) };
    let data = [null, by_alias(1, DoubleValue(f64::NAN))];
    assert_eq!(hear(&mut group(), "NDATA/e", 0, &data), ["p/wind/e/t 5 Bad"; 2]);
}

#[test]
fn a_template_is_a_folder_and_properties_give_unit_and_quality() {
    use property_value::Value;
    let values = [Value::StringValue("rpm".into()), Value::IntValue(0)]
        .map(|value| PropertyValue { value: Some(value), ..PropertyValue::default() });
    let keys = vec!["engUnit".into(), "Quality".into()];
    let properties = Some(PropertySet { keys, values: values.into() });
    let speed = Metric { properties, ..declare("speed", 3, DataType::Double, DoubleValue(1.5)) };
    let rotor = TemplateValue(Template { metrics: vec![speed], ..Template::default() });
    assert_eq!(
        hear(&mut group(), "DBIRTH/e/d", 0, &[declare("rotor", 2, DataType::Template, rotor)]),
        ["p/wind/e/d/ reborn", "p/wind/e/d/rotor/speed 1.5rpm Bad"]
    );
}

#[test]
fn history_is_no_good_reading_of_a_sensor_that_is_down() {
    let mut group = group();
    let down = Metric { is_null: Some(true), ..declare("t", 1, DataType::Int8, IntValue(0)) };
    ask(&mut group);
    hear(&mut group, "NBIRTH/e", 0, &[down]);
    let old = Metric { is_historical: Some(true), ..by_alias(1, IntValue(3)) };
    assert_eq!(hear(&mut group, "NDATA/e", 1, &[old]), ["p/wind/e/t 3 Good", "p/wind/e/t 3 Bad"]);
}

#[test]
fn nulls_copy_a_text_once_and_an_oversized_one_never() {
    let nulls = vec![Metric { is_null: Some(true), ..by_alias(1, IntValue(0)) }; 100];
    for (bytes, copies) in [(4096, 1), (4097, 0)] {
        let (mut group, text) = (group(), metric::Value::StringValue("x".repeat(bytes)));
        hear(&mut group, "NBIRTH/e", 0, &[declare("t", 1, DataType::String, text)]);
        assert_eq!(hear(&mut group, "NDATA/e", 1, &nulls).len(), copies);
    }
}

#[test]
fn a_births_live_value_stands_though_history_follows_it() {
    let reading = |value| declare("t", 1, DataType::Int8, IntValue(value));
    let birth = [reading(5), Metric { is_historical: Some(true), ..reading(3) }];
    assert_eq!(hear(&mut group(), "NBIRTH/e", 0, &birth).last().unwrap(), "p/wind/e/t 5 Good");
}

#[test]
fn a_device_that_is_heard_before_its_edge_node_takes_none_of_that_ones_keys() {
    let mut group = Group::new("p", "wind");
    let reading = |name, value| [declare(name, 1, DataType::Int8, IntValue(value))];
    assert_eq!(hear(&mut group, "DBIRTH/e/d", 1, &reading("t", 9)), ["dropped"]);
    assert_eq!(group.rebirths(Instant::now())[0].0, "spBv1.0/wind/NCMD/e");
    assert_eq!(hear(&mut group, "NBIRTH/e", 0, &reading("d/t", 5))[1], "p/wind/e/d/t 5 Good");
    assert_eq!(hear(&mut group, "DBIRTH/e/d", 1, &reading("t", 9))[1], "p/wind/e/d+/t 9 Good");
}
