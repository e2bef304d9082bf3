import assert from "node:assert/strict";
import { test } from "node:test";

import { DelayTarget, MODES, RateControl } from "../player/delay.js";

/** Returns the delay behind capture at which to play after 20 s of parts. getArrival takes the end of a part's capture. */
function computeDelay(settings, duration, getArrival, target = new DelayTarget()) {
  const partsPerSegment = Math.round(1 / duration);
  let now = 0;
  for (let number = 0; number < 20 * partsPerSegment; number++) {
    const index = number % partsPerSegment;
    now = Math.max(now, getArrival((number + 1) * duration));
    target.recordArrival(now, number * duration, { index, last: index === partsPerSegment - 1, duration });
  }
  return now - target.getGoal(now, settings).position;
}

const { smooth, realtime } = MODES;
for (const [name, settings, duration, getArrival, expected] of [
  ["punctual parts", { mode: "realtime" }, 0.2, (end) => end, 0.2 + realtime.margin],
  ["whole segments", { mode: "smooth" }, 1, (end) => end, 1 + smooth.segmentMargin],
  ["parts in bursts of a second", { mode: "realtime" }, 0.2, (end) => Math.ceil(end - 1e-9), 1 + realtime.margin],
  ["one failover", { mode: "smooth" }, 0.2, (end) => (end > 15.1 && end < 16 ? 16 : end), 0.2 + smooth.margin],
  [
    "a pause of the broadcaster just now",
    { mode: "smooth" },
    0.2,
    (end) => (end > 19.9 ? end + 5 : end),
    5.2 + smooth.margin,
  ],
  ["bufferSeconds with parts", { mode: "smooth", bufferSeconds: 3 }, 0.2, (end) => end, 3],
  ["bufferSeconds with whole segments", { mode: "smooth", bufferSeconds: 3 }, 1, (end) => end, 3],
]) {
  test(`the delay for ${name}`, () =>
    assert.equal(computeDelay(settings, duration, getArrival).toFixed(3), expected.toFixed(3)));
}

test("a stall raises the delay of realtime, and not of smooth", () => {
  for (const [mode, isRaised] of [
    ["realtime", true],
    ["smooth", false],
  ]) {
    const target = new DelayTarget();
    target.recordStall();
    assert.equal(
      computeDelay({ mode }, 0.2, (end) => end, target) > computeDelay({ mode }, 0.2, (end) => end),
      isRaised,
    );
  }
});

test("a correction starts beyond the tolerance and ends near the goal", () => {
  let rate = 1;
  const control = new RateControl(false);
  const signs = [0.02, 0.04, 0.02, 0.005, -0.02, -0.04, 0.02].map((excess) =>
    Math.sign((rate = control.chooseRate(rate, excess, 0.03)) - 1),
  );
  assert.deepEqual(signs, [0, 1, 1, 0, 0, -1, 0]);
});

test("where a change of rate pauses the picture, the rate changes twice and then stays", () => {
  const control = new RateControl(false);
  let [rate, excess, changeCount] = [1, 0.1, 0];
  for (let step = 0; step < 300; step++) {
    const next = control.chooseRate(rate, excess, 0.03);
    if (next !== rate) {
      changeCount++;
      excess += 0.3;
      control.recordChange(0.3);
    }
    rate = next;
    excess -= 0.2 * (rate - 1);
  }
  assert.deepEqual([changeCount, rate], [2, 1]);
});

test("a join's burst does not raise the delay, even if it spans two seconds", () => {
  const target = new DelayTarget();
  const segment = { index: 0, last: true, duration: 1 };
  [0.8, 1.1, 1.4, 2.4, 3.4].forEach((now, start) => target.recordArrival(now, start, segment));
  assert.equal(target.getGoal(3.4, { mode: "smooth" }).position.toFixed(3), (4 - smooth.segmentMargin).toFixed(3));
});
