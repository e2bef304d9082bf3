# browsers-tenth.yaml at a fortieth of its crowd and capacity, for 8 cores of one machine.
name: browsers-tenth-small
seed: 511
duration_s: 330
byte_divisor: 10
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  tls: {key: ecdsa, http2: true}
  edges:
    per_region: {r01: 4, r02: 3, r03: 2, r04: 3, r05: 2, r09: 1}
    mbps: [450]
  central: {count: 4, mbps: 500}
  origins: {shards: 1, ingress_mbps: 640, egress_mbps: 1600}
  directory: {replicas: 5}
  cloud: {mbps: 625, quota: 10, boot_s: [58, 44, 86, 40, 71, 90, 52, 65, 47, 78]}
broadcasters:
  count: [[0, 0], [20, 10], [70, 10], [85, 100], [330, 90]]
  mean_session_s: 1800
  chunk_ms: 200
  keyframe_share: 0.3
channels:
  - name: star
    viewers: [[0, 0], [20, 0], [50, 50], [70, 50], [85, 5000], [210, 4800], [225, 1100], [330, 750]]
    region_weights: {r02: 1.5, r09: 2}
    session: {median_s: 150, sigma: 1.0}
long_tail:
  viewers: [[0, 0], [20, 0], [50, 700], [70, 700], [85, 750], [330, 700]]
  zipf: 1.0
  home_region_share: 0.5
  session: {median_s: 60, sigma: 1.3}
viewers:
  players: {parts: 0.5, hls_low_latency: 0.25, hls_steering: 0.15, hls_plain: 0.1}
  accept_lower_share: 0.9
  unclean_exit_share: 0.1
  ignore_hint: {share: 0.02, retry_s: 0.5}
faults:
  - {at_s: 87, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 30, max_missed_hls: 3}
  - {at_s: 100, action: kill, target: {tier: origin, hall: a, channel: star}, restart_after_s: 15}
  - {at_s: 125, action: pause, target: {tier: directory, select: leader}, for_s: 10}
  - {at_s: 191, action: kill, target: {tier: edge, region: r03}, restart_after_s: 15, may_lower: true, max_missed_hls: 3}
expect:
  goodput: [{from_s: 70, to_s: 190, ceiling_viewer_s: 527750, min: 0.90}]
  reach: [{from_s: 70, to_s: 190, min: 0.98}]
  join_answer_p99_s: 1.0
  wait_p99_s: 1.5
  part_delay_p99_s: 1.0
  acked_share_min: 0.97
  group_fairness_min: 0.9
  cloud_node_s_max: 1600
  cloud_nodes_at_end_max: 0
