# Prometheus rules for a Tidewatch fleet, whose nodes are scraped as job "tidewatch".
#
# What befalls the fleet is one alert, however many nodes see it: a cut of 150 nodes pages once.
# Only what needs a visit to one machine is an alert for each machine.
groups:
  - name: tidewatch-fleet
    rules:
      - alert: TidewatchMarginThin
        # The median of the live nodes, so that one node with a poor link can't raise it.
        expr: |
          quantile(0.5,
            (tidewatch_weight_reachable - tidewatch_weight_needed) / tidewatch_weight_roster
            and ignoring (state) tidewatch_state{state="live"} == 1
          ) < 0.05
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the voting weight is to spare.
          action: If more is lost, no decision can become final. Put off planned outages.

      - alert: TidewatchNoNodeLive
        # Nodes that can't be scraped have no state at all, and are no more use here than isolated ones.
        expr: max(tidewatch_state{state="live"} or 0 * up{job="tidewatch"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No node that Prometheus can reach hears a supermajority.
          action: Nothing can become final here. Lockouts that are final still stand.

      - alert: TidewatchNodesIsolated
        expr: count(tidewatch_state{state="live"} == 0)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Nodes that are isolated or still catching up: {{ $value }}."
          action: Their lockouts are not current. They recover by themselves when their links do.

      - alert: TidewatchNodesUnreachable
        expr: count(up{job="tidewatch"} == 0)
        for: 5m
        labels: { severity: info }
        annotations:
          summary: "Nodes that Prometheus can't reach: {{ $value }}."
          action: Vessels go dark for days. For a platform, check its link and then its service.

      - alert: TidewatchCrewAlarm
        # One alert for each alarm, so that none hides behind another. In the order of the clauses:
        # 1. It began at a live node in the last 90 s. It may have ended between two scrapes.
        # 2. A live node has had it for 30 s. One that was just cut off takes all others for silent.
        # 3. It does not come from a silence, and a live node has it.
        # 4. It does not come from a silence, and a node with the longest order has had it for 30 s.
        # 5. Only a cut-off node knows that someone has said NOT isolated, or stopped work, there.
        # 6. It is firing, and a live node has it.
        # 7. It is firing, and no live node is sure enough of its alarms to say that it has ended.
        # 8. A node of 0.2.0, which only counts its alarms, has had one for 30 s.
        expr: |
          max by (kind, id) (
            tidewatch_alarm_new > 0
            or (tidewatch_alarm > 0 and tidewatch_alarm offset 30s
              and on (instance) tidewatch_state{state="live"} offset 30s == 1
              and on (instance) tidewatch_state{state="live"} == 1)
            or (tidewatch_alarm{kind!~"vessel_dark|isolation_unknown"} > 0
              and on (instance) tidewatch_state{state="live"} == 1)
            or (tidewatch_alarm{kind!~"vessel_dark|isolation_unknown"} > 0 and tidewatch_alarm offset 30s
              and on (instance) tidewatch_position == scalar(max(tidewatch_position)))
            or (tidewatch_alarm{kind=~"not_isolated|work_stopped"} and on (instance) tidewatch_alarms_unordered > 0)
            or (ALERTS{alertname="TidewatchCrewAlarm", alertstate="firing"}
              and on (kind, id) (tidewatch_alarm and on (instance) tidewatch_state{state="live"} == 1))
            or (ALERTS{alertname="TidewatchCrewAlarm", alertstate="firing"}
              unless on () (tidewatch_alarms and on (instance) tidewatch_state{state="live"} == 1))
            or (((tidewatch_alarms and tidewatch_alarms offset 30s > 0
                and on (instance) tidewatch_state{state="live"} == 1)
              or tidewatch_alarms_unordered) > 0 unless on (instance) tidewatch_alarm)
          )
        labels: { severity: critical }
        annotations:
          summary: "People on a turbine may be in danger: {{ $labels.kind }}."
          action: Run `tidewatch alarms`, and call the crew.

      - alert: TidewatchEquivocation
        # The highest count anywhere, so that a node which catches up on an old
        # expulsion does not raise it again.
        expr: max(tidewatch_equivocations) > min_over_time(max(tidewatch_equivocations)[1d:1m])
        labels: { severity: critical }
        annotations:
          summary: A member signed two things for one place, and has lost its vote.
          action: Save the proof from /v1/equivocations, and treat that member's key as stolen.

  - name: tidewatch-node
    rules:
      - alert: TidewatchDiskLow
        expr: |
          tidewatch_disk_free_bytes / tidewatch_disk_size_bytes < 0.1
          or tidewatch_disk_free_bytes < 2^30
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The disk of {{ $labels.instance }} is nearly full.
          action: Free some space. A node that can't flush takes no proposals and does not vote.

      - alert: TidewatchDiskFailed
        expr: tidewatch_disk_failed == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} can save nothing, so it takes no proposals and does not vote."
          action: Its log says why. Repair the disk, then restart the node.

      - alert: TidewatchTwin
        expr: tidewatch_observed_twin == 1
        labels: { severity: critical }
        annotations:
          summary: "Another machine is writing with the key of {{ $labels.instance }}."
          action: Stop one of the two. If the other is not yours, change the key.

      - alert: TidewatchLateUpdates
        expr: tidewatch_observed_late_authors > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has taken updates under a key that was retired long before."
          action: "`tidewatch status` names who vouched for them. Unless that was dark meanwhile, the key was stolen."

      - alert: TidewatchNotifierDown
        expr: tidewatch_notifiers_down > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A notifier at {{ $labels.instance }} is down or can't deliver, so alarms may page nobody."
          action: Have someone watch a console, and read `journalctl -u tidewatch-notify` there.

      - alert: TidewatchCertificateEnds
        expr: (tidewatch_certificate_end_timestamp_seconds > 0) - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The API's certificate at {{ $labels.instance }} has expired, or will within two weeks."
          action: Renew it, then restart the node. Once it has expired, no client can even say NOT isolated there.

      - alert: TidewatchClockWrong
        # Agreed time trails true time by a few rounds, and stands still on a node that is cut off.
        expr: |
          (tidewatch_clock_lead_seconds > 60 or tidewatch_clock_lead_seconds < -10)
          and ignoring (state) tidewatch_state{state="live"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The clock of {{ $labels.instance }} differs from the fleet's.
          action: Run `tidewatch doctor` there. It says whose time is wrong, and what to do.
