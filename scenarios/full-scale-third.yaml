# A third of full-scale: the same edges, cloud nodes and faults, in smaller numbers.
name: full-scale-third
seed: 108
duration_s: 330
byte_divisor: 100
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges:
    per_region: {r01: 32, r02: 27, r03: 23, r04: 20, r05: 17, r06: 16, r07: 15, r08: 13, r09: 11, r10: 10, r11: 9, r12: 7}
    mbps: [4500]
  central: {count: 11, mbps: 24250}
  origins: {shards: 6, ingress_mbps: 14250, egress_mbps: 35500}
  directory: {replicas: 5}
  cloud: {mbps: 12500, quota: 67, boot_s: [58, 44, 86, 40, 71, 90, 52, 65, 47, 78]}
broadcasters:
  count: [[0, 0], [20, 1333], [70, 1333], [85, 13333], [330, 12000]]
  mean_session_s: 1800
channels:
  - name: star
    viewers: [[0, 0], [20, 0], [50, 6667], [70, 6667], [85, 666667], [210, 640000], [225, 146667], [330, 100000]]
    region_weights: {r02: 1.5, r09: 2}
    session: {median_s: 150, sigma: 1.0}
long_tail:
  viewers: [[0, 0], [20, 0], [50, 93333], [70, 93333], [85, 100000], [330, 93333]]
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
  goodput: [{from_s: 70, to_s: 190, ceiling_viewer_s: 70366667, min: 0.90}, {from_s: 180, to_s: 205, min: 0.90}]
  reach: [{from_s: 70, to_s: 190, min: 0.92}]
  join_answer_p99_s: 1.0
  first_segment_p99_s: 1.5
  acked_share_min: 0.97
  group_fairness_min: 0.7
  cloud_node_s_max: 10000
  cloud_nodes_at_end_max: 0
