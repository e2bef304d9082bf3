#!/usr/bin/env python3
"""The first 40 s of scenarios/slow-edge.yaml with 40% HLS players: an edge's link falls to a tenth. No viewer may miss more
segments than that scenario allows (B3).

With CONTROL=1 all viewers are native.
"""

import os
import pathlib
import subprocess
import sys
import tempfile

SCENARIO = """
name: link-at-a-tenth
seed: 207
duration_s: 40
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
    viewers: [[0, 0], [10, 650]]
viewers:
  accept_lower_share: 0
  players: %s
faults:
  - {at_s: 20, action: throttle, target: {tier: edge, select: most_viewers}, factor: 0.1, for_s: 19, max_missed: 3}
"""

players = "{segments: 1}" if os.environ.get("CONTROL") == "1" else "{segments: 0.6, hls_steering: 0.2, hls_plain: 0.2}"
with tempfile.TemporaryDirectory(prefix="vokalo-case-") as directory:
    scenario_path = pathlib.Path(directory, "scenario.yaml")
    scenario_path.write_text(SCENARIO % players)
    command = [sys.argv[1], "simulate", str(scenario_path), "--output", f"{directory}/output"]
    exit_code = subprocess.run(["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", *command]).returncode
sys.exit(exit_code)
