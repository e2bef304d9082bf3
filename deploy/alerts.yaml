# Example Prometheus rules. They assume that every node's monitor_listen is scraped in the job "vokalo".
# docs/runbook.md says what to do.
groups:
  - name: vokalo
    rules:
      - alert: VokaloDirectoryHasNoLeader
        expr: (max(vokalo_directory_leading) or vector(0)) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No new broadcast can start, and nothing is scaled."}
      - alert: VokaloClusterNotReady
        expr: vokalo_cluster_ready == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "A hall is down or a group has no holder. `vokalo status` names it."}
      - alert: VokaloAcksWaiting
        expr: sum(vokalo_gateway_ack_backlog_segments) > 10 * sum(vokalo_gateway_broadcasters)
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Broadcasters have waited over 10 s for acks, on average. Check both halls."}
      - alert: VokaloHallOutOfSync
        expr: vokalo_origin_in_sync == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} lacks segments of its peer, or cannot reach it."}
      - alert: VokaloDiskFilling
        expr: predict_linear(vokalo_origin_disk_free_bytes[1h], 24 * 3600) < 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} fills within a day."}
      - alert: VokaloDiskRefusing
        expr: rate(vokalo_origin_segments_total{result=~"disk_full|disk_saturated|failed"}[1m]) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not store segments: {{ $labels.result }}."}
      - alert: VokaloDeliveryLate
        expr: vokalo_relay_delivery_delay_seconds > 2.5
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Viewers of {{ $labels.instance }} are close to 4 s behind live."}
      - alert: VokaloQueuePersists
        expr: sum(vokalo_relay_queued_viewers) + sum(vokalo_relay_queued_broadcasters) > 0
        for: 3m
        labels: {severity: page}
        annotations: {summary: "Clients have been queued for longer than a cloud boot."}
      - alert: VokaloCloudRefuses
        expr: vokalo_cluster_cloud_provider_failing == 1 and on() vokalo_cluster_cloud_target_instances > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Instances are needed and the provider fails. `vokalo status` shows its error."}
      - alert: VokaloNodeDown
        expr: up{job="vokalo"} == 0 or vokalo_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is down or not ready. Its /readyz says why."}
      - alert: VokaloBBRUnavailable
        expr: vokalo_relay_bbr_available == 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} may not select BBR. Install modules.conf and sysctl.conf, and restart the relay."}
      - alert: VokaloLongKeyframeInterval
        expr: vokalo_encoder_long_keyframe_intervals > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "An encoder on {{ $labels.instance }} has a keyframe interval over 4 s. The relay's log names the stream."}
      - alert: VokaloWebhooksDropped
        expr: increase(vokalo_webhook_events_total{result="dropped"}[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Webhook receiver {{ $labels.receiver }} has lost events."}
