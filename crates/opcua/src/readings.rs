//! From a subscription to observed state.
//!
//! A notification is saved on the session's own thread, so it is acknowledged only once the node
//! has flushed it. Until then changes wait in the source's queues, and the bridge keeps none.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use opcua::client::{MonitoredItemMap, OnSubscriptionNotificationCore, Session};
use opcua::types::{
    DataChangeNotification, DataValue, MonitoredItemCreateRequest, MonitoringMode,
    MonitoringParameters, NodeId, NotificationMessage, StatusChangeNotification, StatusCode,
    TimestampsToReturn, Variant,
};
use tidewatch::api::{Quality, Scalar, Update};
use tidewatch::bridge::{Change, Writer};
use tidewatch_observed::Value;
use tidewatch_observed::state::limits::{TEXT_BYTES_MAX, UNIT_BYTES_MAX};

use crate::browse::{self, Found, Variable};
use crate::clock::{Clock, Skew};
use crate::config::Source;
use crate::identity::Identity;
use crate::undecodable::Undecodable;
use crate::{session, status};

const SAMPLE_EVERY: Duration = Duration::from_millis(100);
const PUBLISH_EVERY: Duration = Duration::from_millis(500);
/// For each variable, in the source. At the sampling rate it outlasts the session's life.
const QUEUE_CHANGES: u32 = 300;
/// In publishing intervals. A subscription outlives its session, so that it can't end unnoticed.
const KEEP_ALIVE_COUNT: u32 = 4;
const LIFETIME_COUNT: u32 = 120;
const NOTIFICATION_CHANGES_MAX: u32 = 1000;
const NOT_RUNNING: &str = "its server says that it is not running";

