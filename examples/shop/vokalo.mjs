// All that a backend needs of Vokalo: it signs tokens, calls the admin API and verifies webhooks.

import { createHmac, createPrivateKey, sign, timingSafeEqual } from "node:crypto";
import { readFileSync } from "node:fs";

const ADMIN_TIMEOUT_MS = 12_000;
const MAX_WEBHOOK_AGE_SECONDS = 300;

/** `vokalo up -- COMMAND` sets these variables. @param {string} name */
function getSetting(name) {
  if (!process.env[name]) {
    throw new Error(`${name} is not set; start this program with \`make example\``);
  }
  return process.env[name];
}

export const relays = getSetting("VOKALO_RELAYS").split(",");
const adminUrls = getSetting("VOKALO_ADMIN").split(",");
const readToken = getSetting("VOKALO_READ_TOKEN");
const webhookSecret = getSetting("VOKALO_WEBHOOK_SECRET");
const backendKey = createPrivateKey(readFileSync(getSetting("VOKALO_BACKEND_KEY")));

/** An error with the HTTP status that a browser is to get. */
export class HttpError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * @param {"publish.v1" | "play.v1" | "clip.v1"} audience
 * @param {string} stream
 * @param {number} lifetimeSeconds
 * @param {{clip?: string}} [claims]
 */
export function signToken(audience, stream, lifetimeSeconds, claims = {}) {
  const now = Math.floor(Date.now() / 1000);
  const encode = (/** @type {object} */ value) => Buffer.from(JSON.stringify(value)).toString("base64url");
  const payload = { aud: audience, sub: stream, iat: now, exp: now + lifetimeSeconds, ...claims };
  const text = `${encode({ alg: "EdDSA", typ: "JWT" })}.${encode(payload)}`;
  return `${text}.${sign(null, Buffer.from(text), backendKey).toString("base64url")}`;
}

/**
 * Tries the replicas in turn. Each request of this program may be repeated without harm.
 * @param {string} path
 * @param {string} token
 * @param {object} [body] makes it a POST
 */
async function callAdmin(path, token, body) {
  const options = { method: body ? "POST" : "GET", headers: { Authorization: `Bearer ${token}` } };
  for (const url of adminUrls) {
    const signal = AbortSignal.timeout(ADMIN_TIMEOUT_MS);
    const response = await fetch(url + path, { ...options, body: JSON.stringify(body), signal }).catch(() => null);
    if (response?.ok) {
      return response.json();
    } else if (response && response.status < 500) {
      throw new HttpError(response.status, (await response.json()).error);
    }
  }
  throw new HttpError(503, "No directory replica answers.");
}

/**
 * Returns the shows that are on air, the most watched first.
 * @param {number} limit
 * @returns {Promise<{name: string, viewer_count: number}[]>}
 */
export async function listLiveStreams(limit) {
  const { streams } = await callAdmin(`/v1/streams?order=viewers&holders=false&limit=${limit}`, readToken);
  return streams.filter((/** @type {{open: boolean}} */ stream) => stream.open);
}

/**
 * A stream's publish token permits its cues and clips.
 * @param {string} stream
 * @param {string} path
 * @param {object} body
 */
function postAsSeller(stream, path, body) {
  return callAdmin(`/v1/streams/${encodeURIComponent(stream)}/${path}`, signToken("publish.v1", stream, 60), body);
}

/** @param {string} stream @param {object} data @returns {Promise<{id: number, show: number}>} */
export function postCue(stream, data) {
  return postAsSeller(stream, "cues", data);
}

/** @param {string} stream @param {{id: number, show: number}} cue @returns {Promise<{id: string}>} */
export function createClip(stream, cue) {
  return postAsSeller(stream, "clips", { show: cue.show, cue: cue.id, before_seconds: 8, after_seconds: 1 });
}

/**
 * Returns the events of a webhook, or throws unless Vokalo has lately signed it.
 * @param {Buffer} body exactly as it arrived
 * @param {string} signature the header Vokalo-Signature
 * @returns {{id: string, type: string, stream: string}[]}
 */
export function verifyWebhook(body, signature) {
  const [, time, digest] = signature.match(/^t=(\d+),v1=([0-9a-f]{64})$/) ?? [];
  const expected = createHmac("sha256", webhookSecret).update(`${time}.`).update(body).digest();
  const isRecent = Math.abs(Date.now() / 1000 - Number(time)) < MAX_WEBHOOK_AGE_SECONDS;
  if (!isRecent || !timingSafeEqual(Buffer.from(digest, "hex"), expected)) {
    throw new HttpError(401, "The signature is wrong or old.");
  }
  return JSON.parse(body.toString()).events;
}
