// The admin API, as client/admin defines it. Rates are bytes per second.

/**
 * @typedef {{node_count: number, live_count: number, booting_count: number, draining_count: number, sealed_count: number,
 *   viewer_count: number, broadcaster_count: number, queued_viewer_count: number, queued_broadcaster_count: number,
 *   limit: number, reserved: number, queued: number, ack_backlog: number, delivery_delay_s?: number}} Tier
 * @typedef {{demand: number, stream_count: number, tiers: Record<string, Tier>}} Load
 * @typedef {Load & {index: number, time: string}} Sample
 * @typedef {{term: number, samples: Sample[]}} History
 * @typedef {{target_count: number, needed_count: number, quota: number, measured_boot_count: number,
 *   booting?: {id: string, ready_in_ns: number}[], last_action?: string, last_action_at?: string}} Autoscaler
 * @typedef {{kind: string, severity: string, node?: string, summary: string, effect: string, runbook: string, since?: string}} Problem
 * @typedef {Problem & {until?: string, viewer_count: number, stream_count: number,
 *   streams?: {name: string, duties: string[], viewer_count?: number}[]}} Incident
 * @typedef {{id: string, address: string, admin_url?: string, phase: string}} Replica
 * @typedef {{estimate: number, is_lower_bound: boolean, copies: number, viewers: number, blocked?: string,
 *   waiting_viewer_count: number}} SiteLink
 * @typedef {{region: string, viewer_count: number, paths: number, relay: number, tree: number,
 *   seller: number}} LateViewers
 * @typedef {Load & {late_viewers?: LateViewers[], health: string, problems: Problem[], replicas: Replica[],
 *   leader: string, term: number, shard_count: number,
 *   stalled_viewer_count: number, queued_stream_count: number, ready: boolean, not_ready_reason?: string,
 *   partial?: boolean, cdn_viewer_count: number, site_link?: SiteLink, autoscaler?: Autoscaler}} Status
 * @typedef {{viewer_count: number, broadcaster_count: number, encoder_count: number, limit: number, reserved: number,
 *   ack_backlog: number, disk_free_bytes?: number}} Report
 * @typedef {{id: string, tier: string, region?: string, hall?: string, shard: number, state: string, live: boolean,
 *   incarnation: number, last_report?: Report}} ClusterNode
 * @typedef {{gateway: string, queue_reason?: string, bitrate?: number, frame_rate?: number, keyframe_interval_s?: number,
 *   silence_s?: number, slow_speed?: number, ack_backlog: number}} Ingest
 * @typedef {{time: string, node: string, warning?: boolean, message: string, detail?: string}} StreamEvent
 * @typedef {{name: string, epoch: number, state: string, shard: number, viewer_count: number,
 *   holders: {slot: string, node: string, token: number}[], ingest?: Ingest, events?: StreamEvent[],
 *   incidents?: Incident[]}} Stream
 * @typedef {{streams: Stream[], match_count: number, next?: string}} StreamPage
 * @typedef {{node: string, tier: string, region?: string, viewer_count: number, parent_rate: number}} StreamRelay
 * @typedef {{id: string, stream: string, opens: string, ends: string, expected_viewers: number, digest?: string,
 *   warning?: string}} Sale
 */

export const RELAY_TIERS = ["edge", "cloud", "central"];
const TOKEN_KEY = "vokalo-admin-token";
const TIMEOUT_MS = 20_000;
/** Short, to leave a frozen replica quickly. It doubles while no replica answers, for a slow network. */
const MIN_STATUS_TIMEOUT_MS = 1500;

const ownUrl = new URL(".", location.href).href;
let currentUrl = ownUrl;
/** @type {string[]} */
let replicaUrls = [];
let statusTimeoutMs = MIN_STATUS_TIMEOUT_MS;
/** Aborts the requests to a replica that the page has left. */
let departure = new AbortController();

export class ApiError extends Error {
  /** @param {number} status @param {string} message @param {Problem[]} problems */
  constructor(status, message, problems = []) {
    super(message);
    this.status = status;
    this.problems = problems;
  }
}

