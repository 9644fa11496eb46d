//! The `false` that came and went between two reads of a turbine's word.
//!
//! Reads see only the present, and a bridge can be held up. So the server is also asked to queue each change.
//! Only a `false` is taken from there: a `true` that has waited says nothing of now.

use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use opcua::client::{MonitoredItemMap, OnSubscriptionNotificationCore, Session};
use opcua::types::{
    DataChangeNotification, DataValue, NodeId, NotificationMessage, StatusChangeNotification,
    TimestampsToReturn,
};
use tidewatch::bridge::uptime;

use crate::readings;

const PUBLISH_EVERY: Duration = Duration::from_millis(100);
/// In publishing intervals. It outlives its session.
const KEEP_ALIVE_COUNT: u32 = 20;
const LIFETIME_COUNT: u32 = 600;
/// For a server that refuses a subscription or fails on it. Reads go on meanwhile.
const RETRY: Duration = Duration::from_secs(60);

/// A change, or None at the end of the subscription.
type News = Option<DataValue>;

/// Of one variable, across its sessions.
pub struct Changes {
    news: (Sender<News>, Receiver<News>),
    is_subscribed: bool,
    try_at: Duration,
}

impl Changes {
    pub fn new() -> Changes {
        Changes { news: mpsc::channel(), is_subscribed: false, try_at: Duration::ZERO }
    }

    pub fn lose_session(&mut self) {
        self.is_subscribed = false;
    }

    pub async fn subscribe_if_due(&mut self, session: &Session, id: &NodeId) -> Result<()> {
        if self.is_subscribed || uptime() < self.try_at {
            return Ok(());
        }
        self.try_at = uptime() + RETRY;
        let told = Told(self.news.0.clone());
        let made = session.create_subscription(
            PUBLISH_EVERY,
            LIFETIME_COUNT,
            KEEP_ALIVE_COUNT,
            0,
            u8::MAX,
            true,
            told,
        );
        let (made, wanted) = (made.await?, vec![readings::request(id, 1)]);
        let items = session.create_monitored_items(made, TimestampsToReturn::Source, wanted).await;
        let status = items
            .map_or_else(|it| Some(it.status()), |it| it.first().map(|it| it.result.status_code));
        self.is_subscribed = status.is_some_and(|it| it.is_good());
        if !self.is_subscribed {
            session.delete_subscription(made).await?;
        }
        ensure!(self.is_subscribed, status.context("an empty answer")?);
        Ok(())
    }

    /// All that the variable has been since the last call.
    pub fn take(&mut self) -> Vec<DataValue> {
        let news = Vec::from_iter(self.news.1.try_iter());
        if news.iter().any(Option::is_some) {
            self.try_at = Duration::ZERO;
        }
        self.is_subscribed &= news.iter().all(Option::is_some);
        news.into_iter().flatten().collect()
    }
}

struct Told(Sender<News>);

impl OnSubscriptionNotificationCore for Told {
    fn on_subscription_notification(&mut self, message: NotificationMessage, _: MonitoredItemMap) {
        for part in message.notification_data.iter().flatten() {
            let data = part.inner_as::<DataChangeNotification>();
            let items = data.iter().flat_map(|it| it.monitored_items.iter().flatten());
            let end = part.inner_as::<StatusChangeNotification>().map(|_| None);
            items.map(|it| Some(it.value.clone())).chain(end).for_each(|it| _ = self.0.send(it));
        }
    }
}
