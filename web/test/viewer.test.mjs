import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers";

import { Preload } from "../player/preload.js";
import { Viewer } from "../player/viewer.js";

function encodeRecord(type, body) {
  const record = new Uint8Array([type, 0, 0, 0, 0, ...body]);
  new DataView(record.buffer).setUint32(1, body.length);
  return record;
}

function encodeSession(fallbacks, parts = false) {
  const session = { broadcast: { renditions: [{ name: "only" }] }, rendition: 0, ticket: "resume", fallbacks, parts };
  return encodeRecord(1, new TextEncoder().encode(JSON.stringify(session)));
}

function encodeSegment(sequence) {
  const view = new DataView(new ArrayBuffer(3000));
  view.setBigUint64(0, sequence);
  view.setUint32(18, 1e6);
  return encodeRecord(2, new Uint8Array(view.buffer));
}

/** The checksum is 100 + index, and part 0 starts with a keyframe. */
function encodePart(sequence, index, isLast = false) {
  const view = new DataView(new ArrayBuffer(40));
  view.setBigUint64(0, sequence);
  view.setUint8(9, (index === 0 ? 1 : 0) | (isLast ? 2 : 0));
  view.setUint32(18, 2e5);
  view.setUint32(22, 100 + index);
  view.setUint8(26, index);
  return encodeRecord(7, new Uint8Array(view.buffer));
}

const refuse = (code, fields) => Response.json({ code, retry_after_ms: 1, ...fields }, { status: 503 });
const listParameters = (url, ...names) => names.map((name) => url.searchParams.get(name));

/** Returns a response that delivers the pieces 100 ms apart. */
function createResponse(pieces) {
  return new Response(
    new ReadableStream({
      async pull(controller) {
        await new Promise((resolve) => setTimeout(resolve, 100));
        return pieces.length > 0 ? controller.enqueue(pieces.shift()) : controller.close();
      },
    }),
  );
}

/**
 * Runs a viewer until it has a part of the segment lastSequence, and returns the URLs that it requested.
 * hooks has further options, and listeners that also get the viewer.
 */
async function listRequests(
  t,
  relays,
  lastSequence,
  respond,
  { onPart, onStatus = () => {}, onBroadcast = () => "", ...options } = {},
) {
  const requests = [];
  t.mock.method(globalThis, "fetch", async (url) => respond(new URL(url), requests.push(new URL(url))));
  t.mock.method(console, "warn", () => {});
  const controller = new AbortController();
  const listener = {
    onStatus,
    onBroadcast,
    onConnect() {},
    onPart: (part) => (part.sequence === lastSequence ? controller.abort() : onPart?.(part, viewer)),
  };
  const viewer = new Viewer({ relays: [...relays], stream: "shop", ...options }, listener, controller.signal);
  await viewer.run();
  return requests;
}

test("a queued viewer retries at the relay that holds its connection", async (t) => {
  const relays = Array.from({ length: 100 }, (_, index) => `https://e${index}.test`);
  const requests = await listRequests(t, relays, 1n, (_, count) =>
    count < 5
      ? Response.json({ code: "queued", retry_after_ms: 1, ticket: "queue" }, { status: 503 })
      : createResponse([encodeSession([]), encodeSegment(1n)]),
  );
  assert.equal(new Set(requests.map((url) => url.origin)).size, 1);
});

for (const isAccepted of [true, false]) {
  test(`a viewer that falls behind tries a fallback, which ${isAccepted ? "accepts" : "declines"}`, async (t) => {
    const slow = encodeSegment(2n);
    const pieces = [
      ...Array.from({ length: 14 }, (_, index) => slow.subarray(50 * index, 50 * index + 50)),
      slow.subarray(700),
    ];
    const requests = await listRequests(t, ["https://a.test"], 2n, (url) => {
      if (url.hostname === "a.test") {
        return createResponse([encodeSession(["https://f.test"]), encodeSegment(1n), ...pieces]);
      }
      return isAccepted
        ? createResponse([encodeSession([]), slow])
        : Response.json({ code: "unavailable" }, { status: 503 });
    });
    assert.deepEqual(
      requests.map((url) => url.hostname),
      ["a.test", "f.test"],
    );
    assert.deepEqual(
      ["after", "handoff"].map((name) => requests[1].searchParams.get(name)),
      ["1", "overload"],
    );
  });
}

