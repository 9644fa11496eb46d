//! Listing and acknowledging alarms.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use tidewatch_api_types::{Alarms, RaisedAlarm};
use tidewatch_ledger::Says;

use crate::declaring::Declaring;
use crate::print;
use crate::read::warn_unless_current;

#[derive(clap::Args)]
pub struct Acknowledge {
    /// The alarms' ids, from the pager's message or from `tidewatch alarms`. Each alarm takes a
    /// signature of its own.
    #[arg(required = true, value_name = "ID")]
    ids: Vec<String>,
    #[command(flatten)]
    declaring: Declaring,
}

pub fn acknowledge(Acknowledge { ids, declaring }: &Acknowledge) -> Result<ExitCode> {
    for id in ids {
        let is_an_id = id.len() == 12 && id.bytes().all(|it| it.is_ascii_hexdigit());
        ensure!(
            is_an_id,
            "{id:?} is no alarm's id, which has 12 hex digits. `tidewatch alarms` lists them"
        );
    }
    let (declarer, mut code) = (declaring.open()?, ExitCode::SUCCESS);
    for id in ids.iter().map(|it| it.to_lowercase()) {
        let is_faithful = |says: &Says| matches!(says, Says::Acknowledgement { alarm, .. } if alarm.starts_with(&format!("{id}@")));
        let path = format!("/v1/alarms/{id}/acknowledgement");
        // Someone else may have got to one of them first.
        if let Err(error) = declarer.declare(&path, &(), is_faithful) {
            eprintln!("error: {}", print::plain(&format!("{id}: {error:#}")));
            code = ExitCode::FAILURE;
        }
    }
    Ok(code)
}

pub fn list(Alarms { current, as_of, alarms, mut raised }: Alarms) {
    warn_unless_current(current, as_of, "Alarms may be missing, or be this node's own darkness.");
    raised.retain(|it| !it.is_closed());
    if alarms.is_empty() {
        print::line(if raised.is_empty() {
            "No alarms."
        } else {
            "No alarms stand as this node sees it now."
        });
    } else {
        let rows = alarms.into_iter().map(|it| {
            let since = it.since.map_or("-".into(), print::time);
            [since, it.crew.unwrap_or("-".into()), it.people.join(","), it.detail]
        });
        print::table(["SINCE", "CREW", "LOCKS", "ALARM"], rows);
    }
    if !raised.is_empty() {
        raised.sort_by_key(|it| (!it.needs_acknowledgement, it.kind, it.raised_at));
        print::line("");
        print::table(["ID", "RAISED", "ACKNOWLEDGED", "PAGE"], raised.into_iter().map(row));
    }
}

fn row(alarm: RaisedAlarm) -> [String; 4] {
    let by = alarm.acknowledged.map_or("NO".into(), |it| format!("by {}", it.by));
    let ended = if alarm.ended_at.is_some() { "Ended: " } else { "" };
    [alarm.id, print::time(alarm.raised_at), by, format!("{ended}{}", alarm.summary)]
}
