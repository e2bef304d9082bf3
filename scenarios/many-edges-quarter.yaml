# many-edges with all 600 edge processes, and a quarter of the clients and nominal link rates. Links carry the same bytes.
name: many-edges-quarter
seed: 110
duration_s: 330
byte_divisor: 25
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges:
    per_region: {r01: 96, r02: 80, r03: 68, r04: 60, r05: 52, r06: 48, r07: 44, r08: 40, r09: 32, r10: 32, r11: 28, r12: 20}
    mbps: [140]
  central: {count: 8, mbps: 3500}
  origins: {shards: 4, ingress_mbps: 2000, egress_mbps: 5000}
  directory: {replicas: 5}
  cloud: {mbps: 390, quota: 200, boot_s: [58, 44, 86, 40, 71, 90, 52, 65, 47, 78]}
broadcasters:
  count: [[0, 0], [20, 125], [70, 125], [85, 1250], [330, 1125]]
  mean_session_s: 1800
channels:
  - name: star
    viewers: [[0, 0], [20, 0], [50, 625], [70, 625], [85, 62500], [210, 60000], [225, 13750], [330, 9375]]
    region_weights: {r02: 1.5, r09: 2}
    session: {median_s: 150, sigma: 1.0}
long_tail:
  viewers: [[0, 0], [20, 0], [50, 8750], [70, 8750], [85, 9375], [330, 8750]]
  zipf: 1.0
  home_region_share: 0.5
  session: {median_s: 60, sigma: 1.3}
viewers:
  accept_lower_share: 0.5
  unclean_exit_share: 0.1
faults:
  - {at_s: 87, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 30}
  - {at_s: 100, action: kill, target: {tier: origin, hall: a, channel: star}, restart_after_s: 15}
  - {at_s: 125, action: pause, target: {tier: directory, select: leader}, for_s: 10}
expect:
  goodput: [{from_s: 70, to_s: 190, ceiling_viewer_s: 6575000, min: 0.88}, {from_s: 180, to_s: 205, min: 0.90}]
  reach: [{from_s: 70, to_s: 190, min: 0.90}]
  join_answer_p99_s: 1.0
  first_segment_p99_s: 1.5
  acked_share_min: 0.97
  group_fairness_min: 0.7
  cloud_node_s_max: 30000
  cloud_nodes_at_end_max: 0
