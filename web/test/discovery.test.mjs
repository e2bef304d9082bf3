import assert from "node:assert/strict";
import test from "node:test";

import { getDiscovery } from "../player/discovery.js";

test("a backup is the second relay that a newcomer tries", () => {
  const relays = ["https://a", "https://b", "https://c"];
  const order = getDiscovery(relays).listRelays(["https://backup", "https://last"]);
  assert.deepEqual([order[1], order[4]], ["https://backup", "https://last"]);
  assert.deepEqual([order[0], order[2], order[3]].sort(), relays);
});
