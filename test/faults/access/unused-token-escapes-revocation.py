#!/usr/bin/env python3
"""`stream end --revoke` must refuse every publish token that was signed before it.

An unused token comes from a backend whose clock is 30 s ahead, which is within the tolerance. CONTROL=1 signs the present time.
"""

import time

from access_harness import (
    IS_CONTROL,
    Broadcaster,
    deploy_cluster,
    issue_token,
    report_verdict,
    request_grant,
    run_binary,
    sign_token,
    wait_until,
)

address, _ = deploy_cluster()
used_token = issue_token("publish", "shop")
wait_until(lambda: (broadcaster := Broadcaster(address, "shop", used_token)).status == 101 and broadcaster, "attach").start_sending()
now = int(time.time())
unused_token = sign_token(aud="publish.v1", sub="shop", iat=now if IS_CONTROL else now + 30, exp=now + 3600)
time.sleep(2)
run_binary("stream", "end", "shop", "--revoke")
time.sleep(2.5)
status, _ = request_grant(address, "shop", unused_token)
report_verdict(["a token that was signed before the revocation gets a grant"] * (status == 200), f"the token gets status {status}")
