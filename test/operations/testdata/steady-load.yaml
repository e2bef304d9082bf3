# Load for the rolling restart. The edges are about half full, so that any one can be drained.
name: steady-load
seed: 1
duration_s: 90
byte_divisor: 50
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges: {per_region: {east: 2, west: 2}, mbps: [600]}
  central: {count: 3, mbps: 600}
  origins: {shards: 2, ingress_mbps: 400, egress_mbps: 1000}
  directory: {replicas: 3}
broadcasters:
  count: [[0, 2], [3, 30], [90, 30]]
channels:
  - name: star
    viewers: [[0, 0], [4, 450], [90, 450]]
    session: {median_s: 150, sigma: 1.0}
long_tail:
  viewers: [[0, 0], [4, 200], [90, 200]]
  zipf: 1.0
  home_region_share: 0.5
  session: {median_s: 60, sigma: 1.3}
expect:
  reach: [{from_s: 6, to_s: 88, min: 0.97}]
