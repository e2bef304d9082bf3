// Keeps every playlist and steering manifest that the page fetches, in the order of their responses.
(() => {
  const pattern = /(\.m3u8|steering(-\d+)?\.json)(\?|$)/;
  const playlists = [];
  const originalFetch = fetch;
  globalThis.fetch = async (...parameters) => {
    const response = await originalFetch(...parameters);
    if (response.ok && pattern.test(response.url)) {
      playlists.push({ url: response.url, body: await response.clone().text() });
    }
    return response;
  };
  const { send } = XMLHttpRequest.prototype;
  XMLHttpRequest.prototype.send = function (body) {
    this.addEventListener("readystatechange", () => {
      if (this.readyState === XMLHttpRequest.DONE && this.status === 200 && pattern.test(this.responseURL)) {
        const text = typeof this.response === "string" ? this.response : JSON.stringify(this.response);
        playlists.push({ url: this.responseURL, body: text });
      }
    });
    send.call(this, body);
  };
  globalThis.listPlaylists = () => playlists;
})();
