//go:build amd64 || arm64

package prefetch

// loadRegions needs a positive count. The instructions that it uses never fault.
//
//go:noescape
func loadRegions(first *region, count int)
