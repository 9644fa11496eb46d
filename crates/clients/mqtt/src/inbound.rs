//! From the broker to observed state. A message is acknowledged only once the node has saved it, or
//! once it is known to be malformed and has been counted. Until then the broker keeps it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidewatch_api_types::Update;
use tidewatch_bridge::{Change, Date, SetChange, Writer, uptime};

use super::broker::{Broker, Delivery, Message, OnDisconnect, Retention};
use super::copies::Copies;
use super::doubts::{Doubts, is_shared, weigh_null, weigh_whole};
use super::enquiry::Enquiry;
use super::laps::Laps;
use super::level::{Level, QUIET};
use super::mapping::{self, Mapping, Null, Said};
use super::replays::{Saved, Verdict};
use super::sparkplug::Group;
use super::subscriptions::Subscriptions;

/// What tells the connection of `--map` from the bridge's others.
pub const PURPOSE: &str = "in";

const CATCHING_UP_LOOK: Duration = Duration::from_secs(5);
/// How long a connection that sends no probes is kept, if none of its messages can be dated.
const UNDATED_MAX: Duration = Duration::from_secs(30);

/// What `--map` carries from one connection to the next.
pub struct Notes {
    saved: Saved,
    laps: Laps,
    copies: Copies,
    subscriptions: Subscriptions,
    /// How many connections in a row have had no probe back.
    unprobed: u32,
}

impl Notes {
    pub fn new(saved: Saved, laps: Laps, subscriptions: Subscriptions) -> Notes {
        Notes { saved, laps, copies: Copies::default(), subscriptions, unprobed: 0 }
    }
}

