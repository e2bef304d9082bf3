#!/usr/bin/env python3
"""B3, VW4: viewers must be on time again after a 10 s outage of a broadcaster's uplink that carries its stream.

The stream has 1,000 kbit/s and the uplink 1,250 (UPLINK_KBPS); OUTAGE_SECONDS sets the outage. The case judges 45 to 85 s
after the outage. CONTROL=1 omits the outage.
"""

import os
import time

import harness as h
import remote_client as r

urls = r.deploy_https_cluster(("central-0", "central-1", "edge-0", "edge-1"))
network = r.RemoteNetwork(0.04)
r.run_command(
    f"{network.command_prefix} tc qdisc add dev far root tbf rate {os.environ.get('UPLINK_KBPS', 1250)}kbit burst 4k latency 300ms"
)
publisher = network.start_client("publish", "shop", "--relay", urls["central-0"], "--token", h.PUBLISH_TOKEN, "--kbps", "100,300,600")
viewer = r.start_client("watch", "shop", "--relay", urls["edge-0"])
h.wait_until(lambda: len(viewer.find_lines("^segment")) >= 8, "8 segments")
if not h.IS_CONTROL:
    r.drop_output(f"ip daddr {r.CLIENT_HOST}")
    r.run_command(
        f"nft 'add chain ip faults input {{ type filter hook input priority 0; }}; add rule ip faults input ip saddr {r.CLIENT_HOST} drop'"
    )
    time.sleep(float(os.environ.get("OUTAGE_SECONDS", 10)))
    r.run_command("nft delete table ip faults")
restored_at = time.monotonic()
time.sleep(85)
publisher.print_lines("publisher", restored_at)
viewer.print_lines("viewer", restored_at)
judged_from = restored_at + 45
timely_count = sum(float(text.split()[-2]) <= 4 for _, text in viewer.find_lines("^segment", judged_from))
summary = (
    f"from 45 to 85 s, {timely_count} of 40 segments were on time, with {len(viewer.find_lines('^gap', judged_from))} gaps "
    f"and {len(publisher.find_lines(' connected ', judged_from))} resumes of the publisher"
)
h.report_verdict([summary] if timely_count < 39 else [], summary)
