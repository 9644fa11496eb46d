//! Finding a source's variables. Each is named by the browse names on the way to it.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};

use anyhow::{Context, Result, bail, ensure};
use opcua::client::Session;
use opcua::types::{
    AttributeId, BrowseDescription, BrowseDirection, BrowseResultMask, DataTypeId, DataValue,
    EUInformation, ExpandedNodeId, NodeClass, NodeId, ReadValueId, ReferenceDescription,
    ReferenceTypeId, StatusCode, TimestampsToReturn, Variant,
};
use tidewatch_fleet::Hash;

use crate::config::Address;
use crate::session;
use crate::undecodable::Undecodable;

/// Half of a token's share of keys. A server can invent nodes for ever.
const NODES_MAX: usize = 50_000;
/// No key is longer.
const PATH_BYTES_MAX: usize = 256;

pub struct Variable {
    pub id: NodeId,
    pub path: String,
    pub unit: Option<String>,
}

/// A digest of a node's children, in any order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Listing(Hash);

impl Listing {
    pub fn of(children: &[ReferenceDescription]) -> Listing {
        let line = |it: &ReferenceDescription| format!("{} {}", it.node_id, it.browse_name.name);
        Listing(Hash::of("listing", &BTreeSet::from_iter(children.iter().map(line))))
    }
}

#[derive(Default)]
pub struct Found {
    pub variables: Vec<Variable>,
    /// The paths that can't be followed, and why.
    pub left_out: Vec<(String, String)>,
    /// The nodes that the source would not browse. It may later.
    pub shut: Vec<NodeId>,
    /// Each object, and each variable that has others under it, with what it had.
    pub folders: Vec<(NodeId, Listing)>,
}

pub async fn variables(
    session: &Session,
    roots: &[Address],
    undecodable: &mut Undecodable,
) -> Result<Found> {
    let mut to_visit = VecDeque::new();
    for root in roots {
        let id = root.resolve(session).await?;
        let class = read(session, &id, AttributeId::NodeClass).await?.value;
        let Some(Variant::QualifiedName(name)) =
            read(session, &id, AttributeId::BrowseName).await?.value
        else {
            bail!("it has no node {id}");
        };
        to_visit.push_back((
            id,
            name.name.to_string(),
            class == Some((NodeClass::Variable as i32).into()),
        ));
    }
    let (mut found, mut seen) = (Found::default(), HashSet::new());
    while let Some((id, path, is_variable)) = to_visit.pop_front() {
        let count = seen.len() + to_visit.len() + found.left_out.len();
        ensure!(count < NODES_MAX, "it has over {NODES_MAX} nodes there");
        if path.len() > PATH_BYTES_MAX {
            found.left_out.push((path, "its path is too long for a key".into()));
            continue;
        }
        if !seen.insert(id.clone()) {
            continue;
        }
        let children = match children(session, &id).await? {
            Ok(children) => children,
            Err(status) => {
                found.left_out.push((path, format!("the source won't browse it: {status}")));
                found.shut.push(id);
                continue;
            }
        };
        let is_part =
            |it: &ReferenceDescription| it.reference_type_id != ReferenceTypeId::HasProperty;
        if !is_variable || children.iter().any(is_part) {
            found.folders.push((id.clone(), Listing::of(&children)));
        }
        let mut unit = None;
        for child in children {
            let name = child.browse_name.name;
            let Some(id) = local(session, child.node_id).await else {
                found.left_out.push((format!("{path}/{name}"), "it is another server's".into()));
                continue;
            };
            if name.as_ref() == "EngineeringUnits" {
                match undecodable.read(session, &id).await? {
                    Some(property) => unit = unit_in(property),
                    None => found
                        .left_out
                        .push((format!("{path}/{name}"), "it could not be decoded".into())),
                }
            } else if child.reference_type_id != ReferenceTypeId::HasProperty {
                to_visit.push_back((
                    id,
                    format!("{path}/{name}"),
                    child.node_class == NodeClass::Variable,
                ));
            }
        }
        found.variables.extend(is_variable.then_some(Variable { id, path, unit }));
    }
    let first = found.left_out.first().map(|(path, why)| format!(". Of {path:.256}, {why}"));
    ensure!(!found.variables.is_empty(), "it has no variables there{}", first.unwrap_or_default());
    // A namespace's number may change when the server starts, so it is the last resort.
    tell_apart(&mut found.variables, |id| id.identifier.to_string());
    tell_apart(&mut found.variables, NodeId::to_string);
    let bulky = bulky(session, &found.variables).await;
    let bulky = found.variables.extract_if(.., |it| bulky.contains(&it.id));
    found.left_out.extend(bulky.map(|it| (it.path, "a reading can't be an array or bytes".into())));
    Ok(found)
}

