# wide-area.yaml with viewers of 100 ms parts, through 20 failovers of a full cluster. Run it on several machines with delay and
# loss between them (see docs/performance.md).
name: wide-parts
seed: 204
duration_s: 205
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
  chunk_ms: 100
  keyframe_share: 0.3
  count: [[0, 2], [20, 2], [35, 6], [205, 6]]
channels:
  - {name: star, viewers: [[0, 0], [5, 30], [20, 30], [35, 450], [205, 450]], session: {median_s: 150, sigma: 1.0}}
long_tail:
  viewers: [[0, 0], [5, 20], [205, 20]]
  zipf: 1.0
  home_region_share: 0.5
  session: {median_s: 60, sigma: 1.3}
viewers:
  accept_lower_share: 0.3
  players: {parts: 1}
faults:
  - {at_s: 40, action: pause, target: {tier: edge, select: most_viewers}, for_s: 2}
  - {at_s: 48, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 1}
  - {at_s: 56, action: pause, target: {tier: edge, select: most_viewers}, for_s: 2}
  - {at_s: 64, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 1}
  - {at_s: 72, action: pause, target: {tier: edge, select: most_viewers}, for_s: 2}
  - {at_s: 80, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 1}
  - {at_s: 88, action: pause, target: {tier: edge, select: most_viewers}, for_s: 2}
  - {at_s: 96, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 1}
  - {at_s: 104, action: pause, target: {tier: edge, select: most_viewers}, for_s: 2}
  - {at_s: 112, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 1}
  - {at_s: 120, action: pause, target: {tier: edge, select: most_viewers}, for_s: 2}
  - {at_s: 128, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 1}
  - {at_s: 136, action: pause, target: {tier: edge, select: most_viewers}, for_s: 2}
  - {at_s: 144, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 1}
  - {at_s: 152, action: pause, target: {tier: edge, select: most_viewers}, for_s: 2}
  - {at_s: 160, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 1}
  - {at_s: 168, action: pause, target: {tier: edge, select: most_viewers}, for_s: 2}
  - {at_s: 176, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 1}
  - {at_s: 184, action: pause, target: {tier: edge, select: most_viewers}, for_s: 2}
  - {at_s: 192, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 1}
expect:
  part_delay_p99_s: 1.0
