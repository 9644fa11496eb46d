//! Finding a source's variables. Each is named by the browse names on the way to it.

use std::collections::{HashMap, HashSet, VecDeque};

use anyhow::{Context, Result, bail, ensure};
use opcua::client::Session;
use opcua::types::{
    AttributeId, BrowseDescription, BrowseDirection, BrowseResultMask, DataValue, EUInformation,
    NodeClass, NodeId, ReadValueId, ReferenceDescription, ReferenceTypeId, TimestampsToReturn,
    Variant,
};

use crate::config::Address;

/// Half of a token's share of keys. A server can invent nodes for ever.
pub const NODES_MAX: usize = 50_000;
/// No key is longer.
const PATH_BYTES_MAX: usize = 256;

pub struct Variable {
    pub id: NodeId,
    pub path: String,
    pub unit: Option<String>,
}

pub async fn variables(session: &Session, roots: &[Address]) -> Result<Vec<Variable>> {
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
    let (mut found, mut seen) = (Vec::new(), HashSet::new());
    while let Some((id, path, is_variable)) = to_visit.pop_front() {
        ensure!(seen.len() + to_visit.len() < NODES_MAX, "it has over {NODES_MAX} nodes there");
        ensure!(path.len() <= PATH_BYTES_MAX, "the path to {id} is too long for a key");
        if !seen.insert(id.clone()) {
            continue;
        }
        let mut unit = None;
        for child in children(session, &id).await? {
            let (name, id) = (child.browse_name.name, child.node_id.node_id);
            if name.as_ref() == "EngineeringUnits" {
                unit = unit_in(read(session, &id, AttributeId::Value).await?);
            } else if child.reference_type_id != ReferenceTypeId::HasProperty {
                to_visit.push_back((
                    id,
                    format!("{path}/{name}"),
                    child.node_class == NodeClass::Variable,
                ));
            }
        }
        found.extend(is_variable.then_some(Variable { id, path, unit }));
    }
    ensure!(!found.is_empty(), "it has no variables there");
    // A namespace's number may change when the server starts, so it is the last resort.
    tell_apart(&mut found, |id| id.identifier.to_string());
    tell_apart(&mut found, NodeId::to_string);
    Ok(found)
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

async fn children(session: &Session, id: &NodeId) -> Result<Vec<ReferenceDescription>> {
    let wanted = BrowseDescription {
        node_id: id.clone(),
        browse_direction: BrowseDirection::Forward,
        reference_type_id: ReferenceTypeId::HierarchicalReferences.into(),
        include_subtypes: true,
        node_class_mask: NodeClass::Object as u32 | NodeClass::Variable as u32,
        result_mask: BrowseResultMask::All as u32,
    };
    let (mut pages, mut children) = (session.browse(&[wanted], 0, None).await?, Vec::new());
    loop {
        let page = pages.pop().context("an empty answer")?;
        ensure!(page.status_code.is_good(), "it won't browse {id}: {}", page.status_code);
        children.extend(page.references.into_iter().flatten());
        if page.continuation_point.is_null_or_empty() || children.len() >= NODES_MAX {
            return Ok(children);
        }
        pages = session.browse_next(false, &[page.continuation_point]).await?;
    }
}

fn unit_in(property: DataValue) -> Option<String> {
    let Variant::ExtensionObject(object) = property.value? else { return None };
    Some(object.inner_as::<EUInformation>()?.display_name.text.to_string())
}