const RELAYS = ["https://a.test", "https://b.test", "https://c.test"];
const respondInTurn =
  (...responses) =>
  (_, count) =>
    responses[count - 1];
const accept = (...records) => createResponse([encodeSession([], true), ...records]);

test("a resume continues after the last complete part, or after a gap", async (t) => {
  const gap = new DataView(new ArrayBuffer(17));
  gap.setBigUint64(8, 6n);
  const requests = await listRequests(
    t,
    RELAYS,
    7n,
    respondInTurn(
      accept(encodePart(5n, 0), encodePart(5n, 1), encodePart(5n, 2).subarray(0, 35)),
      accept(encodePart(5n, 2, true)),
      accept(encodePart(6n, 0), encodeRecord(3, new Uint8Array(gap.buffer))),
      accept(encodePart(7n, 0)),
    ),
  );
  assert.deepEqual(
    requests.map((url) => listParameters(url, "parts", "after", "part", "checksum")),
    [
      ["1", null, null, null],
      ["1", "4", "2", "101"],
      ["1", "5", null, null],
      ["1", "6", null, null],
    ],
  );
});

test("another rendition is requested from the next keyframe", async (t) => {
  const parts = [];
  const requests = await listRequests(
    t,
    RELAYS,
    6n,
    respondInTurn(accept(encodePart(5n, 0), encodePart(5n, 1, true), encodePart(6n, 0)), accept(encodePart(6n, 0))),
    {
      onPart: (part, viewer) => (parts.push(part.index), viewer.setRendition("low")),
    },
  );
  assert.deepEqual(
    [parts, listParameters(requests[1], "rendition", "after", "part")],
    [
      [0, 1],
      ["low", "5", null],
    ],
  );
});

for (const [code, expectedState, expectedTicket] of [
  ["unknown_stream", "ended", null],
  ["queued", "connecting", "resume"],
]) {
  test(`after a minute offline, a join that gets ${code} leaves the state ${expectedState}`, async (t) => {
    const states = [];
    let now = 0;
    t.mock.method(Date, "now", () => now);
    const requests = await listRequests(
      t,
      RELAYS,
      6n,
      (url, count) => {
        now = count > 1 ? 60_000 : 0;
        if (count === 1 || states.length > 1) {
          return accept(encodePart(count === 1 ? 5n : 6n, 0, true));
        }
        return url.searchParams.has("ticket")
          ? refuse("unavailable")
          : refuse(code, code === "queued" ? { ticket: "queue" } : {});
      },
      { onStatus: ({ state }) => states.push(state) },
    );
    assert.deepEqual([states[1], requests.at(-1).searchParams.get("ticket")], [expectedState, expectedTicket]);
  });
}

test("a token function is retried after it fails, and after its token is refused", async (t) => {
  const results = [new Error("offline"), "stale", "fresh"];
  const token = () =>
    results[0] instanceof Error ? Promise.reject(results.shift()) : Promise.resolve(results.shift());
  const requests = await listRequests(t, RELAYS, 1n, respondInTurn(refuse("unauthorized"), accept(encodePart(1n, 0))), {
    token,
  });
  assert.deepEqual(
    requests.map((url) => url.searchParams.get("token")),
    ["stale", "fresh"],
  );
});

test("a waiting viewer discovers other relays, and none on plain HTTP", async (t) => {
  const requests = await listRequests(t, ["https://a.test"], 1n, (url, count) => {
    if (url.pathname === "/v1/entries") {
      return Response.json({ region: "north", regions: { north: ["http://plain.test"], south: ["https://s.test"] } });
    }
    return url.hostname === "s.test"
      ? accept(encodePart(1n, 0))
      : refuse(count === 1 ? "queued" : "unavailable", { retry_after_ms: 50 });
  });
  assert.deepEqual(
    requests.map((url) => url.hostname),
    ["a.test", "a.test", "a.test", "s.test"],
  );
});

for (const token of [null, undefined, async () => null]) {
  test(`the token ${token} is no token`, async (t) => {
    const requests = await listRequests(t, RELAYS, 1n, () => accept(encodePart(1n, 0)), { token });
    assert.deepEqual(
      requests.map((url) => url.searchParams.has("token")),
      [false],
    );
  });
}

