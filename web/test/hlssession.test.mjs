import assert from "node:assert/strict";
import { test } from "node:test";

import { parseInline } from "../player/hlsinline.js";
import { HlsSession } from "../player/hlssession.js";
import { findStartPosition, parseMediaPlaylist } from "../player/m3u8.js";

const { signal } = new AbortController();
const formatUrl = (id) => `https://${id}.test/v1/streams/shop/hls/session/0/live.m3u8`;
const formatPlaylist = (id, lastNumber) =>
  `#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:${lastNumber - 1}\n#EXT-X-MAP:URI="init.mp4"\n` +
  `#EXTINF:1,\n${id}${lastNumber - 1}.m4s\n#EXTINF:1,\n${id}${lastNumber}.m4s\n`;

/** respond gets a pathway's ID, a file name and the query. It returns undefined for a request that gets no answer. */
function createSession(t, ids, respond) {
  const observed = { requests: [], moves: [] };
  t.mock.method(globalThis, "fetch", async (address, options) => {
    const { hostname, pathname, search } = new URL(address);
    const request = [hostname.split(".")[0], pathname.split("/").at(-1), search];
    observed.requests.push(request.join(" ").trim());
    return respond(...request) ?? new Promise((_, reject) => options.signal.addEventListener("abort", reject));
  });
  const variants = ids.map((id) => `#EXT-X-STREAM-INF:BANDWIDTH=1000,PATHWAY-ID="${id}"\n${formatUrl(id)}\n`);
  const listener = { onMove: (relay) => observed.moves.push(relay), onPlaylist() {} };
  return { session: new HlsSession(`#EXTM3U\n${variants.join("")}`, formatUrl("a"), listener), ...observed };
}

test("a segment that fails is taken from the next pathway, under the same name", async (t) => {
  const { session, moves } = createSession(t, ["a", "b"], (id, name) => {
    if (name === "live.m3u8") {
      return new Response(formatPlaylist(id, 8));
    }
    return id === "a" ? Promise.reject(new TypeError("reset")) : new Response(name);
  });
  const { text } = await session.loadPlaylist(0, "", signal);
  const body = await session.loadMedia(0, "8.m4s", () => {}, signal);
  assert.deepEqual([new TextDecoder().decode(body), moves], ["b8.m4s", ["https://b.test"]]);
  assert.equal((await session.loadPlaylist(0, "", signal)).text, text);
});

for (const [name, isFrozen, expectedMoves] of [
  ["a stalled seller", false, []],
  ["a frozen relay", true, ["https://b.test"]],
]) {
  test(`a reload that blocks on ${name} causes ${expectedMoves.length} moves, and the playlist never steps back`, async (t) => {
    let hasStarted = false;
    const { session, moves } = createSession(t, ["a", "b"], (id, _, query) => {
      const isSilent = query.includes("_HLS_msn") || (id === "a" && isFrozen && hasStarted);
      return isSilent ? undefined : new Response(formatPlaylist(id, id === "a" ? 8 : 7));
    });
    const first = await session.loadPlaylist(0, "", signal);
    hasStarted = true;
    const second = await session.loadPlaylist(0, "?_HLS_msn=9&_HLS_part=0", signal);
    assert.deepEqual([moves, second.text], [expectedMoves, first.text]);
  });
}

test("what comes with the multivariant playlist is not requested, until it is needed again", async (t) => {
  const { session, requests } = createSession(t, ["a"], () => new Response(formatPlaylist("a", 9)));
  const bodies = { "index.m3u8": "#EXTM3U", "0/live.m3u8": formatPlaylist("a", 8), "init.mp4": "", "a7.m4s": "7\n" };
  const encoded = Object.entries(bodies).map(([name, body]) => `${body.length} ${name}\n${body}`);
  const { text, resources } = parseInline(new TextEncoder().encode(encoded.join("")));
  session.addInlineResources(resources);
  const { segments } = await session.loadPlaylist(0, "", signal);
  await session.loadMedia(0, segments[0].initKey, () => {}, signal);
  const body = await session.loadMedia(0, "7.m4s", () => {}, signal);
  assert.deepEqual([text, new TextDecoder().decode(body), requests], ["#EXTM3U", "7\n", []]);
  await session.loadPlaylist(0, "", signal);
  assert.deepEqual(requests, ["a live.m3u8"]);
});

test("a truncated or malformed inline answer is refused", () => {
  for (const text of ["9 index.m3u8\nshort", "1 index.m3u8", "x index.m3u8\n", "0 a\n1"]) {
    assert.throws(() => parseInline(new TextEncoder().encode(text)), /no valid size/);
  }
});

test("a failure of the CDN sends nobody to a relay's pathway", async (t) => {
  const { session, requests } = createSession(t, ["cdn", "relay"], () => new Response("", { status: 502 }));
  await assert.rejects(session.loadPlaylist(0, "?_HLS_msn=9", signal));
  assert.deepEqual(requests, ["cdn live.m3u8"]);
});

test("playback starts in a segment that has a keyframe", () => {
  const entries = [0, 1, 0, 1, 0, 0].map(
    (isKeyframe, index) => `${isKeyframe ? "" : "#D\n"}#EXTINF:1.0,\n${index}.m4s\n`,
  );
  const { segments } = parseMediaPlaylist(`#EXTM3U\n${entries.join("")}`, formatUrl("a"));
  assert.deepEqual(
    [0.9, 2.5, 3.5, 9].map((delay) => findStartPosition(segments, delay)),
    [3.8, 3.5, 1.8, 1],
  );
});

test("a part that has left the playlist can be loaded while its segment is listed", async (t) => {
  let text = formatPlaylist("a", 8).replace("#EXTINF", `#EXT-X-PART:DURATION=0.2,URI="a7.0.m4s"\n#EXTINF`);
  const { session } = createSession(t, ["a"], (_, name) => new Response(name === "live.m3u8" ? text : name));
  const loadPart = async () => {
    await session.loadPlaylist(0, "", signal);
    return new TextDecoder().decode(await session.loadMedia(0, "7.0.m4s", () => {}, signal));
  };
  assert.equal(await loadPart(), "a7.0.m4s");
  text = formatPlaylist("a", 8);
  assert.equal(await loadPart(), "a7.0.m4s");
  text = formatPlaylist("a", 9);
  await assert.rejects(loadPart());
});
