package rtpinput

import (
	"time"

	"github.com/pion/rtcp"

	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	// receiverSSRC identifies the receiver in its reports. It sends no media, so any value will do.
	receiverSSRC = 1
	// KeyframeInterval is how often keyframes are requested, since a browser sends no others and viewers join only at one.
	KeyframeInterval = 2 * time.Second
	// keyframeRetryInterval replaces it while a track waits for a keyframe. Browsers ignore requests within 300 ms.
	keyframeRetryInterval = 500 * time.Millisecond
	// congestionFeedbackInterval is how often the sender learns its packets' arrival times, from which it sets its bitrate.
	congestionFeedbackInterval = 100 * time.Millisecond
	reportInterval             = time.Second
	// maxRequestPairCount keeps a retransmission request within one datagram.
	maxRequestPairCount = 200
)

// reception counts the packets of one stream for its receiver reports (RFC 3550, 6.4.1). Retransmissions count as lost.
type reception struct {
	highestNumber                uint32 // with its cycles
	expectedCount, receivedCount int    // since the previous report
	lostCount                    int
	isStarted                    bool

	senderReportID   uint32 // the middle bits of its NTP timestamp
	senderReportTime time.Duration
}

func (r *reception) addPacket(number uint16) {
	if !r.isStarted {
		r.isStarted = true
		r.highestNumber, r.expectedCount = uint32(number), 1
	}
	if step := int16(number - uint16(r.highestNumber)); step > 0 {
		r.highestNumber += uint32(step)
		r.expectedCount += int(step)
	}
	r.receivedCount++
}

func (r *reception) takeReport(now time.Duration, ssrc uint32) rtcp.ReceptionReport {
	const maxLostCount, delayUnitsPerSecond = 1<<23 - 1, 65536
	lostCount := max(r.expectedCount-r.receivedCount, 0)
	r.lostCount = min(r.lostCount+lostCount, maxLostCount)
	report := rtcp.ReceptionReport{
		SSRC: ssrc, FractionLost: uint8(min(256*lostCount/max(r.expectedCount, 1), 255)), TotalLost: uint32(r.lostCount),
		LastSequenceNumber: r.highestNumber, LastSenderReport: r.senderReportID,
	}
	if r.senderReportID != 0 {
		report.Delay = uint32((now - r.senderReportTime).Seconds() * delayUnitsPerSecond)
	}
	r.expectedCount, r.receivedCount = 0, 0
	return report
}

// TakeFeedback returns the RTCP packets that are due at now, each of which fits a datagram. It must be called at least
// every 100 ms or so, and sooner calls request lost packets sooner.
func (r *Receiver) TakeFeedback(now time.Duration) (feedback []rtcp.Packet) {
	r.now = now
	for _, t := range r.tracks {
		t.buffer.release(now)
		if len(t.buffer.window) > 0 && t.getFormat().HasNACK {
			feedback = t.appendRetransmissionRequest(feedback, now)
		}
	}
	r.ladder.advance(now)
	if now-r.congestionFeedbackTime >= congestionFeedbackInterval {
		r.congestionFeedbackTime = now
		feedback = append(feedback, r.arrivals.BuildFeedbackPacket()...)
	}
	if now-r.reportTime >= reportInterval {
		r.reportTime = now
		feedback = r.appendReceiverReport(feedback, now)
	}
	if sinceRequest := now - r.keyframeRequestTime; sinceRequest >= KeyframeInterval ||
		sinceRequest >= keyframeRetryInterval && r.needsKeyframes() {
		r.keyframeRequestTime = now
		feedback = r.appendKeyframeRequests(feedback)
	}
	return feedback
}

func (t *track) appendRetransmissionRequest(feedback []rtcp.Packet, now time.Duration) []rtcp.Packet {
	numbers := t.buffer.takeRequests(now)
	if len(numbers) == 0 {
		return feedback
	}
	pairs := rtcp.NackPairsFromSequenceNumbers(numbers)
	pairs = pairs[:min(len(pairs), maxRequestPairCount)]
	return append(feedback, &rtcp.TransportLayerNack{SenderSSRC: receiverSSRC, MediaSSRC: t.ssrc, Nacks: pairs})
}

func (r *Receiver) appendReceiverReport(feedback []rtcp.Packet, now time.Duration) []rtcp.Packet {
	report := &rtcp.ReceiverReport{SSRC: receiverSSRC}
	for _, t := range r.tracks {
		if t.hasSource {
			report.Reports = append(report.Reports, t.reception.takeReport(now, t.ssrc))
		}
	}
	return append(feedback, report)
}

func (r *Receiver) needsKeyframes() bool {
	for _, t := range r.videos {
		if (t.awaitsKeyframe || t.followsPause) && r.ladder.isSending(t.index) {
			return true
		}
	}
	return r.ladder.needsKeyframes()
}

// appendKeyframeRequests asks every layer at once, so that their keyframes are of one instant.
func (r *Receiver) appendKeyframeRequests(feedback []rtcp.Packet) []rtcp.Packet {
	for _, t := range r.tracks {
		if t.kind == media.Video && t.hasSource {
			feedback = append(feedback, &rtcp.PictureLossIndication{SenderSSRC: receiverSSRC, MediaSSRC: t.ssrc})
		}
	}
	return feedback
}
