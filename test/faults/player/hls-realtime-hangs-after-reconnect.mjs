#!/usr/bin/env node
// PL1, IN8, B3: a viewer through hls.js in realtime mode plays again after its seller has reconnected. Three encoders with OBS's defaults
// (B-frames, a keyframe every 250 frames) lose their connections for 7 to 9 s. CONTROL=1: they have no B-frames.
import * as h from "./harness.mjs";

const TIMEOUT_SECONDS = Number(process.env.TIMEOUT_SECONDS ?? 28);
const encoderSettings = { options: ["-vf", "fps=30", "-g", 250, "-sc_threshold", 0, "-bf", h.IS_CONTROL ? 0 : 3] };
await h.deployCluster({ relayIds: ["central-0", "central-1"] });
const streams = ["shop-0", "shop-1", "shop-2"];
const pages = [];
for (const stream of streams) {
  pages.push(await h.openPlayer(stream, { relays: [h.nodes["central-1"].url], stream, useHls: true, mode: "realtime" }));
}
const encoders = streams.map((stream) => h.startEncoder(stream, encoderSettings));
await Promise.all(pages.map((page) => page.waitUntilPlaying()));
await h.sleepSeconds(3);
const faults = [];
await Promise.all(pages.map(async (page, index) => {
  h.signalProcess(encoders[index]);
  await h.sleepSeconds(7 + index);
  h.startEncoder(page.name, encoderSettings);
  const returnedAt = h.getElapsed();
  await h.waitUntilLive(page.name);
  await h.sleepSeconds(2);
  const isPlaying = await h.pollUntil(page.isPlaying, returnedAt + TIMEOUT_SECONDS - h.getElapsed());
  const state = await page.getState();
  h.printLine(page.name, isPlaying ? `plays after ${(h.getElapsed() - returnedAt).toFixed(0)} s` : JSON.stringify(state));
  if (!isPlaying) {
    faults.push(`${page.name} has no picture ${TIMEOUT_SECONDS} s after its encoder returned (state ${state.state})`);
  }
}));
h.reportVerdict(faults, "every viewer plays again");
