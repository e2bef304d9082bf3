#!/usr/bin/env node
// PL1: a viewer through hls.js in realtime mode keeps its picture when parts arrive after the playlist has stopped listing them.
// The encoder has a keyframe every 20 s. Each part is 0.5 s late, from the fourth of a segment on, so the player gives parts up
// while the next segment's first is loading. TRIGGER=start: from the first part on. CONTROL=1: no part is late.
import * as h from "./harness.mjs";

const isLateAtStart = process.env.TRIGGER === "start";
await h.deployCluster({ relayIds: ["central-0", "central-1"] });
const page = await h.openPlayer("viewer", { relays: [h.nodes["central-1"].url], stream: "shop", useHls: true, mode: "realtime" });
/** Delays every part from the next one with firstIndex. */
const delayParts = (firstIndex) => page.evaluate(`{
  const fetchNow = fetch;
  let isLate = false;
  window.fetch = async (url, options) => {
    const index = url.match(/\\d\\.(\\d+)\\.m4s/)?.[1];
    isLate ||= index === "${firstIndex}";
    await (index && isLate && new Promise((resolve) => setTimeout(resolve, ${h.IS_CONTROL ? 0 : 500})));
    return fetchNow(url, options);
  };
}`);
if (isLateAtStart) {
  await delayParts(0);
}
h.startEncoder("shop", { keyframeSeconds: 20, options: ["-sc_threshold", 0] });
if (isLateAtStart) {
  await h.waitUntil(() => page.events.some(({ state }) => state === "live"), "live status");
} else {
  await page.waitUntilPlaying();
  await delayParts(3);
}
await h.sleepSeconds(6);
const countFrames = () => page.evaluate("video.getVideoPlaybackQuality().totalVideoFrames");
const before = await countFrames();
await h.sleepSeconds(4);
const frameCount = (await countFrames()) - before;
const summary = `from 6 to 10 s after the first late part, the viewer decoded ${frameCount} of 60 frames`;
h.reportVerdict(frameCount < 40 ? [summary] : [], summary);
