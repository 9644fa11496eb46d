//! A bridge's report of what it hears, which the node's [presence](tidewatch_node::presence) goes by.
//!
//! A report may wait long in a socket, behind a paused node or a broken cable. So each answer has a
//! *ticket* with the node's uptime, and the next report is only as new as the ticket that it cites.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::extract::State;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use tidewatch_node::TICK;
pub use tidewatch_node::presence::ANY_TURBINE;
use tidewatch_node::presence::{self, Report};
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

use super::access::Reporter;
use super::extract::Json;
use super::{Api, Problem};

/// How often a bridge reports.
pub const LISTENING_EVERY: Duration = Duration::from_secs(1);
/// For the flush that makes a new bridge missed after a crash. A disk that hangs must not silence it.
const SAVE_WAIT: Duration = Duration::from_secs(3);

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Listening {
    /// Tells this bridge from the node's others, in at most 64 bytes.
    pub bridge: String,
    /// From the last answer that the bridge had before it made this report. A report with no turbines
    /// gets the first. Without one of this start, `isolated` and `sessions` count for nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ticket: Option<String>,
    /// In an answer with a ticket. It changes when the node restarts, as in `/v1/status`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start: Option<u32>,
    #[serde(default)]
    pub turbines: Vec<Listened>,
    /// Those whose sources are heard now, with nothing missed or unwritten. Values that were written
    /// under any other are stale.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub sessions: BTreeSet<u32>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Listened {
    /// Or `*`, for any that the register may yet give the platform.
    pub turbine: String,
    /// Drawn afresh whenever a word of the plant may have been missed, and after each `false`. Null while
    /// the bridge would miss a `false`. No word counts then, not even by hand.
    pub connection: Option<u32>,
    /// The lockout for which the plant has said "isolated" through this connection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub isolated: Option<Hash>,
    /// How long ago the plant was last known to be there. Past 30 it counts as silent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quiet_s: Option<u32>,
    /// How long ago the plant last said "not isolated", while that is its last word. Under 30, no
    /// proving makes the turbine safe. It does not take the place of posting the `false`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_isolated_s: Option<u32>,
}

/// A bridge's report of the plants and sources that it hears.
///
/// Send it every second. It replaces the last, and counts for ten. A turbine whose `connection` ends is
/// `unknown` until a later connection has `isolated`, and nothing is retracted.
#[utoipa::path(
    post, path = "/v1/listening", tag = "decisions", request_body = Listening,
    responses((status = OK, body = Listening)),
)]
pub async fn listening(
    State(api): State<Api>,
    _: Reporter,
    Json(told): Json<Listening>,
) -> Result<Json<Listening>, Problem> {
    let start = api.start;
    // Not on the thread that votes.
    told.report(start, Duration::ZERO).check_size().map_err(Problem::invalid)?;
    let answer = api.node.with(move |node, now, _| {
        let is_new = node.take_bridge_report(now, told.report(start, now.uptime));
        let wants_ticket = told.ticket.is_some() || told.turbines.is_empty();
        let ticket = wants_ticket.then(|| format!("{start}-{}", now.uptime.as_millis()));
        (is_new, Listening { ticket, start: wants_ticket.then_some(start), ..told })
    });
    let (is_new, answer) = answer.await?;
    let (mut is_unsaved, deadline) =
        (is_new.map_err(Problem::invalid)?, Instant::now() + SAVE_WAIT);
    while is_unsaved && Instant::now() < deadline {
        sleep(TICK).await;
        is_unsaved = api.node.with(|node, _, _| node.has_unsaved_doubts()).await?;
    }
    Ok(Json(answer))
}

impl Listening {
    fn report(&self, start: u32, now: Duration) -> Report {
        let issued = self.ticket.as_ref().and_then(|it| it.strip_prefix(&format!("{start}-")));
        let issued = issued.and_then(|it| it.parse().ok()).map(Duration::from_millis);
        let issued = issued.filter(|&at| at <= now);
        let listened = |it: &Listened| presence::Listened {
            turbine: it.turbine.clone(),
            connection: it.connection.filter(|_| issued.is_some() || self.ticket.is_none()),
            isolated: issued.and(it.isolated),
            quiet: Duration::from_secs(it.quiet_s.unwrap_or(0).into()),
            not_isolated: it.not_isolated_s.map(|it| Duration::from_secs(it.into())),
        };
        Report {
            bridge: self.bridge.clone(),
            // Tickets are to the millisecond, and the next must not seem older than this.
            made_after: issued.unwrap_or(Duration::from_millis(now.as_millis() as u64)),
            turbines: self.turbines.iter().map(listened).collect(),
            sessions: issued.map(|_| self.sessions.clone()).unwrap_or_default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_is_as_old_as_its_ticket_and_confirms_nothing_with_one_of_another_start() {
        let report = |ticket: &str| {
            let (connection, isolated) = (Some(7), Some(Hash::ZERO));
            let turbines = vec![Listened { connection, isolated, ..Listened::default() }];
            let (ticket, sessions) = (Some(ticket.into()), [1].into());
            let told = Listening { ticket, turbines, sessions, ..Listening::default() };
            told.report(5, Duration::from_secs(90))
        };
        assert_eq!(report("5-2000").made_after, Duration::from_secs(2));
        assert_eq!(report("5-2000").turbines[0].isolated, Some(Hash::ZERO));
        for void in ["6-2000", "5-91000", "rubbish"].map(report) {
            assert_eq!((void.turbines[0].connection, void.turbines[0].isolated), (None, None));
            assert!(void.sessions.is_empty());
        }
    }
}
