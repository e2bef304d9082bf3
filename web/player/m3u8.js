// Reads the playlists that relays write, and renames their URIs so that they are the same on every pathway.

/**
 * @typedef {object} Multivariant
 * @property {{bitrate: number, stableId: string, attributes: string}[]} variants lowest first, without their pathway
 * @property {Map<string, string[]>} pathways the URL of each variant, by pathway ID; the initial pathway first
 * @property {string} steeringUrl or ""
 * @property {number} startBitrate the highest that the path suits at first, or Infinity
 *
 * @typedef {object} ListedSegment
 * @property {number} number its media sequence number
 * @property {number} start seconds from the start of the playlist
 * @property {number} duration
 * @property {boolean} isKeyframe it starts with one
 * @property {boolean} isFiller
 * @property {string} initKey
 *
 * @typedef {object} MediaPlaylist
 * @property {string} text with each URI replaced by its key in urls
 * @property {Map<string, string>} urls by NUMBER.m4s for a segment, NUMBER.INDEX.m4s for a part, or init-NAME
 * @property {ListedSegment[]} segments
 * @property {number} endPosition rises with every segment and part
 * @property {boolean} isInterrupted it ends with filler
 * @property {boolean} hasMoreVariants renditions were added after the join
 */

const PARTS_PER_POSITION = 1000;
/** Precedes the EXTINF tag of a segment that does not start with a keyframe. */
const DEPENDENT_COMMENT = "#D";

/** @param {number} number of a segment */
export function formatSegmentKey(number) {
  return `${number}.m4s`;
}

/**
 * Returns where to start: within a segment that has a keyframe, as near as possible to delay before the end.
 * @param {ListedSegment[]} segments
 * @param {number} delay in seconds
 */
export function findStartPosition(segments, delay) {
  const last = segments.at(-1);
  const goal = last ? last.start + last.duration - delay : 0;
  const keyframes = segments.filter(({ isKeyframe }) => isKeyframe);
  const segment = keyframes.findLast(({ start }) => start <= goal) ?? keyframes[0] ?? segments[0];
  return segment ? segment.start + Math.max(Math.min(goal - segment.start, 0.8 * segment.duration), 0) : 0;
}

/**
 * @param {string} line
 * @param {string} name of an attribute with a quoted value
 */
function findAttribute(line, name) {
  return line.match(new RegExp(`[:,]${name}="([^"]*)"`))?.[1] ?? "";
}

/**
 * @param {string} text
 * @param {string} url of the playlist
 * @returns {Multivariant}
 */
export function parseMultivariant(text, url) {
  const steering = text.match(/^#EXT-X-CONTENT-STEERING:.*$/m)?.[0] ?? "";
  const entries = [...text.matchAll(/^#EXT-X-STREAM-INF(:.*)\n(.+)$/gm)].map(([, line, uri]) => ({
    bitrate: Number(line.match(/[:,]BANDWIDTH=(\d+)/)?.[1]),
    attributes: line.slice(1).replace(/,PATHWAY-ID="[^"]*"/, ""),
    stableId: findAttribute(line, "STABLE-VARIANT-ID"),
    pathwayId: findAttribute(line, "PATHWAY-ID"),
    url: new URL(uri, url).href,
  }));
  if (entries.length === 0) {
    throw new Error("the multivariant playlist has no variant");
  }
  const startData = text.match(/^#EXT-X-SESSION-DATA:DATA-ID="live\.vokalo\.start-bitrate".*$/m)?.[0] ?? "";
  const initialId = findAttribute(steering, "PATHWAY-ID") || entries[0].pathwayId;
  /** @param {string} id */
  const listEntries = (id) => entries.filter(({ pathwayId }) => pathwayId === id);
  const ids = [initialId, ...entries.map(({ pathwayId }) => pathwayId)];
  return {
    variants: listEntries(initialId).map(({ bitrate, stableId, attributes }) => ({ bitrate, stableId, attributes })),
    pathways: new Map(ids.map((id) => [id, listEntries(id).map((entry) => entry.url)])),
    steeringUrl: steering && new URL(findAttribute(steering, "SERVER-URI"), url).href,
    startBitrate: Number(findAttribute(startData, "VALUE")) || Infinity,
  };
}

/**
 * Returns a playlist with one pathway, in which variant N has the URI N/live.m3u8.
 * @param {Multivariant["variants"]} variants
 */
export function formatMultivariant(variants) {
  const entries = variants.map(({ attributes }, index) => `#EXT-X-STREAM-INF:${attributes}\n${index}/live.m3u8\n`);
  return `#EXTM3U\n${entries.join("")}`;
}

/**
 * @param {string} text
 * @param {string} url of the playlist
 * @returns {MediaPlaylist}
 */
export function parseMediaPlaylist(text, url) {
  if (!text.startsWith("#EXTM3U")) {
    throw new Error("the response is not a playlist");
  }
  /** @type {Map<string, string>} */
  const urls = new Map();
  let number = Number(text.match(/^#EXT-X-MEDIA-SEQUENCE:(\d+)/m)?.[1] ?? 0);
  let partIndex = 0;
  let isInterrupted = false;
  /** @type {ListedSegment[]} */
  const segments = [];
  const next = { start: 0, duration: 0, isKeyframe: true, initKey: "" };
  const lines = text.split("\n").map((line, index, sourceLines) => {
    if (line.startsWith("#EXTINF:")) {
      next.duration = parseFloat(line.slice("#EXTINF:".length));
      next.isKeyframe = sourceLines[index - 1] !== DEPENDENT_COMMENT;
    }
    const isSegment = line !== "" && !line.startsWith("#");
    const isPart = line.startsWith("#EXT-X-PART:");
    if (!isSegment && !isPart && !line.startsWith("#EXT-X-MAP:")) {
      return line;
    }
    const uri = isSegment ? line : findAttribute(line, "URI");
    const target = new URL(uri, url);
    const [rendition, name] = target.pathname.split("/").slice(-2);
    let key = `init-${rendition}-${name}`;
    if (isSegment) {
      isInterrupted = name.startsWith("f-");
      segments.push({ ...next, number, isFiller: isInterrupted });
      next.start += next.duration;
      key = formatSegmentKey(number++);
      partIndex = 0;
    } else if (isPart) {
      key = `${number}.${partIndex++}.m4s`;
      isInterrupted = false;
    } else {
      next.initKey = key;
    }
    urls.set(key, target.href);
    return isSegment ? key : line.replace(`URI="${uri}"`, `URI="${key}"`);
  });
  return {
    text: lines.join("\n"),
    urls,
    segments,
    endPosition: number * PARTS_PER_POSITION + partIndex,
    isInterrupted,
    hasMoreVariants: lines.includes("#VOKALO-MORE-VARIANTS"),
  };
}

/**
 * Returns a Low-Latency playlist as an ordinary one.
 * @param {string} text
 */
export function removeParts(text) {
  return text.replace(/^#EXT-X-(PART|PART-INF|PRELOAD-HINT|RENDITION-REPORT):.*\n|,PART-HOLD-BACK=[\d.]+/gm, "");
}
