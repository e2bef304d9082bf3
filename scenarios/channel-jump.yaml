# A host sends her audience to another channel, which nobody was watching: 15,000 viewers jump in 0.6 s while the
# edges are about 85% full. Later they all jump again, just as the relay that feeds most edges dies.
# Total demand never exceeds the edges, but one viewer in ten leaves its old connection open.
name: channel-jump
seed: 201
duration_s: 130
byte_divisor: 50
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges: {per_region: {r01: 9, r02: 6, r03: 3}, mbps: [2200, 1500, 2900]}
  central: {count: 4, mbps: 4000}
  origins: {shards: 2, ingress_mbps: 1500, egress_mbps: 4000}
  directory: {replicas: 3}
  cloud: {mbps: 4000, quota: 8, boot_s: [63, 42, 88, 51]}
broadcasters:
  count: [[0, 150], [130, 150]]
  mean_session_s: 900
channels:
  - name: opener
    viewers: [[0, 0], [15, 16000], [40, 16000], [40.6, 1000], [130, 500]]
    region_weights: {r03: 2}
    session: {median_s: 200, sigma: 1.0}
  - name: guest
    viewers: [[0, 0], [40, 0], [40.6, 15000], [85, 15000], [85.4, 500], [130, 500]]
    switch_from: opener
    session: {median_s: 200, sigma: 1.0}
  - name: finale
    viewers: [[0, 0], [85, 0], [85.4, 14500], [130, 14000]]
    live_from_s: 80
    switch_from: guest
long_tail:
  viewers: [[0, 0], [15, 4000], [130, 4000]]
  zipf: 1.1
  home_region_share: 0.5
  session: {median_s: 60, sigma: 1.3}
viewers:
  accept_lower_share: 0.3
  unclean_exit_share: 0.1
faults:
  - {at_s: 41.5, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 15}
  - {at_s: 85.2, action: kill, target: {tier: central, select: most_subscribers}, restart_after_s: 10}
expect:
  # Every newcomer gets an accept or a refusal with a hint.
  join_answer_p99_s: 4.0
  acked_share_min: 0.95
  # Reported against demand, with no limit.
  goodput: [{from_s: 40, to_s: 130, min: 0}]
  reach: [{from_s: 40, to_s: 130, min: 0}]
