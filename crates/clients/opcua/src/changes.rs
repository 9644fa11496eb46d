//! The `false` that came and went between two reads of a turbine's isolation report.
//!
//! Reads see only the present, and a bridge can be held up. So the server is also asked to queue each change, and a
//! `true` counts only while that subscription works. Only a `false` is taken from the queue: a `true` that has waited
//! says nothing of now. A change that the server has dropped may have been a `false`, and counts as a `false`.

use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use opcua::client::{MonitoredItemMap, OnSubscriptionNotificationCore, Session};
use opcua::types::{
    DataChangeNotification, DataValue, NodeId, NotificationMessage, StatusChangeNotification,
    TimestampsToReturn,
};
use tidewatch_bridge::{LOOK_EVERY, uptime};
use tidewatch_bridging::Reading;

use crate::grants::{self, Grant, SAMPLE_EVERY};
use crate::isolation::reading;
use crate::pulse::Pulse;

/// In publishing intervals. The subscription outlives its session.
const KEEP_ALIVE_COUNT: u32 = 4;
const LIFETIME_COUNT: u32 = 600;
/// A `false`, or the subscription's death, could go unnoticed for this long.
const KEEP_ALIVE_MAX: Duration = Duration::from_secs(20);
/// Between two tries in one session. Reads go on meanwhile.
const RETRY: Duration = Duration::from_secs(5);
/// For how many reads a change that a read has shown may go unnotified.
const MUTE_READS: u32 = 20;

/// Of one variable, in one session.
#[derive(Default)]
pub struct Changes {
    subscription: Option<Subscription>,
    try_at: Duration,
    /// Why there is no subscription.
    failure: String,
}

struct Subscription {
    id: u32,
    messages: Receiver<NotificationMessage>,
    pulse: Pulse,
    grant: Grant,
    /// The last value that was notified.
    last: Option<Reading>,
    has_news: bool,
    has_ended: bool,
    /// The reads since one differed from `last`, with no change notified.
    mute_reads: u32,
}

impl Changes {
    /// Call it before each read is weighed. It does nothing while there is a subscription.
    pub async fn subscribe(&mut self, session: &Session, id: &NodeId) {
        if self.subscription.is_none()
            && uptime() >= self.try_at
            && let Err(failure) = self.try_to_subscribe(session, id).await
        {
            self.failure = format!("{failure:#}");
        }
    }

    /// Call it after each [`take`](Changes::take). It gives up a subscription that has failed, and fails while there
    /// is none.
    pub async fn tend(&mut self, session: &Session, read: Reading) -> Result<()> {
        if let Some(Err(failure)) = self.subscription.as_mut().map(|it| it.check(read))
            && let Some(ended) = self.subscription.take()
        {
            self.failure = format!("{failure:#}");
            let _ = session.delete_subscription(ended.id).await;
        }
        ensure!(self.subscription.is_some(), self.failure.clone());
        Ok(())
    }

    async fn try_to_subscribe(&mut self, session: &Session, id: &NodeId) -> Result<()> {
        self.try_at = uptime() + RETRY;
        let (sender, messages) = mpsc::channel();
        let (every, told) = (SAMPLE_EVERY, Told(sender));
        let made = session
            .create_subscription(every, LIFETIME_COUNT, KEEP_ALIVE_COUNT, 0, u8::MAX, true, told)
            .await?;
        match monitor(session, made, id).await {
            Ok(grant) => self.subscription = Some(Subscription::new(made, messages, grant)),
            Err(failure) => {
                let _ = session.delete_subscription(made).await;
                return Err(failure);
            }
        }
        Ok(())
    }

    /// All that the variable has been since the last call.
    pub fn take(&mut self) -> Vec<Reading> {
        let Some(subscription) = &mut self.subscription else { return Vec::new() };
        let messages = Vec::from_iter(subscription.messages.try_iter());
        messages.iter().flat_map(|it| subscription.hear(it)).collect()
    }

    /// Whether the subscription has notified a `true`, and would notify its end.
    pub fn is_true(&self) -> bool {
        self.subscription.as_ref().is_some_and(|it| it.last == Some(Reading::Good(true)))
    }

    /// If so, only more reads show a `false` as brief as the bridge promises to see.
    pub fn is_sampled_slowly(&self) -> bool {
        self.subscription.as_ref().is_some_and(|it| it.grant.sample_every > SAMPLE_EVERY)
    }
}

async fn monitor(session: &Session, subscription: u32, id: &NodeId) -> Result<Grant> {
    let wanted = vec![grants::request(id, 1)];
    let items = session.create_monitored_items(subscription, TimestampsToReturn::Source, wanted);
    let item = items.await?.pop().context("an empty answer")?.result;
    ensure!(item.status_code.is_good(), item.status_code);
    let grant = Grant::of(session, subscription, [&item])?;
    ensure!(grant.keep_alive <= KEEP_ALIVE_MAX, "it publishes too seldom: {grant:?}");
    tracing::info!(variable = %id, ?grant, "its changes are notified");
    Ok(grant)
}

