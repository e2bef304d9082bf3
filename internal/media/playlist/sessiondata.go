package playlist

// StartBitrateID is the DATA-ID of the EXT-X-SESSION-DATA whose VALUE is the highest BANDWIDTH to start with.
const StartBitrateID = "live.vokalo.start-bitrate"
