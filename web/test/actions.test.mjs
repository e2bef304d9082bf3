import assert from "node:assert/strict";
import { test } from "node:test";

const elements = {};
Object.assign(globalThis, {
  document: { getElementById: (id) => (elements[id] ??= { setAttribute() {}, showModal() {}, close() {} }) },
  location: { href: "http://directory.invalid/" },
  sessionStorage: { getItem: () => "token" },
});
const { confirmDrain, confirmEnd, confirmUndrain } = await import("../dashboard/actions.js");

test("a change that no origin has saved is shown as done, and cannot be repeated", async () => {
  globalThis.fetch = async () => Response.json({ error: "no origin has saved it" }, { status: 424 });
  confirmEnd({ name: "shop", viewer_count: 0 });
  await elements["confirmation-accept"].onclick();
  assert.equal(elements["confirmation-result"].textContent, "Done, with a warning: no origin has saved it");
  assert.equal(elements["confirmation-accept"].hidden, true);
});

test("a dialog's request names the state that the dialog showed", async () => {
  const queries = [];
  globalThis.fetch = async (url, { method }) => {
    queries.push(...(method === "POST" ? [new URL(url).search] : []));
    return Response.json({});
  };
  for (const confirm of [confirmEnd, confirmDrain, confirmUndrain]) {
    confirm({ name: "shop", epoch: 7, viewer_count: 0, id: "edge-1", incarnation: 3 });
    await elements["confirmation-accept"].onclick();
  }
  assert.deepEqual(queries, ["?revoke=false&if_epoch=7", "?if_incarnation=3", "?if_incarnation=3"]);
});
