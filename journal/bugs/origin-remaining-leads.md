# Leads on origins that were not changed

**Found by:** models that listed the known bugs and read earlier fixes.

| Lead | Result on real processes, in one run each |
| --- | --- |
| `/readyz` flaps after both halls were refilled under retention and rolled back to 547cd82 | Not reproduced: both were ready in all of 90 probes, between replays and exports of the expired epoch |
| A resume whose recording is deleted gets 503 until its ticket expires | Holds. A deletion keeps the description, so the second attempt got the gap and the end. One whose description has expired was not tried |
| A native publisher resumes an epoch after the show's window | Holds. The stream was open again, and the listing had one epoch in its first show. |
