//! What a broker sends the bridge, and the mappings that the bridge is started with.

use std::time::Instant;

use bytes::BytesMut;
use rumqttc::v5::mqttbytes::QoS;
use rumqttc::v5::mqttbytes::v5::{Packet, Publish};
use srad_types::payload::{DataType, Message, Metric, Payload, metric};
use tidewatch_bridge::Change;
use tidewatch_mqtt::mapping::{self, Mapping, Said};
use tidewatch_mqtt::sparkplug::Group;
use tidewatch_observed::{Action, Update};

const PACKET_BYTES_MAX: u32 = 1 << 16;

/// A message can pick neither a key outside its mapping or group, nor an update that doesn't bear
/// repeating.
pub fn run(input: &[u8]) {
    if let Ok(mapping) = String::from_utf8_lossy(input).parse::<Mapping>() {
        let _ = (mapping.check("p001"), mapping::filters(&[mapping]));
    }
    let mappings = ["scada/=p001/plant/".parse().expect("it is a mapping")];
    let mut group = Group::new("p001", "wind");
    let mut stream = BytesMut::from(input);
    while let Ok(packet) = Packet::read(&mut stream, Some(PACKET_BYTES_MAX)) {
        let Packet::Publish(Publish { topic, payload, .. }) = packet else { continue };
        let topic = String::from_utf8_lossy(&topic);
        for said in mapping::read(&mappings, &topic, &payload).unwrap_or_default() {
            if let Said::OfSet { key, .. } = &said {
                assert_eq!(key.strip_prefix("p001/plant/"), topic.strip_prefix("scada/"));
            }
            let Said::Update(update) = said else { continue };
            let Update { key, action } = update.try_into().expect("it has one action");
            assert_eq!(key.strip_prefix("p001/plant/"), topic.strip_prefix("scada/"));
            assert!(!matches!(action, Action::Add(_)));
        }
        for change in group.hear(&topic, Ok(&payload)).unwrap_or_default() {
            match change {
                Change::Update(it) => assert!(it.key.starts_with("p001/wind/") && it.set.is_some()),
                Change::Gone(prefix)
                | Change::Reborn(prefix)
                | Change::Down(prefix)
                | Change::Spoilt(prefix) => {
                    assert!(prefix.starts_with("p001/wind/"))
                }
                Change::Backfill { past, present } => {
                    assert!(present.key.starts_with("p001/wind/") && present.set.is_some());
                    assert!(past.iter().all(|it| it.key == present.key && it.set.is_some()));
                }
                Change::Dropped { .. } => {}
                other => panic!("{other:?} is not for Sparkplug"),
            }
        }
        assert!(group.rebirths(Instant::now()).iter().all(|it| rumqttc::valid_topic(&it.0)));
    }
}

fn published(topic: &str, payload: Vec<u8>) -> Vec<u8> {
    let mut bytes = BytesMut::new();
    Publish::new(topic, QoS::AtMostOnce, payload, None).write(&mut bytes).expect("it is a packet");
    bytes.to_vec()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let payloads = [
        "11.4",
        "true",
        "Grid fault",
        r#""open""#,
        r#"{"insert":"gale"}"#,
        r#"{"remove":"gale"}"#,
        r#"{"value":1,"timestamp":1799078400000,"quality":192,"unit":"m"}"#,
    ];
    let plain = payloads.map(|payload| published("scada/WROT/RotSpd", payload.into()));
    let life = ["NBIRTH/e", "NDATA/e", "DBIRTH/e/d", "DDATA/e/d", "DDEATH/e/d", "NDEATH/e"];
    let life = life.into_iter().zip(0..).flat_map(|(levels, seq)| {
        let metric = Metric {
            name: levels.contains("BIRTH").then(|| "speed".into()),
            alias: Some(1),
            datatype: Some(DataType::Int16 as u32),
            value: Some(metric::Value::IntValue(7)),
            ..Metric::default()
        };
        let payload = Payload { seq: Some(seq), metrics: vec![metric], ..Payload::default() };
        published(&format!("spBv1.0/wind/{levels}"), payload.encode_to_vec())
    });
    plain.into_iter().chain([life.collect(), b"scada/=p001/;field=/kw".to_vec()]).collect()
}
