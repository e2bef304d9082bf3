package segment

import (
	"bytes"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

var twoRenditions = Broadcast{Epoch: 3, Format: FormatSynthetic, Renditions: []Rendition{{Name: "low", Bitrate: 80}, {Name: "high", Bitrate: 160}}}

func drawChunks(t *rapid.T) (chunks []Chunk) {
	anchor, offset := Anchor{CaptureTime: time.UnixMicro(1e15)}, time.Duration(0)
	for index := range rapid.IntRange(1, 60).Draw(t, "chunkCount") {
		chunk := Chunk{
			Anchor: anchor, Offset: offset, Duration: time.Duration(rapid.IntRange(20, 600).Draw(t, "milliseconds")) * time.Millisecond,
			BeforeKeyframe: rapid.Bool().Draw(t, "beforeKeyframe"), Parts: [][]byte{{byte(index)}, {byte(index), 1}},
		}
		chunks = append(chunks, chunk)
		anchor, offset = chunk.GetNextPosition()
	}
	return chunks
}

func cutAll(t rapid.TB, chunks []Chunk) map[Sequence]Set {
	cutter, sets := NewCutter(twoRenditions), map[Sequence]Set{}
	for _, chunk := range chunks {
		prefixes, err := cutter.Cut(&chunk)
		set := prefixes.GetSet()
		if err != nil {
			t.Fatal(err)
		}
		if set != nil {
			sets[set[0].Sequence] = set
		}
	}
	return sets
}

func TestCutterIsIdenticalAfterLateStartLossAndRepeats(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chunks := drawChunks(t)
		expected := cutAll(t, chunks)
		var disturbed []Chunk
		for range rapid.IntRange(1, 4).Draw(t, "runCount") {
			start := rapid.IntRange(0, len(chunks)).Draw(t, "start")
			disturbed = append(disturbed, chunks[start:rapid.IntRange(start, len(chunks)).Draw(t, "end")]...)
		}
		for sequence, set := range cutAll(t, disturbed) {
			if difference := cmp.Diff(expected[sequence], set); difference != "" || set.ComputeDigest() != expected[sequence].ComputeDigest() {
				t.Fatalf("segment %v differs: %s", sequence, difference)
			}
		}
	})
}

func TestCutterKeepsEveryByteInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chunks := drawChunks(t)
		chunks[len(chunks)-1].Last = true
		var expected, actual []byte
		for _, chunk := range chunks {
			expected = append(expected, chunk.Parts[1]...)
		}
		sets := cutAll(t, chunks)
		for index := range uint32(len(sets)) {
			high := sets[NewSequence(3, index)][1]
			if err := high.VerifyChecksum(); err != nil {
				t.Fatal(err)
			}
			actual = append(actual, high.Payload...)
		}
		if !bytes.Equal(actual, expected) {
			t.Fatalf("payloads are %v, expected %v", actual, expected)
		}
	})
}

func TestCutterRefusesInvalidChunks(t *testing.T) {
	for name, chunk := range map[string]Chunk{
		"missing part": {Duration: time.Second, Parts: [][]byte{{1}}},
		"no duration":  {Parts: [][]byte{{1}, {2}}},
		"late offset":  {Offset: time.Second, Duration: time.Second, Parts: [][]byte{{1}, {2}}},
		"oversized":    {Duration: time.Second, Parts: [][]byte{{1}, make([]byte, MaxPayloadSize+1)}},
	} {
		if _, err := NewCutter(twoRenditions).Cut(&chunk); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func TestCaptureTimeIsBounded(t *testing.T) {
	for microseconds, isValid := range map[int64]bool{0: true, 1<<53 - 1: true, 1 << 53: false, 639_000_000_000_000_000: false} {
		chunk := Chunk{Anchor: Anchor{CaptureTime: time.UnixMicro(microseconds)}, Duration: time.Second, Parts: [][]byte{{1}}}
		if err := chunk.Validate(1); (err == nil) != isValid {
			t.Errorf("capture time %d gives error %v, expected valid = %t", microseconds, err, isValid)
		}
	}
}

func TestSmallChunkDoesNotAllocateTheDeclaredBitrate(t *testing.T) {
	cutter := NewCutter(Broadcast{Epoch: 1, Renditions: []Rendition{{Bitrate: MaxBitrate}}})
	prefixes, err := cutter.Cut(&Chunk{Duration: time.Microsecond, Last: true, Parts: [][]byte{make([]byte, 10)}})
	if err != nil || cap(prefixes[0].Payload) > 1000 {
		t.Errorf("a chunk of 10 bytes allocates %d, with error %v", cap(prefixes[0].Payload), err)
	}
}
