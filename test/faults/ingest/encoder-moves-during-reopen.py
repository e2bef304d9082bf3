#!/usr/bin/env python3
"""An encoder stops while its reopening waits for the directory, and connects to another relay before the directory returns (IN12).

The case passes if the end of the first connection is stored. CONTROL=1 leaves the pause out.
"""

from ingest_harness import report_verdict
from reopen_case import run_restart

is_first_stored, _ = run_restart("central-1")
report_verdict([] if is_first_stored else ["the end of the first connection is not stored"], "the end of the first connection is stored")
