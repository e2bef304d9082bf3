# Sellers behind the site's ingress, whose rate the test sets. One has most of the viewers.
name: sellers
seed: 1
duration_s: 40
byte_divisor: 50
renditions:
  - {name: low, kbps: 400, share: 0.9}
  - {name: high, kbps: 2560, share: 0.1}
topology:
  site_mbps: 4000
  edges: {per_region: {r01: 2, r02: 2}, mbps: [300]}
  central: {count: 3, mbps: 2000}
  origins: {shards: 1, ingress_mbps: 1500, egress_mbps: 4000}
  directory: {replicas: 3}
broadcasters:
  count: [[0, 1], [3, 60]]
channels:
  - name: star
    viewers: [[0, 0], [5, 100]]
long_tail:
  viewers: [[0, 0], [3, 0], [5, 30]]
  zipf: 1.0
  home_region_share: 0.5
