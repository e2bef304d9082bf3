import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { test } from "node:test";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";

import { CueSchedule } from "../player/cues.js";
import { LibraryPlayback } from "../player/hlslibrary.js";
import { StepDownPolicy } from "../player/stepdown.js";

globalThis.navigator ??= { vendor: "" };
globalThis.HTMLMediaElement = { HAVE_CURRENT_DATA: 2, HAVE_FUTURE_DATA: 3 };

/** Starts a playback with stand-ins for hls.js, the element and the session. */
function startPlayback(t) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const fixture = { removals: [] };
  class Library extends EventEmitter {
    static Events = new Proxy({}, { get: (_, name) => name });
    constructor(config) {
      super();
      fixture.hls = Object.assign(this, { config });
    }
    trigger(event, { startOffset, endOffset }) {
      fixture.removals.push([event, startOffset, endOffset]);
    }
    loadSource() {}
    attachMedia() {}
    destroy() {}
  }
  const video = Object.assign(new EventTarget(), { currentTime: 0, buffered: { length: 1, start: () => 0 } });
  const session = {
    variants: [{ bitrate: 1000 }],
    followSteering() {},
    loadMedia: async () => new Uint8Array(0),
  };
  const context = { library: Library, video, settings: {}, stepDown: new StepDownPolicy(), cues: new CueSchedule() };
  const playback = new LibraryPlayback(context, session);
  t.after(() => playback.close());
  /** Requests a part as hls.js would, and returns an object whose isLoaded follows the request. */
  const loadPart = async (index) => {
    const state = { isLoaded: false };
    const part = { index, start: 20, duration: 1 };
    const request = { url: "https://session.invalid/0/a.m4s", frag: { sn: 20 }, part };
    const onError = ({ text }) => assert.fail(text);
    new fixture.hls.config.loader().load(request, {}, { onSuccess: () => (state.isLoaded = true), onError });
    await yieldToEventLoop();
    return state;
  };
  return Object.assign(fixture, { video, loadPart });
}

test("old media is removed before a segment's first part reaches hls.js, and never between its parts", async (t) => {
  const { hls, video, removals, loadPart } = startPlayback(t);
  assert.equal(hls.config.backBufferLength, Infinity);
  assert.ok((await loadPart(0)).isLoaded);
  video.currentTime = 21;
  assert.ok((await loadPart(1)).isLoaded);
  assert.deepEqual(removals, []);

  const firstPart = await loadPart(0);
  assert.deepEqual(removals, [["BUFFER_FLUSHING", 0, 11]]);
  assert.ok(!firstPart.isLoaded);
  hls.emit("BUFFER_FLUSHED");
  await yieldToEventLoop();
  assert.ok(firstPart.isLoaded);
});

test("a removal keeps the keyframe of the current frame, and delays a part only until its timeout", async (t) => {
  const { video, removals, loadPart } = startPlayback(t);
  await loadPart(0); // the only keyframe, at 20 s
  video.currentTime = 50;
  const firstPart = await loadPart(0);
  assert.deepEqual(removals, [["BUFFER_FLUSHING", 0, 17]]);
  t.mock.timers.tick(200);
  await yieldToEventLoop();
  assert.ok(firstPart.isLoaded);
});
