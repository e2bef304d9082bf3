import assert from "node:assert/strict";
import { test } from "node:test";

import { drawBackoff, HedgeBudget, LagMonitor } from "../player/damping.js";

test("hedges are limited to a burst and then one in 2 s", () => {
  const budget = new HedgeBudget();
  assert.deepEqual(
    [0, 0, 0, 1000, 2000, 2000].map((now) => budget.takeToken(now)),
    [0, 0, 2000, 1000, 0, 2000],
  );
});

test("the backoff doubles up to its limit", () => {
  for (const [failureCount, limit] of [
    [0, 100],
    [3, 800],
    [2000, 8000],
  ]) {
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

test("a distant viewer moves only if it has kept up, or is far too slow", () => {
  const monitor = new LagMonitor();
  /** @param {number} transferMs of each of 20 segments */
  const isMoveDue = (transferMs) =>
    Array.from({ length: 20 }, () => monitor.recordProgress(0, 1000, transferMs, 1, 180)).includes(true);
  assert.equal(isMoveDue(1400), false);
  assert.equal(monitor.recordProgress(0, 1000, 1000, 0.1, 180), true);
  assert.equal(isMoveDue(200), false);
  assert.equal(isMoveDue(1400), true);
});
