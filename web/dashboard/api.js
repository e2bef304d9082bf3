// The admin API, as internal/directory/admin defines it. Rates are bytes per second.

/**
 * @typedef {{node_count: number, live_count: number, booting_count: number, draining_count: number, sealed_count: number,
 *   viewer_count: number, broadcaster_count: number, queued_viewer_count: number, queued_broadcaster_count: number,
 *   limit: number, reserved: number, queued: number, ack_backlog: number, delivery_delay_s: number}} Tier
 * @typedef {{demand: number, stream_count: number, tiers: Record<string, Tier>}} Load
 * @typedef {Load & {index: number, time: string}} Sample
 * @typedef {{term: number, samples: Sample[]}} History
 * @typedef {{target_count: number, booting?: {id: string, ready_in_ns: number}[], last_action?: string,
 *   last_action_at?: string, provider_error?: string}} Autoscaler
 * @typedef {Load & {leader: string, term: number, shard_count: number, ready: boolean, not_ready_reason?: string,
 *   autoscaler?: Autoscaler}} Status
 * @typedef {{viewer_count: number, broadcaster_count: number, limit: number, reserved: number, ack_backlog: number,
 *   repairing?: boolean, disk_free_bytes?: number}} Report
 * @typedef {{id: string, tier: string, region?: string, hall?: string, shard: number, state: string, live: boolean,
 *   last_report?: Report}} ClusterNode
 * @typedef {{name: string, epoch: number, open: boolean, interrupted?: boolean, shard: number, viewer_count: number,
 *   holders: {slot: string, node: string, token: number}[]}} Stream
 * @typedef {{node: string, tier: string, region?: string, viewer_count: number, parent_rate: number}} StreamRelay
 * @typedef {{id: string, stream: string, opens: string, ends: string, expected_viewers: number, warning?: string}} Sale
 */

export const RELAY_TIERS = ["edge", "cloud", "central"];
const TOKEN_KEY = "vokalo-admin-token";
const TIMEOUT_MS = 8000;

export class ApiError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @param {string} token kept until the tab closes; "" signs out */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function hasToken() {
  return Boolean(sessionStorage.getItem(TOKEN_KEY));
}

/** @param {string} path @returns {Promise<any>} */
export async function fetchJson(path) {
  const response = await fetch(`v1/${path}`, {
    headers: { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(TOKEN_KEY) ?? "")}` },
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (!response.ok) {
    const body = await response.json().catch(() => ({}));
    throw new ApiError(response.status, body.error ?? body.message ?? response.statusText);
  }
  return response.json();
}

/** @template Item @param {Item[]} items @param {(item: Item) => number | undefined} getValue */
export function sumBy(items, getValue) {
  return items.reduce((sum, item) => sum + (getValue(item) ?? 0), 0);
}

/** @param {Load} load @param {keyof Tier} field */
export function sumRelays(load, field) {
  return sumBy(RELAY_TIERS, (name) => load.tiers[name][field]);
}

/** @param {Load} load */
export function getWorstDelay(load) {
  return Math.max(...RELAY_TIERS.map((name) => load.tiers[name].delivery_delay_s));
}
