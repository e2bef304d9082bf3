// Reads and edits the few MP4 boxes that the player needs. The layout is that of docs/reference/payload-format.md.

/** @typedef {{id: number, time: number, text: string}} CueBox time is in seconds on the media's timeline */

const HEADER_SIZE = 8;
const PAYLOAD_VERSION = 1;
const EXTENDED_TYPE_SIZE = 16;
const CUE_SCHEME = "urn:vokalo:cue";
const EMSG_STRINGS_OFFSET = 24;
/** In an audio-only recording of the first release, this is the audio track. */
const VIDEO_TRACK_ID = 1;
const AUDIO_TRACK_ID = 2;
const TIMESCALE_OFFSET = 12;
/** Of a video trun box: version 1, a data offset, and each sample's duration, size, flags and composition offset. */
const VIDEO_RUN_FLAGS = 0x1000f01;
const FIRST_SAMPLE_OFFSET = 12;
const DATA_FIELD_OFFSET = 8;
const VIDEO_SAMPLE_SIZE = 16;
const AUDIO_SAMPLE_SIZE = 8;
const COMPOSITION_FIELD_OFFSET = 12;
/** Of the first sample's flags, in a video trun box that has a data offset, durations and sizes. */
const SAMPLE_FLAGS_OFFSET = 20;
const NON_SYNC_FLAG = 0x10000;
/** 0.1 ms, which exceeds the rounding errors of hls.js and of browsers. */
const START_MARGIN_TICKS = 9n;
const ROUNDING_TICKS = 2n;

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
  const trun = findTrackBox(fragments, VIDEO_TRACK_ID, "trun");
  return (
    trun?.length >= SAMPLE_FLAGS_OFFSET + 4 && (createView(trun).getUint32(SAMPLE_FLAGS_OFFSET) & NON_SYNC_FLAG) === 0
  );
}

/**
 * Returns the first box of type in a track's first traf box, if any.
 * @param {Uint8Array} fragments
 * @param {number} trackId
 * @param {string} type
 */
function findTrackBox(fragments, trackId, type) {
  return findBoxes(findTrackFragment(fragments, trackId) ?? new Uint8Array(0), type)[0];
}

/**
 * Returns the timescale of each track.
 * @param {Uint8Array} init
 */
export function findTimescales(init) {
  const traks = findBoxes(init, "moov").flatMap((moov) => findBoxes(moov, "trak"));
  return traks.map((trak) => createView(findBoxes(findBoxes(trak, "mdia")[0], "mdhd")[0]).getUint32(TIMESCALE_OFFSET));
}

/**
 * Returns the decode time of the first video frame of fragments, or without one of the first audio frame, in seconds.
 * Returns NaN if there is no frame.
 * @param {Uint8Array} init whose tracks are in the order of their IDs
 * @param {Uint8Array} fragments
 */
export function findStartTime(init, fragments) {
  for (const [index, timescale] of findTimescales(init).entries()) {
    const tfdt = findTrackBox(fragments, VIDEO_TRACK_ID + index, "tfdt");
    if (tfdt) {
      return Number(createView(tfdt).getBigUint64(4)) / timescale;
    }
  }
  return NaN;
}

/**
 * Moves the decode times of the first video frames of fragments to just after the first audio frame's, in place.
 * It keeps their order and presentation times, and changes nothing if their trun box ends before then.
 * @param {number[]} timescales of the video and the audio track
 * @param {Uint8Array} fragments
 * @param {boolean} isAtTimeZero their audio would start at the element's time 0, before which a browser drops frames.
 *   Nothing then changes if the keyframe is presented before that audio.
 */
