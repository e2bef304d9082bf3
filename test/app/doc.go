// Package app tests what a shopping app uses, on real processes: pictures, viewers' reports, the OpenAPI descriptions,
// the admin client from another module, and the example. The tests have the build tag video, and need ffmpeg, Node.js
// and Chromium.
package app
