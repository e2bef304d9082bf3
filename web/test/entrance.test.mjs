import assert from "node:assert/strict";
import { test } from "node:test";

import { Entrance } from "../player/entrance.js";
import { describeStatus } from "../player/player.js";

for (const [name, getToken, expected] of [
  ["an expired token", () => "old", /link to this show has expired/],
  ["a token function that fails", (isLater) => () => (isLater() ? Promise.reject(new Error("down")) : "old"), /could not be checked/],
]) {
  test(`after an end, ${name} is not reported as if nobody were live`, async (t) => {
    t.mock.method(console, "warn", () => {});
    t.mock.method(globalThis, "fetch", async () => Response.json({ regions: {} }));
    const controller = new AbortController();
    const statuses = [];
    const options = { relays: ["https://a.test"], stream: "shop", token: getToken(() => statuses.length > 0) };
    const reportStatus = (status) => statuses.push(status) && status.message && setTimeout(() => controller.abort());
    const entrance = new Entrance(options, reportStatus, controller.signal);
    await entrance.refreshToken();
    await entrance.handleRefusal({ code: "ended", retry_after_ms: 1 });
    await entrance.handleRefusal({ code: "unauthorized", message: "the token has expired" });
    assert.equal(statuses.at(-1).state, "ended");
    assert.match(describeStatus(statuses.at(-1)), expected);
    assert.doesNotMatch(describeStatus(statuses.at(-1)), /has ended/);
  });
}

test("a stream that is off air is not said to be before its show", () => {
  assert.equal(describeStatus({ state: "offline" }), "Nobody is broadcasting right now.");
});
