# announced-sale with a quarter of the clients and link capacity, so that it runs on 8 cores. Used to compare scalers.
name: announced-sale-small
seed: 102
duration_s: 300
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
  cloud: {mbps: 1250, quota: 40, boot_s: [58, 44, 86, fail, 71, 90, 52, 65, 47, fail, 40, 78]}
broadcasters:
  count: [[0, 50], [110, 50], [125, 500], [300, 450]]
  mean_session_s: 1800
channels:
  - name: star
    viewers: [[0, 0], [15, 250], [110, 250], [115, 13750], [125, 25000], [190, 24000], [205, 5500], [300, 3750]]
    region_weights: {r01: 1.5, r06: 2.5}
    session: {median_s: 150, sigma: 1.0}
long_tail:
  viewers: [[0, 0], [15, 3500], [300, 3500]]
  zipf: 1.3
  home_region_share: 0.5
  session: {median_s: 60, sigma: 1.3}
viewers:
  accept_lower_share: 0.5
  unclean_exit_share: 0.1
sales:
  - {channel: star, announced_s: 0, opens_s: 110, ends_s: 200, expected_viewers: 21250}
expect:
  goodput: [{from_s: 110, to_s: 200, ceiling_viewer_s: 2184500, min: 0.8}]
  reach: [{from_s: 110, to_s: 200, min: 0.8}]
  cloud_nodes_at_end_max: 0
