import { setImmediate } from "node:timers";
import assert from "node:assert/strict";
import { test } from "node:test";

import { Entrance } from "../player/entrance.js";

test("a newcomer with three silent entries is answered by its backup within 2 s", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(globalThis, "fetch", async (url) =>
    url.startsWith("https://backup.test/") ? Response.json({ code: "queued" }, { status: 503 }) : new Promise(() => {}),
  );
  const relays = ["https://a.test", "https://b.test", "https://c.test"];
  const options = { relays, backupRelays: ["https://backup.test"], stream: "shop" };
  const entrance = new Entrance(options, () => {}, new AbortController().signal);
  const result = entrance.raceEntries([], "/v1/streams/shop/live");
  // The remaining 0.5 s are for the backup's handshake and answer.
  for (let elapsedMs = 0; elapsedMs < 1500; elapsedMs += 50) {
    t.mock.timers.tick(50);
    await new Promise(setImmediate);
  }
  assert.ok(fetch.mock.calls.some((call) => call.arguments[0].startsWith("https://backup.test/")));
  assert.deepEqual(await result, { code: "queued", relay: "https://backup.test" });
});
