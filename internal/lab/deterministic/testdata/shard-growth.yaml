# The cluster starts with one shard. The tests add the second at 20 s, while sellers come and go, and hall a dies as it fills.
name: shard-growth
seed: 1
duration_s: 80
byte_divisor: 50
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges: {per_region: {east: 2, west: 2}, mbps: [600]}
  central: {count: 3, mbps: 600}
  origins: {shards: 2, ingress_mbps: 600, egress_mbps: 1000}
  directory: {replicas: 3}
broadcasters:
  count: [[0, 2], [3, 40], [80, 40]]
  mean_session_s: 30
channels:
  - name: star
    viewers: [[0, 0], [4, 300], [80, 300]]
    session: {median_s: 150, sigma: 1.0}
long_tail:
  viewers: [[0, 0], [4, 250], [80, 250]]
  zipf: 1.0
  home_region_share: 0.5
  session: {median_s: 30, sigma: 1.3}
faults:
  - {at_s: 35, action: kill, target: {tier: origin, hall: a}, restart_after_s: 10}
expect:
  reach: [{from_s: 6, to_s: 78, min: 0.97}]
