//! From a subscription to observed state.
//!
//! A notification is saved on the session's own thread, so it is acknowledged only once the node
//! has flushed it. Until then changes wait in the source's queues, and the bridge keeps none.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use opcua::client::{MonitoredItemMap, OnSubscriptionNotificationCore, Session};
use opcua::sync::Mutex;
use opcua::types::{
    DataChangeNotification, DataValue, NodeId, NotificationMessage, StatusChangeNotification,
    StatusCode, TimestampsToReturn, Variant,
};
use tidewatch_api_types::{Quality, Scalar, Update};
use tidewatch_bridge::{Change, Writer};
use tidewatch_observed::Value;
use tidewatch_observed::state::limits::{TEXT_BYTES_MAX, UNIT_BYTES_MAX};

use crate::audit::{Audit, Namespaces};
use crate::browse::{self, Found, Variable};
use crate::clock::{Clock, Skew};
use crate::config::Source;
use crate::grants::{self, Grant, QUEUE_CHANGES, SAMPLE_EVERY};
use crate::health::{Health, health_of};
use crate::identity::Identity;
use crate::pulse::Pulse;
use crate::undecodable::Undecodable;
use crate::{session, status};

const PUBLISH_EVERY: Duration = Duration::from_millis(500);
/// In publishing intervals. A subscription outlives its session, so that it can't end unnoticed.
const KEEP_ALIVE_COUNT: u32 = 4;
const LIFETIME_COUNT: u32 = 120;
const NOTIFICATION_CHANGES_MAX: u32 = 1000;
/// How many turns of the audit a change has, to be notified. They do not pass while the node holds this up.
const MUTE_TURNS: u64 = 20;
const NOT_RUNNING: &str = "its server says that it is not running, or has no data";
/// A keep-alive comes an interval after the one in which nothing changed, and a server's timer is not exact.
const LULL_SLACK_SAMPLES: u32 = 2;

/// A subscription begins with every value, so all are stale from the end of one until the next.
pub async fn follow(
    source: &Source,
    identity: &Identity,
    keys: &str,
    writer: &Writer,
    (undecodable, audit): (&mut Undecodable, &mut Audit),
) -> Result<Infallible> {
    let mut has_subscribed = false;
    let mut job = async |session: &Session| {
        let health = health_of(source, session).await?;
        ensure!(health != Health::Down, NOT_RUNNING);
        let check_health = async || {
            let now = health_of(source, session).await?;
            ensure!(now != Health::Down, NOT_RUNNING);
            ensure!(now == health, "its service level is now {now:?}, which takes a new session");
            Ok(())
        };
        let namespaces = Namespaces::of(session).await?;
        let mut found = browse::variables(session, &source.nodes, undecodable).await?;
        undecodable.leave_out(session, &mut found).await?;
        let Found { variables, left_out, shut, .. } = &found;
        writer.apply(
            left_out.iter().map(|(path, why)| Change::dropped(&format!("{keys}{path}"), why)),
        );
        let _heard = writer.hear_source();
        let (ended, ending) = mpsc::channel();
        let saver =
            Saver::new(variables, keys, writer.clone(), (Clock::of(session), health), ended);
        let clocks = Clock::of(session).compare(session).await;
        let pulses = subscribe(session, variables, &saver).await?;
        tracing::info!(source = source.name, variables = variables.len(), "subscribed");
        has_subscribed = true;
        tokio::select! {
            biased;
            failure = watch_over(session, (&ending, &pulses), shut, writer, check_health) => failure,
            failure = audit.run(session, (&namespaces, &found, clocks), &saver) => failure,
        }
    };
    let job = async |session: &Session| {
        tokio::select! {
            biased;
            failure = until_held_up() => failure,
            failure = job(session) => failure,
        }
    };
    let Err(failure) = session::run(source, identity, job).await;
    undecodable.learn(&failure);
    writer.apply(
        has_subscribed.then(|| Change::dropped(keys, "whatever changes until the next session")),
    );
    Err(failure)
}

/// Nothing runs on this thread while the node is away. A source keeps its changes only for so long, and
/// need not say that it has dropped them, or the subscription.
async fn until_held_up() -> Result<Infallible> {
    loop {
        let began = Instant::now();
        tokio::time::sleep(PUBLISH_EVERY).await;
        let is_kept = began.elapsed() < Duration::from_millis(session::SESSION_LIFE_MS.into());
        ensure!(is_kept, "it was held up for longer than the source keeps its changes");
    }
}

