package rawio

// IsHeldByPacing reports whether a TCP socket has unsent bytes, and paces them below rate, in bytes per second.
func IsHeldByPacing(descriptor int, rate float64) bool {
	info, err := GetTCPInfo(descriptor)
	return err == nil && info.Notsent_bytes > 0 && float64(info.Pacing_rate) < rate
}
