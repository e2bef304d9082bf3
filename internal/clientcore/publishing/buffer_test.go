package publishing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

func getInstant(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// captureHalfSecond adds chunk number n, whose content is n, to segment n/2.
func captureHalfSecond(buffer *resendBuffer, number int) {
	chunk := bufferedChunk{encoded: []byte{byte(number)}, duration: time.Second / 2, captureEnd: getInstant(float64(number+1) / 2)}
	buffer.addChunk(uint32(number/2), chunk, number%2 == 1)
}

func listChunkNumbers(chunks []outgoingChunk) (numbers []int) {
	for _, chunk := range chunks {
		numbers = append(numbers, int(chunk.encoded[0]))
	}
	return numbers
}

func TestResumeResendsOnlyWhatViewersNeed(t *testing.T) {
	for _, test := range []struct {
		name            string
		status          wire.IngestStatus
		expectedChunks  []int
		expectedSkipped wire.IndexRanges
	}{
		{"short outage", wire.IngestStatus{Acked: wire.IndexRanges{{Count: 7}}}, []int{14, 15, 16, 17, 18, 19, 20}, nil},
		{"one hall is down", wire.IngestStatus{Live: wire.IndexRanges{{Count: 9}}}, []int{18, 19, 20}, wire.IndexRanges{{Count: 9}}},
		{"long outage", wire.IngestStatus{Acked: wire.IndexRanges{{Count: 2}}}, []int{18, 19, 20}, wire.IndexRanges{{First: 2, Count: 7}}},
	} {
		buffer := resendBuffer{capacity: time.Minute}
		for number := range 21 {
			captureHalfSecond(&buffer, number)
		}
		buffer.applyStatus(&test.status, &sendCursor{})
		chunks, pending := buffer.collect(&sendCursor{}, getInstant(10.5), nil)
		if numbers := listChunkNumbers(chunks); !slices.Equal(numbers, test.expectedChunks) || !slices.Equal(pending.Skipped, test.expectedSkipped) {
			t.Errorf("%s: sent %v and skipped %v, expected %v and %v", test.name, numbers, pending.Skipped, test.expectedChunks, test.expectedSkipped)
		}
	}
}

func TestExpiredSegmentIsAcknowledgedOrLost(t *testing.T) {
	buffer, cursor := resendBuffer{capacity: 2 * time.Second}, &sendCursor{}
	for number := range 10 {
		captureHalfSecond(&buffer, number)
	}
	buffer.collect(cursor, getInstant(5), nil)
	acked := buffer.applyStatus(&wire.IngestStatus{Acked: wire.IndexRanges{{Count: 1}}, Resend: wire.IndexRanges{{First: 1, Count: 2}}}, cursor)
	chunks, pending := buffer.collect(cursor, getInstant(5), nil)
	expectedLost := wire.IndexRanges{{First: 1, Count: 1}}
	if len(acked) != 1 || !slices.Equal(buffer.lost, expectedLost) || !slices.Equal(pending.Abandoned, expectedLost) || !slices.Equal(listChunkNumbers(chunks), []int{4, 5}) {
		t.Errorf("acked %v, lost %v, abandoned %v, resent %v; expected segment 0 acked, 1 lost and abandoned, and chunks 4 and 5",
			acked, buffer.lost, pending.Abandoned, listChunkNumbers(chunks))
	}
}

func TestAcknowledgedSegmentsDoNotExpireAnOlderOne(t *testing.T) {
	buffer, cursor := resendBuffer{capacity: 2 * time.Second}, &sendCursor{}
	for number := range 100 {
		captureHalfSecond(&buffer, number)
		buffer.applyStatus(&wire.IngestStatus{Acked: wire.IndexRanges{{First: 1, Count: 50}}}, cursor)
	}
	buffer.applyStatus(&wire.IngestStatus{Resend: wire.IndexRanges{{Count: 1}}}, cursor)
	if chunks, _ := buffer.collect(cursor, getInstant(50), nil); !slices.Equal(listChunkNumbers(chunks), []int{0, 1}) {
		t.Errorf("resent chunks %v, expected 0 and 1", listChunkNumbers(chunks))
	}
}

// On every connection, live chunks rise and start at a segment's first, and the
// gateway learns of every unacknowledged segment, by its chunks or as skipped.
func TestEveryConnectionLearnsOfEveryUnackedSegment(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		buffer, cursor := resendBuffer{capacity: 8 * time.Second}, &sendCursor{}
		known, acked, previous := map[uint32]bool{}, map[uint32]bool{}, -1
		for number := range 200 {
			captureHalfSecond(&buffer, number)
			if random.IntN(20) == 0 {
				cursor, known, previous = &sendCursor{}, map[uint32]bool{}, -1
			}
			pickSegment := func() wire.IndexRanges {
				return wire.IndexRanges{{First: uint32(max(number/2-random.IntN(6), 0)), Count: 1}}
			}
			for index := range buffer.applyStatus(&wire.IngestStatus{Acked: pickSegment(), Live: pickSegment()}, cursor).All {
				if acked[index] || int(index) >= (number+1)/2 {
					t.Fatalf("seed %d: segment %d is acknowledged twice, or while incomplete", seed, index)
				}
				acked[index] = true
			}
			if random.IntN(3) > 0 {
				continue // the writer is blocked
			}
			chunks, pending := buffer.collect(cursor, getInstant(float64(number+1)/2), nil)
			for _, sent := range listChunkNumbers(chunks) {
				if sent <= previous || sent%2 == 1 && sent != previous+1 {
					t.Fatalf("seed %d: chunk %d follows chunk %d", seed, sent, previous)
				}
				previous, known[uint32(sent/2)] = sent, sent%2 == 1
			}
			for index := range pending.Skipped.All {
				known[index] = true
			}
			for index := range uint32(number+1) / 2 {
				if !known[index] && !acked[index] {
					t.Fatalf("seed %d: the gateway does not know of segment %d", seed, index)
				}
			}
		}
	}
}