/// What is to be made of the next of a connection's messages.
enum Due<'a> {
    /// With its date, and with the one that it has if it gives no time of its own.
    New(&'a Message, [Date; 2]),
    InDoubt(&'a Message),
    /// It looks like an old retained one, and the bridge has not asked for that.
    Unplaced(&'a Message),
    /// The broker has dropped some here.
    Break,
}

/// A broker that crashed has gone back in its count, and the next number can't be known until a
/// message has come. So each connection begins with a [probe](super::level). A broker may
/// hang up on that, so after two that never came back, the next connection sends none.
///
/// No broker says whether it has lost messages, so each connection is a new session.
pub fn save_messages(
    writer: &Writer,
    broker: &Broker,
    map: &[Mapping],
    Notes { saved, laps, copies, subscriptions, unprobed }: &mut Notes,
) -> Result<Infallible> {
    let session = broker.connect(PURPOSE, OnDisconnect::Queue)?;
    let (own, connected) = (broker.own_topic(), uptime());
    *unprobed = (*unprobed + 1) % 3;
    let is_probing = *unprobed != 0;
    let mut level = Level::new(broker, is_probing, writer.slack());
    let filters = mapping::filters(map);
    let mut enquiry = Enquiry::of(subscriptions.make(&session, &filters, level.filters())?);
    level.cue(&session)?;
    if is_probing {
        session.be_ready_once_answered();
    }
    let _heard = writer.hear_source();
    saved.reconnect();
    laps.reconnect();
    copies.break_all();
    let (mut doubts, mut has_unnumbered) = (Doubts::default(), false);
    loop {
        let (began, messages) = (uptime(), session.messages(QUIET));
        laps.hear_answers(&session);
        let mut messages = messages?;
        messages.iter_mut().for_each(|it| subscriptions.place(&session, it));
        if messages.is_empty() && level.hear_nothing(&session, began)? {
            saved.end_queue();
        }
        let (mut due, mut news) = (Vec::new(), Vec::new());
        for message in &messages {
            let verdict = saved.judge(message, || laps.has_gone_back(broker));
            if saved.take_skip() {
                copies.break_all();
                due.push(Due::Break);
            }
            level.hear(message);
            news.extend((verdict == Verdict::New && message.id != 0).then_some(message.id));
            if message.topic.starts_with(&own) {
                continue;
            }
            let dates = [level.date, copies.date(message, level.date)];
            let is_stored = message.retention == Retention::Stored;
            has_unnumbered |= message.id == 0 && !is_stored;
            // A fetch has ended by then, or else takes no acknowledgement.
            let is_unasked =
                message.id != 0 && (level.is_probed || session.welcome.has_subscription_ids);
            due.extend(match verdict {
                // Saving it would put it after later ones.
                _ if is_stored => is_unasked.then_some(Due::Unplaced(message)),
                Verdict::New => Some(Due::New(message, dates)),
                Verdict::InDoubt => Some(Due::InDoubt(message)),
                Verdict::Old => None,
            });
        }
        if session.take_overflow(messages.last()) && has_unnumbered {
            copies.break_all();
            due.push(Due::Break);
        }
        laps.pass(news.into_iter());
        if level.is_probed {
            *unprobed = 0;
            subscriptions.confirm(&session, &filters);
        }
        saved.note_ahead();
        writer.apply_dated(due.iter().flat_map(|due| changes(writer, map, due, &mut doubts)));
        saved.note();
        session.acknowledge(&messages)?;
        let is_broken = due.iter().any(|it| matches!(it, Due::Break));
        if is_broken {
            tracing::warn!(
                "the broker may have dropped messages. Values are stale until said again"
            );
        }
        if writer.take_loss() || is_broken {
            level.want_cue();
        }
        level.cue_if_due(&session)?;
        if !session.welcome.has_subscription_ids {
            enquiry.answers()?.iter().for_each(|it| copies.note_retained(it));
            enquiry.ask(broker, messages.iter().filter(|it| !it.topic.starts_with(&own)))?;
        }
        // Its probe came behind the queue, and shows that the broker lets it publish there.
        if level.is_probed {
            laps.publish(broker, &session, level.probes_sent)?;
        }
        if !messages.is_empty() {
            level.go_on(&session)?;
        }
        let may_be_dated = is_probing || level.date.is_some() || began < connected + UNDATED_MAX;
        ensure!(may_be_dated, "it takes a probe to tell that its messages are not old");
    }
}

fn changes(
    writer: &Writer,
    map: &[Mapping],
    due: &Due,
    doubts: &mut Doubts,
) -> Vec<(Change, Date)> {
    let (message, is_in_doubt, [date, untimed]) = match *due {
        Due::New(message, dates) => (message, false, dates),
        Due::InDoubt(message) => (message, true, [None; 2]),
        Due::Unplaced(message) => {
            let why = "the broker flags it as retained, so it may be of any age";
            return vec![(Change::dropped(&message.topic, why), None)];
        }
        Due::Break => return vec![(Change::Break, None)],
    };
    if !is_in_doubt {
        *doubts = Doubts::default();
    }
    let topic = &message.topic;
    let said = match message.payload().and_then(|it| mapping::read(map, topic, it)) {
        Ok(said) => said,
        Err(why) => {
            // An old message must not mark what another node has written since.
            let mut keys = mapping::keys(map, topic);
            keys.retain(|key| !is_in_doubt || !is_shared(key));
            let spoilt = keys.into_iter().map(Change::Spoilt);
            let all = [Change::dropped(topic, why)].into_iter().chain(spoilt);
            return all.map(|change| (change, None)).collect();
        }
    };
    let change = |said| match said {
        // No new message has the time of an old one.
        Said::OfSet { time: Some(_), .. } if is_in_doubt => Vec::new(),
        Said::OfSet { key, change, .. } if is_in_doubt => match change {
            SetChange::Whole(elements) => weigh_whole(&key, elements),
            SetChange::Insert(text) => {
                doubts.weigh(writer, Update { key, insert: Some(text), ..Update::default() })
            }
            SetChange::Remove(text) => {
                doubts.weigh(writer, Update { key, remove: Some(text), ..Update::default() })
            }
        },
        Said::OfSet { key, change, time, quality } => {
            vec![Change::OfSet { key, change, time, quality }]
        }
        Said::Update(update) if is_in_doubt => doubts.weigh(writer, update),
        Said::Update(update) => vec![Change::Said(update)],
        Said::Null(null) if is_in_doubt => Vec::from_iter(weigh_null(null)),
        Said::Null(Null { key, time: Some(time) }) => vec![Change::Failed(key, time)],
        Said::Null(null) => vec![Change::Down(null.key)],
        Said::Absent(key) => vec![Change::Absent(key)],
    };
    let dated = |change| match &change {
        Change::Said(update) if update.source_time.is_some() => (change, untimed.and(date)),
        _ => (change, untimed),
    };
    said.into_iter().flat_map(change).map(dated).collect()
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
        if group.take_break() {
            writer.apply([Change::Break]);
        }
        let messages = session.messages(Duration::from_secs(1))?;
        let hear = |message: &Message| {
            let changes = group.hear(&message.topic, message.payload());
            let changes = changes.unwrap_or_else(|why| vec![Change::dropped(&message.topic, why)]);
            let (broken, date) = (group.take_break().then_some(Change::Break), message.received);
            broken.into_iter().chain(changes).map(move |change| (change, Some(date)))
        };
        writer.apply_dated(messages.iter().filter(|it| !it.retention.is_flagged()).flat_map(hear));
        if session.take_overflow(messages.last()) {
            group.doubt_all();
        }
        session.acknowledge(&messages)?;
    }
}

fn want_births(writer: &Writer, group: &mut Group) {
    let saved = writer.read(&group.keys);
    let edges: BTreeSet<_> =
        saved.iter().filter_map(|it| it.key.strip_prefix(&group.keys)?.split('/').next()).collect();
    edges.into_iter().for_each(|edge| group.want_birth(edge));
}
