# Four edges with the bytes of full-scale, and four larger ones that have capacity for their viewers. It has no fault
# of its own: bench/hosts/emulate.sh runs each four on an emulated host, and takes most of the second host's CPU.
name: starved-host
seed: 601
duration_s: 44
byte_divisor: 100
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges: {per_region: {r01: 8}, mbps: [22000, 22000, 22000, 22000, 11000, 11000, 11000, 11000]}
  central: {count: 4, mbps: 6000}
  origins: {shards: 1, ingress_mbps: 6400, egress_mbps: 16000}
  directory: {replicas: 1}
broadcasters:
  count: [[0, 100]]
channels:
  - name: star
    viewers: [[0, 0], [14, 30000], [44, 30000]]
    session: {median_s: 150, sigma: 1.0}
long_tail:
  viewers: [[0, 0], [14, 4000], [44, 4000]]
  zipf: 1.0
  home_region_share: 0.5
  session: {median_s: 60, sigma: 1.3}
viewers:
  accept_lower_share: 0.5
  unclean_exit_share: 0.1
expect:
  reach: [{from_s: 14, to_s: 40, min: 0.95}]