test("a token function that keeps failing is an error, until it succeeds", async (t) => {
  const states = [];
  const token = async () => (states.length > 0 ? "fresh" : Promise.reject(new Error("offline")));
  await listRequests(t, RELAYS, 1n, () => accept(encodePart(1n, 0)), {
    token,
    onStatus: ({ state }) => states.push(state),
  });
  assert.deepEqual(states, ["error", "live"]);
});

test("a fresh token keeps the position in the queue", async (t) => {
  const tokens = ["old", "fresh"];
  const responses = respondInTurn(
    refuse("queued", { ticket: "queue" }),
    refuse("unauthorized"),
    accept(encodePart(1n, 0)),
  );
  const requests = await listRequests(t, RELAYS, 1n, responses, { token: async () => tokens.shift() });
  assert.deepEqual(listParameters(requests[2], "token", "ticket"), ["fresh", "queue"]);
});

test("a resume that no relay answered is repeated at the previous relay first", async (t) => {
  const requests = await listRequests(t, RELAYS, 2n, (_, count) => {
    if (count === 1) {
      return createResponse([encodeSession(["https://f.test"], true), encodePart(1n, 0, true)]);
    }
    return count <= 5 ? Promise.reject(new TypeError("offline")) : accept(encodePart(2n, 0));
  });
  assert.deepEqual([requests[1].hostname, requests[5].hostname], ["f.test", requests[0].hostname]);
});

test("a queued viewer plays from the CDN, and keeps its cursor when it returns", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const broadcast = { epoch: 1, renditions: [{ name: "only", bitrate: 1e6 }] };
  const segments = [3, 4, 5, 6, 7].map((sequence) => ({
    sequence: String(sequence),
    keyframe: sequence % 2 === 0,
    duration_us: 1e6,
  }));
  const states = new Set();
  const requests = await listRequests(
    t,
    RELAYS,
    8n,
    (url) => {
      if (url.hostname === "cdn.test") {
        now = 20_000;
        return url.pathname.endsWith("live.json")
          ? Response.json({ state: "live", return_share: 1, broadcasts: [{ broadcast, segments }] })
          : new Response("media");
      }
      return url.searchParams.get("cdn") === "return"
        ? accept(encodePart(8n, 0))
        : refuse("queued", { cdn: "https://cdn.test/v1/show/" });
    },
    { onStatus: ({ state }) => states.add(state) },
  );
  assert.deepEqual(
    requests.slice(1, -1).map((url) => url.pathname.slice("/v1/show/".length)),
    ["live.json", "0/w-4.m4s", "0/w-5.m4s", "0/w-6.m4s", "0/w-7.m4s"],
  );
  assert.deepEqual([requests.at(-1).searchParams.get("after"), [...states]], ["7", ["live"]]);
});

/** Answers as a CDN whose cluster is full, and whose listing ends at lastSequence. */
function respondAsCdn(url, lastSequence) {
  const broadcast = { epoch: 1, renditions: [{ name: "only", bitrate: 1e6 }] };
  const segments = [{ sequence: String(lastSequence), keyframe: true, duration_us: 1e6 }];
  return url.pathname.endsWith("live.json")
    ? Response.json({ state: "live", return_share: 0, broadcasts: [{ broadcast, segments }] })
    : new Response("media");
}

const overflow = (ticket) => refuse("queued", { ticket, cdn: "https://cdn.test/v1/show/" });

test("a viewer at the CDN renews its ticket before that expires", async (t) => {
  let minute = 1;
  t.mock.method(Date, "now", () => 60_000 * minute);
  t.mock.method(performance, "now", () => 5000 * minute);
  const respond = (url) => (url.hostname === "cdn.test" ? respondAsCdn(url, minute) : overflow("queue"));
  const requests = await listRequests(t, RELAYS, 10n, respond, { onPart: () => minute++ });
  const renewal = requests.find((url) => url.searchParams.get("cdn") === "return");
  assert.equal(renewal?.searchParams.get("ticket"), "queue");
});

test("after an outage, a viewer without a valid credential continues at the CDN", async (t) => {
  let now = 0;
  let isOffline = true;
  t.mock.method(performance, "now", () => now);
  const requests = await listRequests(t, RELAYS, 1n, (url, count) => {
    if (url.hostname !== "cdn.test") {
      isOffline = count === 1;
      return count === 1 ? overflow("queue") : refuse("unauthorized");
    }
    now += isOffline ? 9000 : 0;
    return isOffline ? Promise.reject(new TypeError("offline")) : respondAsCdn(url, 1);
  });
  assert.equal(requests.at(-1).hostname, "cdn.test");
});