/// Its id at this server, if it is of this server. The same id may be an unrelated node's here.
async fn local(session: &Session, target: ExpandedNodeId) -> Option<NodeId> {
    let mut id = (target.server_index == 0).then_some(target.node_id)?;
    if !target.namespace_uri.is_empty() {
        id.namespace = session.get_namespace_index(target.namespace_uri.as_ref()).await.ok()?;
    }
    Some(id)
}

/// Those that are declared as arrays or bytes, as far as the source will say. One such value may be
/// larger than any message, and would end each session.
async fn bulky(session: &Session, variables: &[Variable]) -> HashSet<NodeId> {
    let wanted = Vec::from_iter(variables.iter().flat_map(|it| {
        [AttributeId::ValueRank, AttributeId::DataType]
            .map(|of| ReadValueId::new(it.id.clone(), of))
    }));
    let read = async |some: &[_]| session.read(some, TimestampsToReturn::Neither, 0.0).await;
    let said = session::in_requests(&wanted, read).await.unwrap_or_default();
    let is_bulky = |said: &DataValue| match &said.value {
        // Some servers give every variable the rank 0, of "one or more dimensions".
        Some(Variant::Int32(rank)) => *rank > 0,
        Some(Variant::NodeId(kind)) => **kind == DataTypeId::ByteString,
        _ => false,
    };
    wanted
        .into_iter()
        .zip(&said)
        .filter(|(_, said)| is_bulky(said))
        .map(|it| it.0.node_id)
        .collect()
}

/// Variables that share a path would share a key, and one would hide the other.
fn tell_apart(variables: &mut [Variable], name: fn(&NodeId) -> String) {
    let mut counts = HashMap::<String, usize>::new();
    variables.iter().for_each(|it| *counts.entry(it.path.clone()).or_default() += 1);
    for variable in variables.iter_mut().filter(|it| counts[&it.path] > 1) {
        variable.path = format!("{}/{}", variable.path, name(&variable.id));
    }
}

/// Asks the source itself, not its cache.
pub async fn read(session: &Session, id: &NodeId, attribute: AttributeId) -> Result<DataValue> {
    let wanted = [ReadValueId::new(id.clone(), attribute)];
    session.read(&wanted, TimestampsToReturn::Source, 0.0).await?.pop().context("an empty answer")
}

/// The same for many nodes, in few requests.
pub async fn read_all(
    session: &Session,
    ids: &[NodeId],
    attribute: AttributeId,
) -> Result<Vec<DataValue>> {
    let wanted = Vec::from_iter(ids.iter().map(|it| ReadValueId::new(it.clone(), attribute)));
    let read = async |some: &[_]| session.read(some, TimestampsToReturn::Neither, 0.0).await;
    session::in_requests(&wanted, read).await
}

/// The inner error is of this node alone.
pub async fn children(
    session: &Session,
    id: &NodeId,
) -> Result<Result<Vec<ReferenceDescription>, StatusCode>> {
    neighbours(session, id, BrowseDirection::Forward).await
}

/// A node's children or its parents.
pub async fn neighbours(
    session: &Session,
    id: &NodeId,
    browse_direction: BrowseDirection,
) -> Result<Result<Vec<ReferenceDescription>, StatusCode>> {
    let wanted = BrowseDescription {
        node_id: id.clone(),
        browse_direction,
        reference_type_id: ReferenceTypeId::HierarchicalReferences.into(),
        include_subtypes: true,
        node_class_mask: NodeClass::Object as u32 | NodeClass::Variable as u32,
        result_mask: BrowseResultMask::All as u32,
    };
    let (mut pages, mut children) = (session.browse(&[wanted], 0, None).await?, Vec::new());
    loop {
        let page = pages.pop().context("an empty answer")?;
        if !page.status_code.is_good() {
            return Ok(Err(page.status_code));
        }
        children.extend(page.references.into_iter().flatten());
        if page.continuation_point.is_null_or_empty() || children.len() >= NODES_MAX {
            return Ok(Ok(children));
        }
        pages = session.browse_next(false, &[page.continuation_point]).await?;
    }
}

fn unit_in(property: DataValue) -> Option<String> {
    let Variant::ExtensionObject(object) = property.value? else { return None };
    Some(object.inner_as::<EUInformation>()?.display_name.text.as_ref().trim().into())
}