/** @param {string} token kept until the tab closes; "" signs out */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** Returns the audience that the token states, such as "read.v1". The replicas enforce it. @returns {string} */
export function getTokenScope() {
  try {
    const claims = (sessionStorage.getItem(TOKEN_KEY) ?? "").split(".")[1];
    return String(JSON.parse(atob(claims.replaceAll("-", "+").replaceAll("_", "/"))).aud);
  } catch {
    return ""; // the replicas refuse such a token
  }
}

export function hasToken() {
  return Boolean(sessionStorage.getItem(TOKEN_KEY));
}

/** @param {string} baseUrl @param {string} path @param {RequestInit} options @returns {Promise<any>} */
async function sendRequest(baseUrl, path, options) {
  const headers = { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(TOKEN_KEY) ?? "")}` };
  const response = await fetch(`${baseUrl}v1/${path}`, { ...options, headers: { ...headers, ...options.headers } });
  if (!response.ok) {
    const body = await response.json().catch(() => ({}));
    throw new ApiError(response.status, body.error ?? body.message ?? response.statusText, body.problems);
  }
  return response.json();
}

/** Calls the replica that last answered fetchStatus, once. A change gets a request ID, so that it never undoes a later one.
 * @param {string} path @param {string} method @param {object} [body] */
export async function callApi(path, method = "GET", body) {
  const signal = AbortSignal.any([departure.signal, AbortSignal.timeout(TIMEOUT_MS)]);
  // A replica adds the ID to a change that has none.
  const { id } = method === "GET" ? { id: "" } : await sendRequest(currentUrl, "request-id", { signal, cache: "no-store" }).catch(() => ({}));
  return sendRequest(currentUrl, path, { method, body: JSON.stringify(body), signal, headers: id ? { "Vokalo-Request-Id": id } : {} });
}

/** Moves to another replica if the current one fails. Of their errors, it throws the one that says most.
 * @param {(problems: Problem[]) => void} handleOutage called without waiting for the others, if the current replica knows no leader
 * @returns {Promise<Status>} */
export async function fetchStatus(handleOutage) {
  const ask = async (/** @type {string} */ url) => ({ url, status: await sendRequest(url, "status", { signal: AbortSignal.timeout(statusTimeoutMs) }) });
  try {
    const { url, status } = await ask(currentUrl).catch((error) => {
      if (error instanceof ApiError && error.status === 401) {
        throw new AggregateError([error]);
      } else if (error instanceof ApiError && error.problems.length > 0) {
        handleOutage(error.problems);
      }
      const others = [...new Set([ownUrl, ...replicaUrls])].filter((other) => other !== currentUrl);
      return Promise.any([Promise.reject(error), ...others.map(ask)]);
    });
    if (url !== currentUrl) {
      departure.abort();
      [currentUrl, departure] = [url, new AbortController()];
    }
    replicaUrls = status.replicas.flatMap((/** @type {Replica} */ replica) => (replica.admin_url ? [`${replica.admin_url}/`] : []));
    statusTimeoutMs = Math.max(0.9 * statusTimeoutMs, MIN_STATUS_TIMEOUT_MS);
    return status;
  } catch (failure) {
    const errors = failure instanceof AggregateError ? failure.errors : [failure];
    const refusals = errors.filter((error) => error instanceof ApiError);
    if (errors.every((error) => error.name === "TimeoutError")) {
      statusTimeoutMs = Math.min(2 * statusTimeoutMs, TIMEOUT_MS);
    }
    throw refusals.find((refusal) => refusal.problems.length > 0) ?? refusals[0] ?? errors[0];
  }
}

/** Returns the host of the replica in use, or "" if it is the one that served the page. */
export function getOtherHost() {
  return currentUrl === ownUrl ? "" : new URL(currentUrl).host;
}

/** @template Item @param {Item[]} items @param {(item: Item) => number | undefined} getValue */
export function sumBy(items, getValue) {
  return items.reduce((sum, item) => sum + (getValue(item) ?? 0), 0);
}

/** @param {Load} load @param {keyof Tier} field */
export function sumRelays(load, field) {
  return sumBy(RELAY_TIERS, (name) => load.tiers[name][field]);
}

/** Returns 0 if nothing was delivered. @param {Load} load */
export function getWorstDelay(load) {
  return Math.max(...RELAY_TIERS.map((name) => load.tiers[name].delivery_delay_s ?? 0));
}
