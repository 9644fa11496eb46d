//! The values that SCADA is served.
//!
//! The library tells a subscriber only of a change as it is sampled. One that was queued while its item
//! did not report is never sent, and a queue that is made shorter loses its newest. So whenever a client
//! alters an item, that is sampled, and the subscription sends its latest values again.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use opcua::server::address_space::AddressSpace;
use opcua::server::diagnostics::NamespaceMetadata;
use opcua::server::node_manager::memory::{InMemoryNodeManagerImpl, SimpleNodeManagerImpl};
use opcua::server::node_manager::{
    MonitoredItemRef, MonitoredItemUpdateRef, ParsedReadValueId, RequestContext, ServerContext,
    WriteNode,
};
use opcua::server::{CreateMonitoredItem, MonitoredItemHandle};
use opcua::sync::RwLock;
use opcua::types::{
    AttributeId, DataValue, DateTime, MonitoringMode, NodeId, StatusCode, TimestampsToReturn,
};

type Sampler = Arc<dyn Fn() -> DataValue + Send + Sync>;

pub struct Values {
    library: SimpleNodeManagerImpl,
    samplers: RwLock<HashMap<NodeId, Sampler>>,
}

impl Values {
    pub fn around(library: SimpleNodeManagerImpl) -> Values {
        Values { library, samplers: RwLock::default() }
    }

    pub fn add(&self, id: NodeId, sample: impl Fn() -> DataValue + Send + Sync + 'static) {
        let sample: Sampler = Arc::new(sample);
        self.samplers.write().insert(id.clone(), sample.clone());
        self.library.add_read_callback(id, move |_, _, _| Ok(sample()));
    }

    fn resend(&self, context: &RequestContext, item: MonitoredItemHandle) {
        let session = context.subscriptions.get_session_subscriptions(context.session_id);
        let Some(mut session) = session.as_ref().map(|it| it.lock()) else { return };
        let Some(subscription) = session.get_mut(item.subscription_id) else { return };
        let read = subscription.get(&item.monitored_item_id).map(|it| it.item_to_monitor());
        let read = read.filter(|it| it.attribute_id == AttributeId::Value);
        // An item that was disabled has the value of that time.
        if let Some(value) = read.and_then(|it| Some(self.samplers.read().get(&it.node_id)?())) {
            subscription.notify_data_value(&item.monitored_item_id, value, &DateTime::now());
            subscription.set_resend_data();
        }
    }
}

#[async_trait]
impl InMemoryNodeManagerImpl for Values {
    async fn modify_monitored_items(
        &self,
        context: &RequestContext,
        items: &[&MonitoredItemUpdateRef],
    ) {
        self.library.modify_monitored_items(context, items).await;
        items.iter().for_each(|item| self.resend(context, item.handle()));
    }

    async fn set_monitoring_mode(
        &self,
        context: &RequestContext,
        mode: MonitoringMode,
        items: &[&MonitoredItemRef],
    ) {
        self.library.set_monitoring_mode(context, mode, items).await;
        items.iter().for_each(|item| self.resend(context, item.handle()));
    }

    async fn init(&self, space: &mut AddressSpace, context: ServerContext) {
        self.library.init(space, context).await;
    }

    fn name(&self) -> &str {
        self.library.name()
    }

    fn namespaces(&self) -> Vec<NamespaceMetadata> {
        self.library.namespaces()
    }

    async fn read_values(
        &self,
        context: &RequestContext,
        space: &RwLock<AddressSpace>,
        nodes: &[&ParsedReadValueId],
        max_age: f64,
        timestamps: TimestampsToReturn,
    ) -> Vec<DataValue> {
        self.library.read_values(context, space, nodes, max_age, timestamps).await
    }

    async fn create_value_monitored_items(
        &self,
        context: &RequestContext,
        space: &RwLock<AddressSpace>,
        items: &mut [&mut &mut CreateMonitoredItem],
    ) {
        self.library.create_value_monitored_items(context, space, items).await;
    }

    async fn delete_monitored_items(&self, context: &RequestContext, items: &[&MonitoredItemRef]) {
        self.library.delete_monitored_items(context, items).await;
    }

    async fn write(
        &self,
        context: &RequestContext,
        space: &RwLock<AddressSpace>,
        nodes: &mut [&mut WriteNode],
    ) -> Result<(), StatusCode> {
        self.library.write(context, space, nodes).await
    }
}