/// A subscription begins with every value, so all are stale from the end of one until the next.
pub async fn follow(
    source: &Source,
    identity: &Identity,
    keys: &str,
    writer: &Writer,
    undecodable: &mut Undecodable,
) -> Result<Infallible> {
    let mut has_subscribed = false;
    let mut job = async |session: &Session| {
        ensure!(browse::is_running(session).await?, NOT_RUNNING);
        let mut found = browse::variables(session, &source.nodes, undecodable).await?;
        undecodable.leave_out(session, &mut found).await?;
        let Found { variables, left_out, shut } = found;
        writer.apply(
            left_out.iter().map(|(path, why)| Change::dropped(&format!("{keys}{path}"), why)),
        );
        let _heard = writer.hear_source();
        let ending = subscribe(session, source, &variables, keys, writer).await?;
        has_subscribed = true;
        watch_over(session, &ending, &shut, writer).await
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

/// What it returns tells if the source ends the subscription.
async fn subscribe(
    session: &Session,
    source: &Source,
    variables: &[Variable],
    keys: &str,
    writer: &Writer,
) -> Result<Receiver<StatusCode>> {
    let (ended, ending) = mpsc::channel();
    let mut left = Vec::from_iter(variables.iter().zip(1..));
    while !left.is_empty() {
        let saver = Saver::new(&left, keys, writer.clone(), Clock::of(session), ended.clone());
        let statuses = monitor(session, saver, &left).await?;
        // Those that one subscription has no room for get another.
        let may_take_more = statuses.iter().any(StatusCode::is_good);
        for (item, status) in std::mem::take(&mut left).into_iter().zip(statuses) {
            if status == StatusCode::BadTooManyMonitoredItems && may_take_more {
                left.push(item);
            } else if status.is_bad() {
                writer.apply([Change::dropped(&format!("{keys}{}", item.0.path), status)]);
            }
        }
    }
    tracing::info!(source = source.name, variables = variables.len(), "subscribed");
    Ok(ending)
}

/// Makes one subscription, and gives what became of each variable.
async fn monitor(
    session: &Session,
    saver: Saver,
    variables: &[(&Variable, u32)],
) -> Result<Vec<StatusCode>> {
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
    let add = async |some: &[_]| {
        let requests = some.iter().copied().map(request).collect();
        session.create_monitored_items(subscription, TimestampsToReturn::Source, requests).await
    };
    let items = session::in_requests(variables, add).await?;
    Ok(items.into_iter().map(|item| item.result.status_code).collect())
}

/// A source whose values are steady says nothing, so it is asked whether it is there.
async fn watch_over(
    session: &Session,
    ending: &Receiver<StatusCode>,
    shut: &[NodeId],
    writer: &Writer,
) -> Result<Infallible> {
    let mut shut = shut.iter().cycle();
    loop {
        tokio::time::sleep(PUBLISH_EVERY).await;
        ensure!(browse::is_running(session).await?, NOT_RUNNING);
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

fn request((variable, client_handle): (&Variable, u32)) -> MonitoredItemCreateRequest {
    let parameters = MonitoringParameters {
        client_handle,
        sampling_interval: SAMPLE_EVERY.as_millis() as f64,
        queue_size: QUEUE_CHANGES,
        discard_oldest: true,
        ..MonitoringParameters::default()
    };
    MonitoredItemCreateRequest::new(
        variable.id.clone().into(),
        MonitoringMode::Reporting,
        parameters,
    )
}

struct Saver {
    writer: Writer,
    /// Each variable's last reading, by its client handle.
    last: HashMap<u32, Update>,
    clock: Clock,
    ended: Sender<StatusCode>,
}

impl Saver {
    fn new(
        variables: &[(&Variable, u32)],
        keys: &str,
        writer: Writer,
        clock: Clock,
        ended: Sender<StatusCode>,
    ) -> Saver {
        let blank = |Variable { path, unit, .. }: &Variable| Update {
            key: format!("{keys}{path}"),
            // The key may have had one in an earlier session.
            unit: Some(unit.clone().unwrap_or_default()),
            ..Update::default()
        };
        let last = variables.iter().map(|&(it, handle)| (handle, blank(it))).collect();
        Saver { writer, last, clock, ended }
    }
}

impl OnSubscriptionNotificationCore for Saver {
    fn on_subscription_notification(&mut self, message: NotificationMessage, _: MonitoredItemMap) {
        let (mut changes, skew) = (Vec::new(), self.clock.skew());
        for part in message.notification_data.iter().flatten() {
            if let Some(change) = part.inner_as::<StatusChangeNotification>() {
                // If nobody listens, the session is ending anyway.
                let _ = self.ended.send(change.status);
            }
            let data = part.inner_as::<DataChangeNotification>();
            for item in data.iter().flat_map(|it| it.monitored_items.iter().flatten()) {
                match self.last.get_mut(&item.client_handle) {
                    // Its unit may be another now, and only a new session reads that.
                    Some(last)
                        if last.quality.is_some() && item.value.status().semantics_changed() =>
                    {
                        changes.push(Change::dropped(&last.key, "its meaning has changed"));
                        self.last.remove(&item.client_handle);
                        let _ = self.ended.send(StatusCode::BadInvalidState);
                    }
                    Some(last) => take(last, &item.value, skew, &mut changes),
                    None => {
                        changes.push(Change::dropped("a source", "a value that nobody asked for"))
                    }
                }
            }
        }
        self.writer.apply(changes);
    }
}

fn take(last: &mut Update, data: &DataValue, skew: Skew, changes: &mut Vec<Change>) {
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
    last.quality = Some(if value.is_some() { status::quality(status) } else { Quality::Bad });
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
    use super::*;

    #[test]
    fn an_overflow_is_counted_and_its_value_is_still_saved() {
        let status = StatusCode::Good.set_info_type(opcua::types::StatusCodeInfoType::DataValue);
        let data =
            DataValue { status: Some(status.set_overflow(true)), ..DataValue::value_only(1) };
        let mut changes = Vec::new();
        take(&mut Update::default(), &data, Skew::default(), &mut changes);
        let is_good = |it: &Update| it.quality == Some(Quality::Good);
        assert!(
            matches!(&changes[..], [Change::Dropped { .. }, Change::Update(it)] if is_good(it))
        );
    }
}
