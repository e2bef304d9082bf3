// One WHIP session (RFC 9725) at one relay: its peer connection, its status and its uplink's statistics.

const RELAYS_HEADER = "Vokalo-Ingest-Relays";
const OFFER_TIMEOUT_MS = 4000;
const REQUEST_TIMEOUT_MS = 2000;
/** The relay answers media every 100 ms, so a connection that receives nothing for this long is down. */
const SILENCE_TIMEOUT_MS = 1500;
const CONNECT_TIMEOUT_MS = 8000;
const RAMP_UP_MS = 4000;

/**
 * @typedef {{code: string, message?: string, reason?: string, estimated_wait_ms?: number}} Refusal
 * @typedef {{state: string, refusal?: Refusal, warning?: string, draining?: boolean, viewer_count?: number}} Status
 * @typedef {object} Uplink
 * @property {number} bitrate of the audio and video being sent, in bit/s
 * @property {number} roundTripSeconds
 * @property {number} lossShare from 0 to 1, before retransmissions
 * @property {number} height of the largest picture being sent, by its shorter side
 * @property {boolean} isLimited whether the uplink keeps the encoder below its full quality
 */

/** An error response of a relay. */
export class RefusalError extends Error {
  /** @param {Refusal} refusal */
  constructor(refusal) {
    super(refusal.message ?? refusal.code);
    this.code = refusal.code;
  }
}

/**
 * Offers retransmission of audio, which browsers do if the answer asks for it.
 * @param {string} offer
 */
function addAudioRetransmission(offer) {
  return offer.replace(/^a=rtpmap:(\d+) opus\/.*\r\n/im, (line, type) => `${line}a=rtcp-fb:${type} nack\r\n`);
}

/** @param {string} description */
function listCredentialLines(description) {
  return [/^a=ice-ufrag:[^\r\n]*/m, /^a=ice-pwd:[^\r\n]*/m].map((pattern) => description.match(pattern)?.[0] ?? "");
}

export class WhipSession {
  /** @type {Status} the latest that the relay has sent */
  status = { state: "connecting" };
  /** @type {Uplink | undefined} */
  uplink;
  /** Whether the last poll found that nothing arrives from the relay. */
  isSilent = false;
  /** @type {string[]} other relays that this one has named */
  otherRelays = [];
  /** Whether a later session of the same page may have taken over from this one. */
  hasSuccessor = false;
  /** The last epoch of its grant, or 0 until its status has said that it is on air. */
  lastEpoch = 0;

  #connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  #headers;
  #url = "";
  #silentAt = performance.now() + CONNECT_TIMEOUT_MS;
  #receivedSize = 0;
  #sent = { size: 0, time: 0 };

  /**
   * @param {string} relay a base URL
   * @param {string} token
   */
  constructor(relay, token) {
    this.relay = relay;
    this.#headers = { Authorization: `Bearer ${token}` };
  }

  /**
   * Sends an offer. It rejects with a RefusalError, or with another error if the relay does not answer.
   * @param {string} target the path and query of the endpoint
   * @param {MediaStreamTrack[]} tracks
   * @param {RTCRtpEncodingParameters[]} videoEncodings
   * @param {number} previousEpoch lastEpoch of the page's previous session, or 0
   */
  async open(target, tracks, videoEncodings, previousEpoch) {
    const connection = this.#connection;
    const streams = [new MediaStream(tracks)];
    for (const track of tracks) {
      const sendEncodings = track.kind === "video" ? videoEncodings : undefined;
      connection.addTransceiver(track, { direction: "sendonly", streams, sendEncodings });
    }
    await connection.setLocalDescription();
    // Before its first feedback a browser assumes a slow uplink, and would start small and grow in several epochs.
    await this.#setDegradationPreference("maintain-resolution");
    const response = await fetch(this.relay + target, {
      method: "POST",
      headers: { ...this.#headers, "Content-Type": "application/sdp", "Vokalo-Previous-Epoch": String(previousEpoch) },
      body: addAudioRetransmission(connection.localDescription?.sdp ?? ""),
      signal: AbortSignal.timeout(OFFER_TIMEOUT_MS),
    });
    await this.#checkResponse(response);
    this.#url = new URL(response.headers.get("Location") ?? "", response.url).href;
    await connection.setRemoteDescription({ type: "answer", sdp: await response.text() });
    this.#silentAt = performance.now() + CONNECT_TIMEOUT_MS;
    setTimeout(() => this.#setDegradationPreference("maintain-framerate"), RAMP_UP_MS);
  }

  /** @param {RTCDegradationPreference} degradationPreference is ignored by a browser that refuses it */
  async #setDegradationPreference(degradationPreference) {
    const sender = this.#findSender("video");
    await sender?.setParameters({ ...sender.getParameters(), degradationPreference }).catch(() => {});
  }

  /** @param {string} kind */
  #findSender(kind) {
    return this.#connection.getSenders().find(({ track }) => track?.kind === kind);
  }

