#!/usr/bin/env python3
"""`vokalo export` must write the whole recording if the reader of its output stalls for 40 s. CONTROL=1 reads at once."""

import subprocess
import time

from operator_harness import BINARY, ENVIRONMENT, IS_CONTROL, clients, deploy_cluster, nodes, report_verdict, run_command, start_publisher

deploy_cluster()
start_publisher("shop", "--kbps", "1000,2000,4000", "--duration", "12s").wait_for_exit()
arguments = ["export", "shop", "--epoch", "1", "--origin", nodes["origin-a0"]["address"]]
expected = run_command(*arguments).stdout
export = subprocess.Popen([BINARY, *arguments], env=ENVIRONMENT, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
clients.append(export)
time.sleep(0 if IS_CONTROL else 40)
output, errors = export.communicate()
report_verdict(
    [f"exit status {export.returncode} after {len(output)} of {len(expected)} bytes: {errors.decode().strip()}"]
    * (export.returncode != 0 or output != expected),
    f"the export has all {len(expected)} bytes",
)
