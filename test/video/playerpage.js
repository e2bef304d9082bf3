// Embeds the product's player as a shop would, and records what the tests observe.
/* global Hls, readStamp */
const observed = { states: [], causes: [], cues: [], errors: [], fatalError: "" };

class ObservedHls extends Hls {
  constructor(config) {
    super(config);
    this.on(Hls.Events.ERROR, (_, error) => {
      observed.errors.push(error.details);
      observed.fatalError = error.fatal ? error.error.message : observed.fatalError;
    });
  }
}

globalThis.getObservation = () => ({ ...observed, relay: globalThis.player?.relay });

globalThis.startPlayer = async ({ usesHls, ...options }) => {
  const { Player } = await import("/player/player.js");
  const player = new Player(document.querySelector("video"), { ...options, Hls: usesHls ? ObservedHls : undefined });
  player.addEventListener("status", ({ detail }) => observed.states.push(detail.state));
  player.addEventListener("connect", ({ detail }) => observed.causes.push(detail.cause));
  player.addEventListener("cue", ({ detail }) => observed.cues.push({ ...detail, stamp: readStamp() }));
  globalThis.player = player;
};

globalThis.startLibrary = (url, config = {}) => {
  const video = document.querySelector("video");
  const hls = new ObservedHls(config);
  hls.on(Hls.Events.MANIFEST_PARSED, () => video.play());
  hls.attachMedia(video);
  hls.loadSource(url);
};
