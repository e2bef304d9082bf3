// Reads the few MP4 boxes that the player needs. The layout is that of docs/video.md.

/** @typedef {{id: number, time: number, text: string}} CueBox time is in seconds on the media's timeline */

const HEADER_SIZE = 8;
const PAYLOAD_VERSION = 1;
const EXTENDED_TYPE_SIZE = 16;
const CUE_SCHEME = "urn:vokalo:cue";
const EMSG_STRINGS_OFFSET = 24;
/** In an audio-only recording of the first release, this is the audio track. */
const VIDEO_TRACK_ID = 1;
const TIMESCALE_OFFSET = 12;
/** Of the first sample's flags, in a video trun box that has a data offset, durations and sizes. */
const SAMPLE_FLAGS_OFFSET = 20;
const NON_SYNC_FLAG = 0x10000;

const decoder = new TextDecoder();

/** @param {Uint8Array} bytes */
function createView(bytes) {
  return new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
}

/**
 * Returns the bodies of the boxes of type in bytes. It stops at a box whose size is invalid.
 * @param {Uint8Array} bytes
 * @param {string} type
 */
function findBoxes(bytes, type) {
  const view = createView(bytes);
  const bodies = [];
  for (let offset = 0; offset + HEADER_SIZE <= bytes.length;) {
    const end = offset + view.getUint32(offset);
    if (end < offset + HEADER_SIZE || end > bytes.length) {
      break;
    }
    if (String.fromCharCode(...bytes.subarray(offset + 4, offset + HEADER_SIZE)) === type) {
      bodies.push(bytes.subarray(offset + HEADER_SIZE, end));
    }
    offset = end;
  }
  return bodies;
}

/**
 * Splits the start of a segment's payload.
 * @param {Uint8Array<ArrayBuffer>} payload
 */
export function parsePayload(payload) {
  const view = createView(payload);
  const initSize = view.getUint32(0) + view.getUint32(view.getUint32(0)); // ftyp and moov
  const versionOffset = initSize + HEADER_SIZE + EXTENDED_TYPE_SIZE;
  const version = view.getUint8(versionOffset);
  if (version !== PAYLOAD_VERSION) {
    throw new Error(`payload has version ${version}, expected ${PAYLOAD_VERSION}`);
  }
  return {
    init: payload.subarray(0, initSize),
    startTime: Number(view.getBigUint64(versionOffset + 4)) / 1e6,
    fragments: payload.subarray(initSize + view.getUint32(initSize)),
  };
}

/**
 * Returns the cues among the top-level boxes of fragments, and skips any other emsg box.
 * @param {Uint8Array} fragments
 * @returns {CueBox[]}
 */
export function parseCues(fragments) {
  return findBoxes(fragments, "emsg").flatMap((body) => {
    const schemeEnd = body.indexOf(0, EMSG_STRINGS_OFFSET);
    const valueEnd = body.indexOf(0, schemeEnd + 1);
    const isWellFormed = body[0] === 1 && schemeEnd >= 0 && valueEnd >= 0;
    if (!isWellFormed || decoder.decode(body.subarray(EMSG_STRINGS_OFFSET, schemeEnd)) !== CUE_SCHEME) {
      return [];
    }
    const view = createView(body);
    const time = Number(view.getBigUint64(8)) / view.getUint32(4);
    return [{ id: view.getUint32(20), time, text: decoder.decode(body.subarray(valueEnd + 1)) }];
  });
}

/**
 * Returns the first traf box of a track, if any.
 * @param {Uint8Array} fragments
 * @param {number} trackId
 */
function findTrackFragment(fragments, trackId) {
  const trafs = findBoxes(fragments, "moof").flatMap((moof) => findBoxes(moof, "traf"));
  return trafs.find((traf) => {
    const [tfhd] = findBoxes(traf, "tfhd");
    return tfhd?.length >= 8 && createView(tfhd).getUint32(4) === trackId;
  });
}

/**
 * Returns whether the first video frame of fragments is a keyframe.
 * @param {Uint8Array} fragments
 */
export function startsWithKeyframe(fragments) {
  const [trun] = findBoxes(findTrackFragment(fragments, VIDEO_TRACK_ID) ?? new Uint8Array(0), "trun");
  return (
    trun?.length >= SAMPLE_FLAGS_OFFSET + 4 && (createView(trun).getUint32(SAMPLE_FLAGS_OFFSET) & NON_SYNC_FLAG) === 0
  );
}

/**
 * Returns the decode time of the first video frame of fragments, or without one of the first audio frame, in seconds.
 * Returns NaN if there is no frame.
 * @param {Uint8Array} init whose tracks are in the order of their IDs
 * @param {Uint8Array} fragments
 */
export function findStartTime(init, fragments) {
  for (const [index, trak] of findBoxes(findBoxes(init, "moov")[0], "trak").entries()) {
    const [tfdt] = findBoxes(findTrackFragment(fragments, VIDEO_TRACK_ID + index) ?? new Uint8Array(0), "tfdt");
    if (tfdt) {
      const [mdhd] = findBoxes(findBoxes(trak, "mdia")[0], "mdhd");
      return Number(createView(tfdt).getBigUint64(4)) / createView(mdhd).getUint32(TIMESCALE_OFFSET);
    }
  }
  return NaN;
}

/**
 * Returns the codecs parameter for an initialization segment. Browsers play any AAC under the name of its LC profile.
 * @param {Uint8Array} init
 */
export function findCodecs(init) {
  const text = Array.from(init, (byte) => String.fromCharCode(byte)).join("");
  const profileOffset = text.indexOf("avcC") + 5;
  const profile = Array.from(init.subarray(profileOffset, profileOffset + 3), (byte) =>
    byte.toString(16).padStart(2, "0"),
  );
  const codecs = [text.includes("avcC") && `avc1.${profile.join("")}`, text.includes("mp4a") && "mp4a.40.2"];
  return codecs.filter(Boolean).join(",");
}
