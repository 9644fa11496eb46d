//! Alerts for Prometheus's Alertmanager.
//!
//! Alertmanager tells alerts apart by their labels, and ends one only on a post with the very same labels. So each
//! page has labels of its own, its post ends the former pages, and [`strays`] ends whatever an earlier start left.
//! An alert's end is one of two fixed dates, so no clock has a part in whether it fires.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use serde::Deserialize;
use serde_json::{Value, json};
use tidewatch_api_types::{AlarmKind, RaisedAlarm};

use super::outbox::{About, Notice, Origin, page_of};

/// Alertmanager calls an alert resolved at its end, even if the sender has only died.
const NEVER: &str = "2999-01-01T00:00:00Z";
const LONG_AGO: &str = "1970-01-01T00:00:01Z";

/// Pages until the acknowledgement.
const UNACKNOWLEDGED: &str = "TidewatchUnacknowledged";
/// Shows the alarm until it has ended.
const STANDS: &str = "TidewatchAlarmStands";
const BLIND: &str = "TidewatchBlind";
const TEST: &str = "TidewatchTest";

type Labels = BTreeMap<String, String>;

#[derive(Deserialize)]
pub struct Alert {
    labels: Labels,
    #[serde(default)]
    annotations: Value,
}

impl Alert {
    fn firing(&self, since: Timestamp) -> Value {
        let (labels, annotations, since) = (&self.labels, &self.annotations, format!("{since:.3}"));
        json!({"labels": labels, "annotations": annotations, "startsAt": since, "endsAt": NEVER})
    }

    fn resolved(&self) -> Value {
        json!({"labels": self.labels, "annotations": self.annotations, "endsAt": LONG_AGO})
    }
}

/// Alertmanager drops a label that is empty.
fn labels(origin: &Origin, name: &str, more: &[(&str, &str)]) -> Labels {
    let severity = if name == STANDS { "info" } else { "critical" };
    let Origin { node, fleet } = origin;
    let own = [("alertname", name), ("severity", severity), ("node", node), ("fleet", fleet)];
    let all = own.iter().chain(more).filter(|(_, value)| !value.is_empty());
    all.map(|&(label, value)| (label.into(), value.into())).collect()
}

fn labels_of(origin: &Origin, name: &str, alarm: &RaisedAlarm) -> Labels {
    let (kind, (raised_at, count)) = (json!(alarm.kind), page_of(alarm));
    let page = format!("{}-{count}", raised_at.0.as_millisecond());
    let more = [
        ("id", alarm.id.as_str()),
        ("kind", kind.as_str().unwrap_or_default()),
        // The first turbine of a mass bar changes as more are barred.
        ("turbine", if alarm.kind == AlarmKind::MassBar { "" } else { &alarm.turbine }),
        ("page", if name == UNACKNOWLEDGED { &page } else { "" }),
    ];
    labels(origin, name, &more)
}

fn states(alarm: &RaisedAlarm) -> [(&'static str, bool); 2] {
    [(UNACKNOWLEDGED, alarm.needs_acknowledgement), (STANDS, alarm.ended_at.is_none())]
}

pub fn alerts(notice: &Notice, now: Timestamp) -> Value {
    let (origin, summary) = (&notice.origin, json!({"summary": notice.text()}));
    let plain = |labels| Alert { labels, annotations: summary.clone() };
    match &notice.about {
        // With no end, it lasts for Alertmanager's `resolve_timeout`. The label `page` makes each test page.
        About::Test => {
            let labels = labels(origin, TEST, &[("page", &rand::random::<u32>().to_string())]);
            json!([{"labels": labels, "annotations": summary}])
        }
        About::Blind(true) => json!([plain(labels(origin, BLIND, &[])).firing(now)]),
        // A notifier that started while its node was down did not know the node's name.
        About::Blind(false) => {
            let origins = [origin, &Origin::default()];
            origins.map(|it| plain(labels(it, BLIND, &[])).resolved()).into()
        }
        About::Alarm { alarm, former, .. } => {
            let annotations = json!({
                "summary": notice.text(), "description": alarm.detail, "crews": alarm.crews.join(", "),
                "people": alarm.people.join(", "), "vessels": alarm.vessels.join(", "),
            });
            let present = states(alarm).map(|(name, is_firing)| {
                let labels = labels_of(origin, name, alarm);
                let alert = Alert { labels, annotations: annotations.clone() };
                if is_firing { alert.firing(alarm.raised_at.0) } else { alert.resolved() }
            });
            let annotations = json!({"summary": "A later page of this alarm replaces this one."});
            let former = former.iter().map(|it| {
                let labels = labels_of(origin, UNACKNOWLEDGED, it);
                Alert { labels, annotations: annotations.clone() }.resolved()
            });
            present.into_iter().chain(former).collect()
        }
    }
}

/// Ends those of `firing` that are this node's, and stand for none of its `alarms`. Release 0.4.0 named no fleet.
pub fn strays<'a>(
    firing: &[Alert],
    origin: &Origin,
    alarms: impl Iterator<Item = &'a RaisedAlarm>,
) -> Vec<Value> {
    let wanted = BTreeSet::from_iter(alarms.flat_map(|alarm| {
        let firing = states(alarm).into_iter().filter(|it| it.1);
        firing.map(|(name, _)| labels_of(origin, name, alarm))
    }));
    let is_stray = |Alert { labels, .. }: &&Alert| {
        labels.get("alertname").is_some_and(|it| [UNACKNOWLEDGED, STANDS, BLIND].contains(&&**it))
            && labels.get("node") == Some(&origin.node)
            && labels.get("fleet").is_none_or(|it| *it == origin.fleet)
            && !wanted.contains(labels)
    };
    firing.iter().filter(is_stray).map(Alert::resolved).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_alert_of_another_node_another_fleet_or_another_sender_is_ended_as_a_stray() {
        let origin = |node: &str, fleet: &str| Origin { node: node.into(), fleet: fleet.into() };
        let alert =
            |origin, name| Alert { labels: labels(&origin, name, &[]), annotations: json!({}) };
        let firing = [
            alert(origin("shore", "f"), STANDS),
            alert(origin("shore", ""), BLIND),
            alert(origin("p001", "f"), STANDS),
            alert(origin("shore", "trial"), STANDS),
            alert(origin("shore", "f"), "TidewatchDiskLow"),
        ];
        let ended = strays(&firing, &origin("shore", "f"), [].iter());
        assert_eq!(ended, [firing[0].resolved(), firing[1].resolved()]);
    }
}
