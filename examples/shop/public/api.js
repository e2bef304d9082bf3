// The shop's own API, and a helper for its page.

/**
 * @typedef {{stream: string, title: string, token: string, viewerCount?: number, id?: string}} Item a live show, or
 *   with an id a clip
 * @typedef {{relays: string[], shows: Item[], clips: Item[], news: {text: string}[]}} Feed
 */

/** @param {string} path @param {object} [body] makes it a POST @returns {Promise<any>} */
export async function callShop(path, body) {
  const response = await fetch(`/api/${path}`, body && { method: "POST", body: JSON.stringify(body) });
  const answer = await response.json();
  if (!response.ok) {
    throw new Error(answer.error);
  }
  return answer;
}

/** @param {string} id @returns {any} */
export function getElement(id) {
  return document.getElementById(id);
}
