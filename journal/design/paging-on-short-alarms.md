# Paging on short alarms, and saying when alarms may be missing

## The problem

Two faults were found on real processes.

- **week-27.** A NOT isolated with people aboard that was answered after 10 s paged nobody. The alert rule waited 30 s for every kind of alarm.
- **console-24.** After a restart, a standing `isolation_unknown` was missing for 8 to 9 s, while the API said `current: true` and `/metrics` let the alert resolve. The ten seconds that make a silence an alarm began again at the start.

## Paging

The rule's 30 s had a purpose. A node that is cut off stays live for up to 25 s, and after 10 s it takes every vessel and platform for silent.

| Option | Result |
|---|---|
| Drop the wait in the rule | An alarm that ends between two scrapes still pages nobody, and a node that is cut off can page for every crew in the fleet. |
| Keep ended alarms in `tidewatch_alarm` | Every alert then resolves late, and the metric no longer agrees with `/v1/alarms`. |
| **The node exports each new alarm for 90 s** | Chosen. The node looks every second and at each ordered NOT isolated. It exports a silence only once it has proved that it heard the fleet after the alarm began, which a cut-off node can't do. |

**Cost.** A short alarm's alert stands for 90 s. A vessel with people out now pages after 10 to 17 s of darkness, where it took 40 s, so short fades will page more often. An alarm of another kind than `not_isolated` that lasts under a second, or a silence that ends before the node's next proof, can still page nobody.

## Missing alarms

| Option | Result |
|---|---|
| Save when each silence began | It does not cover a lost disk, or a silence that began while the node was down, paused or cut off. |
| Raise the alarm at once after a start | Each restart of a platform would page, since its bridge needs a moment to report again. |
| Be unsure during every silence that is not yet an alarm | Each restart of a bridge would turn every console to "alarms unknown". |
| **Be unsure of such a silence only in the first 20 s of being live** | Chosen. A start, a pause and a cut all end a node's being live, so one rule covers them. A fleet with no silence is current at once. |

A live node that is unsure leaves `tidewatch_alarms` out, which the rules of 0.3.0 also take as "this node can't resolve an alert".

**Tests.** `tests/cases/alarm_monitoring.py` on real processes with a real Prometheus, and `deploy/monitoring/alerts.test.yml`.
