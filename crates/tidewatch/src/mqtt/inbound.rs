//! From the broker to observed state. A message is acknowledged only once the node has saved it, or
//! once it is known to be malformed and has been counted. Until then the broker keeps it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::broker::{Broker, Delivery, Message, OnDisconnect};
use super::mapping::{self, Mapping};
use super::replays::Saved;
use super::sparkplug::Group;
use crate::bridge::{Change, Writer};

pub fn save_messages(
    writer: &Writer,
    broker: &Broker,
    map: &[Mapping],
    saved: &mut Saved,
) -> Result<Infallible> {
    let session = broker.connect("in", OnDisconnect::Queue)?;
    session.requests.subscribe(mapping::filters(map))?;
    saved.reconnect();
    loop {
        let messages = session.messages(Duration::MAX)?;
        // Saving a retained message would make it look new.
        let news = messages.iter().filter(|message| saved.is_news(message) && !message.is_retained);
        let news: Vec<_> = news.collect();
        saved.note_first_number();
        writer.apply(news.into_iter().flat_map(|message| {
            match message.payload().and_then(|it| mapping::updates(map, &message.topic, it)) {
                Ok(updates) => updates.into_iter().map(Change::Update).collect(),
                Err(why) => vec![Change::dropped(&message.topic, why)],
            }
        }));
        saved.note();
        session.acknowledge(&messages)?;
    }
}

/// Sparkplug is sent at QoS 0 and only when a value changes, so nothing is known of the time between
/// two connections. Values are stale from the end of one until their births in the next.
pub fn follow_group(writer: &Writer, broker: &Broker, node: &str, id: &str) -> Result<Infallible> {
    let mut group = Group::new(node, id);
    writer.apply([Change::Gone(group.keys.clone())]);
    let session = broker.connect(&format!("sparkplug-{id}"), OnDisconnect::Forget)?;
    session.requests.subscribe(vec![group.filter()])?;
    let saved = writer.read(&group.keys);
    let edges: BTreeSet<_> =
        saved.iter().filter_map(|it| it.key.strip_prefix(&group.keys)?.split('/').next()).collect();
    edges.into_iter().for_each(|edge| group.want_birth(edge));
    loop {
        for (topic, command) in group.rebirths(Instant::now()) {
            session.requests.publish(&topic, command, Delivery::AtMostOnce)?;
        }
        let messages = session.messages(Duration::from_secs(1))?;
        let hear = |message: &Message| {
            let changes = message.payload().and_then(|it| group.hear(&message.topic, it));
            changes.unwrap_or_else(|why| vec![Change::dropped(&message.topic, why)])
        };
        writer.apply(messages.iter().filter(|message| !message.is_retained).flat_map(hear));
        session.acknowledge(&messages)?;
    }
}
