//! How a notice is spelt for each kind of receiver.

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};
use tidewatch_api_types::RaisedAlarm;

use super::outbox::{About, Notice};
use crate::print;

/// Alertmanager calls an alert resolved at its end, even if the sender has only died.
const FIRES_FOR: SignedDuration = SignedDuration::from_hours(24 * 365);
/// It takes an earlier end only if that has passed by its own clock.
const CLOCKS_APART_MAX: SignedDuration = SignedDuration::from_mins(10);

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// An object with the alarm, and a `text` for people.
    Json,
    /// One line of plain text, as ntfy takes it.
    Text,
    /// Prometheus Alertmanager's /api/v2/alerts.
    Alertmanager,
}

impl Format {
    /// Whether the receiver keeps the alarms' states, and loses them when it restarts.
    pub fn forgets(self) -> bool {
        self == Format::Alertmanager
    }

    /// With its media type.
    pub fn body(self, notice: &Notice, now: Timestamp) -> (&'static str, String) {
        let json = match (self, &notice.about) {
            (Format::Text, _) => return ("text/plain; charset=utf-8", notice.text()),
            (Format::Json, about) => {
                let alarm = if let About::Alarm { alarm, .. } = about { Some(alarm) } else { None };
                // Chat services read `<!channel>` and `<link|words>` in this field.
                let text =
                    notice.text().replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
                json!({"event": notice.event(), "node": notice.node, "text": text, "alarm": alarm})
            }
            (Format::Alertmanager, About::Alarm { alarm, .. }) => alerts(notice, alarm, now),
            (Format::Alertmanager, &About::Blind(is_blind)) => json!([{
                "labels": {"alertname": "TidewatchBlind", "severity": "warning", "node": notice.node},
                "annotations": {"summary": notice.text()},
                "endsAt": ends_at(is_blind, now),
            }]),
        };
        ("application/json", json.to_string())
    }
}

/// One alert pages until the acknowledgement, and the other shows the alarm until it has ended.
fn alerts(notice: &Notice, alarm: &RaisedAlarm, now: Timestamp) -> Value {
    let alert = |name: &str, severity: &str, is_firing: bool| {
        json!({
            "labels": {
                "alertname": name, "severity": severity, "node": notice.node,
                "id": alarm.id, "kind": alarm.kind, "turbine": alarm.turbine,
            },
            "annotations": {
                "summary": notice.text(), "description": alarm.detail, "crews": alarm.crews.join(", "),
                "people": alarm.people.join(", "), "vessels": alarm.vessels.join(", "),
            },
            "endsAt": ends_at(is_firing, now),
        })
    };
    json!([
        alert("TidewatchUnacknowledged", "critical", alarm.needs_acknowledgement),
        alert("TidewatchAlarmStands", "info", alarm.ended_at.is_none()),
    ])
}

fn ends_at(is_firing: bool, now: Timestamp) -> String {
    format!("{:.3}", if is_firing { now + FIRES_FOR } else { now - CLOCKS_APART_MAX })
}

impl Notice {
    pub fn event(&self) -> &'static str {
        match &self.about {
            About::Blind(true) => "blind",
            About::Blind(false) => "sighted",
            About::Alarm { event, .. } => event,
        }
    }

    pub fn text(&self) -> String {
        let node = if self.node.is_empty() { "The node" } else { &self.node };
        print::plain(&match &self.about {
            About::Blind(true) => format!(
                "ALARMS MAY BE MISSING. {node} is down, or cut off from the fleet. Look at another node."
            ),
            About::Blind(false) => format!("{node} has all of the fleet's alarms again."),
            About::Alarm { alarm, .. } => {
                let stage = match alarm.ended_at {
                    None => "ALARM",
                    Some(_) if alarm.needs_acknowledgement => "ALARM, which has since ended",
                    Some(_) => "Ended",
                };
                let next = match &alarm.acknowledged {
                    Some(it) => format!(" Acknowledged by {}.", it.by),
                    None if alarm.is_closed() => String::new(),
                    None => format!(" To acknowledge: tidewatch acknowledge {}", alarm.id),
                };
                format!("{stage}: {} Raised at {:.0}.{next}", alarm.summary, alarm.raised_at.0)
            }
        })
    }
}
