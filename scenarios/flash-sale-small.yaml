# flash-sale with a quarter of the clients and link capacity, so that it runs on 8 cores. Used to compare mechanisms.
name: flash-sale-small
seed: 101
duration_s: 290
byte_divisor: 50
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges: {per_region: {r01: 8, r02: 6, r03: 6, r04: 4, r05: 3, r06: 3}, mbps: [1100]}
  central: {count: 6, mbps: 1625}
  origins: {shards: 2, ingress_mbps: 1625, egress_mbps: 3000}
  directory: {replicas: 3}
  cloud: {mbps: 1250, quota: 40, boot_s: [58, 44, 86, 40, 71, 90, 52, 65, 47, 78]}
broadcasters:
  count: [[0, 50], [40, 50], [55, 500], [290, 450]]
  mean_session_s: 1800
channels:
  - name: star
    viewers: [[0, 0], [15, 250], [40, 250], [45, 13750], [55, 25000], [170, 24000], [185, 5500], [290, 3750]]
    region_weights: {r02: 1.5, r05: 2}
    session: {median_s: 150, sigma: 1.0}
long_tail:
  viewers: [[0, 0], [15, 3500], [40, 3500], [55, 3750], [290, 3500]]
  zipf: 1.0
  home_region_share: 0.5
  session: {median_s: 60, sigma: 1.3}
viewers:
  accept_lower_share: 0.5
  unclean_exit_share: 0.1
  ignore_hint: {share: 0.02, retry_s: 0.5}
faults:
  - {at_s: 57, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 30}
expect:
  goodput: [{from_s: 40, to_s: 160, ceiling_viewer_s: 2733750, min: 0.8}, {from_s: 145, to_s: 165, min: 0.8}]
  reach: [{from_s: 40, to_s: 160, min: 0.8}]
  cloud_nodes_at_end_max: 0
