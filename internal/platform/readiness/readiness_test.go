package readiness

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestInterests(t *testing.T) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(pair[0])
	set, err := NewSet(1)
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	var current Interest
	expectEvents := func(next Interest, expected ...Event) {
		t.Helper()
		if next != current {
			if err := set.SetInterest(pair[0], current, next); err != nil {
				t.Fatal(err)
			}
			current = next
		}
		if events, hasMore := set.Poll(); !slices.Equal(events, expected) || hasMore != (len(expected) == 1) {
			t.Errorf("with interest %b the events are %+v and hasMore is %v, expected %+v", next, events, hasMore, expected)
		}
	}
	readable := Event{Descriptor: pair[0], IsReadable: true}
	expectEvents(Write, Event{Descriptor: pair[0]})
	expectEvents(Read)
	unix.Write(pair[1], []byte{1})
	expectEvents(Read, readable)
	expectEvents(Read, readable)
	expectEvents(0)
	expectEvents(Read|OnChange, readable)
	expectEvents(Read | OnChange)
	unix.Close(pair[1])
	expectEvents(Read|OnChange, Event{Descriptor: pair[0], IsReadable: true, IsHungUp: true})
}
