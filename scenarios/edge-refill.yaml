# Edges restart empty while a queue waits, so the whole fleet spills to each of them at once.
# The restarts fall at different points of a segment.
name: edge-refill
seed: 211
duration_s: 110
byte_divisor: 100
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges: {per_region: {r01: 15, r02: 15, r03: 15, r04: 15}, mbps: [900]}
  central: {count: 2, mbps: 4000}
  origins: {shards: 1, ingress_mbps: 2000, egress_mbps: 4000}
  directory: {replicas: 3}
broadcasters:
  count: [[0, 1], [110, 1]]
channels:
  - {name: star, viewers: [[0, 0], [5, 2000], [20, 54000], [110, 54000]], session: {median_s: 150, sigma: 1.0}}
viewers:
  accept_lower_share: 0.5
  unclean_exit_share: 0.1
faults:
  - {at_s: 25.0, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 8}
  - {at_s: 41.2, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 8}
  - {at_s: 57.4, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 8}
  - {at_s: 73.6, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 8}
  - {at_s: 89.8, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 8}
