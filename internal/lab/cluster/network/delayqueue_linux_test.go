package network

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	testHeaderSize  = virtioHeaderSize + ipv4HeaderSize + minTCPHeaderSize
	testSegmentSize = MTU - ipv4HeaderSize - minTCPHeaderSize
)

var (
	testEdge, testCentral = firstPrivateAddress, firstPrivateAddress.Next()
	testViewer            = GetClientAddress(ClientViewer, 1, 7)
)

// newTestFrame returns an offload frame with a FIN, whose every payload byte is the low byte of its sequence number.
func newTestFrame(source, destination netip.Addr, sequence uint32, payloadSize int) []byte {
	data := make([]byte, testHeaderSize+payloadSize)
	data[virtioTypeOffset], data[virtioHeaderSize] = unix.VIRTIO_NET_HDR_GSO_TCPV4, ipv4WithoutOptions
	binary.NativeEndian.PutUint16(data[virtioSegmentSizeOffset:], testSegmentSize)
	copy(data[virtioHeaderSize+ipSourceOffset:], append(source.AsSlice(), destination.AsSlice()...))
	tcp := data[virtioHeaderSize+ipv4HeaderSize:]
	binary.BigEndian.PutUint32(tcp[tcpSequenceOffset:], sequence)
	tcp[tcpHeaderSizeOffset], tcp[tcpFlagsOffset] = minTCPHeaderSize/4<<4, tcpFlagFIN
	for index := range payloadSize {
		data[testHeaderSize+index] = byte(sequence + uint32(index))
	}
	return data
}

func newTestQueue(access Path) *delayQueue {
	table := &pathTable{Paths: Paths{Site: Path{MinDelay: 20 * time.Millisecond}, MaxLateness: 10 * time.Millisecond}}
	table.Clients[ClientViewer] = []Path{{}, access}
	table.getSiteFlag(testCentral).Store(true)
	return newDelayQueue(table, 1)
}

type delivery struct {
	at          time.Duration
	sequence    uint32
	payloadSize int
}

// releaseUntil returns the frames that are due before end, and checks their payloads.
func releaseUntil(t *testing.T, q *delayQueue, end time.Duration) (deliveries []delivery) {
	t.Helper()
	for q.getNextTickTime() < end {
		q.releaseTick(func(frame []byte) time.Duration {
			sequence := binary.BigEndian.Uint32(frame[virtioHeaderSize+ipv4HeaderSize+tcpSequenceOffset:])
			payload := frame[testHeaderSize:]
			if !bytes.Equal(payload, newTestFrame(testEdge, testEdge, sequence, len(payload))[testHeaderSize:]) {
				t.Fatalf("the frame with sequence %d has the wrong payload", sequence)
			}
			deliveries = append(deliveries, delivery{q.getNextTickTime(), sequence, len(payload)})
			return q.getNextTickTime()
		})
	}
	return deliveries
}

func TestSplitFramesHaveValidHeaders(t *testing.T) {
	frame := parseOffloadFrame(newTestFrame(testEdge, testViewer, 1000, 2*testSegmentSize+50))
	for _, run := range []struct{ first, end, payloadSize int }{
		{0, 1, testSegmentSize}, {0, 2, 2 * testSegmentSize}, {1, 3, testSegmentSize + 50}, {2, 3, 50},
	} {
		output := frame.appendSegments(nil, run.first, run.end)
		ip, tcp := output[virtioHeaderSize:], output[virtioHeaderSize+ipv4HeaderSize:]
		hasLength := len(output) == testHeaderSize+run.payloadSize && len(output) == frame.getSize(run.first, run.end)
		hasIPHeader := int(binary.BigEndian.Uint16(ip[ipLengthOffset:])) == len(ip) &&
			computeChecksum(ip[:ipv4HeaderSize], 0) == math.MaxUint16
		if !hasLength || !hasIPHeader || (tcp[tcpFlagsOffset] == tcpFlagFIN) != (run.end == frame.segmentCount) {
			t.Errorf("%+v has %d bytes and headers %x", run, len(output), output[:testHeaderSize])
		}
	}
}

func TestDelayIsTheSumOfTheCrossedPaths(t *testing.T) {
	for _, test := range []struct {
		source, destination netip.Addr
		expectedMs          int
	}{
		{testEdge, testViewer, 35}, {testViewer, testEdge, 35},
		{testViewer, testCentral, 55}, {testCentral, testEdge, 20},
		{testEdge, GetClientAddress(ClientViewer, 0, 7), 0},
		{testCentral, GetClientAddress(ClientBroadcaster, 0, 7), 20},
	} {
		q := newTestQueue(Path{MinDelay: 35 * time.Millisecond})
		q.addFrame(newTestFrame(test.source, test.destination, 0, 10*testSegmentSize), 0, 0)
		expected := delivery{time.Duration(test.expectedMs) * time.Millisecond, 0, 10 * testSegmentSize}
		if actual := releaseUntil(t, q, time.Second); len(actual) != 1 || actual[0] != expected {
			t.Errorf("from %s to %s: got %v, expected %v", test.source, test.destination, actual, expected)
		}
	}
}

