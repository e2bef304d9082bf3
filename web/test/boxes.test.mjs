import assert from "node:assert/strict";
import { test } from "node:test";

import { delayLeadingVideo, findLastTimes, findStartTime } from "../player/boxes.js";
import { OverlapFilter } from "../player/hlsoverlap.js";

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

/** Each sample is its duration and size, and for video also its flags and composition offset. */
function encodeRun(trackId, time, dataOffset, samples) {
  const header = encodeWords(trackId === 1 ? 0x1000f01 : 0x1000301, samples.length, dataOffset);
  const run = encodeBox("trun", header, encodeWords(...samples.flat()));
  return encodeBox("traf", encodeFragment(trackId, time).slice(8), run);
}

const encodeMovieFragment = (...runs) => new Uint8Array(encodeBox("moof", ...runs));

test("video is decoded after the first audio frame, and is presented at the same times", () => {
  const audio = encodeRun(2, 48_960, 0, [[1024, 5]]);
  const fragments = encodeMovieFragment(encodeRun(1, 90_000, 0, [[1500, 9, 0, 3000], [1500, 9, 0, 0], [1500, 9, 0, 0]]), audio);
  const expected = encodeMovieFragment(encodeRun(1, 91_809, 0, [[1, 9, 0, 1191], [1190, 9, 0, -310], [1500, 9, 0, 0]]), audio);
  for (const round of [1, 2]) {
    delayLeadingVideo([90_000, 48_000], fragments);
    assert.deepEqual(fragments, expected, `round ${round}`);
  }
});

test("at the element's time 0, video is delayed only if its keyframe is presented after the audio starts", () => {
  const audio = encodeRun(2, 48_960, 0, [[1024, 5]]);
  for (const [compositionOffset, isDelayed] of [[0, false], [3000, true]]) {
    const encodeSegment = () => encodeMovieFragment(encodeRun(1, 90_000, 0, [[3000, 9, 0, compositionOffset]]), audio);
    const [fragments, expected] = [encodeSegment(), encodeSegment()];
    if (isDelayed) {
      delayLeadingVideo([90_000, 48_000], expected);
      assert.notDeepEqual(expected, fragments);
    }
    delayLeadingVideo([90_000, 48_000], fragments, true);
    assert.deepEqual(fragments, expected, `composition offset ${compositionOffset}`);
  }
});

test("a segment is appended without the frames of its parts, unless an initialization segment precedes it", () => {
  const [filter, appended] = [new OverlapFilter(), []];
  const buffer = { appendBuffer: (data) => appended.push(data) };
  filter.attachBuffer(buffer);
  const [first, second] = [[3000, 70, 0, 0], [3000, 20, 0x10000, 0]];
  const encodeSegment = () => encodeMovieFragment(encodeRun(1, 0, 100, [first, second]), encodeRun(2, 0, 190, [[1024, 5]]));
  filter.recordLoad(7, true);
  buffer.appendBuffer(encodeMovieFragment(encodeRun(1, 0, 100, [first])));
  filter.recordLoad(7, false);
  buffer.appendBuffer(encodeSegment());
  const remainder = encodeBox("trun", encodeWords(0x1000f01, 1, 170, ...second, ...second)); // the last entry is unused
  const video = encodeBox("traf", encodeFragment(1, 3000).slice(8), remainder);
  assert.deepEqual(appended.at(-1), encodeMovieFragment(video, encodeRun(2, 0, 190, [[1024, 5]])));
  buffer.appendBuffer(new Uint8Array(encodeBox("moov", encodeTrack(90_000))));
  buffer.appendBuffer(encodeSegment());
  assert.deepEqual(appended.at(-1), encodeSegment());
});

test("a segment is appended without the frames of its parts after hls.js has discarded a part of the next one", () => {
  const [filter, appended] = [new OverlapFilter(), []];
  const buffer = { appendBuffer: (data) => appended.push(data) };
  filter.attachBuffer(buffer);
  const encodeFrame = (time) => encodeMovieFragment(encodeRun(1, time, 100, [[3000, 70, 0, 0]]));
  filter.recordLoad(7, true);
  buffer.appendBuffer(encodeFrame(0));
  filter.recordLoad(8, true);
  filter.recordLoad(7, false);
  buffer.appendBuffer(encodeFrame(0));
  assert.equal(findLastTimes(appended.at(-1)).size, 0);
  filter.recordLoad(8, false);
  buffer.appendBuffer(encodeFrame(3000));
  assert.deepEqual(appended.at(-1), encodeFrame(3000));
});
