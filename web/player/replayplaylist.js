// Reads the playlists of recordings (docs/reference/replay.md).

/**
 * @typedef {object} StoredSegment
 * @property {number} start seconds from the playlist's start
 * @property {number} duration
 * @property {number} date Unix milliseconds
 * @property {string} init resource of the stream, as is media
 * @property {string} media
 * @property {boolean} isDiscontinuous
 */

const DATE_TAG = "#EXT-X-PROGRAM-DATE-TIME:";

/** Any relay serves the resource, with any token. @param {string} uri that ends in EPOCH/RENDITION/NAME */
function getResource(uri) {
  return `broadcasts/${uri.split("?")[0].split("/").slice(-3).join("/")}`;
}

/**
 * @param {string} text
 * @returns {{segments: StoredSegment[], isEnded: boolean}}
 */
export function parseReplayPlaylist(text) {
  const segments = [];
  let next = { start: 0, duration: 0, date: NaN, init: "", isDiscontinuous: false };
  for (const line of text.split("\n")) {
    if (line === "#EXT-X-DISCONTINUITY") {
      next.isDiscontinuous = true;
    } else if (line.startsWith("#EXT-X-MAP:")) {
      next.init = getResource(line.split('"')[1]);
    } else if (line.startsWith(DATE_TAG)) {
      next.date = Date.parse(line.slice(DATE_TAG.length));
    } else if (line.startsWith("#EXTINF:")) {
      next.duration = parseFloat(line.slice("#EXTINF:".length));
    } else if (line !== "" && !line.startsWith("#")) {
      segments.push({ ...next, media: getResource(line) });
      const { start, date, duration } = next;
      next = { ...next, start: start + duration, date: date + 1000 * duration, isDiscontinuous: false };
    }
  }
  return { segments, isEnded: text.includes("#EXT-X-ENDLIST") };
}
