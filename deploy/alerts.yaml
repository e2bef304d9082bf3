# Example Prometheus rules. They assume that every node's monitor_listen is scraped in the job "vokalo", at least once a minute.
# The annotation runbook is a heading of docs/guides/runbook.md.
groups:
  - name: vokalo
    rules:
      # The leader's list of problems, as in `vokalo status`. Dropping the label instance keeps an alert through a change of leader.
      - alert: VokaloCriticalProblem
        expr: max by (kind, node, effect, runbook) (vokalo_cluster_problem{severity="critical"})
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.kind }} {{ $labels.node }}: {{ $labels.effect }}", runbook: "{{ $labels.runbook }}"}
      # A queue or a refusal by the cloud that outlasts a boot does not end by itself.
      - alert: VokaloCapacityProblem
        expr: max by (kind, node, effect, runbook) (vokalo_cluster_problem{kind=~"viewers_queued|broadcasters_queued|provider_failing|quota_reached"})
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.kind }}: {{ $labels.effect }}", runbook: "{{ $labels.runbook }}"}
      - alert: VokaloWarningProblem
        expr: max by (kind, node, effect, runbook) (vokalo_cluster_problem{severity="warning", kind!~"viewers_queued|broadcasters_queued|provider_failing|quota_reached"})
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.kind }} {{ $labels.node }}: {{ $labels.effect }}", runbook: "{{ $labels.runbook }}"}

      # What the leader cannot report.
      - alert: VokaloDirectoryHasNoLeader
        expr: (max(vokalo_directory_leading) or vector(0)) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No broadcast can start, nothing is scaled, and no other problem is reported.", runbook: The directory has no leader}
      - alert: VokaloNodeDown
        expr: up{job="vokalo"} == 0 or vokalo_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is down or not ready. Its /readyz says why.", runbook: A node is not ready}
      - alert: VokaloDiskFilling
        expr: predict_linear(vokalo_origin_disk_free_bytes[1h], 24 * 3600) < 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} fills within a day.", runbook: The disk is filling}
      - alert: VokaloDiskRefusing
        expr: increase(vokalo_origin_segments_total{result=~"disk_full|disk_saturated|failed"}[5m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not store segments: {{ $labels.result }}.", runbook: The disk is filling}
      - alert: VokaloBBRUnavailable
        expr: vokalo_relay_bbr_available == 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} may not select BBR. Install modules.conf and sysctl.conf, and restart the relay.", runbook: Delivery is late}
      - alert: VokaloLongKeyframeInterval
        expr: vokalo_encoder_long_keyframe_intervals > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "An encoder on {{ $labels.instance }} has a keyframe interval over 4 s. The relay's log names the stream.", runbook: A seller dropped}
      - alert: VokaloWebhooksDropped
        expr: increase(vokalo_webhook_events_total{result="dropped"}[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Webhook receiver {{ $labels.receiver }} has lost events.", runbook: Webhooks are dropped}