async fn subscribe(session: &Session, variables: &[Variable], saver: &Saver) -> Result<Vec<Pulse>> {
    let (mut left, mut pulses) = (Vec::from_iter(variables.iter().zip(1..)), Vec::new());
    while !left.is_empty() {
        let pulse = Pulse::default();
        pulses.push(pulse.clone());
        let statuses = monitor(session, Saver { pulse, ..saver.clone() }, &left).await?;
        // Those that one subscription has no room for get another.
        let may_take_more = statuses.iter().any(StatusCode::is_good);
        for (item, status) in std::mem::take(&mut left).into_iter().zip(statuses) {
            if status == StatusCode::BadTooManyMonitoredItems && may_take_more {
                left.push(item);
            } else if status.is_bad() {
                saver.note_refused(item.1, status);
            }
        }
    }
    Ok(pulses)
}

/// Makes one subscription, and gives what became of each variable.
async fn monitor(
    session: &Session,
    saver: Saver,
    variables: &[(&Variable, u32)],
) -> Result<Vec<StatusCode>> {
    let (pulse, known) = (saver.pulse.clone(), saver.items.clone());
    let made = session.create_subscription(
        PUBLISH_EVERY,
        LIFETIME_COUNT,
        KEEP_ALIVE_COUNT,
        NOTIFICATION_CHANGES_MAX,
        0,
        true,
        saver,
    );
    let subscription = match made.await {
        // Those that it has go on. With none, the session must be tried again.
        Err(it) if it.status() == StatusCode::BadTooManySubscriptions && variables[0].1 > 1 => {
            return Ok(vec![it.status(); variables.len()]);
        }
        made => made?,
    };
    let add = async |some: &[(&Variable, u32)]| {
        let requests = some.iter().map(|(it, handle)| grants::request(&it.id, *handle)).collect();
        session.create_monitored_items(subscription, TimestampsToReturn::Source, requests).await
    };
    let items = session::in_requests(variables, add).await?;
    for ((_, handle), item) in variables.iter().zip(&items) {
        let granted = item.result.revised_queue_size.max(1);
        known.lock().entry(*handle).and_modify(|it| it.queue_changes = granted);
    }
    let grant = || Grant::of(session, subscription, items.iter().map(|it| &it.result));
    let first = grant()?;
    if SAMPLE_EVERY * first.queue_changes < first.publish_every {
        // Such a short queue must be emptied after each sample. If the source refuses, history has more gaps.
        let lifetime = LIFETIME_COUNT * PUBLISH_EVERY.div_duration_f32(SAMPLE_EVERY) as u32;
        let most = NOTIFICATION_CHANGES_MAX;
        let _ = session.modify_subscription(subscription, SAMPLE_EVERY, lifetime, 1, most, 0).await;
    }
    let grant = grant()?;
    pulse.expect_every(grant.keep_alive);
    if grant.queue_changes < QUEUE_CHANGES
        || grant.sample_every.max(grant.publish_every) > PUBLISH_EVERY
    {
        tracing::warn!(
            ?grant,
            "a source grants less than was asked, so history may have fewer changes"
        );
    }
    Ok(items.into_iter().map(|item| item.result.status_code).collect())
}

/// A source whose values are steady says nothing, so it is asked whether it is there.
async fn watch_over(
    session: &Session,
    (ending, pulses): (&Receiver<StatusCode>, &[Pulse]),
    shut: &[NodeId],
    writer: &Writer,
    check_health: impl AsyncFn() -> Result<()>,
) -> Result<Infallible> {
    let mut shut = shut.iter().cycle();
    loop {
        tokio::time::sleep(PUBLISH_EVERY).await;
        check_health().await?;
        pulses.iter().try_for_each(|it| it.check(PUBLISH_EVERY))?;
        writer.apply([]);
        ensure!(!writer.take_loss(), "the node has lost values, which takes a new session");
        if let Ok(status) = ending.try_recv() {
            bail!("it ended the subscription, or changed what a variable means: {status}");
        }
        if let Some(id) = shut.next()
            && browse::children(session, id).await?.is_ok()
        {
            bail!("it will now browse {id}, which takes a new session");
        }
    }
}

/// For all of a session's subscriptions.
#[derive(Clone)]
pub struct Saver {
    writer: Writer,
    /// By client handle, which counts the variables from 1.
    items: Arc<Mutex<HashMap<u32, Item>>>,
    clock: Clock,
    /// Is told if the source ends a subscription.
    ended: Sender<StatusCode>,
    /// Of one subscription.
    pulse: Pulse,
}

#[derive(Default)]
struct Item {
    last: Update,
    /// The turn of the audit since which reads have differed from that, with nothing notified.
    differs_since: Option<u64>,
    /// How many changes the source keeps for it.
    queue_changes: u32,
    /// Its server is degraded, so no value is better than uncertain.
    is_degraded: bool,
}

