# What `vokalo demo` runs: a flash sale small enough for 2 cores. The edges carry about 70% of the peak, cloud relays
# take 10 to 16 s to boot, the busiest edge dies at the top of the ramp, and a loaded cloud relay is drained.
name: demo
seed: 1
duration_s: 75
byte_divisor: 50
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges: {per_region: {east: 3, west: 3}, mbps: [230]}
  central: {count: 2, mbps: 300}
  origins: {shards: 1, ingress_mbps: 400, egress_mbps: 1000}
  directory: {replicas: 3}
  cloud: {mbps: 400, quota: 5, boot_s: [12, 10, 16, 14]}
broadcasters:
  count: [[0, 2], [8, 2], [16, 20], [75, 20]]
channels:
  - name: star
    viewers: [[0, 0], [4, 50], [8, 50], [16, 1100], [44, 1100], [50, 200], [75, 150]]
    session: {median_s: 150, sigma: 1.0}
long_tail:
  viewers: [[0, 0], [4, 70], [75, 100]]
  zipf: 1.0
  home_region_share: 0.5
  session: {median_s: 60, sigma: 1.3}
viewers:
  accept_lower_share: 0.2
faults:
  - {at_s: 18, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 10}
  - {at_s: 32, action: kill, target: {tier: origin, hall: a}, restart_after_s: 4}
  - {at_s: 40, action: drain, target: {tier: cloud, select: most_viewers}, within_s: 20}
expect:
  reach: [{from_s: 8, to_s: 70, min: 0.7}]
