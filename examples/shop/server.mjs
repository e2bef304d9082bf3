// The backend of a small shopping app. docs/guides/shopping-app.md explains it. It has no accounts, no payments and no
// database: anybody may sell and buy, and a restart forgets everything.

import { randomUUID } from "node:crypto";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";

import { createClip, HttpError, listLiveStreams, postCue, relays, signToken, verifyWebhook } from "./vokalo.mjs";

const FEED_SIZE = 50;
const FEED_LIFETIME_MS = 1000;
const MAX_LIST_LENGTH = 6;
const MAX_TEXT_LENGTH = 80;
const MAX_BODY_SIZE = 128 << 10;
const PLAY_TOKEN_SECONDS = 600;
const DAY_SECONDS = 86_400;
const CONTENT_TYPES = { html: "text/html", js: "text/javascript", css: "text/css" };

/** @type {Map<string, {title: string, sellerKey: string}>} by stream */
const shows = new Map();
/** @type {{title: string, stream: string, id: string, token: string}[]} the latest first */
const clips = [];
/** @type {{id: string, text: string}[]} from webhooks, the latest first */
const news = [];
let listing = { expiresAt: 0, shows: Promise.resolve([]) };

/** @param {string} stream */
const getTitle = (stream) => shows.get(stream)?.title ?? stream;

/** @template Item @param {Item[]} list @param {Item} item */
function prependItem(list, item) {
  list.unshift(item);
  list.splice(MAX_LIST_LENGTH);
}

/** @param {Buffer} body @param {string} name of a field that must be text */
function readText(body, name) {
  const value = JSON.parse(body.toString())?.[name];
  if (typeof value !== "string" || value.trim() === "" || value.length > MAX_TEXT_LENGTH) {
    throw new HttpError(400, `${name} must be a text of 1 to ${MAX_TEXT_LENGTH} characters.`);
  }
  return value;
}

/** All shoppers share one request to the admin API each second. */
async function getFeed() {
  if (Date.now() >= listing.expiresAt) {
    const describeShow = ({ name, viewer_count: viewerCount }) => {
      const token = signToken("play.v1", name, PLAY_TOKEN_SECONDS);
      return { stream: name, title: getTitle(name), viewerCount, token };
    };
    const latest = listLiveStreams(FEED_SIZE).then((streams) => streams.map(describeShow));
    listing = { expiresAt: Date.now() + FEED_LIFETIME_MS, shows: latest };
  }
  return { relays, shows: await listing.shows, clips, news };
}

/** The backend chooses the stream's name. The title is only ever data. @param {Buffer} body */
function createShow(body) {
  const [stream, sellerKey] = [`show-${randomUUID()}`, randomUUID()];
  shows.set(stream, { title: readText(body, "title"), sellerKey });
  return { stream, sellerKey, token: signToken("publish.v1", stream, 3600) };
}

/** @param {string} stream @param {Buffer} body */
function showProduct(stream, body) {
  if (readText(body, "sellerKey") !== shows.get(stream)?.sellerKey) {
    throw new HttpError(403, "Only its seller may change a show's product.");
  }
  return postCue(stream, { type: "product", title: readText(body, "title"), price: readText(body, "price") });
}

/** Marks the sale in the video, and keeps the seconds before it as a clip. @param {string} stream */
async function buyProduct(stream) {
  const { id } = await createClip(stream, await postCue(stream, { type: "sold" }));
  const token = signToken("clip.v1", stream, DAY_SECONDS, { clip: id });
  prependItem(clips, { title: getTitle(stream), stream, id, token });
  return {};
}

/** A shop would notify the seller's followers here. @param {Buffer} body @param {string} signature */
function takeWebhook(body, signature) {
  for (const { id, type, stream } of verifyWebhook(body, signature)) {
    const phrase = { "stream.started": "went live", "stream.ended": "has ended" }[type];
    if (phrase && !news.some((item) => item.id === id)) { // an event can arrive twice
      prependItem(news, { id, text: `${getTitle(stream)} ${phrase}` });
    }
  }
  return {};
}

/** @param {import("node:http").IncomingMessage} request */
async function readBody(request) {
  let body = Buffer.alloc(0);
  for await (const chunk of request) {
    body = Buffer.concat([body, chunk]);
    if (body.length > MAX_BODY_SIZE) {
      throw new HttpError(413, `The body exceeds ${MAX_BODY_SIZE} bytes.`);
    }
  }
  return body;
}

/** @param {import("node:http").IncomingMessage} request @param {string} path */
async function callApi(request, path) {
  const [, stream, action] = path.match(/^\/api\/shows\/(\w[\w.-]*)\/(\w+)$/) ?? [];
  const body = await readBody(request);
  switch (`${request.method} ${action ?? path}`) {
    case "GET /api/feed":
      return getFeed();
    case "POST /api/shows":
      return createShow(body);
    case "POST product":
      return showProduct(stream, body);
    case "POST purchase":
      return buyProduct(stream);
    case "POST /hooks/vokalo":
      return takeWebhook(body, String(request.headers["vokalo-signature"]));
    default:
      throw new HttpError(404, "There is no such page.");
  }
}

/** @type {import("node:http").RequestListener} */
async function serveRequest(request, response) {
  const [path] = request.url.split("?");
  const [, name, extension] = (path === "/" ? "/index.html" : path).match(/^\/(\w+\.(html|js|css))$/) ?? [];
  try {
    if (/^\/player\/\w+\.js$/.test(path)) { // a large shop serves its own copy
      response.writeHead(307, { Location: relays[0] + path }).end();
    } else if (name) {
      const content = await readFile(new URL(`public/${name}`, import.meta.url));
      response.writeHead(200, { "Content-Type": `${CONTENT_TYPES[extension]}; charset=utf-8` }).end(content);
    } else {
      const answer = JSON.stringify(await callApi(request, path));
      response.writeHead(200, { "Content-Type": "application/json", "Cache-Control": "no-store" }).end(answer);
    }
  } catch (error) {
    const failure = error.code === "ENOENT" ? new HttpError(404, "There is no such page.") : error;
    response.writeHead(failure.status ?? (failure instanceof SyntaxError ? 400 : 500));
    response.end(JSON.stringify({ error: failure.message }));
  }
}

const port = Number(process.env.PORT ?? 8080);
createServer(serveRequest).listen(port, "127.0.0.1", () => console.log(`\nThe shop is at http://localhost:${port}`));
