//! Whether the source of a value is still heard.
//!
//! A bridge writes each value under a *session*, and reports which sessions still go on. Its node lists
//! those in a register of its own. So the list travels with the values, and costs nothing until it
//! changes. A reader believes a list only while it hears the list's author, and that author has lately signed
//! that the list is current.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tidewatch_api_types::record::name;
use tidewatch_fleet::{Hash, MemberId, MemberSet};
use tidewatch_host::clock;
use tidewatch_observed::sessions::{Heard, listed, listers, listing};
use tidewatch_observed::standing::{FastClocks, Standing};
use tidewatch_observed::state::dictionary::SHARED;
use tidewatch_observed::{PROOF_WAIT, Reading, View};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::freshness::Staleness;
use super::{Api, Problem};
use crate::chores::next_turn;
use crate::runtime::Sender;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const PROOF_LOOK_EVERY: Duration = Duration::from_millis(50);
/// While no more members than this have bridges, the node keeps their proofs current though nobody reads.
const PROVED_UNREAD_MAX: usize = 16;
const PROVE_UNREAD_EVERY: Duration = Duration::from_secs(2);
/// Past so many, a stream's client may as well read them all again.
const SCANNED_KEYS_MAX: usize = 10_000;
/// The name that the node's own writes go by.
const WRITER: &str = "node";

/// The sessions that are current, of the members that may have written keys that begin in some way.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Sources(BTreeMap<MemberId, BTreeSet<u32>>, FastClocks, MemberSet);

impl Sources {
    /// No sources have this [digest](Sources::digest).
    pub const NO_DIGEST: u32 = u32::MAX;

    pub fn of(view: &View, heard: &Heard, keys: &str) -> Sources {
        let owner = keys.split_once('/').map(|it| it.0).filter(|_| !keys.starts_with(SHARED));
        let named = heard.members.iter().map(|it| (it, name(&view.roster, it)));
        let writers = named.filter(|(_, name)| owner.is_none_or(|owner| owner == name));
        let lists = writers.map(|(member, _)| (member, heard.sessions(view, member)));
        let lists = lists.filter(|(_, list)| !list.is_empty()).collect();
        Sources(lists, heard.fast_clocks.clone(), heard.unchecked_clocks.clone())
    }

    /// Whether a fast clock may have dated this author's readings, unseen.
    pub fn has_an_unchecked_clock(&self, author: MemberId) -> bool {
        self.2.contains(author)
    }

    pub fn standing(&self, reading: &Reading) -> Standing {
        let is_current = |author, id| self.0.get(&author).is_some_and(|list| list.contains(&id));
        Standing::of(reading, (clock::wall(), &self.1), is_current)
    }

    /// Zero if no session is current.
    pub fn digest(&self) -> u32 {
        let [a, b, c, d, ..] = Hash::of("current sessions", &self.0).0;
        if self.0.is_empty() {
            0
        } else {
            u32::from_le_bytes([a, b, c, d]).clamp(1, Sources::NO_DIGEST - 1)
        }
    }

    /// The keys with this prefix that have turned stale or fresh since `before`, though nobody wrote them.
    /// `None` if too many would have to be read.
    pub fn turned(&self, before: &Sources, view: &View, prefix: &str) -> Option<Vec<String>> {
        let members = self.0.keys().chain(before.0.keys());
        let changed = members.filter(|it| self.0.get(it) != before.0.get(it));
        let own = changed.map(|&it| format!("{}/", name(&view.roster, it)));
        let mut keys = BTreeSet::new();
        for folder in BTreeSet::from_iter(own.flat_map(|it| [it, SHARED.into()])) {
            let both = [&folder, prefix]
                .into_iter()
                .find(|it| it.starts_with(&folder) && it.starts_with(prefix));
            keys.extend(both.into_iter().flat_map(|it| view.keys(it, "", SCANNED_KEYS_MAX + 1)));
            (keys.len() <= SCANNED_KEYS_MAX).then_some(())?;
        }
        let has_turned = |it: &Reading| self.standing(it).unheard != before.standing(it).unheard;
        Some(
            keys.into_iter()
                .filter_map(|key| view.get(key))
                .filter(has_turned)
                .map(|it| it.key)
                .collect(),
        )
    }
}

impl Api {
    /// The members whose lists may be believed, for a read of the `keys` that begin so. Also says whether a proof is on
    /// its way.
    pub(super) async fn sources_heard(&self, keys: &str) -> Result<(Heard, bool), Problem> {
        let (heard, keys) =
            (self.node.with(|it, now, _| it.sources_heard(now)).await?, keys.to_owned());
        let look = self.node.telemetry().with(move |it, now, _| {
            let is_awaited = it.prove_authors(now.uptime, &keys, &heard);
            (it.believed(now.uptime, heard), is_awaited)
        });
        Ok(look.await?)
    }

    /// The same once those proofs have come, or have had their few seconds. A stale read waits for nothing.
    pub(super) async fn sources_proved(
        &self,
        staleness: Staleness,
        keys: &str,
    ) -> Result<Heard, Problem> {
        let began = Instant::now();
        loop {
            let (heard, is_awaited) = self.sources_heard(keys).await?;
            if !is_awaited || staleness.stale || began.elapsed() >= PROOF_WAIT {
                return Ok(heard);
            }
            sleep(PROOF_LOOK_EVERY).await;
        }
    }
}

/// Spares the first read of a quiet bridge its wait, where that costs under one signature a second.
async fn keep_proofs(api: Api) -> Result<(), Problem> {
    loop {
        next_turn(PROVE_UNREAD_EVERY).await;
        let heard = api.node.with(|it, now, _| it.sources_heard(now)).await?;
        let view = api.node.telemetry().glance().view;
        let Some(view) = view.filter(|_| heard.lists_written.len() <= PROVED_UNREAD_MAX) else {
            continue;
        };
        let prove = api.node.telemetry().with(move |it, now, _| {
            for &member in heard.lists_written.keys() {
                it.prove_authors(now.uptime, &format!("{}/", name(&view.roster, member)), &heard);
            }
        });
        prove.await?;
    }
}

/// Keeps this node's list as its bridges' reports have it. While that can't be saved, its
/// heartbeats say so.
pub(super) async fn keep_list(api: Api) -> Result<(), Problem> {
    let own = api.node.with(|node, now, _| node.status(now).name).await?;
    tokio::spawn(keep_proofs(api.clone()));
    let mut writing: Option<JoinHandle<()>> = None;
    loop {
        next_turn(LOOK_EVERY).await;
        let Some(view) = api.node.telemetry().glance().view else { continue };
        let saved = listed(&view, &own);
        let (shown, listers) = (saved.clone(), listers(&view));
        let current =
            api.node.with(move |node, now, _| node.sessions(now, &shown, listers)).await?;
        if current != saved.sessions && writing.as_ref().is_none_or(JoinHandle::is_finished) {
            let update = listing(&own, &current, &saved, clock::wall());
            let (api, batch) = (api.clone(), || Ok::<_, Problem>((vec![update], None)));
            // A task of its own, since the disk may hang.
            writing = Some(tokio::spawn(async move {
                let sender = Sender { token: WRITER.into(), key: None, ticket: None };
                let _ = api.node.telemetry().write(sender, batch).await;
            }));
        }
    }
}
