//! From the broker to observed state. A message is acknowledged only once the node has saved it, or
//! once it is known to be malformed and has been counted. Until then the broker keeps it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::broker::{Broker, Delivery, Message, OnDisconnect};
use super::doubts::{Doubts, is_shared, weigh_null};
use super::laps::Laps;
use super::mapping::{self, Mapping, Said};
use super::replays::{RUN_MIN, Saved, Verdict};
use super::sparkplug::Group;
use crate::bridge::{Change, Writer};

/// A broker that has had every acknowledgement and sends nothing for this long has no queue left.
const QUIET: Duration = Duration::from_secs(2);
const CATCHING_UP_LOOK: Duration = Duration::from_secs(5);

/// A broker that crashed has gone back in its count, and the next number can't be known until a
/// message has come. So each connection begins with a *probe* from the bridge to itself. A broker may
/// hang up on that, so one that never came back is not followed by another at once.
///
/// No broker says whether it has lost messages, so each connection is a new session. A plant that
/// subscribes to the probes learns when to say everything again.
pub fn save_messages(
    writer: &Writer,
    broker: &Broker,
    map: &[Mapping],
    (saved, laps): (&mut Saved, &mut Laps),
    probes: &mut bool,
) -> Result<Infallible> {
    let session = broker.connect("in", OnDisconnect::Queue)?;
    let (own, probe) = (broker.own_topic(), rand::random::<[u8; 16]>());
    let is_probing = std::mem::replace(probes, !*probes);
    let mut filters = mapping::filters(map);
    // Not where plants listen: all that they said again would be another burst.
    let count = format!("{own}/count");
    filters.extend([own.clone(), count.clone()].into_iter().filter(|_| is_probing));
    session.requests.subscribe(filters)?;
    let _heard = writer.hear_source();
    let send_probe = || match is_probing {
        true => session.requests.publish(&own, probe.into(), Delivery::AtLeastOnce),
        false => Ok(()),
    };
    send_probe()?;
    saved.reconnect();
    let (mut is_probed, mut has_probed_again) = (false, false);
    laps.reconnect();
    let (mut doubts, mut last_batch) = (Doubts::default(), None::<Instant>);
    let mut burst = 0;
    loop {
        let messages = session.messages(QUIET);
        laps.hear_answers(&session);
        let messages = messages?;
        if messages.is_empty() && last_batch.is_none_or(|at| at.elapsed() >= QUIET) {
            saved.end_queue();
            // A queue that was full has dropped the first, and the number of the next shows that.
            if !is_probed && last_batch.is_some() && !std::mem::replace(&mut has_probed_again, true)
            {
                send_probe()?;
            }
            // The end of a burst may have been dropped too, and only a later message's number shows that.
            if is_probed && std::mem::take(&mut burst) >= RUN_MIN {
                session.requests.publish(&count, probe.into(), Delivery::AtLeastOnce)?;
            }
        }
        burst += messages.iter().filter(|it| it.id != 0).count();
        let judged = messages.iter().map(|it| (saved.judge(it, || laps.has_gone_back(broker)), it));
        // Saving a retained message would make it look new.
        let mut due =
            Vec::from_iter(judged.filter(|(it, of)| *it != Verdict::Old && !of.is_retained));
        let news = due.iter().filter(|(verdict, it)| *verdict == Verdict::New && it.id != 0);
        laps.pass(news.map(|(_, message)| message.id));
        due.retain(|(_, message)| !message.topic.starts_with(&own));
        is_probed |= messages.iter().any(|it| it.payload().is_ok_and(|it| it == probe));
        *probes |= is_probed;
        saved.note_ahead();
        for run in due.chunk_by(|one, next| one.0 == next.0) {
            if run[0].0 == Verdict::New {
                doubts = Doubts::default();
            }
            writer.apply(run.iter().flat_map(|&(verdict, message)| {
                changes(writer, map, message, (verdict == Verdict::InDoubt).then_some(&mut doubts))
            }));
        }
        if due.is_empty() {
            writer.apply([]);
        }
        saved.note();
        session.acknowledge(&messages)?;
        if saved.take_skip() {
            writer.begin_session();
            send_probe()?;
        } else if writer.take_loss() {
            send_probe()?;
        }
        // Its probe came behind the queue, and shows that the broker lets it publish there.
        if is_probed {
            laps.publish(broker, &session)?;
        }
        last_batch = messages.first().map(|_| Instant::now()).or(last_batch);
    }
}

fn changes(
    writer: &Writer,
    map: &[Mapping],
    message: &Message,
    mut doubts: Option<&mut Doubts>,
) -> Vec<Change> {
    let topic = &message.topic;
    let said = match message.payload().and_then(|it| mapping::read(map, topic, it)) {
        Ok(said) => said,
        Err(why) => {
            // An old message must not mark what another node has written since.
            let mut keys = mapping::keys(map, topic);
            keys.retain(|key| doubts.is_none() || !is_shared(key));
            let spoilt = keys.into_iter().map(Change::Spoilt);
            return [Change::dropped(topic, why)].into_iter().chain(spoilt).collect();
        }
    };
    let change = |said| match (said, &mut doubts) {
        (Said::Update(update), None) => vec![Change::Update(update)],
        (Said::Update(update), Some(doubts)) => doubts.weigh(writer, update),
        (Said::Null(null), None) => vec![Change::Down(null.key)],
        (Said::Null(null), Some(_)) => Vec::from_iter(weigh_null(null)),
    };
    said.into_iter().flat_map(change).collect()
}

/// Sparkplug is sent at QoS 0 and only when a value changes, so nothing is known of the time between
/// two connections. Values are stale from the end of one until their births in the next.
pub fn follow_group(writer: &Writer, broker: &Broker, node: &str, id: &str) -> Result<Infallible> {
    let mut group = Group::new(node, id);
    let session = broker.connect(&format!("sparkplug-{id}"), OnDisconnect::Forget)?;
    session.requests.subscribe(vec![group.filter()])?;
    let _heard = writer.hear_source();
    let mut next_look = Some(Instant::now());
    loop {
        if writer.take_loss() {
            group.want_all_births();
            next_look = Some(Instant::now());
        }
        // A node that has yet to catch up may come to know of more edge nodes.
        if next_look.is_some_and(|at| at <= Instant::now()) {
            next_look = (!writer.has_caught_up()).then(|| Instant::now() + CATCHING_UP_LOOK);
            want_births(writer, &mut group);
        }
        for (topic, command) in group.rebirths(Instant::now()) {
            session.requests.publish(&topic, command, Delivery::AtMostOnce)?;
        }
        let messages = session.messages(Duration::from_secs(1))?;
        let hear = |message: &Message| {
            let changes = group.hear(&message.topic, message.payload());
            changes.unwrap_or_else(|why| vec![Change::dropped(&message.topic, why)])
        };
        writer.apply(messages.iter().filter(|message| !message.is_retained).flat_map(hear));
        session.acknowledge(&messages)?;
    }
}

fn want_births(writer: &Writer, group: &mut Group) {
    let saved = writer.read(&group.keys);
    let edges: BTreeSet<_> =
        saved.iter().filter_map(|it| it.key.strip_prefix(&group.keys)?.split('/').next()).collect();
    edges.into_iter().for_each(|edge| group.want_birth(edge));
}