test("a viewer without a valid credential reports that once the CDN has failed for 10 minutes", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const setRealTimeout = setTimeout;
  t.mock.method(globalThis, "setTimeout", (callback, delayMs) => setRealTimeout(callback, delayMs <= 1000 ? 0 : delayMs));
  const watching = listRequests(t, RELAYS, 1n, (url, count) => {
    if (url.hostname !== "cdn.test") {
      return count === 1 ? overflow("queue") : refuse("unauthorized");
    }
    now += 8000;
    return now > 1_200_000 ? respondAsCdn(url, 1) : Promise.reject(new TypeError("offline"));
  });
  await assert.rejects(watching);
  assert.ok(now >= 600_000, `the viewer gave up after ${now} ms`);
});

test("a resume that one relay refuses is tried at the others", async (t) => {
  const responses = [accept(encodePart(1n, 0, true)), refuse("unauthorized"), accept(encodePart(2n, 0))];
  const requests = await listRequests(t, RELAYS, 2n, respondInTurn(...responses));
  assert.equal(requests[2].searchParams.get("ticket"), "resume");
});

const HANDOFF = encodeRecord(5, new TextEncoder().encode(JSON.stringify({ url: "https://t.test", reason: "drain" })));

/** Returns the relays that accepted a viewer whose join takes joinMs, and each of whose handoffs takes handoffMs. */
async function listAcceptingRelays(t, { joinMs, handoffMs, handoffCount }) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  t.mock.method(globalThis, "fetch", (url, { signal }) => {
    const isHandoff = url.includes("handoff=");
    const records = [encodeSession([]), ...Array(isHandoff ? 0 : handoffCount).fill(HANDOFF), encodeSegment(1n)];
    return new Promise((resolve, reject) => {
      signal.addEventListener("abort", reject);
      setTimeout(resolve, isHandoff ? handoffMs : joinMs, new Response(ReadableStream.from(records)));
    });
  });
  const controller = new AbortController();
  const relays = [];
  const listener = {
    onStatus() {},
    onBroadcast: () => "",
    onConnect: (relay) => relays.push(new URL(relay).hostname),
    onPart: () => controller.abort(),
  };
  void new Viewer({ relays: ["https://a.test"], stream: "shop" }, listener, controller.signal).run();
  while (!controller.signal.aborted && Date.now() < 20_000) {
    await new Promise(setImmediate);
    t.mock.timers.tick(10);
  }
  assert.ok(controller.signal.aborted, "no part was read within 20 s");
  return relays;
}

for (const [name, path, expected] of [
  ["outlasts the handshakes of a long path", { joinMs: 750, handoffMs: 750, handoffCount: 1 }, ["a.test", "t.test"]],
  ["gets longer after a timeout", { joinMs: 30, handoffMs: 900, handoffCount: 2 }, ["a.test", "t.test"]],
  ["ends after 700 ms on a short path", { joinMs: 240, handoffMs: 750, handoffCount: 1 }, ["a.test"]],
  ["is skipped for records that have queued up", { joinMs: 30, handoffMs: 9000, handoffCount: 40 }, ["a.test"]],
]) {
  test(`the wait for a handoff ${name}`, async (t) => assert.deepEqual(await listAcceptingRelays(t, path), expected));
}

/** Returns a response with the records, and a function that adds another. A fetch's signal ends it. */
function createOpenResponse(signal, ...records) {
  let stream;
  const body = new ReadableStream({ start: (controller) => void (stream = controller) });
  signal.addEventListener("abort", () => stream.error(signal.reason));
  stream.enqueue(new Uint8Array(records.flatMap((record) => [...record])));
  return { response: new Response(body), send: (record) => stream.enqueue(record) };
}

