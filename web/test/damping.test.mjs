import assert from "node:assert/strict";
import { test } from "node:test";

import { drawBackoff, HedgeBudget, LagMonitor } from "../player/damping.js";
import { Viewer } from "../player/viewer.js";

test("hedges are limited to a burst and then one in 2 s", () => {
  const budget = new HedgeBudget();
  assert.deepEqual([0, 0, 0, 1000, 2000, 2000].map((now) => budget.takeToken(now)), [0, 0, 2000, 1000, 0, 2000]);
});

test("the backoff doubles up to its limit", () => {
  for (const [failureCount, limit] of [[0, 100], [3, 800], [2000, 8000]]) {
    const delay = drawBackoff(100, 8000, failureCount);
    assert.ok(delay >= limit / 2 && delay <= limit, `${delay} ms after ${failureCount} failures`);
  }
});

test("a viewer that keeps up stays, and one with a slow link rarely moves", () => {
  const monitor = new LagMonitor();
  for (let index = 0; index < 100; index++) {
    assert.equal(monitor.recordProgress(1000 * index, 1000, index % 4 === 0 ? 1800 : 600, 1), false);
  }
  const moves = [];
  for (let now = 100_000; now < 700_000; now += 4000) {
    if (monitor.recordProgress(now, 1000, 4000, 1)) {
      moves.push(now);
      monitor.recordMove(now);
      monitor.recordAccept(now, true);
    }
  }
  assert.ok(moves.length >= 2 && moves.length <= 9 && moves[1] - moves[0] >= 30_000, `moves at ${moves}`);
});

function encodeRecord(type, body) {
  const record = new Uint8Array([type, 0, 0, 0, 0, ...body]);
  new DataView(record.buffer).setUint32(1, body.length);
  return record;
}

function encodeSession(fallbacks) {
  const session = { broadcast: { renditions: [{ name: "only" }] }, rendition: 0, ticket: "resume", fallbacks };
  return encodeRecord(1, new TextEncoder().encode(JSON.stringify(session)));
}

function encodeSegment(sequence) {
  const view = new DataView(new ArrayBuffer(3000));
  view.setBigUint64(0, sequence);
  view.setUint32(18, 1e6);
  return encodeRecord(2, new Uint8Array(view.buffer));
}

/** Returns a response that delivers the pieces 100 ms apart. */
function createResponse(pieces) {
  return new Response(new ReadableStream({
    async pull(controller) {
      await new Promise((resolve) => setTimeout(resolve, 100));
      return pieces.length > 0 ? controller.enqueue(pieces.shift()) : controller.close();
    },
  }));
}

/** Runs a viewer until it has the segment lastSequence, and returns the URLs that it requested. */
async function listRequests(t, relays, lastSequence, respond) {
  const requests = [];
  t.mock.method(globalThis, "fetch", async (url) => respond(new URL(url), requests.push(new URL(url))));
  const controller = new AbortController();
  const listener = { onStatus() {}, onConnect() {}, onSegment: ({ sequence }) => sequence === lastSequence && controller.abort() };
  await new Viewer({ relays, stream: "shop" }, listener, controller.signal).run();
  return requests;
}

test("a queued viewer retries at the relay that holds its connection", async (t) => {
  const relays = Array.from({ length: 100 }, (_, index) => `https://e${index}.test`);
  const requests = await listRequests(t, relays, 1n, (_, count) =>
    count < 5 ? Response.json({ code: "queued", retry_after_ms: 1, ticket: "queue" }, { status: 503 }) : createResponse([encodeSession([]), encodeSegment(1n)]));
  assert.equal(new Set(requests.map((url) => url.origin)).size, 1);
});

for (const isAccepted of [true, false]) {
  test(`a viewer that falls behind tries a fallback, which ${isAccepted ? "accepts" : "declines"}`, async (t) => {
    const slow = encodeSegment(2n);
    const pieces = [...Array.from({ length: 14 }, (_, index) => slow.subarray(50 * index, 50 * index + 50)), slow.subarray(700)];
    const requests = await listRequests(t, ["https://a.test"], 2n, (url) => {
      if (url.hostname === "a.test") {
        return createResponse([encodeSession(["https://f.test"]), encodeSegment(1n), ...pieces]);
      }
      return isAccepted ? createResponse([encodeSession([]), slow]) : Response.json({ code: "unavailable" }, { status: 503 });
    });
    assert.deepEqual(requests.map((url) => url.hostname), ["a.test", "f.test"]);
    assert.deepEqual(["after", "handoff"].map((name) => requests[1].searchParams.get(name)), ["1", "overload"]);
  });
}
