//! A bridge's report of what it hears, which the node's [presence](tidewatch_node::presence) goes by.
//!
//! A report may wait long in a socket, behind a paused node or a broken cable. So each answer has a
//! *ticket* with the node's uptime, and the next report is only as new as the ticket that it cites.

use std::time::Duration;

use axum::extract::State;
use tidewatch_api_types::{Listened, Listening, ProvingWarning};
use tidewatch_node::TICK;
use tidewatch_node::presence::{self, Report};
use tokio::time::{Instant, sleep};

use super::access::Reporter;
use super::companions::Kind;
use super::extract::Json;
use super::{Api, Problem};

/// For the flush that makes a new bridge missed after a crash. A disk that hangs must not silence it.
const SAVE_WAIT: Duration = Duration::from_secs(3);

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
    report_of(&told, start, Duration::ZERO).check_size().map_err(Problem::invalid)?;
    let is_connected = told.turbines.iter().all(|it| it.connection.is_some());
    api.companions.hear(Kind::Bridge, &told.bridge, is_connected);
    let answer = api.node.with(move |node, now, _| {
        let is_new = node.take_bridge_report(now, report_of(&told, start, now.uptime));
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

fn report_of(listening: &Listening, start: u32, now: Duration) -> Report {
    let issued = listening.ticket.as_ref().and_then(|it| it.strip_prefix(&format!("{start}-")));
    let issued = issued.and_then(|it| it.parse().ok()).map(Duration::from_millis);
    let issued = issued.filter(|&at| at <= now);
    let listened = |it: &Listened| presence::Listened {
        turbine: it.turbine.clone(),
        connection: it.connection.filter(|_| issued.is_some() || listening.ticket.is_none()),
        isolated: issued.and(it.isolated),
        quiet: Duration::from_secs(it.quiet_s.unwrap_or(0).into()),
        not_isolated: it.not_isolated_s.map(|it| Duration::from_secs(it.into())),
        warning: it.warning.map(|it| match it {
            ProvingWarning::BadFalse => presence::Warning::BadFalse,
            ProvingWarning::FalseMayBeLost => presence::Warning::FalseMayBeLost,
        }),
    };
    Report {
        bridge: listening.bridge.clone(),
        // Tickets are to the millisecond, and the next must not seem older than this.
        made_after: issued.unwrap_or(Duration::from_millis(now.as_millis() as u64)),
        turbines: listening.turbines.iter().map(listened).collect(),
        sessions: issued.map(|_| listening.sessions.clone()).unwrap_or_default(),
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::Hash;

    use super::*;

    #[test]
    fn a_report_is_as_old_as_its_ticket_and_confirms_nothing_with_one_of_another_start() {
        let report = |ticket: &str| {
            let (connection, isolated) = (Some(7), Some(Hash::ZERO));
            let turbines = vec![Listened { connection, isolated, ..Listened::default() }];
            let (ticket, sessions) = (Some(ticket.into()), [1].into());
            let told = Listening { ticket, turbines, sessions, ..Listening::default() };
            report_of(&told, 5, Duration::from_secs(90))
        };
        assert_eq!(report("5-2000").made_after, Duration::from_secs(2));
        assert_eq!(report("5-2000").turbines[0].isolated, Some(Hash::ZERO));
        for void in ["6-2000", "5-91000", "rubbish"].map(report) {
            assert_eq!((void.turbines[0].connection, void.turbines[0].isolated), (None, None));
            assert!(void.sessions.is_empty());
        }
    }
}