func TestProgressMonitorSeparatesStallFromBurst(t *testing.T) {
	monitor := progressMonitor{timeout: wire.IngestSilenceTimeout, lastHeard: getInstant(0)}
	for range 12 { // 3 s of media, confirmed at twice its bitrate
		monitor.recordSend(getInstant(0), 250*time.Millisecond)
	}
	for count := range uint64(12) {
		now := getInstant(float64(count+1) / 8)
		if now >= monitor.getDeadline() {
			t.Fatalf("a resend counts as stalled after %d chunks", count)
		}
		monitor.recordStatus(now, count+1, false)
	}
	monitor.recordSend(getInstant(2), 250*time.Millisecond)
	monitor.recordStatus(getInstant(2.5), 12, false)
	if deadline, expected := monitor.getDeadline(), getInstant(2)+wire.IngestSilenceTimeout; deadline != expected || monitor.isSilent(expected) {
		t.Errorf("with heartbeats but no progress the deadline is %v, expected %v and no silence", deadline, expected)
	}
}

func TestBacklogThatArrivesChunkByChunkIsNotSentLive(t *testing.T) {
	buffer, cursor := resendBuffer{capacity: time.Minute}, &sendCursor{}
	var sent []int
	var skipped wire.IndexRanges
	for number := range 20 {
		captureHalfSecond(&buffer, number)
		chunks, pending := buffer.collect(cursor, getInstant(10), nil)
		sent = append(sent, listChunkNumbers(chunks)...)
		for index := range pending.Skipped.All {
			skipped.Add(index)
		}
	}
	expectedSent, expectedSkipped := []int{14, 15, 16, 17, 18, 19}, wire.IndexRanges{{Count: 7}}
	if !slices.Equal(sent, expectedSent) || !slices.Equal(skipped, expectedSkipped) {
		t.Errorf("sent %v and skipped %v, expected %v and %v", sent, skipped, expectedSent, expectedSkipped)
	}
}
