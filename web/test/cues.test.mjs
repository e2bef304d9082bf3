import assert from "node:assert/strict";
import { test } from "node:test";

import { parseCues, startsWithKeyframe } from "../player/boxes.js";
import { CueSchedule } from "../player/cues.js";

function encodeCue(id, time, text, scheme = "urn:vokalo:cue") {
  const box = new Uint8Array([...new Uint8Array(32), ...new TextEncoder().encode(`${scheme}\0\0${text}`)]);
  const view = new DataView(box.buffer);
  view.setUint32(0, box.length);
  box.set(new TextEncoder().encode("emsg\x01"), 4);
  view.setUint32(12, 1e6);
  view.setBigUint64(16, BigInt(time * 1e6));
  view.setUint32(28, id);
  return box;
}

/** Returns a schedule with the cues, which are pairs of an ID and a time. */
function createSchedule(isReplay, ...cues) {
  const schedule = new CueSchedule(isReplay);
  cues.forEach(([id, time]) => schedule.addCue({ id, time, text: "{}" }));
  return schedule;
}

const takeIds = (schedule, ...times) => times.map((time) => schedule.takeDueCues(time).map(({ id }) => id));

test("only boxes of the cue scheme are cues", () => {
  const fragments = new Uint8Array([...encodeCue(1, 2, "{}", "urn:other"), ...encodeCue(7, 2.5, '{"title":"é"}')]);
  assert.deepEqual(parseCues(fragments), [{ id: 7, time: 2.5, text: '{"title":"é"}' }]);
});

test("no truncated or altered box makes a parser throw", () => {
  const box = encodeCue(7, 2.5, "{}");
  for (let index = 0; index < box.length; index++) {
    for (const bytes of [box.subarray(0, index), ...[0, 9, 255].map((byte) => box.with(index, byte))]) {
      assert.ok(parseCues(bytes).length <= 1 && !startsWithKeyframe(bytes));
    }
  }
});

test("a live cue fires once, at its frame, whatever is repeated or replayed", () => {
  const schedule = createSchedule(false, [1, 0.4], [1, 1], [2, 1.2], [3, 1.2], [3, 2]);
  assert.deepEqual(takeIds(schedule, 0, 0.39, 0.4, 1.1, 1.2, 0.3, 2.5), [[], [], [1], [], [2, 3], [], []]);
});

test("a newcomer gets only the current cue", () => {
  assert.deepEqual(takeIds(createSchedule(false, [1, 0], [2, 0.5], [3, 2]), 1, 2), [[2], [3]]);
});

test("a cue that has not fired survives a new source", () => {
  const schedule = createSchedule(false, [1, 50]);
  takeIds(schedule, 49);
  schedule.restartTimeline();
  schedule.addCue({ id: 1, time: 0, text: "{}" });
  assert.deepEqual(takeIds(schedule, 0, 60), [[1], []]);
});

test("a replay fires the cue of the position after a seek, and none that it skips", () => {
  const schedule = createSchedule(true, [1, 1], [1, 2], [2, 3], [3, 4], [3, 5]);
  assert.deepEqual(takeIds(schedule, 0, 1, 2), [[], [1], []]);
  for (const [time, expected] of [
    [5, [3]],
    [4.5, []],
    [2, [1]],
  ]) {
    schedule.recordSeek();
    assert.deepEqual(takeIds(schedule, time), [expected]);
  }
  assert.deepEqual(takeIds(schedule, 3), [[2]]);
});

test("a corrected cue that a new epoch repeats does not stay current", () => {
  const schedule = createSchedule(false, [2, 1], [2, 2], [1, 3], [2, 3.1], [2, 4]);
  assert.deepEqual(takeIds(schedule, 1, 2, 3, 4), [[2], [], [1], [2]]);
});

test("media that is appended again fires no cue again", () => {
  const schedule = createSchedule(false, [1, 1], [2, 2], [1, 1], [2, 2]);
  assert.deepEqual(takeIds(schedule, 1, 2), [[1], [2]]);
  schedule.restartTimeline();
  [1, 2].forEach((id) => schedule.addCue({ id, time: 10 + id, text: "{}" }));
  assert.deepEqual(takeIds(schedule, 20), [[]]);
});

test("the next show may repeat the last cue of the previous one", () => {
  const schedule = createSchedule(false, [1, 1]);
  takeIds(schedule, 1);
  schedule.forgetShow();
  schedule.addCue({ id: 1, time: 5, text: "{}" });
  assert.deepEqual(takeIds(schedule, 5), [[1]]);
});
