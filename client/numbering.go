package client

// GetFirstDiscontinuity returns the HLS discontinuity number of the first fMP4 segment, or 0 if that is its epoch.
// Call it before the first Write.
func (p *Publisher) GetFirstDiscontinuity() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.machine.GetFirstDiscontinuity()
}
