#!/usr/bin/env node
// HL1: stock hls.js reaches the end of a show. Its holder freezes 2 s before the end, so it fails over when the segments have left
// the caches, and gets a final playlist of gaps. CONTROL=1: the holder does not freeze.
import * as h from "./harness.mjs";

await h.deployCluster({ relayIds: ["central-0", "central-1", "edge-0", "edge-1"] });
const publisher = h.startPublisher("shop");
await h.waitUntilLive("shop");
const page = await h.openStockPlayer("viewer", `${h.nodes["edge-0"].url}/v1/streams/shop/index.m3u8?pin=1`);
await h.sleepSeconds(2);
if (!h.IS_CONTROL) {
  h.signalNode("edge-0", "SIGSTOP");
}
await h.sleepSeconds(2);
h.signalProcess(publisher, "SIGINT");
await publisher.exited;
await h.sleepSeconds(17);
await h.killNode("edge-0");
const event = await h.pollUntil(() => page.events[0], 25);
h.reportVerdict(event?.type === "ended" ? [] : [`the first event is ${JSON.stringify(event)}, expected ended`], "the element has ended");
