# A full HTTPS cluster with a queue. The test saturates the cores from 30 s to 50 s.
name: saturation
seed: 1
duration_s: 75
byte_divisor: 20
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  tls: {key: ecdsa}
  edges: {per_region: {r01: 4, r02: 2}, mbps: [2500]}
  central: {count: 3, mbps: 1500}
  origins: {shards: 1, ingress_mbps: 1000, egress_mbps: 3000}
  directory: {replicas: 3}
broadcasters:
  count: [[0, 40]]
channels:
  - name: star
    viewers: [[0, 0], [12, 9000]]
long_tail:
  viewers: [[0, 0], [10, 500]]
  zipf: 1.0
  home_region_share: 0.5
expect:
  goodput: [{from_s: 20, to_s: 28, min: 0}, {from_s: 60, to_s: 70, min: 0}]
