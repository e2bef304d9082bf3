package network

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// delayTick is the resolution of a delay.
	delayTick = time.Millisecond
	// maxBurstTime, at a path's Rate, is the largest frame that leaves its bottleneck.
	maxBurstTime = 4 * time.Millisecond
	// An entry of a slot starts with the frame's size, its packet count and the error of its read time.
	entryHeaderSize = 12
)

// pathTable is the state that the queues of a delay line share.
type pathTable struct {
	Paths
	// isInSite is indexed by a node's offset in nodePrefix.
	isInSite [1 << 16]atomic.Bool
	// clients is indexed by ClientKind, the client's index, and 1 for the packets that it sends.
	clients [clientKindCount][1 << clientIndexBits][2]accessState
}

// accessState is one direction of one client's access network. Its connections may be on different queues.
type accessState struct {
	mutex                  sync.Mutex
	busyUntil, lastArrival time.Duration
}

// getSiteFlag needs an address in nodePrefix.
func (t *pathTable) getSiteFlag(node netip.Addr) *atomic.Bool {
	return &t.isInSite[uint16(encodeAddress(node))]
}

// getMaxDelay bounds the time that a packet spends in the delay line.
func (t *pathTable) getMaxDelay() (maxDelay time.Duration) {
	for _, path := range slices.Concat(t.Clients[:]...) {
		delay := path.MinDelay + path.Jitter
		if path.Rate > 0 {
			delay += path.QueueTime + max(maxBurstTime, path.getTransmissionTime(maxFrameSize))
		}
		maxDelay = max(maxDelay, delay)
	}
	return maxDelay + t.Site.MinDelay
}

func (p *Path) getTransmissionTime(size int) time.Duration {
	return time.Duration(float64(size) / p.Rate * float64(time.Second))
}

// route is what a packet crosses. access is nil unless it is from or to a client with a class.
type route struct {
	site   Path
	access *Path
	state  *accessState
}

func (t *pathTable) findRoute(source, destination netip.Addr) (found route) {
	client, node, direction := destination, source, 0
	if clientPrefix.Contains(source) {
		client, node, direction = source, destination, 1
	}
	isClient := clientPrefix.Contains(client)
	// Packets between nodes enter the delay line only if they cross the site's path.
	if !isClient || t.getSiteFlag(node).Load() {
		found.site = t.Site
	}
	if !isClient {
		return found
	}
	address := parseClientAddress(client)
	if classes := t.Clients[address.getKind()]; address.getClassIndex() < len(classes) {
		found.access = &classes[address.getClassIndex()]
		found.state = &t.clients[address.getKind()][address.getIndex()][direction]
	}
	return found
}

func (r route) getLossRate() float64 {
	if r.access == nil {
		return r.site.LossRate
	}
	return 1 - (1-r.site.LossRate)*(1-r.access.LossRate)
}

// getMaxRunLength returns the most segments that may stay in one frame.
func (r route) getMaxRunLength() int {
	if r.access == nil || r.access.Rate == 0 {
		return math.MaxInt
	}
	return max(1, int(r.access.Rate*maxBurstTime.Seconds()/maxFrameSize))
}

