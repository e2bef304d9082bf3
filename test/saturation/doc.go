// Package saturation checks that a cluster recovers by itself after its machine was saturated. Run it with
// `make test-saturation` on four idle cores or more.
package saturation
