import assert from "node:assert/strict";
import { test } from "node:test";

import { CueSchedule } from "../player/cues.js";
import { sleep } from "../player/damping.js";
import { HlsViewer } from "../player/hlsviewer.js";

globalThis.navigator ??= { vendor: "" };
globalThis.HTMLMediaElement = { HAVE_METADATA: 1, HAVE_CURRENT_DATA: 2, HAVE_FUTURE_DATA: 3 };

const SESSION_URL = "https://a.test/v1/streams/shop/hls/session/";
const MULTIVARIANT = `#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\n${SESSION_URL}0/live.m3u8\n`;
const KEYFRAME_SEGMENT = "#EXTINF:1,\nk.m4s\n";
const DEPENDENT_SEGMENT = "#D\n#EXTINF:1,\nd.m4s\n";

/** Runs a viewer with stand-ins for hls.js, the element and a relay. The test changes and reads the result's fields. */
function startViewer(t, playlist, relays = ["https://a.test"]) {
  const video = Object.assign(new EventTarget(), { currentTime: 0, paused: false, readyState: 0 });
  const fixture = { video, playlist, isTokenValid: true, requests: [], states: [], startPositions: [], error: null };
  t.mock.method(globalThis, "fetch", async (url) => {
    fixture.requests.push(url.replace(SESSION_URL, ""));
    if (fixture.isHolderDown && url.startsWith("https://a.test")) {
      throw new TypeError("connection refused");
    }
    if (url.includes("live.m3u8")) {
      return fixture.playlist
        ? new Response(`#EXTM3U\n${fixture.playlist}`)
        : Response.json({ code: "unavailable" }, { status: 503 });
    }
    return fixture.isTokenValid || url.startsWith(SESSION_URL)
      ? new Response(MULTIVARIANT)
      : Response.json({ code: "unauthorized" }, { status: 401 });
  });
  class Library {
    static Events = { MANIFEST_PARSED: "parsed", ERROR: "error" };
    levels = [{}];
    #listeners = new Map();
    constructor({ loader: Loader }) {
      const request = { url: "https://session.invalid/0/live.m3u8" };
      fixture.failPlayback = () => this.#listeners.get("error")("error", { fatal: true });
      fixture.loadPlaylist = () => new Promise((onSuccess) => new Loader().load(request, {}, { onSuccess }));
    }
    on = (event, listener) => this.#listeners.set(event, listener);
    attachMedia = () => this.#listeners.get("parsed")();
    startLoad = (position) => fixture.startPositions.push(position);
    loadSource() {}
    stopLoad() {}
    destroy() {}
  }
  const controller = new AbortController();
  t.after(() => controller.abort());
  const options = { relays, stream: "shop", token: "token", Hls: Library };
  const listener = { onStatus: ({ state }) => fixture.states.push(state), onConnect() {} };
  const cues = new CueSchedule(false);
  fixture.viewer = new HlsViewer(video, options, { mode: "smooth" }, cues, listener, controller.signal);
  fixture.viewer.run().catch((error) => (fixture.error = error));
  fixture.waitUntil = async (isDone) => {
    for (const deadline = Date.now() + 45_000; !isDone(); await sleep(10)) {
      assert.ifError(fixture.error);
      assert.ok(Date.now() < deadline, `timeout waiting until ${isDone}`);
    }
  };
  return fixture;
}

test("playback waits for a keyframe instead of starting at a dependent segment", async (t) => {
  const fixture = startViewer(t, DEPENDENT_SEGMENT.repeat(4));
  await fixture.waitUntil(() => fixture.states.includes("live"));
  fixture.playlist += KEYFRAME_SEGMENT;
  await fixture.waitUntil(() => fixture.startPositions.length > 0);
  assert.deepEqual(fixture.startPositions, [4]);
});

test("playback restarts if it stands still while the playlist advances", async (t) => {
  const fixture = startViewer(t, KEYFRAME_SEGMENT);
  await fixture.waitUntil(() => fixture.startPositions.length === 1);
  const timer = setInterval(() => {
    fixture.playlist += KEYFRAME_SEGMENT;
    fixture.loadPlaylist();
  }, 50);
  t.after(() => clearInterval(timer));
  await fixture.waitUntil(() => fixture.startPositions.length > 1);
});

test("playback restarts if only seeks without a picture move it", async (t) => {
  const fixture = startViewer(t, KEYFRAME_SEGMENT);
  await fixture.waitUntil(() => fixture.startPositions.length === 1);
  const timer = setInterval(() => {
    fixture.playlist += KEYFRAME_SEGMENT;
    fixture.video.currentTime++;
    fixture.loadPlaylist();
  }, 50);
  t.after(() => clearInterval(timer));
  await fixture.waitUntil(() => fixture.startPositions.length > 1);
});

test("a paused viewer reports the end", async (t) => {
  const fixture = startViewer(t, KEYFRAME_SEGMENT);
  await fixture.waitUntil(() => fixture.startPositions.length === 1);
  await fixture.loadPlaylist();
  fixture.video.dispatchEvent(new Event("playing"));
  fixture.video.paused = true;
  fixture.playlist += "#EXT-X-ENDLIST\n";
  await fixture.loadPlaylist();
  await fixture.waitUntil(() => fixture.states.includes("ended"));
});

test("a change of rendition keeps the session if the token has expired", async (t) => {
  const fixture = startViewer(t, KEYFRAME_SEGMENT);
  await fixture.waitUntil(() => fixture.startPositions.length === 1);
  fixture.isTokenValid = false;
  fixture.viewer.setRendition("360p");
  await fixture.waitUntil(() => fixture.startPositions.length === 2);
  assert.ok(fixture.requests.includes("index.m3u8?rendition=360p"));
});

test("a session whose token has expired outlasts relays without a playlist", async (t) => {
  const fixture = startViewer(t, "");
  const countJoins = () => fixture.requests.filter((url) => url.includes("token=")).length;
  await fixture.waitUntil(() => countJoins() === 1);
  fixture.isTokenValid = false;
  await fixture.waitUntil(() => countJoins() === 2);
  fixture.playlist = KEYFRAME_SEGMENT;
  await fixture.waitUntil(() => fixture.startPositions.length === 1);
});

test("a session whose holders have all failed is renewed at an entry relay, without a join", async (t) => {
  const fixture = startViewer(t, KEYFRAME_SEGMENT.repeat(4), ["https://a.test", "https://b.test"]);
  await fixture.waitUntil(() => fixture.startPositions.length > 0);
  Object.assign(fixture, { isHolderDown: true, requests: [] });
  fixture.failPlayback();
  const findRequest = () => fixture.requests.find((url) => url.startsWith("https://b.test") && url.includes(".m3u8"));
  await fixture.waitUntil(findRequest);
  assert.equal(findRequest(), "https://b.test/v1/streams/shop/hls/session/index.m3u8?rendition=");
});
