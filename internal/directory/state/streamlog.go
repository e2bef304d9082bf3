package state

import "slices"

// maxStreamLogLength covers several seconds of a surge of sellers.
const maxStreamLogLength = 1 << 15

// streamLog names the streams whose record, show or termination has lately changed, so that the leader need not scan all.
type streamLog struct {
	names []string
	// end is the number of the next change.
	end uint64
}

func (l *streamLog) add(name string) {
	if len(l.names) == maxStreamLogLength {
		l.names = slices.Delete(l.names, 0, maxStreamLogLength/2)
	}
	l.names, l.end = append(l.names, name), l.end+1
}

func (s *State) setStream(name string, stream Stream) {
	s.Streams[name] = stream
	s.streamLog.add(name)
}

// ListChangedStreams returns the streams that have changed since an earlier call on s returned position, and the next
// position. isComplete is false if that is too long ago.
func (s *State) ListChangedStreams(position uint64) (names []string, next uint64, isComplete bool) {
	log := &s.streamLog
	count := log.end - position
	if count > uint64(len(log.names)) {
		return nil, log.end, false
	}
	return slices.Clone(log.names[len(log.names)-int(count):]), log.end, true
}
