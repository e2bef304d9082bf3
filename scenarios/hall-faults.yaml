# Halls and broadcasters fail while origin links are two thirds full. Acks must catch up after each fault.
name: hall-faults
seed: 202
duration_s: 70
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
  viewers: [[0, 0], [3, 0], [6, 1200], [70, 1200]]
  zipf: 0.3
  home_region_share: 0.5
broadcasters:
  count: [[0, 0], [3, 400], [70, 400]]
  mean_session_s: 300
faults:
  - {at_s: 8, action: kill, target: {tier: origin, hall: a}, restart_after_s: 3}
  - {at_s: 9, action: kill, target: {tier: central, select: most_broadcasters}, restart_after_s: 2}
  - {at_s: 22, action: pause, target: {tier: origin, hall: b}, for_s: 4}
  - {at_s: 30, action: partition, target: {tier: broadcaster, select: random, count: 40}, from: [all], for_s: 6, max_missed: 8}
  - {at_s: 38, action: throttle, target: {tier: origin, hall: a}, factor: 0.3, direction: inbound, for_s: 4}
  - {at_s: 48, action: kill, target: {tier: origin}, restart_after_s: 3, max_missed: 8}
expect:
  acked_share_min: 0.95
  ack_p99_s: 0.5
