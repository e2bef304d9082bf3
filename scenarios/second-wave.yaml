# An unannounced surge to 1.6 times the edges' capacity ends, and a larger one on another channel starts while the
# cloud nodes are being drained. One boot in five fails, the provider refuses launches as the second wave starts,
# and the directory leader is paused during the scale-in.
name: second-wave
seed: 202
duration_s: 240
byte_divisor: 50
renditions:
  - {name: low, kbps: 400, share: 0.20}
  - {name: mid, kbps: 1200, share: 0.45}
  - {name: high, kbps: 2560, share: 0.35}
topology:
  edges: {per_region: {r01: 5, r02: 4, r03: 3}, mbps: [2200]}
  central: {count: 3, mbps: 3000}
  origins: {shards: 1, ingress_mbps: 3000, egress_mbps: 6000}
  directory: {replicas: 3}
  cloud: {mbps: 3500, quota: 12, boot_s: [41, 55, fail, 47, 62], refuses: [[135, 150]]}
broadcasters:
  count: [[0, 60], [12, 60], [22, 400], [240, 400]]
  mean_session_s: 900
channels:
  - name: first
    viewers: [[0, 0], [5, 500], [12, 500], [20, 22000], [105, 21000], [113, 3000], [240, 1000]]
    session: {median_s: 150, sigma: 1.0}
  - name: second
    viewers: [[0, 0], [127, 0], [137, 23000], [240, 22000]]
    region_weights: {r03: 3}
    session: {median_s: 150, sigma: 1.0}
long_tail:
  viewers: [[0, 0], [10, 3000], [240, 3000]]
  zipf: 1.0
  home_region_share: 0.5
  session: {median_s: 60, sigma: 1.3}
viewers:
  accept_lower_share: 0.4
  unclean_exit_share: 0.1
  ignore_hint: {share: 0.03, retry_s: 0.5}
  give_up: [{share: 0.1, after_s: 30}]
faults:
  - {at_s: 95, action: kill, target: {tier: cloud, select: most_viewers}}
  - {at_s: 129, action: pause, target: {tier: directory, select: leader}, for_s: 12}
  - {at_s: 170, action: kill, target: {tier: edge, select: most_viewers}, restart_after_s: 20}
expect:
  # Every newcomer gets an accept or a refusal with a hint.
  join_answer_p99_s: 4.0
  acked_share_min: 0.95
  # Reported against demand, with no limit.
  goodput: [{from_s: 12, to_s: 240, min: 0}]
  reach: [{from_s: 12, to_s: 240, min: 0}]
