package relay

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/vokalo-live/vokalo/internal/experience"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// This file passes viewers' reports and CMCD to an experience.Collector, and its summaries to the directory.

const (
	streamPathPrefix = "/v1/streams/"
	reportsName      = "reports"
	cmcdParameter    = "CMCD="
	cmcdFieldPrefix  = "cmcd-"
	// Reports a second that need no turn in the budget of clients that are not admitted, in all and for each admitted
	// one. A viewer that swipes sends one for each show.
	baseReportRate   = 100
	clientReportRate = 0.25
)

var reportResponse = &delivery.Response{Status: http.StatusNoContent, Header: []delivery.Field{delivery.AllowAnyOrigin}}

// startReports runs until ctx ends.
func (r *relay) startReports(ctx context.Context, registerer prometheus.Registerer) {
	r.reports = experience.NewCollector(func(stream string) bool {
		return r.Upstream.Table.PeekStatus(stream).State > wire.StateUnknown
	})
	r.reportLimiter = rate.NewLimiter(baseReportRate, baseReportRate)
	for index, outcome := range []string{"used", "dropped"} {
		promauto.With(registerer).NewCounterFunc(prometheus.CounterOpts{
			Name: "vokalo_relay_viewer_reports_total", Help: "Viewers' reports, also those made from CMCD.",
			ConstLabels: prometheus.Labels{"outcome": outcome},
		}, func() float64 {
			usedCount, droppedCount := r.reports.CountReports()
			return float64([]uint64{usedCount, droppedCount}[index])
		})
	}
	go func() {
		region := cmp.Or(r.self.Region, string(r.self.Tier))
		for delay := rand.N(experience.SummaryInterval); ; delay = experience.SummaryInterval {
			select {
			case <-ctx.Done():
				return
			case <-time.After(delay):
			}
			_, clientCount := r.Admission.GetIntakeHeadroom()
			limit := baseReportRate + clientReportRate*float64(clientCount)
			r.reportLimiter.SetLimit(rate.Limit(limit))
			r.reportLimiter.SetBurst(int(limit))
			if summary := r.reports.FinishPeriod(region); summary != nil {
				r.directory.SendExperience(ctx, summary, experience.SummaryInterval)
			}
		}
	}()
}

// serveReport answers x if it is a valid report, and reports whether it is. It also reads the CMCD of any other
// request. It needs the lock of x's worker, and does not block.
func (r *relay) serveReport(x *delivery.Exchange) bool {
	if x.Method != http.MethodPost {
		if data := parseCMCD(&x.Request); data.SessionID != "" {
			r.addCMCD(x, &data)
		}
		return false
	}
	stream, report, err := parseReport(x.Target)
	if stream == "" || err != nil || !r.reportLimiter.Allow() {
		return false // dropReport answers, in its turn
	}
	r.reports.AddReport(x.GetWorker().Now(), experience.Viewer{Stream: stream, Address: x.GetPeer()}, report)
	x.Respond(reportResponse, delivery.ClassBackground)
	return true
}

// parseReport returns no stream for another target.
func parseReport(target string) (stream string, report experience.Report, err error) {
	path, rawQuery, _ := strings.Cut(target, "?")
	path, hasPrefix := strings.CutPrefix(path, streamPathPrefix)
	if stream, path, _ = strings.Cut(path, "/"); !hasPrefix || path != reportsName {
		return "", report, nil
	}
	report, err = experience.ParseReport(rawQuery)
	return stream, report, cmp.Or(segment.ValidateStreamName(stream), err)
}

// dropReport answers a report that serveReport has not taken.
func (r *relay) dropReport(w http.ResponseWriter, request *http.Request) {
	_, err := experience.ParseReport(request.URL.RawQuery)
	if err = cmp.Or(segment.ValidateStreamName(request.PathValue("stream")), err); err != nil {
		(&wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()}).WriteResponse(w)
		return
	}
	r.reports.DropReport()
	w.WriteHeader(http.StatusNoContent)
}

// addCMCD takes only that of a session's own requests. A CDN forwards those of a few of its viewers.
func (r *relay) addCMCD(x *delivery.Exchange, data *experience.CMCD) {
	path, hasPrefix := strings.CutPrefix(x.Target, streamPathPrefix)
	if stream, rest, _ := strings.Cut(path, "/"); hasPrefix && strings.HasPrefix(rest, "hls/") {
		r.reports.AddCMCD(x.GetWorker().Now(), experience.Viewer{Stream: stream, Address: x.GetPeer()}, data)
	}
}

// parseCMCD is on the path of every HLS request.
func parseCMCD(request *delivery.Request) (data experience.CMCD) {
	fields := request.Fields
	if !request.MayHaveCMCD() {
		fields = nil
	}
	for _, field := range fields {
		const length = len(cmcdFieldPrefix)
		mayMatch := len(field.Name) > length && field.Name[length-1] == '-'
		if mayMatch && strings.EqualFold(field.Name[:length], cmcdFieldPrefix) {
			data.AddKeys(field.Value)
		}
	}
	_, query, _ := strings.Cut(request.Target, "?")
	for query != "" {
		var parameter string
		parameter, query, _ = strings.Cut(query, "&")
		if value, isCMCD := strings.CutPrefix(parameter, cmcdParameter); isCMCD {
			text, _ := url.QueryUnescape(value) // a malformed one is empty
			data.AddKeys(text)
		}
	}
	return data
}
