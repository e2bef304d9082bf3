#!/usr/bin/env node
// IN8, PL1: B-frames and variable frame rates play through hls.js as they do natively. A file with B-frames, like a screen recording,
// has one picture that lasts 4 s. CONTROL=1: the file has no B-frames.
import * as h from "./harness.mjs";

const encoder = h.startProcess("encode", "ffmpeg", ["-nostdin", "-v", "error", "-f", "lavfi", "-i", "testsrc2=size=160x90:rate=30", "-f", "lavfi", "-i", "sine",
  "-t", 40, "-vf", "select='not(between(t,10,14))'", "-vsync", "vfr", "-c:v", "libx264", "-preset", "superfast", "-pix_fmt", "yuv420p", "-g", 250,
  "-sc_threshold", 0, "-bf", h.IS_CONTROL ? 0 : 3, "-c:a", "aac", "still.mp4"]);
await h.deployCluster({ relayIds: ["central-0", "central-1"] });
await encoder.exited;
const options = { relays: [h.nodes["central-1"].url], stream: "shop" };
const pages = [await h.openPlayer("native-viewer", options), await h.openPlayer("hls-viewer", { ...options, useHls: true })];
h.startPublisher("shop", ["--input", "still.mp4"]);
const startedAt = h.getElapsed();
await Promise.all(pages.map((page) => page.waitUntilPlaying()));
await h.sleepSeconds(startedAt + 9 - h.getElapsed());
const countFrames = () => Promise.all(pages.map((page) => page.evaluate("video.getVideoPlaybackQuality().totalVideoFrames")));
const before = await countFrames();
await h.sleepSeconds(22);
const [nativeCount, hlsCount] = (await countFrames()).map((count, index) => count - before[index]);
const { latency } = await pages[1].getState();
if (nativeCount < 450) {
  throw new Error(`the native viewer decoded only ${nativeCount} frames, expected about 540`);
}
const summary = `in 22 s the native viewer decoded ${nativeCount} frames and the one through hls.js ${hlsCount}; its getLatency() is then ${latency} s`;
h.reportVerdict(hlsCount < nativeCount - 100 || latency > 4.5 ? [summary] : [], summary);
