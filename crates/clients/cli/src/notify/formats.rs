//! How a notice is spelt for each kind of receiver.

use jiff::Timestamp;
use serde_json::json;

use super::alerts::alerts;
use super::outbox::{About, Notice};
use crate::print;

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
                json!({"event": notice.event(), "node": notice.origin.node, "text": text, "alarm": alarm})
            }
            (Format::Alertmanager, _) => alerts(notice, now),
        };
        ("application/json", json.to_string())
    }
}

impl Notice {
    pub fn event(&self) -> &'static str {
        match &self.about {
            About::Blind(true) => "blind",
            About::Blind(false) => "sighted",
            About::Test => "test",
            About::Alarm { event, .. } => event,
        }
    }

    pub fn text(&self) -> String {
        let node = if self.origin.node.is_empty() { "The node" } else { &self.origin.node };
        print::plain(&match &self.about {
            About::Blind(true) => format!(
                "ALARMS MAY BE MISSING. {node} is down, or cut off from the fleet. Look at another node."
            ),
            About::Blind(false) => format!("{node} has all of the fleet's alarms again."),
            About::Test => format!("TEST of paging from {node}. There is no alarm."),
            About::Alarm { alarm, .. } => {
                let stage = match alarm.ended_at {
                    None => "ALARM",
                    Some(_) if alarm.needs_acknowledgement => "ALARM, which has since ended",
                    Some(_) => "Ended",
                };
                let next = match &alarm.acknowledged {
                    Some(it) => format!(" Acknowledged by {}.", it.by),
                    None if !alarm.needs_acknowledgement => String::new(),
                    None => format!(" To acknowledge: tidewatch acknowledge {}", alarm.id),
                };
                format!("{stage}: {} Raised at {:.0}.{next}", alarm.summary, alarm.raised_at.0)
            }
        })
    }
}