impl Saver {
    fn new(
        variables: &[Variable],
        keys: &str,
        writer: Writer,
        (clock, health): (Clock, Health),
        ended: Sender<StatusCode>,
    ) -> Saver {
        let blank = |Variable { path, unit, .. }: &Variable| Update {
            key: format!("{keys}{path}"),
            // The key may have had one in an earlier session.
            unit: Some(unit.clone().unwrap_or_default()),
            ..Update::default()
        };
        let items = variables.iter().map(|it| Item {
            last: blank(it),
            differs_since: None,
            queue_changes: QUEUE_CHANGES,
            is_degraded: health == Health::Degraded,
        });
        Saver {
            writer,
            items: Arc::new(Mutex::new((1..).zip(items).collect())),
            clock,
            ended,
            pulse: Pulse::default(),
        }
    }

    /// If it was for want of room, no new session would do better.
    fn note_refused(&self, handle: u32, status: StatusCode) {
        let mut items = self.items.lock();
        self.writer.apply(items.get(&handle).map(|it| Change::dropped(&it.last.key, status)));
        if [StatusCode::BadTooManyMonitoredItems, StatusCode::BadTooManySubscriptions]
            .contains(&status)
        {
            items.remove(&handle);
        }
    }

    /// Whether what was read shows that the variable's changes are not notified. It is then saved.
    pub fn is_mute(&self, handle: u32, read: &DataValue, turn: u64) -> bool {
        let mut items = self.items.lock();
        let changes = items.get_mut(&handle).and_then(|it| it.check(read, self.clock.skew(), turn));
        changes.map(|it| self.writer.apply(it)).is_some()
    }
}

impl Item {
    fn check(&mut self, read: &DataValue, skew: Skew, turn: u64) -> Option<Vec<Change>> {
        let (mut next, mut changes) = (self.last.clone(), Vec::new());
        take(&mut next, read, (skew, self.is_degraded), &mut changes);
        let gist = |it: &Update| {
            Some((it.quality.filter(|it| *it != Quality::Bad)?, it.set.clone().map(|it| it.0)))
        };
        if gist(&next) == gist(&self.last) {
            self.differs_since = None;
            return None;
        }
        (turn >= *self.differs_since.get_or_insert(turn) + MUTE_TURNS).then(|| {
            self.last = next;
            changes
        })
    }
}

impl OnSubscriptionNotificationCore for Saver {
    fn on_subscription_notification(&mut self, message: NotificationMessage, _: MonitoredItemMap) {
        let (mut missed, mut changes, skew) = (Vec::new(), Vec::new(), self.clock.skew());
        if !self.pulse.hear(&message) {
            changes.push(Change::Break);
            let _ = self.ended.send(StatusCode::BadSequenceNumberInvalid);
        }
        let (mut items, lull) = (self.items.lock(), self.pulse.lull());
        let mut counts = HashMap::<u32, u32>::new();
        for part in message.notification_data.iter().flatten() {
            if let Some(change) = part.inner_as::<StatusChangeNotification>() {
                // If nobody listens, the session is ending anyway.
                let _ = self.ended.send(change.status);
            }
            let data = part.inner_as::<DataChangeNotification>();
            for item in data.iter().flat_map(|it| it.monitored_items.iter().flatten()) {
                match items.get_mut(&item.client_handle) {
                    // Its unit may be another now, and only a new session reads that.
                    Some(Item { last, .. })
                        if last.quality.is_some() && item.value.status().semantics_changed() =>
                    {
                        changes.push(Change::dropped(&last.key, "its meaning has changed"));
                        items.remove(&item.client_handle);
                        let _ = self.ended.send(StatusCode::BadInvalidState);
                    }
                    Some(Item { last, differs_since, queue_changes, is_degraded }) => {
                        *differs_since = None;
                        let count = counts.entry(item.client_handle).or_default();
                        *count += 1;
                        // A queue of one has no overflow bit, and some sources never set the bit.
                        let may_have_overflowed = count == queue_changes
                            && last.quality.is_some()
                            && lull
                                > SAMPLE_EVERY * queue_changes.saturating_add(LULL_SLACK_SAMPLES);
                        if may_have_overflowed || item.value.status().overflow() {
                            missed.push(Change::Missed(last.key.clone()));
                        }
                        take(last, &item.value, (skew, *is_degraded), &mut changes);
                    }
                    None => {
                        changes.push(Change::dropped("a source", "a value that nobody asked for"))
                    }
                }
            }
        }
        if !missed.is_empty() {
            self.writer.apply(missed);
        }
        self.writer.apply(changes);
    }
}

