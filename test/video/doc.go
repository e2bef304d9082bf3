// Package video tests real encoders and players against local clusters. It needs ffmpeg, Chromium,
// OBS with Xvfb, and GStreamer with its good and bad plugins:
//
//	go test -v -tags video ./test/video/...
//
// Playback is judged by presented frames. Relays serve HTTPS, unless a test has players outside a page, and every
// playlist is checked by package conformance.
//
// A missing tool fails the run. The multitrack test needs ffmpeg 8 or later:
// it uses $VOKALO_MULTITRACK_FFMPEG, else the ffmpeg on PATH if that is new enough,
// else one that it installs with micromamba into the user's cache directory.
package video
