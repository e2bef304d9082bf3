import assert from "node:assert/strict";
import { test } from "node:test";

test("a change that no origin has saved is shown as done, and cannot be repeated", async () => {
  const elements = {};
  Object.assign(globalThis, {
    document: { getElementById: (id) => (elements[id] ??= { setAttribute() {}, showModal() {} }) },
    location: { href: "http://directory.invalid/" },
    sessionStorage: { getItem: () => "token" },
    fetch: async () => Response.json({ error: "no origin has saved it" }, { status: 424 }),
  });
  const { confirmEnd } = await import("../dashboard/actions.js");
  confirmEnd({ name: "shop", viewer_count: 0 });
  await elements["confirmation-accept"].onclick();
  assert.equal(elements["confirmation-result"].textContent, "Done, with a warning: no origin has saved it");
  assert.equal(elements["confirmation-accept"].hidden, true);
});