fn take(
    last: &mut Update,
    data: &DataValue,
    (skew, is_degraded): (Skew, bool),
    changes: &mut Vec<Change>,
) {
    let status = data.status();
    if status.overflow() {
        changes.push(Change::dropped(
            &last.key,
            "changes before this one overflowed the source's queue",
        ));
    }
    let value = match data.value.as_ref().map_or(Ok(None), |it| value(it, skew)) {
        Ok(value) => value,
        Err(_) if status.is_bad() => None,
        Err(why) => {
            changes.push(Change::dropped(&last.key, why));
            // The value that it replaces must not pass for the present one.
            if last.set.is_none() || last.quality == Some(Quality::Bad) {
                return;
            }
            None
        }
    };
    last.quality = Some(match status::quality(status) {
        _ if value.is_none() => Quality::Bad,
        Quality::Good if is_degraded => Quality::Uncertain,
        quality => quality,
    });
    // A bad reading comes with no value, and the last one stands in.
    last.set = value.map(Scalar).or(last.set.take());
    last.source_time = data.source_timestamp.and_then(|it| skew.source_time(it));
    if last.set.is_none() {
        return changes.push(Change::Down(last.key.clone()));
    }
    changes.push(Change::Update(last.clone()));
    // One that no node takes is counted once, and then the key has none.
    last.unit.take_if(|unit| unit.is_empty() || unit.len() > UNIT_BYTES_MAX);
}

/// `None` if the source has no value just now.
fn value(variant: &Variant, skew: Skew) -> Result<Option<Value>> {
    let finite = |number: f64| number.is_finite().then_some(Value::Float(number));
    let fitting = |text: &str| {
        ensure!(text.len() <= TEXT_BYTES_MAX, "a text is over {TEXT_BYTES_MAX} bytes");
        Ok(Value::Text(text.into()))
    };
    Ok(Some(match variant {
        Variant::Empty => return Ok(None),
        Variant::String(text) if text.is_null() => return Ok(None),
        Variant::LocalizedText(text) if text.text.is_null() => return Ok(None),
        Variant::DateTime(time) if time.is_null() || skew.as_given(**time).is_null() => {
            return Ok(None);
        }
        // By way of its digits, or 11.4 would become 11.399999618530273.
        Variant::Float(number) => return Ok(finite(number.to_string().parse()?)),
        &Variant::Double(number) => return Ok(finite(number)),
        &Variant::Boolean(truth) => Value::Bool(truth),
        &Variant::SByte(number) => Value::Int(number.into()),
        &Variant::Byte(number) => Value::Int(number.into()),
        &Variant::Int16(number) => Value::Int(number.into()),
        &Variant::UInt16(number) => Value::Int(number.into()),
        &Variant::Int32(number) => Value::Int(number.into()),
        &Variant::UInt32(number) => Value::Int(number.into()),
        &Variant::Int64(number) => Value::Int(number),
        &Variant::UInt64(number) => number.try_into().map_or(Value::Large(number), Value::Int),
        Variant::String(text) => fitting(text.as_ref())?,
        Variant::LocalizedText(text) => fitting(text.text.as_ref())?,
        Variant::DateTime(time) => Value::Text(skew.as_given(**time).to_rfc3339()),
        _ => bail!("a reading can't be an array, a structure or bytes"),
    }))
}

#[cfg(test)]
mod tests {
    use opcua::types::{DateTime, LocalizedText, UAString};

    use super::*;

    #[test]
    fn a_null_of_any_type_is_no_value() {
        let nulls: [Variant; _] =
            [UAString::null().into(), LocalizedText::null().into(), DateTime::null().into()];
        assert_eq!(nulls.map(|it| value(&it, Skew::default()).unwrap()), [None, None, None]);
        assert_eq!(value(&"".into(), Skew::default()).unwrap(), Some(Value::Text("".into())));
    }

    #[test]
    fn a_variable_is_mute_only_once_reads_have_long_differed_from_what_was_notified() {
        let mut item = Item::default();
        take(&mut item.last, &DataValue::value_only(0), Default::default(), &mut Vec::new());
        let reads = [(90, 1), (0, 2), (90, 30), (91, 49), (91, 50), (91, 51)];
        let is_mute =
            |(it, turn)| item.check(&DataValue::value_only(it), Skew::default(), turn).is_some();
        assert_eq!(reads.map(is_mute), [false, false, false, false, true, false]);
    }

    #[test]
    fn an_overflow_is_counted_and_its_value_is_still_saved() {
        let status = StatusCode::Good.set_info_type(opcua::types::StatusCodeInfoType::DataValue);
        let data =
            DataValue { status: Some(status.set_overflow(true)), ..DataValue::value_only(1) };
        let mut changes = Vec::new();
        take(&mut Update::default(), &data, Default::default(), &mut changes);
        let is_good = |it: &Update| it.quality == Some(Quality::Good);
        assert!(
            matches!(&changes[..], [Change::Dropped { .. }, Change::Update(it)] if is_good(it))
        );
    }
}
