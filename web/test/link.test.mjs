import assert from "node:assert/strict";
import { test } from "node:test";

import { selectEntries } from "../player/cdn.js";
import { CaptureClock } from "../player/clock.js";
import { StepDownPolicy } from "../player/stepdown.js";

const RENDITIONS = [{ bitrate: 3e5 }, { bitrate: 9e5 }, { bitrate: 2e6 }];
const READ_SIZE = 4000;

/**
 * Delivers seconds of 200 ms parts of the chosen rendition, and returns the time that the reads took until the link
 * was found slow, or Infinity. A keyframe takes a third of the bytes of each 2 s.
 */
function deliverParts(policy, linkBitrate, seconds) {
  const { bitrate } = RENDITIONS[policy.chooseIndex(RENDITIONS)];
  let elapsed = 0;
  for (let index = 0; index < 5 * seconds; index++) {
    const size = ((2 * bitrate) / 8) * (index % 10 === 0 ? 1 / 3 : 2 / 27);
    for (let remaining = size; remaining > 0; remaining -= READ_SIZE) {
      const readSize = Math.min(remaining, READ_SIZE);
      elapsed += (8 * readSize) / linkBitrate;
      if (policy.recordRead(readSize, (8 * readSize) / linkBitrate, bitrate)) {
        return elapsed;
      }
    }
    policy.recordMedia(size, 0.2);
  }
  return Infinity;
}

test("a link that barely carries large keyframes keeps its rendition, also through a loss of signal", () => {
  const policy = new StepDownPolicy();
  assert.equal(deliverParts(policy, 2.3e6, 60), Infinity);
  assert.equal(policy.recordRead(READ_SIZE, 0.7, 2e6), false);
  assert.equal(deliverParts(policy, 2.3e6, 60), Infinity);
});

test("a fall of the link is found within the buffer, and the ceiling rises only as far as the link has", () => {
  const policy = new StepDownPolicy();
  deliverParts(policy, 1e7, 10);
  assert.ok(deliverParts(policy, 6e5, 10) < 0.7);
  const indexes = [6e5, 1.5e6, 1e7].map(
    (bitrate) => (deliverParts(policy, bitrate, 61), policy.chooseIndex(RENDITIONS)),
  );
  assert.deepEqual(indexes, [0, 1, 2]);
});

for (const [clockError, expected] of [
  [0, 1.6],
  [60, 1.55],
  [-3, 1.55],
]) {
  test(`a picture that is 1.6 s old is stated as ${expected} s on a device whose clock is ${clockError} s off`, () => {
    const clock = new CaptureClock();
    [0.9, 0.1, 0.3].forEach((transit, index) => clock.recordArrival(index + transit, 1000 + index));
    assert.equal(clock.getAge(3, 1003 + clockError, 1001.4).toFixed(2), expected.toFixed(2));
  });
}

test("a CDN's viewer continues at its cursor, or else at a keyframe near the end", () => {
  const entries = Array.from({ length: 10 }, (_, index) => ({
    sequence: BigInt(10 + index),
    keyframe: index % 2 === 0,
  }));
  const starts = [0n, 5n, 14n, 19n, 25n].map((after) => selectEntries(entries, after)[0]?.sequence);
  assert.deepEqual(starts, [16n, 16n, 15n, undefined, undefined]);
});
