# phone-sellers with sellers that cannot leave CUBIC. It carries about 1.6 Mbit/s on the LTE paths, and on the poor ones no more than
# the lowest rendition, so the classes may miss more and only reach is expected.
name: phone-sellers-cubic
seed: 507
duration_s: 120
byte_divisor: 1
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
paths:
  site: {rtt_ms: 40, loss_percent: 0.05}
  viewers:
    - {name: wifi, share: 1, rtt_ms: 25, jitter_ms: 4, loss_percent: 0.1}
  broadcasters:
    - {name: wifi, share: 0.3, rtt_ms: 25, jitter_ms: 4, loss_percent: 0.1, max_missed_share: 0.005}
    - {name: lte, share: 0.5, rtt_ms: 70, jitter_ms: 20, loss_percent: 0.5, max_missed_share: 0.03}
    - {name: poor, share: 0.2, rtt_ms: 180, jitter_ms: 40, loss_percent: 2, mbps: 2.5, max_missed_share: 0.25}
topology:
  tls: {key: ecdsa, http2: true}
  edges: {per_region: {r01: 2, r02: 2}, mbps: [250]}
  central: {count: 4, mbps: 400}
  origins: {shards: 1, ingress_mbps: 400, egress_mbps: 1000}
  directory: {replicas: 3}
broadcasters:
  count: [[0, 0], [10, 40]]
  chunk_ms: 200
  keyframe_share: 0.3
  accept_lower_share: 1
  fixed_tcp: true
long_tail:
  viewers: [[0, 0], [10, 0], [20, 200], [120, 200]]
  zipf: 0.3
  session: {median_s: 60, sigma: 1.0}
viewers:
  players: {parts: 1}
  accept_lower_share: 0.9
faults:
  - {at_s: 50, action: kill, target: {tier: central, select: most_broadcasters}, restart_after_s: 10}
  - {at_s: 80, action: drain, target: {tier: central, select: most_broadcasters}, within_s: 20}
expect:
  reach: [{from_s: 25, to_s: 115, min: 0.95}]
