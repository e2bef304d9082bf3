# Real segment sizes. One edge's link silently falls to a tenth, and its viewers must move. A crowd arrives as the link returns,
# and 10 s later the edge must carry its share again. Then another edge's link is halved while a queue stands.
name: slow-edge
seed: 207
duration_s: 95
byte_divisor: 1
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges: {per_region: {r01: 3, r02: 3}, mbps: [300]}
  central: {count: 3, mbps: 200}
  origins: {shards: 1, ingress_mbps: 200, egress_mbps: 600}
  directory: {replicas: 3}
broadcasters:
  count: [[0, 4]]
channels:
  - name: star
    viewers: [[0, 0], [10, 650], [41, 650], [44, 1400]]
viewers:
  accept_lower_share: 0
faults:
  - {at_s: 20, action: throttle, target: {tier: edge, select: most_viewers}, factor: 0.1, for_s: 20, max_missed: 3}
  - {at_s: 60, action: throttle, target: {tier: edge, select: most_viewers}, factor: 0.5, for_s: 25, max_missed: 3}
expect:
  goodput: [{from_s: 12, to_s: 40, min: 0.95}, {from_s: 50, to_s: 54, min: 0.68}]
