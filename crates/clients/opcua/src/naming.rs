//! Which turbine a server speaks for.
//!
//! A boolean names no turbine, and one slip in a `url`, an address or a `name` would give its word to another. So the
//! server must name its turbine in a string beside the boolean, and that string must agree with the source's `name`.
//! No other source's string may be beside that boolean too.

use anyhow::{Context, Result, bail, ensure};
use opcua::client::Session;
use opcua::types::{AttributeId, BrowseDirection, NodeId, StatusCode, Variant};
use tidewatch_api_types::Quality;
use tidewatch_ledger::has_same_readings;

use crate::config::Source;
use crate::{browse, status};

/// Every source in a settings file of 0.3.0 lacks it.
pub const NO_TURBINE: &str = "its [[source]] has no `turbine`. Give the server a string with the \
    turbine's name beside the boolean, add its address as in turbine = \"nsu=urn:example;s=Name\", \
    and restart the bridge";

/// Of one source, across its sessions.
pub struct Naming<'a> {
    source: &'a Source,
    /// All of the bridge's sources, this one among them.
    sources: &'a [Source],
    /// The string, once this session has found it.
    string: Option<NodeId>,
    /// By the last name that the server gave. A controller that is starting may give none for a moment, and that
    /// should not bar its neighbours.
    agrees: Option<bool>,
}

impl<'a> Naming<'a> {
    pub fn of(source: &'a Source, sources: &'a [Source]) -> Naming<'a> {
        Naming { source, sources, string: None, agrees: source.turbine.is_none().then_some(false) }
    }

    pub fn lose_session(&mut self) {
        self.string = None;
    }

    /// `None` until the server has been asked.
    pub fn agrees(&self) -> Option<bool> {
        self.agrees
    }

    /// Fails unless the server names the source's turbine now.
    pub async fn check(&mut self, session: &Session, boolean: &NodeId) -> Result<()> {
        let given = self.read(session, boolean).await;
        self.agrees.get_or_insert(false);
        let given = given?;
        let agrees = *self.agrees.insert(has_same_readings(&given, &self.source.name));
        ensure!(agrees, "its server calls it {given:.64}. Check its `name`, `url` and addresses");
        Ok(())
    }

    async fn read(&mut self, session: &Session, boolean: &NodeId) -> Result<String> {
        let string = match &self.string {
            Some(known) => known,
            None => self.string.insert(self.find(session, boolean).await?),
        };
        let data = browse::read(session, string, AttributeId::Value).await?;
        let is_good = status::quality(data.status()) == Quality::Good;
        match &data.value {
            Some(Variant::String(text)) if is_good && !text.is_empty() => Ok(text.to_string()),
            _ => bail!("its `turbine` gives no good string: {}", data.status()),
        }
    }

    /// A server for several turbines has a string for each, and only its place tells whose boolean this is.
    async fn find(&self, session: &Session, boolean: &NodeId) -> Result<NodeId> {
        let string = self.source.turbine.as_ref().context(NO_TURBINE)?.resolve(session).await?;
        let of_boolean = parents(session, boolean).await??;
        // A small server may list no parents.
        let is_beside = |of_string: &[NodeId]| {
            of_string == of_boolean
                || of_string.iter().any(|it| it == boolean || of_boolean.contains(it))
        };
        ensure!(
            is_beside(&parents(session, &string).await??) && string.namespace == boolean.namespace,
            "its `turbine` and its `isolated` must have one namespace and one parent"
        );
        for other in self.sources.iter().filter(|it| it.url == self.source.url) {
            let rival = other.turbine.as_ref().and_then(|it| it.as_last_numbered(session).ok());
            if let Some(rival) =
                rival.filter(|it| *it != string && it.namespace == boolean.namespace)
                && parents(session, &rival).await?.is_ok_and(|it| is_beside(&it))
            {
                bail!(
                    "the `turbine` of {} is beside its `isolated` too, so nothing shows whose boolean \
                    that is. Give each turbine its own folder or namespace at the server",
                    other.name
                );
            }
        }
        Ok(string)
    }
}

/// The inner error is of this node alone.
async fn parents(session: &Session, id: &NodeId) -> Result<Result<Vec<NodeId>, StatusCode>> {
    let found = browse::neighbours(session, id, BrowseDirection::Inverse).await?;
    Ok(found.map(|all| all.into_iter().map(|it| it.node_id.node_id).collect()))
}
