import assert from "node:assert/strict";
import { test } from "node:test";

import { findStartTime } from "../player/boxes.js";

function encodeWords(...words) {
  const view = new DataView(new ArrayBuffer(4 * words.length));
  words.forEach((word, index) => view.setUint32(4 * index, word));
  return [...new Uint8Array(view.buffer)];
}

function encodeBox(type, ...children) {
  const body = children.flat();
  return [...encodeWords(8 + body.length), ...new TextEncoder().encode(type), ...body];
}

const encodeTrack = (timescale) =>
  encodeBox("trak", encodeBox("mdia", encodeBox("mdhd", encodeWords(0, 0, 0, timescale))));
const encodeFragment = (trackId, time) =>
  encodeBox("traf", encodeBox("tfhd", encodeWords(0, trackId)), encodeBox("tfdt", encodeWords(1 << 24, 0, time)));

test("a segment without a picture starts with its sound", () => {
  const init = new Uint8Array(encodeBox("moov", encodeTrack(90_000), encodeTrack(48_000)));
  const findTime = (...trafs) => findStartTime(init, new Uint8Array(encodeBox("moof", ...trafs)));
  assert.equal(findTime(encodeFragment(2, 96_000), encodeFragment(1, 270_000)), 3);
  assert.equal(findTime(encodeFragment(2, 96_000)), 2);
  assert.equal(findTime(), NaN);
});
