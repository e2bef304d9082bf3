package transcode

import (
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

// Beyond these limits the oldest pictures are discarded, and a new process waits for the next keyframe.
const (
	maxRetainedSize  = 48 << 20
	maxRetainedCount = 2048
)

// Source retains one track's pictures from the keyframe that a new process would need. It is safe for concurrent use.
// A picture's index counts from the first that was added.
type Source struct {
	mutex   sync.Mutex    // also guards the state of every Job
	changed chan struct{} // closed at the next change of either; nil if nothing waits

	pictures       []media.Sample
	firstIndex     int
	size           int
	isClosed       bool
	keyframeTime   time.Duration // presentation time of the latest keyframe
	isGroupOpen    bool          // a picture that follows that keyframe is shown before it
	openGroupCount int           // consecutive groups of pictures before that keyframe that were open
}

// AddPicture takes the next picture in decode order. It never waits for a job.
func (s *Source) AddPicture(picture media.Sample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if presentationTime := picture.DecodeTime + picture.CompositionOffset; picture.Keyframe {
		s.openGroupCount++
		if !s.isGroupOpen {
			s.openGroupCount = 0
		}
		s.keyframeTime, s.isGroupOpen = presentationTime, false
	} else if presentationTime < s.keyframeTime {
		s.isGroupOpen = true
	}
	s.pictures, s.size = append(s.pictures, picture), s.size+len(picture.Data)
	for s.size > maxRetainedSize || len(s.pictures) > maxRetainedCount {
		s.discardBefore(s.firstIndex + 1)
	}
	s.notifyChange()
}

// Close says that no picture follows, so that a job outputs those that its decoder holds.
func (s *Source) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.notifyChange()
}

// Release discards what neither job, which may be nil, nor a job that starts at decodeTime needs.
func (s *Source) Release(decodeTime time.Duration, job *Job) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findIndex(decodeTime)
	if job != nil {
		index = min(index, job.nextIndex)
	}
	if keyframe, found := s.findKeyframe(index); found {
		s.discardBefore(keyframe)
	}
}

// GetFrameInterval returns the median time between the retained pictures of config, or 0 if there are under two.
func (s *Source) GetFrameInterval(config *media.Config) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var intervals []time.Duration
	for index := 1; index < len(s.pictures); index++ {
		if s.pictures[index-1].Config.IsEqual(config) {
			intervals = append(intervals, s.pictures[index].DecodeTime-s.pictures[index-1].DecodeTime)
		}
	}
	slices.Sort(intervals)
	if len(intervals) == 0 {
		return 0
	}
	return intervals[len(intervals)/2]
}

// The other methods need the mutex.

func (s *Source) notifyChange() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// waitForChange releases the mutex while it waits, and returns false if done came first.
func (s *Source) waitForChange(done <-chan struct{}) bool {
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	changed := s.changed
	s.mutex.Unlock()
	defer s.mutex.Lock()
	select {
	case <-changed:
		return true
	case <-done:
		return false
	}
}

func (s *Source) getEndIndex() int { return s.firstIndex + len(s.pictures) }

// getPicture returns nil for a picture that is discarded or has not arrived.
func (s *Source) getPicture(index int) *media.Sample {
	if index < s.firstIndex || index >= s.getEndIndex() {
		return nil
	}
	return &s.pictures[index-s.firstIndex]
}

// findIndex returns the index of the first picture that is decoded at decodeTime or later.
func (s *Source) findIndex(decodeTime time.Duration) int {
	offset, _ := slices.BinarySearchFunc(s.pictures, decodeTime, func(picture media.Sample, target time.Duration) int { return int(picture.DecodeTime - target) })
	return s.firstIndex + offset
}

// findKeyframe returns the last retained keyframe up to index.
func (s *Source) findKeyframe(index int) (keyframe int, found bool) {
	for keyframe = min(index, s.getEndIndex()-1); keyframe >= s.firstIndex; keyframe-- {
		if s.getPicture(keyframe).Keyframe {
			return keyframe, true
		}
	}
	return 0, false
}

func (s *Source) discardBefore(index int) {
	discarded := s.pictures[:index-s.firstIndex]
	for _, picture := range discarded {
		s.size -= len(picture.Data)
	}
	clear(discarded)
	s.pictures, s.firstIndex = s.pictures[len(discarded):], index
}
