import assert from "node:assert/strict";
import { test } from "node:test";

import { formatReport, StallMeter } from "../player/stats.js";

/** Each character is 100 ms: ">" plays, "." stands still and "p" is paused. */
function measure(script) {
  const meter = new StallMeter();
  let position = 0;
  for (const step of script) {
    position += step === ">" ? 0.1 : 0;
    meter.recordPosition(100, position, step !== "p");
  }
  return meter;
}

test("a stall is a standstill of 250 ms that the viewer has not asked for", () => {
  assert.deepEqual(measure(">>..>>..>").totals, { watchedMs: 900, stalledMs: 0, stallCount: 0 });
  assert.deepEqual(measure(">...>.....>").totals, { watchedMs: 1100, stalledMs: 800, stallCount: 2 });
  assert.deepEqual(measure(">..pppp..>").totals, { watchedMs: 600, stalledMs: 0, stallCount: 0 });
});

test("the time in which the page was suspended does not count", () => {
  const meter = measure(">");
  meter.recordPosition(60_000, 0.1, true);
  assert.deepEqual(meter.totals, { watchedMs: 100, stalledMs: 0, stallCount: 0 });
});

test("a report has what is new and known", () => {
  const totals = { watchedMs: 25_000.4, stalledMs: 700, stallCount: 2 };
  const stats = { sessionId: "ab", firstFrameMs: 312.6, ...totals, rendition: "", bitrate: NaN, delayMs: 1400 };
  assert.equal(
    formatReport(stats, null),
    "session=ab&first_frame_ms=313&watched_ms=25000&stalled_ms=700&stall_count=2&delay_ms=1400",
  );
  assert.equal(
    formatReport({ ...stats, bitrate: 400_000, delayMs: -20 }, { watchedMs: 24_900, stalledMs: 400, stallCount: 1 }),
    "session=ab&watched_ms=100&stalled_ms=100&stall_count=1&bitrate=400000",
  );
});
