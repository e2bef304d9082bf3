package media_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

// movieTrack has frames for duration, from delay after the start of its movie.
type movieTrack struct {
	config          *media.Config
	delay, duration time.Duration
}

// movieFrame is the position of an input frame.
type movieFrame struct {
	movieIndex int
	kind       media.Kind
	decodeTime time.Duration
}

// encodeMovies returns a fragmented MP4 with a moov box for each movie, whose timestamps start at its index times step.
// It also returns the frames by their serial.
func encodeMovies(movies [][]movieTrack, step time.Duration) (input []byte, frames map[int]movieFrame) {
	frames = map[int]movieFrame{}
	for movieIndex, tracks := range movies {
		var configs []*media.Config
		runs := make([][]media.Sample, len(tracks))
		for trackIndex, track := range tracks {
			configs = append(configs, track.config)
			interval := 40 * time.Millisecond
			if track.config.Kind == media.Audio {
				interval = track.config.GetAudioDuration(1)
			}
			for index := range int(track.duration / interval) {
				serial, decodeTime := len(frames), time.Duration(movieIndex)*step+track.delay+time.Duration(index)*interval
				frames[serial] = movieFrame{movieIndex, track.config.Kind, decodeTime}
				runs[trackIndex] = append(runs[trackIndex], media.Sample{
					Config: track.config, DecodeTime: decodeTime, Duration: interval, Keyframe: index%25 == 0, Data: newFrameData(serial),
				})
			}
		}
		input = media.AppendFragment(media.AppendInit(input, configs), 1, runs)
	}
	return input, frames
}

func packageStream(t *testing.T, input []byte) []packagedSegment {
	var samples []media.Sample
	for reader := media.NewReader(bytes.NewReader(input)); ; {
		sample, err := reader.ReadSample()
		if err == io.EOF {
			return packageSamples(t, samples)
		} else if err != nil {
			t.Fatal(err)
		}
		samples = append(samples, sample)
	}
}

// checkMovies requires every frame of movies in the output, and the tracks of each movie in sync.
func checkMovies(t *testing.T, movies [][]movieTrack, step time.Duration) {
	input, missing := encodeMovies(movies, step)
	shifts := make([][]time.Duration, len(movies))
	for _, packaged := range packageStream(t, input) {
		for _, rendition := range packaged.set {
			stored, err := media.ReadAllSamples(rendition.Payload)
			if err != nil {
				t.Fatal(err)
			}
			for _, sample := range removeGenerated(stored) {
				if frame, found := missing[getSerial(sample.Data)]; found {
					shifts[frame.movieIndex] = append(shifts[frame.movieIndex], sample.DecodeTime-frame.decodeTime)
					delete(missing, getSerial(sample.Data))
				}
			}
		}
	}
	missingCounts := map[string]int{}
	for _, frame := range missing {
		missingCounts[fmt.Sprintf("movie %d, kind %d", frame.movieIndex, frame.kind)]++
	}
	if len(missing) > 0 {
		t.Fatalf("frames are missing: %v", missingCounts)
	}
	for movieIndex, values := range shifts {
		if skew := slices.Max(values) - slices.Min(values); skew > 50*time.Millisecond {
			t.Errorf("the frames of movie %d are up to %v out of sync", movieIndex, skew)
		}
	}
}

func TestTracksOfANewMovieMayHaveOtherIDs(t *testing.T) {
	const duration = 4 * time.Second
	small, large := movieTrack{newVideoConfig(t, sps180p), 0, duration}, movieTrack{newVideoConfig(t, sps360p), 0, duration}
	audio := movieTrack{generateAudioAtRate(t, 48000, time.Second)[0].Config, 0, duration}
	layouts := map[string][]movieTrack{
		"a": {audio}, "L": {large}, "La": {large, audio}, "aL": {audio, large}, "Sa": {small, audio},
		"SLa": {small, large, audio}, "aLS": {audio, large, small},
	}
	for firstName, first := range layouts {
		for secondName, second := range layouts {
			for _, step := range []time.Duration{0, duration, time.Hour} {
				t.Run(fmt.Sprintf("%s,%s,%v", firstName, secondName, step), func(t *testing.T) {
					checkMovies(t, [][]movieTrack{first, second, first}, step)
				})
			}
		}
	}
}

func TestNewMovieIsInSyncAfterTracksOfUnequalLength(t *testing.T) {
	video, audio := newVideoConfig(t, sps180p), generateAudioAtRate(t, 48000, time.Second)[0].Config
	for _, excess := range []time.Duration{-3000, -1900, -1000, -300, 300, 1000, 1900, 3000} {
		for _, videoDelay := range []time.Duration{0, 20 * time.Millisecond} {
			for _, step := range []time.Duration{0, time.Hour} {
				t.Run(fmt.Sprintf("%v,%v,%v", excess*time.Millisecond, videoDelay, step), func(t *testing.T) {
					movie := []movieTrack{{video, videoDelay, 4 * time.Second}, {audio, 0, 4*time.Second + excess*time.Millisecond}}
					checkMovies(t, [][]movieTrack{movie, movie, movie}, step)
				})
			}
		}
	}
}

func TestMovieBoxBeforeEachFragmentOfOneTrackIsNoJump(t *testing.T) {
	const duration = 6 * time.Second
	c := newCapture(t, 25, 48000, duration)
	tracks, configs := [][]media.Sample{c.video, c.audio}, []*media.Config{c.video[0].Config, c.audio[0].Config}
	for _, track := range tracks {
		for index := range track {
			track[index].Duration = track[min(index+1, len(track)-1)].DecodeTime - track[min(index, len(track)-2)].DecodeTime
		}
	}
	var input []byte
	for start := time.Duration(0); start < duration; start += time.Second {
		for index, track := range tracks {
			runs := make([][]media.Sample, len(tracks))
			runs[index] = slices.DeleteFunc(slices.Clone(track), func(sample media.Sample) bool { return sample.DecodeTime.Truncate(time.Second) != start })
			input = media.AppendFragment(media.AppendInit(input, configs), 1, runs)
		}
	}
	for _, repeatCount := range []int{1, 2} { // the timestamps restart at the repeat
		segments := packageStream(t, bytes.Repeat(input, repeatCount))
		video, audio := c.checkSync(t, segments, 30*time.Millisecond)
		if len(video) != repeatCount*len(c.video) || len(audio) != repeatCount*len(c.audio) || len(segments) != repeatCount*int(duration.Seconds()) {
			t.Errorf("%d inputs of %v gave %d pictures, %d audio frames and %d segments", repeatCount, duration, len(video), len(audio), len(segments))
		}
	}
}
