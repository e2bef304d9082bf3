# Real segment sizes, sized for a few small machines with delay and loss between them.
# Demand rises tenfold to more than the links carry. On separate machines, cut one edge's machine off at about 60 s.
name: wide-area
seed: 204
duration_s: 110
byte_divisor: 1
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges: {per_region: {r01: 2, r02: 2}, mbps: [150]}
  central: {count: 2, mbps: 250}
  origins: {shards: 1, ingress_mbps: 200, egress_mbps: 400}
  directory: {replicas: 3}
broadcasters:
  count: [[0, 2], [20, 2], [35, 6], [110, 6]]
channels:
  - {name: star, viewers: [[0, 0], [5, 30], [20, 30], [35, 450], [110, 450]], session: {median_s: 150, sigma: 1.0}}
long_tail:
  viewers: [[0, 0], [5, 20], [110, 20]]
  zipf: 1.0
  home_region_share: 0.5
  session: {median_s: 60, sigma: 1.3}
viewers:
  accept_lower_share: 0.3
  unclean_exit_share: 0.1