impl Subscription {
    fn new(id: u32, messages: Receiver<NotificationMessage>, grant: Grant) -> Subscription {
        let pulse = Pulse::default();
        pulse.expect_every(grant.keep_alive);
        let (last, has_news, has_ended, mute_reads) = Default::default();
        Subscription { id, messages, pulse, grant, last, has_news, has_ended, mute_reads }
    }

    fn hear(&mut self, message: &NotificationMessage) -> Vec<Reading> {
        let parts = || message.notification_data.iter().flatten();
        self.has_ended |= parts().any(|it| it.inner_as::<StatusChangeNotification>().is_some());
        let changes = parts().filter_map(|it| it.inner_as::<DataChangeNotification>());
        let items = changes.flat_map(|it| it.monitored_items.iter().flatten());
        let values = Vec::from_iter(items.map(|it| &it.value));
        let mut readings = Vec::from_iter(values.iter().map(|it| reading(it)));

        // A queue of one has no overflow bit, and some servers never set the bit.
        let is_full = values.len() >= self.grant.queue_changes as usize;
        let has_overflowed = is_full || values.iter().any(|it: &&DataValue| it.status().overflow());
        // A `false` on either side of the dropped changes retracts already.
        let is_false = |it: &Reading| matches!(it, Reading::Good(false) | Reading::DoubtfulFalse);
        let may_hide_a_false =
            self.last.is_some_and(|it| !is_false(&it)) && !readings.iter().any(is_false);
        let was_lost = !self.pulse.hear(message);

        self.has_news |= !readings.is_empty();
        self.last = readings.last().copied().or(self.last.filter(|_| !was_lost));
        // Until a new subscription begins, the lost message leaves the present value unnotified.
        self.has_ended |= was_lost;
        if was_lost || has_overflowed && may_hide_a_false {
            readings.push(Reading::DoubtfulFalse);
        }
        readings
    }

    /// A controller whose program is loaded again may leave the subscription on a variable that nobody writes.
    fn check(&mut self, read: Reading) -> Result<()> {
        let is_mute = self.mute_reads > 0 || self.last != Some(read);
        let has_news = std::mem::take(&mut self.has_news);
        self.mute_reads = if is_mute && !has_news { self.mute_reads + 1 } else { 0 };
        ensure!(!self.has_ended, "the subscription has ended, or lost a notification");
        ensure!(self.mute_reads <= MUTE_READS, "the subscription has not notified a change");
        self.pulse.check(LOOK_EVERY)
    }
}

struct Told(Sender<NotificationMessage>);

impl OnSubscriptionNotificationCore for Told {
    fn on_subscription_notification(&mut self, message: NotificationMessage, _: MonitoredItemMap) {
        let _ = self.0.send(message);
    }
}

#[cfg(test)]
mod tests {
    use opcua::types::{ExtensionObject, MonitoredItemNotification};

    use super::Reading::*;
    use super::*;

    fn subscription(queue_changes: u32) -> Subscription {
        let (sample_every, publish_every, keep_alive) = (SAMPLE_EVERY, SAMPLE_EVERY, RETRY * 4);
        let grant = Grant { queue_changes, sample_every, publish_every, keep_alive };
        Subscription::new(1, mpsc::channel().1, grant)
    }

    fn message(sequence_number: u32, values: &[bool]) -> NotificationMessage {
        let item =
            |&it| MonitoredItemNotification { client_handle: 1, value: DataValue::value_only(it) };
        let monitored_items = Some(values.iter().map(item).collect());
        let change = DataChangeNotification { monitored_items, diagnostic_infos: None };
        let notification_data = Some(vec![ExtensionObject::from_message(change)]);
        NotificationMessage { sequence_number, notification_data, ..Default::default() }
    }

    #[test]
    fn a_true_that_follows_a_true_in_a_queue_of_one_hides_a_false() {
        let mut subscription = subscription(1);
        let heard = [(1, true), (2, false), (3, true), (4, true)]
            .map(|(number, value)| subscription.hear(&message(number, &[value])));
        let wanted =
            [&[Good(true)][..], &[Good(false)], &[Good(true)], &[Good(true), DoubtfulFalse]];
        assert_eq!(heard, wanted);
    }

    #[test]
    fn a_true_that_is_notified_again_in_a_long_queue_hides_nothing() {
        let mut subscription = subscription(300);
        assert_eq!([1, 2].map(|it| subscription.hear(&message(it, &[true]))), [[Good(true)]; 2]);
    }

    #[test]
    fn a_lost_notification_counts_as_a_false_and_ends_the_subscription() {
        let mut subscription = subscription(300);
        subscription.hear(&message(1, &[true]));
        assert_eq!(subscription.hear(&message(3, &[true])), [Good(true), DoubtfulFalse]);
        assert!(subscription.check(Good(true)).is_err());
    }

    #[test]
    fn a_subscription_fails_if_it_never_notifies_a_change_that_a_read_has_shown() {
        let mut subscription = subscription(300);
        subscription.hear(&message(1, &[true]));
        for read in [true, false].into_iter().chain([true; MUTE_READS as usize - 1]) {
            subscription.check(Good(read)).unwrap();
        }
        assert!(subscription.check(Good(true)).is_err());
    }
}
