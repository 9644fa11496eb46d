//! Which turbine a server speaks for.
//!
//! A boolean names no turbine, and one slip in a `url`, an address or a `name` would give its
//! isolation report to another. So the server must name its turbine in a string beside the boolean,
//! and that string must agree with the source's `name`. No other source's string may be beside that
//! boolean too, nor any string that holds another turbine's name. A source is in doubt until its
//! server has named its turbine once, since its `name` may be a neighbour's.

use anyhow::{Context, Result, bail, ensure};
use opcua::client::Session;
use opcua::types::{
    AttributeId, BrowseDirection, DataTypeId, DataValue, NodeId, StatusCode, Variant,
};
use tidewatch_api_types::Quality;
use tidewatch_bridge::{Notebook, Watch};
use tidewatch_ledger::{has_same_readings, is_same_name};

use crate::config::Source;
use crate::{browse, status};

/// Every source in a settings file of 0.3.0 lacks it.
pub const NO_TURBINE: &str = "its [[source]] has no `turbine`. Give the server a string with the \
    turbine's name beside the boolean, add its address as in turbine = \"nsu=urn:example;s=Name\", \
    and restart the bridge";

pub const NEVER_NAMED: &str =
    "its server has never been reached, so nothing shows that its `name` is right";

const OWN_FOLDER: &str = "so nothing shows whose boolean that is. \
    Give each turbine its own folder or namespace at the server";

/// Of one source, across its sessions.
#[derive(Clone)]
pub struct Naming<'a> {
    source: &'a Source,
    /// All of the bridge's sources, this one among them.
    sources: &'a [Source],
    /// The `url` at which each source's server has ever named its turbine.
    named: &'a Notebook,
    /// No neighbour's name was beside the boolean when this session last looked.
    is_alone: bool,
    /// Nor was any other boolean.
    is_only_boolean: bool,
    was_true: bool,
    /// The string, once this session has found it.
    string: Option<NodeId>,
    /// By the last name that the server gave. A controller that is starting may give none for a moment, and that
    /// should not bar its neighbours.
    agrees: Option<bool>,
}

impl<'a> Naming<'a> {
    pub fn of(source: &'a Source, sources: &'a [Source], named: &'a Notebook) -> Naming<'a> {
        let agrees = source.turbine.is_none().then_some(false);
        Naming {
            source,
            sources,
            named,
            is_alone: false,
            is_only_boolean: false,
            was_true: false,
            string: None,
            agrees,
        }
    }

    pub fn lose_session(&mut self) {
        (self.string, self.is_alone) = (None, false);
    }

    /// `None` until the server has been asked.
    pub fn agrees(&self) -> Option<bool> {
        self.agrees
    }

    /// Whether the server has no other boolean that its turbine's name could go with.
    pub fn is_only_boolean(&self) -> bool {
        self.is_alone && self.is_only_boolean
    }

    /// Neither this process nor an earlier one has heard the server name the source's turbine.
    pub fn is_unconfirmed(&self) -> bool {
        self.agrees.is_none()
            && self.named.get(&self.source.name).as_ref() != Some(&self.source.url)
    }

    pub fn is_in_doubt(&self) -> bool {
        self.agrees == Some(false) || self.is_unconfirmed()
    }

    /// Fails unless the server names the source's turbine now, and no other turbine beside the boolean.
    pub async fn check(
        &mut self,
        session: &Session,
        boolean: &NodeId,
        is_true: bool,
        watch: &Watch,
    ) -> Result<()> {
        let checked = self.compare(session, boolean, is_true, watch).await;
        if checked.is_ok() || self.agrees == Some(false) {
            self.named.set(&self.source.name, checked.is_ok().then_some(&self.source.url));
        }
        checked
    }

    async fn compare(
        &mut self,
        session: &Session,
        boolean: &NodeId,
        is_true: bool,
        watch: &Watch,
    ) -> Result<()> {
        // A neighbour's string may have been empty at the last look, so each new `true` takes another look.
        self.is_alone &= std::mem::replace(&mut self.was_true, is_true) || !is_true;
        let given = self.read(session, boolean).await;
        self.agrees.get_or_insert(false);
        let given = given?;
        let agrees = *self.agrees.insert(has_same_readings(&given, &self.source.name));
        ensure!(agrees, "its server calls it {given:.64}. Check its `name`, `url` and addresses");
        if !self.is_alone {
            let Some(view) = watch.view() else {
                ensure!(!is_true, "the node has yet to give its register");
                return Ok(());
            };
            let (strings, has_booleans) = look_beside(session, boolean).await?;
            let is_a_neighbour = |it: &&String| view.is_registered(it) && !is_same_name(it, &given);
            if let Some(neighbour) = strings.iter().find(is_a_neighbour) {
                self.agrees = Some(false);
                bail!("a string beside its `isolated` names {neighbour:.64}, {OWN_FOLDER}");
            }
            (self.is_alone, self.is_only_boolean) = (true, !has_booleans);
        }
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
                bail!("the `turbine` of {} is beside its `isolated` too, {OWN_FOLDER}", other.name);
            }
        }
        Ok(string)
    }
}

/// Gives the values of the strings in the boolean's folders and namespace, and whether another boolean may be there.
async fn look_beside(session: &Session, boolean: &NodeId) -> Result<(Vec<String>, bool)> {
    let mut ids = Vec::new();
    for parent in parents(session, boolean).await?? {
        let siblings = browse::children(session, &parent).await??.into_iter();
        ids.extend(siblings.map(|it| it.node_id.node_id));
    }
    let is_listed = ids.contains(boolean);
    ids.retain(|it| it.namespace == boolean.namespace && it != boolean);
    let types = browse::read_all(session, &ids, AttributeId::DataType).await?;
    let of_type = |kind: DataTypeId| {
        let kind = Some(Variant::from(NodeId::from(kind)));
        Vec::from_iter(
            ids.iter().zip(&types).filter(|it| it.1.value == kind).map(|it| it.0.clone()),
        )
    };
    let text = |it: DataValue| match it.value {
        Some(Variant::String(text)) => Some(text.to_string()),
        _ => None,
    };
    let strings =
        browse::read_all(session, &of_type(DataTypeId::String), AttributeId::Value).await?;
    let has_booleans = [DataTypeId::Boolean, DataTypeId::BaseDataType]
        .into_iter()
        .any(|it| !of_type(it).is_empty());
    Ok((strings.into_iter().filter_map(text).collect(), has_booleans || !is_listed))
}

/// The inner error is of this node alone.
async fn parents(session: &Session, id: &NodeId) -> Result<Result<Vec<NodeId>, StatusCode>> {
    let found = browse::neighbours(session, id, BrowseDirection::Inverse).await?;
    Ok(found.map(|all| all.into_iter().map(|it| it.node_id.node_id).collect()))
}
