//! `tidewatch observed export`: history into a file, page by page.
//!
//! The rows go to FILE.part, and FILE.resume says how much of that is flushed and what comes next. So a
//! FILE that exists is whole, and an export that was stopped anywhere goes on with no row lost or doubled.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewatch_api_types::{EXPORT_COLUMNS, History};
use tidewatch_client::{Client, ClientError};
use tidewatch_host::files;
use tidewatch_host::inert;

use super::{RETRY_PAUSE, View, caught_up, path, print, warn_of_gaps};

/// For a link that drops, or a node that restarts.
const RETRYING_MAX: Duration = Duration::from_secs(60);
const NOTE_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct Export {
    #[command(flatten)]
    selection: Selection,
    /// The file to write, which must not exist. With --json it gets one update or gap on each line.
    file: PathBuf,
    #[command(flatten)]
    view: View,
}

#[derive(Debug, Serialize, clap::Args)]
struct Selection {
    /// Such as p001/ or fleet/swell/. With "", every key.
    prefix: String,
    /// Only this member's updates.
    #[arg(long, value_name = "MEMBER")]
    author: Option<String>,
    /// The start of the span, in RFC 3339. Updates are selected by when they were written, and both
    /// ends are included.
    #[arg(long, value_name = "TIME")]
    from: Option<jiff::Timestamp>,
    /// The end of the span, in RFC 3339.
    #[arg(long, value_name = "TIME")]
    to: Option<jiff::Timestamp>,
}

#[derive(Serialize, Deserialize)]
struct Resume {
    is_json: bool,
    bytes: u64,
    updates: usize,
    gaps: usize,
    next: Option<String>,
}

impl Export {
    pub fn run(&self) -> Result<()> {
        let (name, is_json) = (self.file.display(), self.view.common.json);
        ensure!(!self.file.exists(), "{name} exists. Move it away, or name another file");
        let client = caught_up(&self.view)?;
        let [part, note] = ["part", "resume"].map(|it| self.file.with_added_extension(it));
        let afresh = format!("To begin afresh, delete {}", note.display());
        let mut done = match note.exists() {
            true => files::read_json(&note, "an export's progress").context(afresh.clone())?,
            false => Resume { is_json, bytes: 0, updates: 0, gaps: 0, next: None },
        };
        ensure!(done.is_json == is_json, "{name} was begun in another format. {afresh}");
        let fetch = |next: Option<&str>| match (self.page(&client, next), next) {
            (page, None) => page,
            (page, _) => page
                .context(format!("{name} is unfinished. To go on, run the same command. {afresh}")),
        };
        let mut page = fetch(done.next.as_deref())?;

        let failed = || format!("can't write {}", part.display());
        let mut file =
            File::options().create(true).append(true).open(&part).with_context(failed)?;
        file.try_lock().with_context(|| format!("another export is writing {name}"))?;
        ensure!(file.metadata()?.len() >= done.bytes, "{} was cut short. {afresh}", part.display());
        file.set_len(done.bytes).with_context(failed)?;
        let mut noted = None::<Instant>;
        loop {
            warn_of_gaps(&page, done.next.is_none());
            let text = match (is_json, &done.next) {
                (true, _) => json_lines(&page)?,
                (false, None) => String::from(EXPORT_COLUMNS) + &page.to_csv(),
                (false, Some(_)) => page.to_csv(),
            };
            file.write_all(text.as_bytes()).with_context(failed)?;
            done.bytes += text.len() as u64;
            done.updates += page.updates.len();
            done.gaps += page.gaps.len();
            done.next = page.next;
            if done.next.is_none() {
                break;
            }
            if noted.is_none_or(|at| at.elapsed() >= NOTE_EVERY) {
                file.sync_data().with_context(failed)?;
                files::write_json(&note, &done)?;
                noted = Some(Instant::now());
            }
            page = fetch(done.next.as_deref())?;
        }
        file.sync_data().and_then(|()| fs::rename(&part, &self.file)).with_context(failed)?;
        let _ = fs::remove_file(&note);
        files::flush_folder_of(&self.file)?;
        print::line(format!("Saved to {name}. Updates: {}. Gaps: {}.", done.updates, done.gaps));
        Ok(())
    }

    fn page(&self, client: &Client, next: Option<&str>) -> Result<History> {
        let (path, began) = (path("/export", &self.selection, next), Instant::now());
        while next.is_some() && began.elapsed() < RETRYING_MAX {
            match client.get(&format!("{path}&stale={}", self.view.stale)) {
                Err(ClientError::NoAnswer { .. }) => sleep(RETRY_PAUSE),
                Err(ClientError::Problem(it)) if [429, 503].contains(&it.status) => {
                    sleep(RETRY_PAUSE)
                }
                answer => return Ok(answer?),
            }
        }
        self.view.get(client, &path)
    }
}

fn json_lines(page: &History) -> serde_json::Result<String> {
    let gaps = page.gaps.iter().map(|gap| Ok(serde_json::json!({"gap": gap}).to_string()));
    let lines = page.updates.iter().map(serde_json::to_string).chain(gaps);
    lines.map(|it| Ok(inert::lines(&it?) + "\n")).collect()
}