// computeArrival returns when wireSize bytes that are sent now arrive, or false if the bottleneck's queue is full.
func (r route) computeArrival(now time.Duration, wireSize int, random *rand.Rand) (time.Duration, bool) {
	path, state := r.access, r.state
	if path == nil {
		return now + r.site.MinDelay, true
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	departure := now
	if path.Rate > 0 {
		if state.busyUntil-now > path.QueueTime {
			return 0, false
		}
		departure = max(now, state.busyUntil) + path.getTransmissionTime(wireSize)
		state.busyUntil = departure
	}
	jitter := time.Duration(random.Float64() * float64(path.Jitter))
	state.lastArrival = max(state.lastArrival, departure+path.MinDelay+jitter)
	return state.lastArrival + r.site.MinDelay, true
}

// delayQueue holds frames until they are due, in a timing wheel. It performs no I/O, and belongs to one thread.
type delayQueue struct {
	table  *pathTable
	random *rand.Rand
	// slots holds the entries of each tick from nextTick on, at the tick's index modulo its length.
	slots       [][]byte
	nextTick    int64
	freeBuffers [][]byte
	statistics  DelayStatistics
}

func newDelayQueue(table *pathTable, seed uint64) *delayQueue {
	// The reserve covers the frames that are read while the due ones are late.
	const reserve = time.Second
	slotCount := (table.getMaxDelay() + reserve) / delayTick
	return &delayQueue{table: table, random: rand.New(rand.NewPCG(seed, 0)), slots: make([][]byte, slotCount)}
}

// addFrame splits data at its lost segments, and schedules each remaining run of segments. The frame was sent at
// sentAt, with an error of at most timeError. It does not retain data.
func (q *delayQueue) addFrame(data []byte, sentAt, timeError time.Duration) {
	source, destination := parseFrameAddresses(data)
	if !source.IsValid() {
		return
	}
	frame, path := parseOffloadFrame(data), q.table.findRoute(source, destination)
	q.statistics.FrameCount++
	q.statistics.PacketCount += uint64(frame.segmentCount)
	q.statistics.ByteCount += uint64(frame.getWireSize(0, frame.segmentCount))
	lossRate, maxRunLength := path.getLossRate(), path.getMaxRunLength()
	first := 0
	addRun := func(end int) {
		if end == first {
			return
		}
		if arrival, isAccepted := path.computeArrival(sentAt, frame.getWireSize(first, end), q.random); isAccepted {
			q.addEntry(frame, first, end, arrival, timeError)
		} else {
			q.statistics.OverflowCount += uint64(end - first)
		}
		first = end
	}
	for index := range frame.segmentCount {
		if q.random.Float64() < lossRate {
			addRun(index)
			q.statistics.LostCount++
			first++
		} else if index+1-first == maxRunLength {
			addRun(index + 1)
		}
	}
	addRun(frame.segmentCount)
}

func (q *delayQueue) addEntry(frame offloadFrame, first, end int, arrival, timeError time.Duration) {
	exactTick := int64((arrival + delayTick/2) / delayTick)
	tick := min(max(exactTick, q.nextTick), q.nextTick+int64(len(q.slots))-1)
	timeError += (time.Duration(tick-exactTick) * delayTick).Abs()
	slot := &q.slots[tick%int64(len(q.slots))]
	if last := len(q.freeBuffers) - 1; *slot == nil && last >= 0 {
		*slot, q.freeBuffers = q.freeBuffers[last], q.freeBuffers[:last]
	}
	*slot = binary.NativeEndian.AppendUint32(*slot, uint32(frame.getSize(first, end)))
	*slot = binary.NativeEndian.AppendUint32(*slot, uint32(end-first))
	*slot = binary.NativeEndian.AppendUint32(*slot, uint32(min(timeError, time.Second)))
	*slot = frame.appendSegments(*slot, first, end)
}

func (q *delayQueue) getNextTickTime() time.Duration { return time.Duration(q.nextTick) * delayTick }

// releaseTick passes the frames of the next tick to write, which returns the time of the frame's delivery.
func (q *delayQueue) releaseTick(write func(frame []byte) time.Duration) {
	slot := &q.slots[q.nextTick%int64(len(q.slots))]
	for rest := *slot; len(rest) > 0; {
		end := entryHeaderSize + binary.NativeEndian.Uint32(rest)
		packetCount, timeError := binary.NativeEndian.Uint32(rest[4:]), binary.NativeEndian.Uint32(rest[8:])
		lateness := write(rest[entryHeaderSize:end]) - q.getNextTickTime()
		if lateness+time.Duration(timeError) > q.table.MaxLateness {
			q.statistics.LateCount += uint64(packetCount)
		}
		rest = rest[end:]
	}
	if *slot != nil {
		q.freeBuffers, *slot = append(q.freeBuffers, (*slot)[:0]), nil
	}
	q.nextTick++
}
