package edge

// CountInEpoch returns the number of stream's sessions that are priced for epoch.
func (c *Core) CountInEpoch(stream string, epoch uint32) (count int) {
	c.runOnPartitions(func(p *partition) {
		for _, s := range p.byStream[stream] {
			if s.broadcast.Epoch == epoch {
				count++
			}
		}
	})
	return count
}
