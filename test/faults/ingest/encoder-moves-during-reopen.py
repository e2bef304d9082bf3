#!/usr/bin/env python3
"""An encoder stops while its reopening waits for the directory, and connects to another relay before the directory returns (IN12).

The reopening is for a higher bitrate, or with TRIGGER=resolution for another resolution. TRIGGER=audio changes the sample rate too.
The case passes if the end of the first connection is stored. CONTROL=1 leaves the pause out.
"""

import os

from ingest_harness import report_verdict
from reopen_case import run_restart

is_first_stored, _ = run_restart("central-1", os.environ.get("TRIGGER", ""))
report_verdict([] if is_first_stored else ["the end of the first connection is not stored"], "the end of the first connection is stored")
