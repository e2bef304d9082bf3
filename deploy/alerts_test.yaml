# For `make test-alerts`. The intervals are Prometheus's defaults. Each rule is seen both silent and firing.
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: problems, through a change of leader
    interval: 1m
    input_series:
      - {series: 'vokalo_cluster_problem{instance="d1",kind="origin_down",severity="critical",node="a0",effect="E1",runbook="R1"}', values: '_ 1 stale'}
      - {series: 'vokalo_cluster_problem{instance="d2",kind="origin_down",severity="critical",node="a0",effect="E1",runbook="R1"}', values: '_ _ 1 1 stale'}
      - {series: 'vokalo_cluster_problem{instance="d2",kind="viewers_queued",severity="warning",effect="E2",runbook="R2"}', values: '1x9'}
      - {series: 'vokalo_cluster_problem{instance="d2",kind="relay_down",severity="warning",node="e1",effect="E3",runbook="R3"}', values: '1x9'}
    alert_rule_test:
      - {eval_time: 1m, alertname: VokaloCriticalProblem}
      - eval_time: 2m
        alertname: VokaloCriticalProblem
        exp_alerts:
          - exp_labels: {severity: page, kind: origin_down, node: a0, effect: E1, runbook: R1}
            exp_annotations: {summary: "origin_down a0: E1", runbook: R1}
      - {eval_time: 4m, alertname: VokaloCriticalProblem}
      - {eval_time: 1m, alertname: VokaloCapacityProblem}
      - eval_time: 6m
        alertname: VokaloCapacityProblem
        exp_alerts:
          - exp_labels: {severity: page, kind: viewers_queued, effect: E2, runbook: R2}
            exp_annotations: {summary: "viewers_queued: E2", runbook: R2}
      - {eval_time: 4m, alertname: VokaloWarningProblem}
      - eval_time: 6m
        alertname: VokaloWarningProblem
        exp_alerts:
          - exp_labels: {severity: ticket, kind: relay_down, node: e1, effect: E3, runbook: R3}
            exp_annotations: {summary: "relay_down e1: E3", runbook: R3}

  - name: the replicas stop leading, and then vanish
    interval: 1m
    input_series:
      - {series: 'vokalo_directory_leading{instance="d1"}', values: '1 1 0 0 stale'}
    alert_rule_test:
      - {eval_time: 1m, alertname: VokaloDirectoryHasNoLeader}
      - &no_leader
        eval_time: 3m
        alertname: VokaloDirectoryHasNoLeader
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No broadcast can start, nothing is scaled, and no other problem is reported.", runbook: The directory has no leader}
      - {<<: *no_leader, eval_time: 8m}

  - name: nodes
    interval: 1m
    input_series:
      - {series: 'up{job="vokalo",instance="e1"}', values: '1 0x15'}
      - {series: 'up{job="vokalo",instance="e2"}', values: '1x16'}
      - {series: 'vokalo_ready{job="vokalo",instance="e2"}', values: '1 0x15'}
      - {series: 'vokalo_relay_bbr_available{instance="e1"}', values: '1 0'}
      - {series: 'vokalo_encoder_long_keyframe_intervals{instance="c1"}', values: '0 1 1'}
      - {series: 'vokalo_webhook_events_total{instance="d1",receiver="0",result="dropped"}', values: '0 0 3'}
      - {series: 'vokalo_webhook_events_total{instance="d1",receiver="0",result="delivered"}', values: '0+9x2'}
    alert_rule_test:
      - {eval_time: 10m, alertname: VokaloNodeDown}
      - eval_time: 11m
        alertname: VokaloNodeDown
        exp_alerts:
          - exp_labels: {severity: ticket, job: vokalo, instance: e1}
            exp_annotations: {summary: "e1 is down or not ready. Its /readyz says why.", runbook: A node is not ready}
          - exp_labels: {severity: ticket, job: vokalo, instance: e2}
            exp_annotations: {summary: "e2 is down or not ready. Its /readyz says why.", runbook: A node is not ready}
      - {eval_time: 0m, alertname: VokaloBBRUnavailable}
      - eval_time: 1m
        alertname: VokaloBBRUnavailable
        exp_alerts:
          - exp_labels: {severity: ticket, instance: e1}
            exp_annotations: {summary: "e1 may not select BBR. Install modules.conf and sysctl.conf, and restart the relay.", runbook: Delivery is late}
      - {eval_time: 1m, alertname: VokaloLongKeyframeInterval}
      - eval_time: 2m
        alertname: VokaloLongKeyframeInterval
        exp_alerts:
          - exp_labels: {severity: ticket, instance: c1}
            exp_annotations: {summary: "An encoder on c1 has a keyframe interval over 4 s. The relay's log names the stream.", runbook: A seller dropped}
      - {eval_time: 1m, alertname: VokaloWebhooksDropped}
      - eval_time: 2m
        alertname: VokaloWebhooksDropped
        exp_alerts:
          - exp_labels: {severity: ticket, instance: d1, receiver: "0", result: dropped}
            exp_annotations: {summary: "Webhook receiver 0 has lost events.", runbook: Webhooks are dropped}

  - name: disks
    interval: 1m
    input_series:
      - {series: 'vokalo_origin_disk_free_bytes{instance="a0"}', values: '1000000-1000x60'} # empty in 17 h
      - {series: 'vokalo_origin_disk_free_bytes{instance="b0"}', values: '1000000-500x60'} # in 33 h
      - {series: 'vokalo_origin_segments_total{instance="a0",result="disk_full"}', values: '0 0 7x10'}
      - {series: 'vokalo_origin_segments_total{instance="a0",result="stored"}', values: '0+60x12'}
    alert_rule_test:
      - {eval_time: 20m, alertname: VokaloDiskFilling}
      - eval_time: 40m
        alertname: VokaloDiskFilling
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a0}
            exp_annotations: {summary: "The disk of a0 fills within a day.", runbook: The disk is filling}
      - {eval_time: 1m, alertname: VokaloDiskRefusing}
      - eval_time: 2m
        alertname: VokaloDiskRefusing
        exp_alerts:
          - exp_labels: {severity: page, instance: a0, result: disk_full}
            exp_annotations: {summary: "a0 does not store segments: disk_full.", runbook: The disk is filling}
      - {eval_time: 9m, alertname: VokaloDiskRefusing}
