// Keeps every playlist and steering manifest that the page fetches, in the order of their responses.
(() => {
  const playlists = [];
  const originalFetch = fetch;
  globalThis.fetch = async (...parameters) => {
    const response = await originalFetch(...parameters);
    if (response.ok && /(\.m3u8|steering\.json)(\?|$)/.test(response.url)) {
      playlists.push({ url: response.url, body: await response.clone().text() });
    }
    return response;
  };
  globalThis.listPlaylists = () => playlists;
})();
