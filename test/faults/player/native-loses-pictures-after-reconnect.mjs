#!/usr/bin/env node
// VW10, PL2: a native viewer gets a picture from the first keyframe after a reconnect. An encoder with B-frames and 8 kHz audio
// is replaced by one without B-frames and with 48 kHz stereo. CONTROL=1: both encoders are of the second kind.
import * as h from "./harness.mjs";

const ROUND_COUNT = 3;
const second = { keyframeSeconds: 4, options: ["-ac", 2] };
const reordering = ["-preset", "veryfast", "-tune", "film", "-bf", 3, "-sc_threshold", 0, "-x264-params", "rc-lookahead=3:sync-lookahead=0"];
const first = h.IS_CONTROL ? second : { keyframeSeconds: 4, sampleRate: 8000, options: reordering };

await h.deployCluster({ relayIds: ["central-0", "central-1"] });
const page = await h.openPlayer("viewer", { relays: [h.nodes["central-1"].url], stream: "shop", mode: "smooth" });
const countFrames = () => page.evaluate("video.getVideoPlaybackQuality().totalVideoFrames");
const faults = [];
for (let round = 1; round <= ROUND_COUNT; round++) {
  for (const settings of [first, second]) {
    const encoder = h.startEncoder("shop", settings);
    await h.sleepSeconds(2);
    const before = await countFrames();
    await h.sleepSeconds(3);
    const frameCount = (await countFrames()) - before;
    if (settings === second && frameCount < 15) {
      faults.push(`round ${round}: ${frameCount} of 45 frames were decoded from 2 to 5 s after the reconnect`);
    }
    await h.sleepSeconds(3.2);
    h.signalProcess(encoder);
    await h.sleepSeconds(2.5);
  }
}
h.reportVerdict(faults.length > 1 ? faults : [], `${faults.length} of ${ROUND_COUNT} reconnects delayed the picture`);
