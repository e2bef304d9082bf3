#!/usr/bin/env python3
"""An encoder stops while its reopening waits for the directory, and connects again before the directory returns (IN12).

The case passes if the end of both connections is stored. With RELAY=central-1, the second connection is at another relay,
and only its own end must be stored: the backlog of the first must not supersede it. CONTROL=1 leaves the pause out.
"""

import os

from ingest_harness import report_verdict
from reopen_case import run_restart

relay = os.environ.get("RELAY", "central-0")
is_first_stored, is_second_stored = run_restart(relay)
faults = [] if is_second_stored else ["the end of the second connection is not stored"]
if relay == "central-0" and not is_first_stored:
    faults.append("the end of the first connection is not stored")
report_verdict(faults, f"the first connection is stored: {is_first_stored}; the second is stored")
