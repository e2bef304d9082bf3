//go:build !amd64 && !arm64

package prefetch

func loadRegions(*region, int) {}
