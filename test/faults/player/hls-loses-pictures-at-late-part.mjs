#!/usr/bin/env node
// PL1: a viewer through hls.js in realtime mode keeps its picture when the playlist stops listing the parts of its first segment
// while they are loading. The encoder has a keyframe every 20 s, and each part is 0.5 s late. CONTROL=1: no part is late.
import * as h from "./harness.mjs";

await h.deployCluster({ relayIds: ["central-0", "central-1"] });
const page = await h.openPlayer("viewer", { relays: [h.nodes["central-1"].url], stream: "shop", useHls: true, mode: "realtime" });
await page.evaluate(`{
  const fetchNow = fetch;
  window.fetch = async (url, options) => {
    await (/\\d\\.\\d+\\.m4s/.test(url) && new Promise((resolve) => setTimeout(resolve, ${h.IS_CONTROL ? 0 : 500})));
    return fetchNow(url, options);
  };
}`);
h.startEncoder("shop", { keyframeSeconds: 20, options: ["-sc_threshold", 0] });
await h.waitUntil(() => page.events.some(({ state }) => state === "live"), "live status");
await h.sleepSeconds(6);
const countFrames = () => page.evaluate("video.getVideoPlaybackQuality().totalVideoFrames");
const before = await countFrames();
await h.sleepSeconds(4);
const frameCount = (await countFrames()) - before;
const summary = `from 6 to 10 s after the start, the viewer decoded ${frameCount} of 60 frames`;
h.reportVerdict(frameCount < 40 ? [summary] : [], summary);
