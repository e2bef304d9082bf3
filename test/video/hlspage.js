// Plays an HLS address with hls.js, and records what the tests observe. A live stream goes through the player's module.
/* global Hls */
globalThis.observed = { relay: "", steeringRelay: "", errors: [], fatalError: "" };

class ObservedHls extends Hls {
  constructor(config) {
    super(config);
    this.on(Hls.Events.FRAG_LOADED, (_, { frag, part }) => (observed.relay = new URL((part ?? frag).url).origin));
    this.on(Hls.Events.STEERING_MANIFEST_LOADED, (_, { url }) => (observed.steeringRelay = new URL(url).origin));
    this.on(Hls.Events.ERROR, (_, error) => {
      observed.errors.push(`${error.details} ${error.response?.code ?? ""}`.trim());
      if (error.fatal && error.details !== Hls.ErrorDetails.MANIFEST_LOAD_ERROR) observed.fatalError = error.error.message;
    });
  }
}

globalThis.startPlayer = async (address) => {
  const video = document.querySelector("video");
  const { origin, pathname, searchParams } = new URL(address);
  const stream = pathname.match(/^\/v1\/streams\/([^/]+)\/index\.m3u8$/)?.[1];
  if (!stream) {
    const hls = new ObservedHls({}); // a replay
    hls.on(Hls.Events.MANIFEST_PARSED, () => video.play());
    hls.attachMedia(video);
    return hls.loadSource(address);
  }
  const { Player } = await import("/player/player.js");
  const mode = searchParams.get("latency") === "low" ? "realtime" : "smooth";
  new Player(video, { Hls: ObservedHls, relays: [origin], stream, mode, token: searchParams.get("token") ?? "",
    rendition: searchParams.get("rendition") ?? "", acceptLower: searchParams.has("lower") });
};
