package delivery

// FIFO is a queue that reuses its storage. The zero value is empty.
type FIFO[T any] struct {
	items []T
	head  int
}

// IsEmpty reports whether there is nothing to pop.
func (q *FIFO[T]) IsEmpty() bool { return q.head == len(q.items) }

// Push appends item.
func (q *FIFO[T]) Push(item T) {
	if q.head > 0 && q.head >= len(q.items)/2 && len(q.items) == cap(q.items) {
		count := copy(q.items, q.items[q.head:])
		clear(q.items[count:])
		q.items, q.head = q.items[:count], 0
	}
	q.items = append(q.items, item)
}

// Pop removes and returns the oldest item.
func (q *FIFO[T]) Pop() (item T) {
	item, q.items[q.head] = q.items[q.head], item
	q.head++
	return item
}
