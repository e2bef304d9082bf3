package experience

import (
	"fmt"
	"net/url"
	"strconv"
	"time"
)

const (
	// MaxReportSize bounds a report's query.
	MaxReportSize    = 512
	maxSessionLength = 64
	// maxWatchedTime bounds the time that one report covers.
	maxWatchedTime = 5 * time.Minute
	// maxWaitTime bounds the time to the first frame, and the delay.
	maxWaitTime   = 6 * time.Hour
	maxStallCount = 1000
	maxBitrate    = 1_000_000_000
)

// unknown stands for a value that a Report lacks.
const unknown = -1

// Report is what one viewer has experienced since its previous report. Each value may be unknown.
type Report struct {
	SessionID                     string
	FirstFrameMillis, DelayMillis int64
	WatchedMillis, StalledMillis  int64 // the first includes the second
	StallCount                    int64
	Bitrate                       int64 // bit/s
}

// ParseReport reads the query of the report endpoint. It ignores other parameters, which a later player may send.
func ParseReport(rawQuery string) (Report, error) {
	if len(rawQuery) > MaxReportSize {
		return Report{}, fmt.Errorf("the query has %d bytes, expected at most %d", len(rawQuery), MaxReportSize)
	}
	query, err := url.ParseQuery(rawQuery)
	parseNumber := func(name string, limit int64) int64 {
		if !query.Has(name) {
			return unknown
		}
		number, parseErr := strconv.ParseInt(query.Get(name), 10, 64)
		if err == nil && (parseErr != nil || number < 0 || number > limit) {
			err = fmt.Errorf("%s is %.20q, expected a decimal integer from 0 to %d", name, query.Get(name), limit)
		}
		return number
	}
	report := Report{
		SessionID:        query.Get("session"),
		FirstFrameMillis: parseNumber("first_frame_ms", maxWaitTime.Milliseconds()),
		DelayMillis:      parseNumber("delay_ms", maxWaitTime.Milliseconds()),
		WatchedMillis:    parseNumber("watched_ms", maxWatchedTime.Milliseconds()),
		StallCount:       parseNumber("stall_count", maxStallCount),
		Bitrate:          parseNumber("bitrate", maxBitrate),
	}
	report.StalledMillis = parseNumber("stalled_ms", max(report.WatchedMillis, 0))
	if length := len(report.SessionID); err == nil && (length == 0 || length > maxSessionLength) {
		err = fmt.Errorf("session has %d bytes, expected 1 to %d", length, maxSessionLength)
	}
	return report, err
}

func (h *sparseHistogram) addReport(report *Report) {
	h.reportCount++
	addKnown := func(kind measure, value int64, divisor float64) {
		if value != unknown {
			h.addSample(kind, float64(value)/divisor)
		}
	}
	addKnown(firstFrameSeconds, report.FirstFrameMillis, 1000)
	addKnown(delaySeconds, report.DelayMillis, 1000)
	addKnown(bitrateKbps, report.Bitrate, 1000)
	if watched := time.Duration(report.WatchedMillis) * time.Millisecond; watched >= time.Second {
		addKnown(stallShare, report.StalledMillis, float64(report.WatchedMillis))
		addKnown(stallsPerMinute, report.StallCount, watched.Minutes())
	}
}
