//! Lockout state for SCADA, read-only.
//!
//! Nothing is stored in the address space. Each value is worked out when it is read or sampled, so
//! none can be left behind with good quality.

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Error, Result, anyhow};
use opcua::server::address_space::{AddressSpace, VariableBuilder};
use opcua::server::diagnostics::NamespaceMetadata;
use opcua::server::node_manager::memory::{
    InMemoryNodeManager, InMemoryNodeManagerBuilder, InMemoryNodeManagerImplBuilder,
    SimpleNodeManagerBuilder,
};
use opcua::server::{ANONYMOUS_USER_TOKEN_ID, ServerBuilder};
use opcua::types::{
    DataTypeId, DataValue, DateTime, MessageSecurityMode, NodeId, ObjectId, QualifiedName,
    StatusCode, VariableTypeId, Variant,
};
use tidewatch_api_types::Isolated;
use tidewatch_bridge::{State, TurbineState, Watch};
use tokio::net::TcpListener;

use crate::config::Serve;
use crate::identity::{APPLICATION, Identity};
use crate::relay;
use crate::session::POLICIES;
use crate::values::Values;

const NAMESPACE: &str = "urn:tidewatch:lockouts";

type Nodes = InMemoryNodeManager<Values>;
type Field = (&'static str, DataTypeId, fn(&TurbineState) -> Variant);

/// Each boolean is a permission, so a client that takes no value for false errs on the safe side.
const FIELDS: [Field; 6] = [
    ("State", DataTypeId::String, |it| format!("{:?}", it.state).to_lowercase().into()),
    ("Free", DataTypeId::Boolean, |it| (it.state == State::Free).into()),
    ("SafeToBoard", DataTypeId::Boolean, |it| it.safe_to_board.into()),
    ("Isolation", DataTypeId::String, |it| {
        match it.isolation {
            Isolated::Isolated => "isolated",
            Isolated::NotIsolated => "not_isolated",
            Isolated::Unknown => "unknown",
        }
        .into()
    }),
    ("Lockout", DataTypeId::String, |it| {
        it.lockout.map_or(String::new(), |id| id.to_string()).into()
    }),
    ("Crew", DataTypeId::String, |it| it.crew.clone().unwrap_or_default().into()),
];

pub async fn run(
    serve: &Serve,
    identity: &Identity,
    watch: &Watch,
    turbines: &[String],
) -> Result<Infallible> {
    let namespace = NamespaceMetadata { namespace_uri: NAMESPACE.into(), ..Default::default() };
    let values = |context, space: &mut AddressSpace| {
        Values::around(SimpleNodeManagerBuilder::new(namespace, "lockouts").build(context, space))
    };
    let mut builder = ServerBuilder::new()
        .application_name(APPLICATION)
        .application_uri(&identity.uri)
        .pki_dir(&identity.pki)
        // A person has pinned each client's certificate, and this machine's clock may be wrong.
        .check_cert_time(false)
        .host(&serve.host)
        .port(serve.port)
        .discovery_urls(vec![format!("opc.tcp://{}:{}/", serve.host, serve.port)])
        .with_node_manager(InMemoryNodeManagerBuilder::new(values));
    // All values change at once when the node goes, and a client may take them one to a message. The
    // library drops the messages that it has no room for, and never sends their values again.
    let limits = &mut builder.limits_mut().subscriptions;
    limits.max_queued_notifications =
        limits.max_monitored_items_per_sub * limits.max_monitored_item_queue_size;
    // A client is known by its certificate, and may only read. So there are no users.
    for policy in POLICIES {
        let users: &[&str] = &[ANONYMOUS_USER_TOKEN_ID];
        builder = builder.add_endpoint(
            policy.to_str(),
            ("/", policy, MessageSecurityMode::SignAndEncrypt, users),
        );
    }
    let (server, handle) = builder.build().map_err(Error::msg)?;
    let nodes = handle.node_managers().get_of_type::<Nodes>().expect("it was added");
    let namespace = handle.get_namespace_index(NAMESPACE).expect("it was added");
    add_turbines(&nodes, namespace, watch, turbines);

    let listener = TcpListener::bind((serve.host.as_str(), serve.port)).await;
    let listener =
        listener.with_context(|| format!("can't listen at {}:{}", serve.host, serve.port))?;
    let inner = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let inner_address = inner.local_addr()?;
    let relay = async {
        // As it starts, the library takes its listener's port for the one that it tells clients.
        let port = &handle.info().port;
        while port.compare_exchange(inner_address.port(), serve.port, SeqCst, SeqCst).is_err() {
            tokio::task::yield_now().await;
        }
        tracing::info!(turbines = turbines.len(), "serving");
        relay::run(listener, inner_address, &identity.pki).await
    };
    tokio::select! {
        failure = relay => failure,
        end = server.run_with(inner) => Err(anyhow!(end.err().unwrap_or("the server stopped".into()))),
    }
}

fn add_turbines(nodes: &Nodes, namespace: u16, watch: &Watch, turbines: &[String]) {
    let mut space = nodes.address_space().write();
    let named = |name: &str| QualifiedName::new(namespace, name);
    let all = NodeId::new(namespace, 1);
    space.add_folder(&all, named("Turbines"), "Turbines", &ObjectId::ObjectsFolder.into());
    for turbine in turbines {
        let folder = NodeId::new(namespace, turbine.clone());
        space.add_folder(&folder, named(turbine), turbine.as_str(), &all);
        for (name, data_type, field) in FIELDS {
            let id = NodeId::new(namespace, format!("{turbine}.{name}"));
            VariableBuilder::new(&id, named(name), name)
                .data_type(data_type)
                .value(field(&TurbineState::unknown(turbine)))
                .has_type_definition(VariableTypeId::BaseDataVariableType)
                .organized_by(&folder)
                .insert(&mut *space);
            let (watch, turbine) = (watch.clone(), turbine.clone());
            nodes.inner().add(id, move || {
                let state = watch.state(&turbine);
                match state.state {
                    // With no value, as the standard asks. Were the old one kept, the library would
                    // not tell a subscriber that its quality had changed. Without its time, it
                    // would take an earlier one in a queue for this, and not send this again.
                    State::Unknown => DataValue {
                        status: Some(StatusCode::BadNoCommunication),
                        server_timestamp: Some(DateTime::now()),
                        ..DataValue::default()
                    },
                    // With no source time: the library holds back a change that is dated before the
                    // last one, as all are after a clock is put back.
                    State::Locked | State::Free => DataValue {
                        source_timestamp: None,
                        source_picoseconds: None,
                        ..DataValue::new_now(field(&state))
                    },
                }
            });
        }
    }
}
