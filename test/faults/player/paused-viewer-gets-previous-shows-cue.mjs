#!/usr/bin/env node
// PL8, PL9: a cue is current only until its show ends. Viewers pause, a cue is posted, the show ends, and the next one starts without a cue.
// The viewers then continue. CONTROL=1: they do not pause.
import * as h from "./harness.mjs";

await h.deployCluster({ relayIds: ["central-0", "central-1"] });
const publisher = h.startPublisher("shop");
await h.waitUntilLive("shop");
const relayUrl = h.nodes["central-1"].url;
const pages = [await h.openWatchPage("watch-page", relayUrl, "shop"), await h.openPlayer("hls-viewer", { relays: [relayUrl], stream: "shop", useHls: true })];
await Promise.all(pages.map((page) => page.waitUntilPlaying()));
if (!h.IS_CONTROL) {
  await Promise.all(pages.map((page) => page.evaluate("video.pause()")));
}
await h.postCue("shop", { type: "product", title: "Red mug", price: "$12.00" });
await h.sleepSeconds(5);
h.signalProcess(publisher, "SIGINT");
await publisher.exited;
await h.waitUntil(() => pages[0].events.some(({ state }) => state === "ended"), "end of the first show");
await h.sleepSeconds(5);
const startedAt = h.getElapsed();
h.startPublisher("shop");
await h.waitUntil(() => pages[0].events.some(({ state, time }) => state === "live" && time > startedAt), "second show");
await h.sleepSeconds(4);
await Promise.all(pages.map((page) => page.evaluate("void video.play()")));
await Promise.all(pages.map((page) => page.waitUntilPlaying()));
await h.sleepSeconds(5);
const faults = [];
for (const page of pages) {
  const { cue, latency } = await page.getState();
  if (cue) {
    faults.push(`${page.name} plays the second show (latency ${latency} s) with player.cue ${JSON.stringify(cue)} of the first`);
  }
}
const card = await pages[0].getCard();
if (card) {
  faults.push(`the watch page shows the first show's card "${card}" over the second show`);
}
h.reportVerdict(faults, "no cue of the first show is current in the second");
