# connectors-2, operator-2: with a fast clock or a setting of the time, an old acknowledgement silenced the next NOT isolated

**Who found it.** Two independent testers, of the connectors and of the operator's tools.

**How it showed.** One clock was 25 s fast, or the stewards set the time back. The second report was shown as acknowledged at once. After a setting, a new signature also failed to stop other nodes.

**Cause.** An acknowledgement was matched to an occurrence by two dates and a window of 30 s.

**Fix.** It names a digest of what was shown, and no date is compared. See [the design](../../design/alarms-come-from-the-order.md).

**Tests.** `acknowledgement_at_a_node_with_a_fast_clock_covers_no_later_not_isolated`, and the two cases about the time in `alarms_through_recovery.py`.

**Cost.** Nodes of 0.4.0 and of 0.5.0 ignore each other's acknowledgements. A standing alarm pages once more at each node that is upgraded.
