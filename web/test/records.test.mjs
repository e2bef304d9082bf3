import assert from "node:assert/strict";
import { test } from "node:test";

import { Connection } from "../player/records.js";

test("a prompt heartbeat shortens only the next silence timeout", async () => {
  const flags = [2, 0, 0];
  const timeouts = [];
  const readChunk = async (timeoutMs) => {
    timeouts.push(timeoutMs);
    return Uint8Array.of(4, 0, 0, 0, 1, flags.shift());
  };
  const connection = new Connection({ url: "https://a.test/v1/streams/shop/live", readChunk }, { onInput() {} });
  while (flags.length > 0) {
    await connection.readRecord();
  }
  assert.deepEqual(timeouts, [1500, 800, 1500]);
});
