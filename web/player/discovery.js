// Learns other entry relays, so that a viewer does not depend on the configured ones. See docs/guides/discovery.md.

/** With this many configured relays, discovery is not used. */
const SUFFICIENT_RELAY_COUNT = 3;
const MAX_DISCOVERED_COUNT = 8;
const INTERVAL_MS = 60_000;
const RETRY_MS = 5000;
const TIMEOUT_MS = 3000;

/** @type {WeakMap<string[], Discovery>} */
const discoveries = new WeakMap();

/**
 * Returns one instance for each array of configured relays, so that a player's next stream starts with what it knows.
 * @param {string[]} relays
 */
export function getDiscovery(relays) {
  const discovery = discoveries.get(relays) ?? new Discovery(relays);
  discoveries.set(relays, discovery);
  return discovery;
}

/** @param {string[]} values */
function shuffleCopy(values) {
  const remaining = [...values];
  return values.map(() => remaining.splice(Math.floor(Math.random() * remaining.length), 1)[0]);
}

class Discovery {
  /** The relay whose entry port serves the player, which therefore has a connection to it, or "". */
  connectedRelay = "";
  #configured;
  /** @type {string[]} */
  #discovered = [];
  #nextRefreshAt = 0;

  /** @param {string[]} configured */
  constructor(configured) {
    this.#configured = configured;
  }

  /**
   * Returns the configured relays in random order, and then the discovered ones. The first backup comes second, since
   * the configured relays may be down together and each costs a second.
   * @param {string[]} backups
   */
  listRelays(backups) {
    const [first, ...others] = shuffleCopy(this.#configured);
    return [...new Set([first, ...backups.slice(0, 1), ...others, ...backups, ...this.#discovered])];
  }

  /** @param {string} relay to ask; the browser may still have a connection to it */
  async refresh(relay) {
    if (this.#configured.length >= SUFFICIENT_RELAY_COUNT || performance.now() < this.#nextRefreshAt) {
      return;
    }
    this.#nextRefreshAt = performance.now() + RETRY_MS;
    try {
      const response = await fetch(`${relay}/v1/entries`, { signal: AbortSignal.timeout(TIMEOUT_MS) });
      /** @type {{region?: string, regions: Record<string, string[]>}} */
      const { region = "", regions } = await response.json();
      const allowed = this.#configured[0].startsWith("https:") ? /^https:\/\// : /^https?:\/\//;
      /** @param {string[]} urls */
      const selectRelays = (urls) =>
        shuffleCopy(urls.filter((url) => allowed.test(url) && !this.#configured.includes(url)));
      const near = selectRelays(regions[region] ?? []);
      const far = selectRelays(Object.entries(regions).flatMap(([name, urls]) => (name === region ? [] : urls)));
      // A crowd that silences one relay is likely to fill its region, so every second candidate is in another.
      const alternating = Array.from({ length: MAX_DISCOVERED_COUNT }, (_, index) => [far[index], near[index]]);
      this.#discovered = alternating.flat().filter(Boolean).slice(0, MAX_DISCOVERED_COUNT);
      this.#nextRefreshAt = performance.now() + INTERVAL_MS;
    } catch {
      // The previous list stays, and a later refusal retries.
    }
  }
}
