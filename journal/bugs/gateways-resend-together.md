# Many gateways began their resends in the same tick

**Found by:** `TestResendsOfAllGatewaysFitSpareIngress`, which had been deleted and is restored.

**How it showed:** 600 gateways with two streams each requested 600 segments in one second, and then none for three. The halls had spare ingress for 240 a second. It was not reproduced on real processes.

**Cause:** A request may overdraw a gateway's credit, and only late ingest spread the gateways' first requests. A backlog that follows a restart of the halls has no late ingest.

**Fix:** Every new backlog starts with a random debt of up to one segment, unless a segment is urgent.

**Cost:** A backlog's first request is later by at most the interval between two requests.

**Tests:** That test.
