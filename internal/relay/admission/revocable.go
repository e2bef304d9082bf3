package admission

// revocable is the reservations that give way to other newcomers. Their owner releases them.
type revocable struct {
	rate      float64
	takenRate float64 // the part that newcomers have been admitted on
}

// AddRevocable lets other newcomers take rate of the reservations. A negative rate undoes that.
func (c *Controller) AddRevocable(rate float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.revocable.rate += rate; c.revocable.rate < 1 {
		c.revocable.rate = 0 // discard rounding errors
	}
}

// TakeRevoked returns the rate of revocable reservations that the caller must release now.
func (c *Controller) TakeRevoked() (rate float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rate, c.revocable.takenRate = c.revocable.takenRate, 0
	return rate
}

// getRevocableRate returns the rate that newcomers may take beyond the free capacity.
func (c *Controller) getRevocableRate() float64 {
	if c.ledger.IsLate() {
		return 0
	}
	return c.revocable.rate
}
