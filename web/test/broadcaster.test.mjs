import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers";

import { Broadcaster } from "../player/broadcaster.js";

const ANSWER = "a=ice-ufrag:relay\r\na=ice-pwd:secret\r\n";
const [FIRST, SECOND] = ["https://first", "https://second"];

/** Relays, their sessions and the browser's peer connections, in virtual time. */
function startWorld(t) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  t.mock.method(AbortSignal, "timeout", () => undefined);
  const world = { requests: [], sessions: [], deadRelays: new Set(), refusals: new Map(), states: [] };
  world.previousEpochs = [];

  globalThis.MediaStream = class {};
  globalThis.RTCPeerConnection = class {
    connectionState = "connected";
    localDescription = { sdp: "" };
    receivedSize = 0;
    addTransceiver() {}
    close() {}
    getSenders = () => [];
    createOffer = async () => ({ sdp: "a=ice-ufrag:next\r\na=ice-pwd:next\r\n" });
    setLocalDescription = async () => {};
    async setRemoteDescription(description) {
      this.remoteDescription = description;
      this.session ??= world.sessions.at(-1);
    }
    async getStats() {
      this.receivedSize += Number(!world.deadRelays.has(this.session.relay) && !this.session.isPathLost);
      return new Map([[0, { type: "candidate-pair", bytesReceived: this.receivedSize }]]);
    }
  };

  t.mock.method(globalThis, "fetch", async (url, { method = "GET", headers: sentHeaders }) => {
    const { origin: relay, pathname } = new URL(url);
    if (method !== "GET") {
      world.requests.push(`${method} ${relay}`);
    }
    if (world.deadRelays.has(relay)) {
      throw new TypeError("Failed to fetch");
    }
    const headers = new Headers({ "Vokalo-Ingest-Relays": relay === FIRST ? SECOND : FIRST });
    const respond = (body, ok = true) => ({ ok, url, headers, json: async () => body, text: async () => body });
    if (method === "POST" && world.refusals.has(relay)) {
      return respond({ code: world.refusals.get(relay) }, false);
    } else if (method === "POST") {
      world.previousEpochs.push(sentHeaders["Vokalo-Previous-Epoch"]);
      headers.set("Location", `/${world.sessions.length}`);
      world.sessions.push({ relay, status: { state: "connecting" } });
      return respond(ANSWER);
    }
    const session = world.sessions[pathname.slice(1)];
    session.isPathLost &&= method !== "PATCH";
    return respond(method === "PATCH" ? ANSWER : { ...session.status });
  });

  world.advance = async (seconds) => {
    for (let step = 0; step < 20 * seconds; step++) {
      await new Promise(setImmediate);
      t.mock.timers.tick(50);
    }
  };
  world.start = () => {
    const media = { getAudioTracks: () => [], getVideoTracks: () => [] };
    const broadcaster = new Broadcaster({ stream: "shop", token: "token", media, relays: [FIRST] });
    broadcaster.addEventListener("change", () => {
      if (world.states.at(-1) !== broadcaster.state) {
        world.states.push(broadcaster.state);
      }
    });
    t.after(() => broadcaster.stop());
    return broadcaster;
  };
  world.goLive = async () => {
    const broadcaster = world.start();
    await world.advance(1);
    world.sessions[0].status = { state: "live", last_epoch: 256 };
    await world.advance(3);
    world.requests.length = 0;
    return broadcaster;
  };
  return world;
}

const SUPERSEDED = { state: "ended", refusal: { code: "superseded" } };

for (const [name, takeOver] of Object.entries({
  "the second relay says so first": (sessions) => (sessions[1].status = { state: "live" }),
  "the first relay says so first": (sessions) => (sessions[0].status = SUPERSEDED),
})) {
  test(`a draining relay is left only once the second is on air, if ${name}`, async (t) => {
    const world = startWorld(t);
    const broadcaster = await world.goLive();
    world.sessions[0].status.draining = true;
    await world.advance(20);
    assert.deepEqual(world.requests, [`POST ${SECOND}`]);
    takeOver(world.sessions);
    await world.advance(2);
    assert.deepEqual(world.requests, [`POST ${SECOND}`, `DELETE ${FIRST}`]);
    assert.equal(broadcaster.relay, SECOND);
    assert.notEqual(broadcaster.state, "failed");
  });
}

test("a draining relay is kept while no other takes the seller", async (t) => {
  const world = startWorld(t);
  await world.goLive();
  world.refusals.set(FIRST, "unavailable").set(SECOND, "unauthorized");
  world.sessions[0].status.draining = true;
  await world.advance(60);
  assert.deepEqual(world.states, ["connecting", "live"]);
  assert.ok(world.requests.length >= 10 && world.requests.length <= 40, `${world.requests.length} requests`);
});

test("a change of network restarts ICE in the same session", async (t) => {
  const world = startWorld(t);
  await world.goLive();
  world.sessions[0].isPathLost = true;
  await world.advance(10);
  assert.deepEqual(world.requests, [`PATCH ${FIRST}`]);
  assert.deepEqual(world.states, ["connecting", "live", "reconnecting", "live"]);
});

test("a dead relay is replaced by one that it has named", async (t) => {
  const world = startWorld(t);
  const broadcaster = await world.goLive();
  world.deadRelays.add(FIRST);
  await world.advance(3);
  assert.equal(broadcaster.relay, SECOND);
});

test("an offer names the previous session's epochs only if no later session may be on air", async (t) => {
  const world = startWorld(t);
  await world.goLive();
  world.deadRelays.add(FIRST);
  await world.advance(5);
  world.deadRelays = new Set([SECOND]);
  await world.advance(5);
  assert.deepEqual(world.previousEpochs, ["0", "256", "0"]);
});

test("a relay without WHIP refers the seller to another", async (t) => {
  const world = startWorld(t);
  world.refusals.set(FIRST, "unavailable");
  const broadcaster = world.start();
  await world.advance(1);
  assert.equal(broadcaster.relay, SECOND);
});

test("another seller's takeover is final", async (t) => {
  const world = startWorld(t);
  const broadcaster = await world.goLive();
  world.sessions[0].status = SUPERSEDED;
  await world.advance(20);
  assert.deepEqual(world.requests, [`DELETE ${FIRST}`]);
  assert.deepEqual([broadcaster.state, broadcaster.refusal.code], ["failed", "superseded"]);
});