func TestLossIsPerSegmentAndJitterKeepsTheOrder(t *testing.T) {
	const frameCount, segmentsPerFrame = 1000, 20
	q := newTestQueue(Path{MinDelay: 70 * time.Millisecond, Jitter: 40 * time.Millisecond, LossRate: 0.02})
	var deliveries []delivery
	for index := range frameCount {
		now, size := time.Duration(index)*10*time.Millisecond, segmentsPerFrame*testSegmentSize
		q.addFrame(newTestFrame(testEdge, testViewer, uint32(index*size), size), now, 0)
		deliveries = append(deliveries, releaseUntil(t, q, now)...)
	}
	deliveredSize, next, delays := 0, uint32(0), map[time.Duration]bool{}
	for _, entry := range append(deliveries, releaseUntil(t, q, time.Minute)...) {
		delay := entry.at - time.Duration(entry.sequence/(segmentsPerFrame*testSegmentSize))*10*time.Millisecond
		if entry.sequence < next || delay < 70*time.Millisecond || delay > 110*time.Millisecond {
			t.Fatalf("%+v follows sequence %d, with a delay of %v", entry, next, delay)
		}
		deliveredSize += entry.payloadSize
		next, delays[delay] = entry.sequence+uint32(entry.payloadSize), true
	}
	lostCount := frameCount*segmentsPerFrame - deliveredSize/testSegmentSize
	if lostCount < 340 || lostCount > 460 || uint64(lostCount) != q.statistics.LostCount || len(delays) < 30 {
		t.Errorf("%d segments were lost, expected about 400; %d delays differ; statistics: %+v",
			lostCount, len(delays), q.statistics)
	}
}

func TestBottleneckPacesEachClientAndDropsAtItsQueue(t *testing.T) {
	q := newTestQueue(Path{Rate: 100 * maxFrameSize, QueueTime: 200 * time.Millisecond})
	for _, viewer := range []netip.Addr{testViewer, testViewer.Next()} {
		q.addFrame(newTestFrame(testEdge, viewer, 0, 40*testSegmentSize), 0, 0)
	}
	deliveries := releaseUntil(t, q, time.Second)
	if len(deliveries) != 2*21 || q.statistics.OverflowCount != 2*19 {
		t.Fatalf("%d frames arrived, expected 21 for each viewer; statistics: %+v", len(deliveries), q.statistics)
	}
	for index, entry := range deliveries {
		if expected := time.Duration(index/2+1) * 10 * time.Millisecond; entry.at != expected {
			t.Errorf("frame %d arrived at %v, expected %v", index, entry.at, expected)
		}
	}
}

func TestLatenessCountsLateReadsAndLateWrites(t *testing.T) {
	for _, test := range []struct {
		readError, writeDelay time.Duration
		expected              uint64
	}{
		{5 * delayTick, 5 * delayTick, 0}, {0, 11 * delayTick, 3},
		{11 * delayTick, 0, 3}, {6 * delayTick, 6 * delayTick, 3},
	} {
		q := newTestQueue(Path{})
		q.addFrame(newTestFrame(testEdge, testViewer, 0, 3*testSegmentSize), 0, test.readError)
		q.releaseTick(func([]byte) time.Duration { return test.writeDelay })
		if q.statistics.LateCount != test.expected {
			t.Errorf("%+v: %d packets are late", test, q.statistics.LateCount)
		}
	}
}

func FuzzDelayQueue(f *testing.F) {
	f.Add(newTestFrame(testEdge, testViewer, 0, 3*testSegmentSize))
	f.Add(newTestFrame(testViewer, testCentral, 0, 0))
	table := newTestQueue(Path{LossRate: 0.3, Rate: 1e9, QueueTime: time.Hour}).table
	f.Fuzz(func(t *testing.T, data []byte) {
		q := &delayQueue{table: table, random: rand.New(rand.NewPCG(1, 1)), slots: make([][]byte, 1)}
		q.addFrame(data, 0, 0)
		q.releaseTick(func(frame []byte) time.Duration {
			if len(frame) > len(data) {
				t.Errorf("a frame of %d bytes came from one of %d", len(frame), len(data))
			}
			return 0
		})
	})
}
