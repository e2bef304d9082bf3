# The provider reclaims a third of the cloud relays while all relays are full. Their viewers hold 2,200 Mbit/s, and need about 850 if those who
# accept it resume low. The other relays have 650 below their hard limit, and the site's link about 800.
name: cloud-reclaim
seed: 511
duration_s: 75
byte_divisor: 25
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  site_mbps: 2000
  edges: {per_region: {r01: 8, r02: 6, r03: 6}, mbps: [400]}
  central: {count: 6, mbps: 1500}
  origins: {shards: 1, ingress_mbps: 1500, egress_mbps: 4000}
  directory: {replicas: 3}
  cloud: {mbps: 400, initial: 18, quota: 18, boot_s: [15]}
broadcasters:
  count: [[0, 40]]
channels:
  - name: star
    viewers: [[0, 0], [3, 150], [5, 150], [20, 8600], [75, 8600]]
    session: {median_s: 150, sigma: 1.0}
long_tail:
  viewers: [[0, 0], [5, 400], [75, 400]]
  zipf: 1.0
  home_region_share: 0.5
  session: {median_s: 60, sigma: 1.3}
viewers:
  players: {segments: 0.5, parts: 0.2, hls_steering: 0.2, hls_plain: 0.1}
  accept_lower_share: 0.9
faults:
  - {at_s: 45, action: kill, target: {tier: cloud, select: most_viewers, count: 6}, may_lower: true}
expect:
  reach:
    - {from_s: 45, to_s: 75, min: 0.9}
