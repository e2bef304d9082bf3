# A tenth of full-scale: the same edges, cloud nodes and faults, in smaller numbers.
name: full-scale-tenth
seed: 108
duration_s: 330
byte_divisor: 100
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges:
    per_region: {r01: 10, r02: 8, r03: 7, r04: 6, r05: 5, r06: 5, r07: 4, r08: 4, r09: 3, r10: 3, r11: 3, r12: 2}
    mbps: [4500]
  central: {count: 8, mbps: 10000}
  origins: {shards: 2, ingress_mbps: 12800, egress_mbps: 32000}
  directory: {replicas: 5}
  cloud: {mbps: 12500, quota: 20, boot_s: [58, 44, 86, 40, 71, 90, 52, 65, 47, 78]}
broadcasters:
  count: [[0, 0], [20, 400], [70, 400], [85, 4000], [330, 3600]]
  mean_session_s: 1800
channels:
  - name: star
    viewers: [[0, 0], [20, 0], [50, 2000], [70, 2000], [85, 200000], [210, 192000], [225, 44000], [330, 30000]]
    region_weights: {r02: 1.5, r09: 2}
    session: {median_s: 150, sigma: 1.0}
long_tail:
  viewers: [[0, 0], [20, 0], [50, 28000], [70, 28000], [85, 30000], [330, 28000]]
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
  goodput: [{from_s: 70, to_s: 190, ceiling_viewer_s: 21110000, min: 0.90}, {from_s: 180, to_s: 205, min: 0.90}]
  reach: [{from_s: 70, to_s: 190, min: 0.92}]
  join_answer_p99_s: 1.0
  first_segment_p99_s: 1.5
  acked_share_min: 0.97
  group_fairness_min: 0.7
  cloud_node_s_max: 3000
  cloud_nodes_at_end_max: 0
