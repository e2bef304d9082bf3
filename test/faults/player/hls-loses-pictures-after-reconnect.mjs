#!/usr/bin/env node
// IN8, PL1, B2: a viewer through hls.js shows the pictures of an encoder that has reconnected, as a native viewer does. The encoder has OBS's
// defaults (B-frames, a keyframe every 250 frames), and is away for 3 s. CONTROL=1: it has no B-frames.
import * as h from "./harness.mjs";

const encoderSettings = { options: ["-vf", "fps=30", "-g", 250, "-sc_threshold", 0, "-bf", h.IS_CONTROL ? 0 : 3] };
await h.deployCluster({ relayIds: ["central-0", "central-1"] });
const options = { relays: [h.nodes["central-1"].url], stream: "shop" };
const pages = [await h.openPlayer("native-viewer", options), await h.openPlayer("hls-viewer", { ...options, useHls: true })];
const encoder = h.startEncoder("shop", encoderSettings);
await Promise.all(pages.map((page) => page.waitUntilPlaying()));
await h.sleepSeconds(3);
h.signalProcess(encoder);
await h.sleepSeconds(3);
h.startEncoder("shop", encoderSettings);
await h.sleepSeconds(4);
const countFrames = () => Promise.all(pages.map((page) => page.evaluate("video.getVideoPlaybackQuality().totalVideoFrames")));
const before = await countFrames();
await h.sleepSeconds(4.5);
const [nativeCount, hlsCount] = (await countFrames()).map((count, index) => count - before[index]);
if (nativeCount < 90) {
  throw new Error(`the native viewer decoded only ${nativeCount} frames, expected at least 90`);
}
const summary = `from 4 to 8.5 s after the encoder returned, the native viewer decoded ${nativeCount} frames and the one through hls.js ${hlsCount}`;
h.reportVerdict(hlsCount >= 0 && hlsCount < nativeCount / 2 ? [summary] : [], summary);