export function delayLeadingVideo([videoTimescale, audioTimescale], fragments, isAtTimeZero = false) {
  const [videoTime, audioTime, run] = [
    findTrackBox(fragments, VIDEO_TRACK_ID, "tfdt"),
    findTrackBox(fragments, AUDIO_TRACK_ID, "tfdt"),
    findTrackBox(fragments, VIDEO_TRACK_ID, "trun"),
  ].map((box) => box && createView(box));
  if (!videoTime || !audioTime || !audioTimescale || run?.getUint32(0) !== VIDEO_RUN_FLAGS) {
    return;
  }
  const start = (audioTime.getBigUint64(4) * BigInt(videoTimescale)) / BigInt(audioTimescale) + START_MARGIN_TICKS;
  let delay = Number(start - videoTime.getBigUint64(4));
  const offsets = Array.from({ length: run.getUint32(4) }, (_, index) => FIRST_SAMPLE_OFFSET + index * VIDEO_SAMPLE_SIZE);
  if (delay <= 0 || delay >= offsets.reduce((total, offset) => total + run.getUint32(offset) - 1, 0)) {
    return;
  }
  if (isAtTimeZero && run.getInt32(FIRST_SAMPLE_OFFSET + COMPOSITION_FIELD_OFFSET) < delay) {
    return;
  }
  videoTime.setBigUint64(4, start);
  for (const offset of offsets) {
    const reduction = Math.min(delay, run.getUint32(offset) - 1);
    run.setUint32(offset, run.getUint32(offset) - reduction);
    run.setInt32(offset + COMPOSITION_FIELD_OFFSET, run.getInt32(offset + COMPOSITION_FIELD_OFFSET) - delay);
    delay -= reduction;
  }
}

/**
 * Returns the trun boxes of a moof box, with the decode time of each frame and then that of their end.
 * @param {Uint8Array} moof
 */
function listRuns(moof) {
  return findBoxes(moof, "traf").map((traf) => {
    const [header, time, run] = ["tfhd", "tfdt", "trun"].map((type) => findBoxes(traf, type)[0]);
    const view = createView(run);
    const sampleSize = view.getUint32(0) === VIDEO_RUN_FLAGS ? VIDEO_SAMPLE_SIZE : AUDIO_SAMPLE_SIZE;
    const times = [createView(time).getBigUint64(4)];
    for (let index = 0; index < view.getUint32(4); index++) {
      times.push(times[index] + BigInt(view.getUint32(FIRST_SAMPLE_OFFSET + index * sampleSize)));
    }
    return { trackId: createView(header).getUint32(4), time, run, sampleSize, times };
  });
}

/**
 * Returns the decode time of the last frame of fragments, by track ID.
 * @param {Uint8Array} fragments
 */
export function findLastTimes(fragments) {
  const runs = findBoxes(fragments, "moof").flatMap(listRuns);
  return new Map(runs.filter(({ times }) => times.length > 1).map(({ trackId, times }) => [trackId, times[times.length - 2]]));
}

/**
 * Removes the frames of fragments up to and including lastTimes from their trun boxes, in place.
 * @param {Uint8Array} fragments
 * @param {Map<number, bigint>} lastTimes decode times by track ID
 */
export function removeFrames(fragments, lastTimes) {
  for (const { trackId, time, run, sampleSize, times } of findBoxes(fragments, "moof").flatMap(listRuns)) {
    // The times of a part may be rounded differently from those of its segment.
    const limit = (lastTimes.get(trackId) ?? -ROUNDING_TICKS - 1n) + ROUNDING_TICKS;
    const count = times.slice(0, -1).filter((start) => start <= limit).length;
    const view = createView(run);
    let dataOffset = view.getUint32(DATA_FIELD_OFFSET);
    for (let index = 0; index < count; index++) {
      dataOffset += view.getUint32(FIRST_SAMPLE_OFFSET + index * sampleSize + 4);
    }
    view.setUint32(4, times.length - 1 - count);
    view.setUint32(DATA_FIELD_OFFSET, dataOffset);
    run.copyWithin(FIRST_SAMPLE_OFFSET, FIRST_SAMPLE_OFFSET + count * sampleSize);
    createView(time).setBigUint64(4, times[count]);
  }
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
  const codecs = [
    text.includes("avcC") && `avc1.${profile.join("")}`,
    text.includes("mp4a") && "mp4a.40.2",
    text.includes("dOps") && "opus",
  ];
  return codecs.filter(Boolean).join(",");
}
