#!/usr/bin/env node
// PL1: a viewer through hls.js in realtime mode keeps its picture when a longer round trip makes it take whole segments instead of parts.
// The encoder has a keyframe every 20 s. CONTROL=1: the round trip stays short.
import * as h from "./harness.mjs";

await h.deployCluster({ relayIds: ["central-0", "central-1"] });
const page = await h.openPlayer("viewer", { relays: [h.nodes["central-1"].url], stream: "shop", useHls: true, mode: "realtime" });
h.startEncoder("shop", { keyframeSeconds: 20, options: ["-sc_threshold", 0] });
const countFrames = () => page.evaluate("video.getVideoPlaybackQuality().totalVideoFrames");
// The change follows steady playback. hls-loses-pictures-at-late-part.mjs covers a slow start.
await h.waitUntil(async () => {
  const initialCount = await countFrames();
  return (await page.isPlaying()) && (await countFrames()) - initialCount >= 13;
}, "second of playback at the encoder's 15 frames/s");
page.link.delayMs = h.IS_CONTROL ? 0 : 250;
await h.sleepSeconds(6);
const before = await countFrames();
await h.sleepSeconds(8); // the position also passes the 10 s that the player keeps behind it
const frameCount = (await countFrames()) - before;
const summary = `from 6 to 14 s after the change, the viewer decoded ${frameCount} of 120 frames`;
h.reportVerdict(frameCount < 80 ? [summary] : [], summary);