for (const [winner, expectedConnects] of [
  ["a.test", ["a.test"]],
  ["f.test", ["a.test", "f.test"]],
]) {
  test(`a silent connection is read on during its resume, and ${winner} delivers first`, async (t) => {
    const signals = {};
    let first;
    t.mock.method(globalThis, "fetch", async (url, { signal }) => {
      const { hostname } = new URL(url);
      signals[hostname] = signal;
      if (hostname === "a.test") {
        first = createOpenResponse(signal, encodeSession(["https://f.test"], true), encodePart(1n, 0, true));
        return first.response;
      }
      if (winner === hostname) {
        return createOpenResponse(signal, encodeSession([], true), encodePart(2n, 0)).response;
      }
      first.send(encodePart(2n, 0));
      return new Promise((_, reject) => signal.addEventListener("abort", reject));
    });
    const controller = new AbortController();
    const connects = [];
    let openHosts;
    const listener = {
      onStatus() {},
      onBroadcast: () => "",
      onConnect: (relay) => connects.push(new URL(relay).hostname),
      onPart({ sequence }) {
        if (sequence === 2n) {
          openHosts = Object.keys(signals).filter((hostname) => !signals[hostname].aborted);
          controller.abort();
        }
      },
    };
    await new Viewer({ relays: ["https://a.test"], stream: "shop" }, listener, controller.signal).run();
    assert.deepEqual([connects, openHosts], [expectedConnects, [winner]]);
  });
}

test("the next stream is requested at the relay of the previous one", async (t) => {
  const relays = Array.from({ length: 100 }, (_, index) => `https://e${index}.test`);
  const hostnames = new Set();
  t.mock.method(globalThis, "fetch", async (url, { signal }) => {
    hostnames.add(new URL(url).hostname);
    return createOpenResponse(signal, encodeSession([], true), encodePart(1n, 0)).response;
  });
  for (const stream of ["first", "second", "third"]) {
    const controller = new AbortController();
    const listener = { onStatus() {}, onConnect() {}, onBroadcast: () => "", onPart: () => controller.abort() };
    await new Viewer({ relays, stream }, listener, controller.signal).run();
  }
  assert.equal(hostnames.size, 1);
});

/** Resolves when the responses' records have been handled. */
const settle = () => new Promise((resolve) => setImmediate(resolve));
const PRELOAD_OPTIONS = { relays: ["https://a.test"], stream: "shop", rendition: "only" };

test("a preload passes on the parts from its latest keyframe, and continues", async (t) => {
  let relay;
  const { mock } = t.mock.method(globalThis, "fetch", async (_, { signal }) => {
    const parts = [encodePart(1n, 0, true), encodePart(2n, 0), encodePart(2n, 1)];
    relay = createOpenResponse(signal, encodeSession([], true), ...parts);
    return relay.response;
  });
  const preload = new Preload({ ...PRELOAD_OPTIONS }, () => true);
  await settle();
  const events = [];
  const listener = {
    onStatus() {},
    onConnect: (url, cause) => events.push(`${cause} ${url}`),
    onBroadcast: () => (events.push("broadcast"), ""),
    onPart: ({ sequence, index }) => events.push(`${sequence}.${index}`),
  };
  const running = preload.adopt(listener, "only");
  relay.send(encodePart(2n, 2));
  await settle();
  preload.close();
  await running;
  assert.deepEqual([events, mock.callCount()], [["join https://a.test", "broadcast", "2.0", "2.1", "2.2"], 1]);
});

for (const [name, respond] of [
  ["is queued", () => refuse("queued")],
  ["is sent to the CDN", () => overflow("queue")],
  ["has no valid token", () => refuse("unauthorized")],
]) {
  test(`a preload that ${name} ends`, async (t) => {
    t.mock.method(globalThis, "fetch", async () => respond());
    t.mock.timers.enable({ apis: ["setTimeout"] });
    const preload = new Preload({ ...PRELOAD_OPTIONS }, () => true);
    for (let count = 0; preload.isOpen && count < 1000; count++) {
      await settle();
    }
    assert.equal(preload.isOpen, false);
  });
}

test("a preload that is not played gives up its connection", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let relay;
  let fetchSignal;
  t.mock.method(globalThis, "fetch", async (_, { signal }) => {
    fetchSignal = signal;
    relay = createOpenResponse(signal, encodeSession([], true));
    return relay.response;
  });
  new Preload({ ...PRELOAD_OPTIONS }, () => true);
  let elapsedMs = 0;
  for (await settle(); !fetchSignal.aborted && elapsedMs < 60_000; elapsedMs += 500) {
    relay.send(encodeRecord(4, [0]));
    await settle();
    t.mock.timers.tick(500);
  }
  assert.equal(elapsedMs, 30_000);
});
