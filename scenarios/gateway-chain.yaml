# Two gateways lose the origins one after the other, so some broadcasters must move twice within 3 s.
name: gateway-chain
seed: 212
duration_s: 25
byte_divisor: 50
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges: {per_region: {r01: 3, r02: 3}, mbps: [2200]}
  central: {count: 4, mbps: 2000}
  origins: {shards: 2, ingress_mbps: 1400, egress_mbps: 4000}
  directory: {replicas: 3}
long_tail:
  viewers: [[0, 0], [3, 0], [6, 1200], [25, 1200]]
  zipf: 0.3
  home_region_share: 0.5
broadcasters:
  count: [[0, 0], [3, 200], [25, 200]]
  mean_session_s: 300
faults:
  - {at_s: 10, action: partition, target: {tier: central, select: most_broadcasters}, from: [origin], for_s: 2}
  - {at_s: 13, action: partition, target: {tier: central, select: most_broadcasters}, from: [origin], for_s: 6}