  /** @param {Response} response */
  async #checkResponse(response) {
    this.otherRelays = response.headers.get(RELAYS_HEADER)?.split(",").filter(Boolean) ?? this.otherRelays;
    if (!response.ok) {
      throw new RefusalError(await response.json());
    }
  }

  /** @param {MediaStreamTrack} track replaces the one of its kind */
  async replaceTrack(track) {
    await this.#findSender(track.kind)?.replaceTrack(track);
  }

  /** Updates status. A relay that does not answer leaves it as it is. */
  async pollStatus() {
    try {
      const response = await fetch(this.#url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
      await this.#checkResponse(response);
      const status = await response.json();
      this.status = status;
      this.lastEpoch = status.last_epoch ?? this.lastEpoch;
    } catch (error) {
      if (error instanceof RefusalError && error.code === "not_found") {
        this.status = { state: "ended" };
      }
    }
  }

  /** Updates uplink and isSilent. */
  async pollConnection() {
    const reports = [];
    for (const [, report] of /** @type {any} */ (await this.#connection.getStats())) {
      reports.push(report);
    }
    const now = performance.now();
    const pairs = reports.filter(({ type }) => type === "candidate-pair");
    const receivedSize = pairs.reduce((sum, { bytesReceived = 0 }) => sum + bytesReceived, 0);
    if (receivedSize !== this.#receivedSize && this.#connection.connectionState === "connected") {
      this.#silentAt = now + SILENCE_TIMEOUT_MS;
    }
    this.#receivedSize = receivedSize;
    this.isSilent = now > this.#silentAt;
    if (now - this.#sent.time >= 1000) {
      this.#measureUplink(reports, now);
    }
  }

  /**
   * @param {any[]} reports
   * @param {number} now
   */
  #measureUplink(reports, now) {
    const sent = reports.filter(({ type }) => type === "outbound-rtp");
    const received = reports.filter(({ type }) => type === "remote-inbound-rtp");
    const size = sent.reduce((sum, { bytesSent = 0 }) => sum + bytesSent, 0);
    const pictures = sent.filter(({ framesPerSecond }) => framesPerSecond > 0);
    if (this.#sent.size > 0) {
      this.uplink = {
        bitrate: (8000 * Math.max(size - this.#sent.size, 0)) / (now - this.#sent.time),
        roundTripSeconds: Math.max(0, ...received.map(({ roundTripTime = 0 }) => roundTripTime)),
        lossShare: Math.max(0, ...received.map(({ fractionLost = 0 }) => fractionLost)),
        height: Math.max(0, ...pictures.map(({ frameWidth = 0, frameHeight = 0 }) => Math.min(frameWidth, frameHeight))),
        isLimited: sent.some(({ qualityLimitationReason }) => qualityLimitationReason === "bandwidth"),
      };
    }
    this.#sent = { size, time: now };
  }

  /** Finds a new path to the relay, as after a change from Wi-Fi to mobile. It resolves to whether the relay agreed. */
  async restartIce() {
    const connection = this.#connection;
    try {
      const offer = await connection.createOffer({ iceRestart: true });
      const response = await fetch(this.#url, {
        method: "PATCH",
        headers: { ...this.#headers, "Content-Type": "application/trickle-ice-sdpfrag", "If-Match": "*" },
        body: `${listCredentialLines(offer.sdp ?? "").join("\r\n")}\r\n`,
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
      });
      await this.#checkResponse(response);
      const [fragmentLine, passwordLine] = listCredentialLines(await response.text());
      const answer = (connection.remoteDescription?.sdp ?? "")
        .replace(/^a=ice-ufrag:[^\r\n]*/gm, () => fragmentLine)
        .replace(/^a=ice-pwd:[^\r\n]*/gm, () => passwordLine);
      await connection.setLocalDescription(offer);
      await connection.setRemoteDescription({ type: "answer", sdp: answer });
      return true;
    } catch {
      return false;
    }
  }

  /** Ends the session at the relay too, if that can be reached. */
  close() {
    if (this.#url) {
      fetch(this.#url, { method: "DELETE", headers: this.#headers, keepalive: true }).catch(() => {});
    }
    this.#connection.close();
  }
}
