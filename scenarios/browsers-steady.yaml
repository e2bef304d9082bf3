# 2,400 browsers watch one stream, at a tenth of the bytes. usage.csv then gives the load generator's cost for each.
name: browsers-steady
seed: 1
duration_s: 30
byte_divisor: 10
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  tls: {key: ecdsa, http2: true}
  edges: {per_region: {r01: 2}, mbps: [4500]}
  central: {count: 2, mbps: 1000}
  origins: {shards: 1, ingress_mbps: 640, egress_mbps: 1600}
broadcasters: {count: [[0, 1]], chunk_ms: 200, keyframe_share: 0.3}
channels:
  - name: star
    viewers: [[2, 0], [6, 2400]]
    session: {median_s: 150, sigma: 1.0}
viewers:
  players: {parts: 0.5, hls_low_latency: 0.25, hls_steering: 0.15, hls_plain: 0.1}
  accept_lower_share: 0.9
  unclean_exit_share: 0.1
expect:
  reach: [{from_s: 10, to_s: 26, min: 0.98}]
