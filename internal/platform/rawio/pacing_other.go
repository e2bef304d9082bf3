//go:build !linux

package rawio

// IsHeldByPacing returns false here.
func IsHeldByPacing(int, float64) bool { return false }
