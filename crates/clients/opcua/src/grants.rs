//! What the bridge asks of a subscription, and what the server grants. A small controller may grant much less.

use std::time::Duration;

use anyhow::{Context, Result};
use opcua::client::Session;
use opcua::types::{
    MonitoredItemCreateRequest, MonitoredItemCreateResult, MonitoringMode, MonitoringParameters,
    NodeId,
};

pub const SAMPLE_EVERY: Duration = Duration::from_millis(100);
/// For each variable, in the source. At the sampling rate it outlasts the session's life.
pub const QUEUE_CHANGES: u32 = 300;

pub fn request(id: &NodeId, client_handle: u32) -> MonitoredItemCreateRequest {
    let parameters = MonitoringParameters {
        client_handle,
        sampling_interval: SAMPLE_EVERY.as_millis() as f64,
        queue_size: QUEUE_CHANGES,
        discard_oldest: true,
        ..MonitoringParameters::default()
    };
    MonitoredItemCreateRequest::new(id.clone().into(), MonitoringMode::Reporting, parameters)
}

/// The least that any of a subscription's variables was granted.
#[derive(Debug, Clone, Copy)]
pub struct Grant {
    pub queue_changes: u32,
    pub sample_every: Duration,
    pub publish_every: Duration,
    /// The longest time between two messages.
    pub keep_alive: Duration,
}

impl Grant {
    pub fn of<'a>(
        session: &Session,
        subscription: u32,
        items: impl IntoIterator<Item = &'a MonitoredItemCreateResult>,
    ) -> Result<Grant> {
        let state = session.subscription_state().lock();
        let granted = state.get(subscription).context("the subscription has ended")?;
        let publish_every = granted.publishing_interval();
        let keep_alive = publish_every.saturating_mul(granted.max_keep_alive_count());
        let (mut queue_changes, mut sample_every) = (QUEUE_CHANGES, SAMPLE_EVERY);
        for item in items.into_iter().filter(|it| it.status_code.is_good()) {
            queue_changes = queue_changes.min(item.revised_queue_size.max(1));
            sample_every =
                sample_every.max(Duration::from_millis(item.revised_sampling_interval as u64));
        }
        Ok(Grant { queue_changes, sample_every, publish_every, keep_alive })
    }
}
