# Six edges are full, and only departures serve a queue of about half a minute. Its estimates must hold.
# The limit includes the first half minute, in which the rate of departures is still changing.
name: steady-queue
seed: 431
duration_s: 180
byte_divisor: 20
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges: {per_region: {r01: 3, r02: 3}, mbps: [300]}
  central: {count: 2, mbps: 100}
  origins: {shards: 1, ingress_mbps: 400, egress_mbps: 1500}
  directory: {replicas: 3}
broadcasters:
  count: [[0, 1]]
channels:
  - name: star
    viewers: [[0, 0], [2, 0], [10, 800], [50, 800], [70, 1300]]
    session: {median_s: 45, sigma: 1.0}
expect:
  reach: [{from_s: 70, to_s: 175, min: 0.62}]
  accurate_estimate_share_min: 0.85
