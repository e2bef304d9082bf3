package edge

// CountAttached returns the number of sessions that have their connection.
func (c *Core) CountAttached() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.sessionsByID)
}
