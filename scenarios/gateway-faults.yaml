# The busiest gateway is killed, paused, cut off, throttled and drained in turn. Viewers are spread over
# nearly every stream, so that each broadcaster's failover is watched. Nobody may miss a segment.
name: gateway-faults
seed: 201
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
  - {at_s: 8, action: kill, target: {tier: central, select: most_broadcasters}, restart_after_s: 2}
  - {at_s: 15, action: pause, target: {tier: central, select: most_broadcasters}, for_s: 4}
  - {at_s: 23, action: partition, target: {tier: central, select: most_broadcasters}, from: [origin], for_s: 4}
  - {at_s: 31, action: partition, target: {tier: central, select: most_broadcasters}, from: [all], direction: inbound, for_s: 4}
  - {at_s: 39, action: throttle, target: {tier: central, select: most_broadcasters}, factor: 0.2, for_s: 5}
  - {at_s: 48, action: throttle, target: {tier: central, select: most_broadcasters}, factor: 0.1, direction: inbound, for_s: 5}
  - {at_s: 57, action: drain, target: {tier: central, select: most_broadcasters}, within_s: 10}
expect:
  acked_share_min: 0.95
  ack_p99_s: 0.5
