// Reads the answer to a join with inline=1, which may bring the first resources of playback. See docs/reference/hls.md.

const NEWLINE = 10;
const NUMBER_SIGN = 35;

/**
 * Returns the multivariant playlist, and the resources that follow it by their names.
 * @param {Uint8Array<ArrayBuffer>} body
 */
export function parseInline(body) {
  const decoder = new TextDecoder();
  /** @type {Map<string, Uint8Array<ArrayBuffer>>} */
  const resources = new Map();
  if (body[0] === NUMBER_SIGN) {
    return { text: decoder.decode(body), resources };
  }
  for (let offset = 0; offset < body.length; ) {
    const start = body.indexOf(NEWLINE, offset) + 1;
    const [, size, name] = decoder.decode(body.subarray(offset, start)).match(/^(\d+) (.+)\n$/) ?? [];
    offset = start + Number(size);
    if (!(offset <= body.length)) {
      throw new Error(`inline resource ${resources.size} has no valid size`);
    }
    resources.set(name, body.slice(start, offset));
  }
  return { text: decoder.decode(resources.get("index.m3u8")), resources };
}
