#!/usr/bin/env node
// IN8: B-frames and variable frame rates play in stock hls.js. The viewer joins at the second keyframe of a file in which one
// picture lasts 4 s. CONTROL=1: the file has no such picture.
import * as h from "./harness.mjs";

const encoder = h.startProcess("encode", "ffmpeg", ["-nostdin", "-v", "error", "-f", "lavfi", "-i", "testsrc2=size=160x90:rate=30", "-f", "lavfi", "-i", "sine",
  "-t", 40, "-vf", h.IS_CONTROL ? "null" : "select='not(between(t,12,16))'", "-vsync", "vfr", "-c:v", "libx264", "-preset", "superfast", "-pix_fmt", "yuv420p",
  "-force_key_frames", "0,4,10,30", "-g", 900, "-sc_threshold", 0, "-bf", 3, "-c:a", "aac", "still.mp4"]);
await h.deployCluster({ relayIds: ["central-0", "central-1"] });
await encoder.exited;
h.startPublisher("shop", ["--input", "still.mp4"]);
await h.sleepSeconds(5);
const page = await h.openStockPlayer("viewer", `${h.nodes["central-1"].url}/v1/streams/shop/index.m3u8`);
await h.sleepSeconds(14);
const countFrames = () => page.evaluate("video.getVideoPlaybackQuality().totalVideoFrames");
const before = await countFrames();
await h.sleepSeconds(6);
const frameCount = (await countFrames()) - before;
const summary = `in 6 s after the still picture, the viewer decoded ${frameCount} of 180 frames`;
h.reportVerdict(frameCount < 90 ? [summary] : [], summary);
