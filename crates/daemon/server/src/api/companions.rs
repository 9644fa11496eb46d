//! The bridges and notifiers that run beside a node, and which of them are not doing their work.
//!
//! Each reports every few seconds. The folder keeps their names, so one that does not come back after a reboot is
//! missed. Nothing that is decided depends on this.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_host::files;
use tidewatch_storage::folder::Folder;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::Api;

const SAVE_EVERY: Duration = Duration::from_secs(2);
/// A bridge reports each second, and a notifier every other second.
const SILENT_AFTER: Duration = Duration::from_secs(10);
/// For a companion to find its node again, or to start behind it.
const RETURN_WAIT: Duration = Duration::from_secs(30);
const EACH_KIND_MAX: usize = 256;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Bridge,
    /// It goes by its token's name.
    Notifier,
}

type Name = (Kind, String);

#[derive(Clone, Copy)]
struct Standing {
    silent_at: Instant,
    /// Two notifiers may share a token, and a sound one must not hide the other.
    failing_until: Option<Instant>,
}

pub struct Companions(Mutex<BTreeMap<Name, Standing>>);

impl Companions {
    pub fn open(folder: &Folder) -> Companions {
        let names: BTreeSet<Name> =
            files::read_json(&folder.companions_path(), "a note").unwrap_or_default();
        let awaited = Standing { silent_at: Instant::now() + RETURN_WAIT, failing_until: None };
        Companions(Mutex::new(names.into_iter().map(|it| (it, awaited)).collect()))
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<Name, Standing>> {
        self.0.lock().expect("no holder panics")
    }

    pub fn hear(&self, kind: Kind, name: &str, is_working: bool) {
        let (mut all, name) = (self.all(), (kind, name.to_owned()));
        let (before, silent_at) = (all.get(&name).copied(), Instant::now() + SILENT_AFTER);
        if before.is_some() || all.keys().filter(|it| it.0 == kind).count() < EACH_KIND_MAX {
            let lasting = before.filter(|_| kind == Kind::Notifier).and_then(|it| it.failing_until);
            let failing_until = if is_working { lasting } else { Some(silent_at) };
            all.insert(name, Standing { silent_at, failing_until });
        }
    }

    /// How many there are, and the names of those that are silent or failing.
    pub fn of(&self, kind: Kind) -> (usize, Vec<String>) {
        let (all, now) = (self.all(), Instant::now());
        let all = all.iter().filter(|(name, _)| name.0 == kind);
        let is_down = |it: &Standing| now > it.silent_at || Some(now) < it.failing_until;
        let down = all.clone().filter(|(_, it)| is_down(it)).map(|(name, _)| name.1.clone());
        (all.count(), down.collect())
    }

    fn names(&self) -> Vec<Name> {
        self.all().keys().cloned().collect()
    }
}

pub async fn keep(api: Api) {
    let mut saved = api.companions.names();
    loop {
        crate::chores::next_turn(SAVE_EVERY).await;
        let names = api.companions.names();
        if names != saved {
            let (path, note) = (api.folder.companions_path(), names.clone());
            if let Ok(Ok(())) = spawn_blocking(move || files::write_json(&path, &note)).await {
                saved = names;
            }
        }
    }
}
