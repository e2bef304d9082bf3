# The calendar is wrong twice. The sale on "cancelled" never draws a crowd. The sale on "early" opens 75 s before
# its entry says, with twice the expected audience, just after the first entry has ended.
# The directory leader is killed while instances are booting, and its successor must neither double nor leak them.
name: wrong-calendar
seed: 203
duration_s: 240
byte_divisor: 50
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges: {per_region: {r01: 6, r02: 4, r03: 2, r04: 1}, mbps: [1800, 2600]}
  central: {count: 3, mbps: 3500}
  origins: {shards: 2, ingress_mbps: 2000, egress_mbps: 4000}
  directory: {replicas: 3}
  cloud: {mbps: 4500, quota: 10, boot_s: [52, 87, 43, fail, 68, 45, 74]}
broadcasters:
  count: [[0, 100], [80, 100], [90, 600], [160, 600], [175, 150], [240, 150]]
  mean_session_s: 1200
channels:
  - name: cancelled
    viewers: [[0, 0], [10, 200], [240, 100]]
    session: {median_s: 40, sigma: 1.0}
  - name: early
    viewers: [[0, 0], [10, 300], [80, 600], [83, 15000], [92, 25000], [160, 24000], [175, 3000], [240, 2000]]
    region_weights: {r04: 4}
    session: {median_s: 150, sigma: 1.0}
long_tail:
  viewers: [[0, 0], [10, 4000], [240, 4000]]
  zipf: 1.2
  home_region_share: 0.6
  session: {median_s: 60, sigma: 1.3}
viewers:
  accept_lower_share: 0.25
  unclean_exit_share: 0.1
sales:
  - {channel: cancelled, announced_s: 0, opens_s: 50, ends_s: 70, expected_viewers: 24000}
  - {channel: early, announced_s: 20, opens_s: 155, ends_s: 185, expected_viewers: 12500}
faults:
  - {at_s: 25, action: kill, target: {tier: directory, select: leader}, restart_after_s: 10}
  - {at_s: 100, action: partition, target: {tier: edge, select: most_viewers}, from: [all], for_s: 10}
  - {at_s: 200, action: drain, target: {tier: edge, select: most_viewers}, within_s: 20, rejoin_after_s: 5}
expect:
  # Every newcomer gets an accept or a refusal with a hint, and rented nodes are returned.
  join_answer_p99_s: 4.0
  acked_share_min: 0.95
  cloud_nodes_at_end_max: 0
  # Reported against demand, with no limit.
  goodput: [{from_s: 80, to_s: 175, min: 0}]
  reach: [{from_s: 80, to_s: 175, min: 0}]
