//! Whether the source of a value is still heard.
//!
//! A bridge writes each value under a *session*, and reports which sessions still go on. Its node lists
//! those in a register of its own. So the list travels with the values, and costs nothing until it
//! changes. A reader believes a list only while it hears the list's author.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};
use tidewatch_observed::{Action, Content, Update, Value, View};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::record::name;
use super::{Api, Problem};
use crate::runtime::Sender;

/// After the node's name.
pub const SESSIONS_KEY: &str = "/$sessions";
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The name that the node's own writes go by.
const WRITER: &str = "node";

pub struct Sources<'a> {
    view: &'a View,
    heard: MemberSet,
    lists: Mutex<BTreeMap<MemberId, BTreeSet<u32>>>,
}

impl<'a> Sources<'a> {
    pub fn new(view: &'a View, heard: MemberSet) -> Sources<'a> {
        Sources { view, heard, lists: Mutex::default() }
    }

    pub fn is_current(&self, author: MemberId, session: u32) -> bool {
        let mut lists = self.lists.lock().expect("no holder of this lock panics");
        let read = || listed(self.view, &name(&self.view.roster, author));
        self.heard.contains(author) && lists.entry(author).or_insert_with(read).contains(&session)
    }
}

impl Api {
    /// The members whose lists may be believed.
    pub async fn sources_heard(&self) -> Result<MemberSet, Problem> {
        Ok(self.node.with(|node, now, _| node.sources_heard(now)).await?)
    }
}

fn listed(view: &View, node: &str) -> BTreeSet<u32> {
    match view.get(&format!("{node}{SESSIONS_KEY}")).map(|it| it.content) {
        Some(Content::Register(Value::Text(list))) => {
            list.split(' ').filter_map(|it| it.parse().ok()).collect()
        }
        _ => BTreeSet::new(),
    }
}

/// Keeps this node's list as its bridges' reports have it. While that can't be saved, its signs say so.
pub(super) async fn keep_list(api: Api) -> Result<(), Problem> {
    let own = api.node.with(|node, now, _| node.status(now).name).await?;
    let mut writing: Option<JoinHandle<()>> = None;
    loop {
        sleep(LOOK_EVERY).await;
        let view = api.node.telemetry().glance().view;
        let Some(saved) = view.map(|view| listed(&view, &own)) else { continue };
        let shown = saved.clone();
        let current = api.node.with(move |node, now, _| node.sessions(now, &shown)).await?;
        if current != saved && writing.as_ref().is_none_or(JoinHandle::is_finished) {
            let list = Vec::from_iter(current.iter().map(u32::to_string)).join(" ");
            let (key, action) = (format!("{own}{SESSIONS_KEY}"), Action::Set(Value::Text(list)));
            let (api, batch) =
                (api.clone(), || Ok::<_, Problem>((vec![Update { key, action }], None)));
            // A task of its own, since the disk may hang.
            writing = Some(tokio::spawn(async move {
                let sender = Sender { token: WRITER.into(), key: None, ticket: None };
                let _ = api.node.telemetry().write(sender, batch).await;
            }));
        }
    }
}
