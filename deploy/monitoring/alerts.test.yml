# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy fleet raises nothing
    interval: 1m
    input_series:
      - { series: 'tidewatch_state{instance="a",state="live"}', values: 1x20 }
      - { series: 'tidewatch_state{instance="a",state="isolated"}', values: 0x20 }
      - { series: 'tidewatch_weight_reachable{instance="a"}', values: 470x20 }
      - { series: 'tidewatch_weight_needed{instance="a"}', values: 321x20 }
      - { series: 'tidewatch_weight_roster{instance="a"}', values: 480x20 }
      - { series: 'tidewatch_equivocations{instance="a"}', values: 1x20 }
      - { series: 'tidewatch_equivocations{instance="returning"}', values: 0x5 1x14 }
      - { series: 'tidewatch_clock_lead_seconds{instance="a"}', values: 7x20 }
      - { series: 'tidewatch_disk_free_bytes{instance="a"}', values: 50000000000x20 }
      - { series: 'tidewatch_disk_size_bytes{instance="a"}', values: 100000000000x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 20m, exp_samples: [] }

  - name: a cut is told once, and is not taken for a wrong clock
    interval: 1m
    input_series:
      - { series: 'tidewatch_state{instance="a",state="live"}', values: 1x20 }
      - { series: 'tidewatch_state{instance="b",state="live"}', values: 0x20 }
      - { series: 'tidewatch_state{instance="c",state="live"}', values: 0x20 }
      - { series: 'tidewatch_weight_reachable{instance="a"}', values: 330x20 }
      - { series: 'tidewatch_weight_needed{instance="a"}', values: 321x20 }
      - { series: 'tidewatch_weight_roster{instance="a"}', values: 480x20 }
      - { series: 'tidewatch_clock_lead_seconds{instance="b"}', values: 0+60x20 }
      - { series: 'up{instance="d",job="tidewatch"}', values: 0x20 }
      - { series: 'up{instance="e",job="tidewatch"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="TidewatchMarginThin"}', value: 1 }
          - { labels: '{alertname="TidewatchNodesIsolated"}', value: 1 }
          - { labels: '{alertname="TidewatchNodesUnreachable"}', value: 1 }

  - name: a control room that can reach no node is told that none is live
    interval: 1m
    input_series:
      - { series: 'up{instance="a",job="tidewatch"}', values: 0x5 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing",alertname="TidewatchNoNodeLive"})
        eval_time: 3m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: each other trouble raises its alert
    interval: 1m
    input_series:
      - { series: 'tidewatch_state{instance="a",state="live"}', values: 1x10 0x10 }
      - { series: 'tidewatch_clock_lead_seconds{instance="a"}', values: -30x20 }
      - { series: 'tidewatch_disk_failed{instance="a"}', values: 0x8 1x11 }
      - { series: 'tidewatch_equivocations{instance="a"}', values: 0x5 1x15 }
      - { series: 'tidewatch_disk_free_bytes{instance="a"}', values: 5000000000x20 }
      - { series: 'tidewatch_disk_size_bytes{instance="a"}', values: 100000000000x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="TidewatchClockWrong"}', value: 1 }
          - { labels: '{alertname="TidewatchDiskFailed"}', value: 1 }
          - { labels: '{alertname="TidewatchDiskLow"}', value: 1 }
          - { labels: '{alertname="TidewatchEquivocation"}', value: 1 }
      - expr: count(ALERTS{alertstate="firing",alertname="TidewatchNoNodeLive"})
        eval_time: 20m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a retraction that only a cut-off platform knows of is a crew's alarm
    interval: 1m
    input_series:
      - { series: 'tidewatch_state{instance="b",state="live"}', values: 0x20 }
      - { series: 'tidewatch_alarms{instance="b"}', values: 3x20 }
      - { series: 'tidewatch_alarms_unordered{instance="b"}', values: 0x9 1x10 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="TidewatchCrewAlarm"})', eval_time: 5m, exp_samples: [] }
      - expr: count(ALERTS{alertstate="firing",alertname="TidewatchCrewAlarm"})
        eval_time: 15m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a crew's alarm counts only at a node that is live
    interval: 1m
    input_series:
      - { series: 'tidewatch_state{instance="a",state="live"}', values: 1x20 }
      - { series: 'tidewatch_state{instance="b",state="live"}', values: 0x20 }
      - { series: 'tidewatch_alarms{instance="a"}', values: 0x9 1x10 }
      - { series: 'tidewatch_alarms{instance="b"}', values: 3x20 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="TidewatchCrewAlarm"})', eval_time: 5m, exp_samples: [] }
      - expr: count(ALERTS{alertstate="firing",alertname="TidewatchCrewAlarm"})
        eval_time: 15m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: each alarm pages once, whatever else is firing
    interval: 1m
    input_series:
      - { series: 'tidewatch_state{instance="a",state="live"}', values: 1x20 }
      - { series: 'tidewatch_state{instance="b",state="live"}', values: 1x20 }
      - { series: 'tidewatch_alarms{instance="a"}', values: 2x9 3x10 }
      - { series: 'tidewatch_alarm{instance="a",kind="overdue",id="1"}', values: 1x20 }
      - { series: 'tidewatch_alarm{instance="a",kind="not_isolated",id="2"}', values: 1x20 }
      - { series: 'tidewatch_alarm{instance="b",kind="not_isolated",id="2"}', values: 1x20 }
      - { series: 'tidewatch_alarm{instance="a",kind="not_isolated",id="3"}', values: _x10 1x10 }
    promql_expr_test:
      - expr: &pages count(ALERTS{alertstate="firing",alertname="TidewatchCrewAlarm"})
        eval_time: 5m
        exp_samples: [{ labels: "{}", value: 2 }]
      - { expr: *pages, eval_time: 15m, exp_samples: [{ labels: "{}", value: 3 }] }

  - name: a stall raises what is final, and nothing ends until a live node says so
    interval: 1m
    input_series:
      - { series: 'tidewatch_state{instance="a",state="live"}', values: 0x9 stale _x9 1x10 }
      - { series: 'tidewatch_position{instance="a"}', values: 7x9 stale _x9 8x10 }
      - { series: 'tidewatch_alarms{instance="a"}', values: 2x9 stale _x9 0x10 }
      - { series: 'tidewatch_alarm{instance="a",kind="not_isolated",id="1"}', values: 1x9 stale }
      - { series: 'tidewatch_alarm{instance="a",kind="vessel_dark",id="2"}', values: 1x9 stale }
      - { series: 'tidewatch_position{instance="behind"}', values: 3x9 stale }
      - { series: 'tidewatch_alarm{instance="behind",kind="overdue",id="3"}', values: 1x9 stale }
    promql_expr_test:
      - { expr: *pages, eval_time: 5m, exp_samples: [{ labels: "{}", value: 1 }] }
      - { expr: *pages, eval_time: 18m, exp_samples: [{ labels: "{}", value: 1 }] }
      - { expr: *pages, eval_time: 25m, exp_samples: [] }

  - name: an alarm that was over before any scrape pages at once, and then resolves
    interval: 1m
    input_series:
      - { series: 'tidewatch_state{instance="a",state="live"}', values: 1x10 }
      - { series: 'tidewatch_alarms{instance="a"}', values: 0x10 }
      - { series: 'tidewatch_alarm_new{instance="a",kind="not_isolated",id="1"}', values: _x3 1 stale }
      - { series: 'tidewatch_alarm_new{instance="a",kind="vessel_dark",id="2"}', values: _x3 1 stale }
    promql_expr_test:
      - { expr: *pages, eval_time: 3m, exp_samples: [{ labels: "{}", value: 2 }] }
      - { expr: *pages, eval_time: 4m, exp_samples: [] }

  - name: a node that is cut off pages for no silence in its last seconds as live
    interval: 15s
    input_series:
      - { series: 'tidewatch_state{instance="a",state="live"}', values: 1x4 0x10 }
      - { series: 'tidewatch_alarms{instance="a"}', values: 0x3 1x11 }
      - { series: 'tidewatch_alarm{instance="a",kind="vessel_dark",id="1"}', values: _x4 1x10 }
    promql_expr_test:
      - { expr: *pages, eval_time: 1m, exp_samples: [] }
      - { expr: *pages, eval_time: 3m, exp_samples: [] }

  - name: a page for a silence stands while its node restarts and is unsure of its alarms
    interval: 1m
    input_series:
      - { series: 'tidewatch_state{instance="a",state="live"}', values: 1x2 0 1x5 }
      - { series: 'tidewatch_alarms{instance="a"}', values: 1x2 0 stale 1 0x3 }
      - { series: 'tidewatch_alarm{instance="a",kind="isolation_unknown",id="1"}', values: 1x2 stale _ 1 stale }
    promql_expr_test:
      - { expr: *pages, eval_time: 4m, exp_samples: [{ labels: "{}", value: 1 }] }
      - { expr: *pages, eval_time: 5m, exp_samples: [{ labels: "{}", value: 1 }] }
      - { expr: *pages, eval_time: 6m, exp_samples: [] }

  - name: a notifier that is down for a minute is told of
    interval: 1m
    input_series:
      - { series: 'tidewatch_notifiers_down{instance="restarted"}', values: 0 0 0 1 }
      - { series: 'tidewatch_notifiers_down{instance="down"}', values: 0 1 1 1 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewatchNotifierDown", alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{instance="down"}', value: 1 }

  - name: a certificate is told of two weeks before its end
    interval: 1m
    input_series:
      - { series: 'tidewatch_certificate_end_timestamp_seconds{instance="plain"}', values: 0x5 }
      - { series: 'tidewatch_certificate_end_timestamp_seconds{instance="soon"}', values: 1000000x5 }
      - { series: 'tidewatch_certificate_end_timestamp_seconds{instance="later"}', values: 2000000x5 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewatchCertificateEnds"})
        eval_time: 5m
        exp_samples:
          - { labels: '{instance="soon"}', value: 1 }
