// Package cdn tests overflow to a CDN on real processes, with nginx and the documented recipe.
// It needs the build tag video.
package cdn
