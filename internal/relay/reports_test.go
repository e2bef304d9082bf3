package relay

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/experience"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

const testCMCD = `bl=2100,br=2560,d=1000,dl=2100,mtp=48100,ot=av,sf=h,` +
	`sid="6e2fb550-c457-11e9-bb97-0800200c9a66",st=l,tb=2560`

// listCMCDRequests returns a browser's request for a segment, by where it has CMCD.
func listCMCDRequests() map[string]*delivery.Request {
	target := "/v1/streams/shop/hls/" + strings.Repeat("t", 120) + "/2/17.m4s"
	var fields []delivery.Field
	for name := range strings.FieldsSeq("user-agent accept origin sec-fetch-site sec-fetch-mode sec-fetch-dest " +
		"referer accept-encoding accept-language sec-ch-ua sec-ch-ua-mobile priority") {
		fields = append(fields, delivery.Field{Name: name, Value: "x"})
	}
	return map[string]*delivery.Request{
		"none":   {Target: target, Fields: fields},
		"query":  {Target: target + "?hops=1&CMCD=" + url.QueryEscape(testCMCD), Fields: fields},
		"header": {Target: target, Fields: append(fields, delivery.Field{Name: "CMCD-Session", Value: testCMCD})},
	}
}

func TestCMCDIsReadFromTheQueryAndTheHeader(t *testing.T) {
	for name, request := range listCMCDRequests() {
		if data := parseCMCD(request); (name == "none") != (data.SessionID != "6e2fb550-c457-11e9-bb97-0800200c9a66") {
			t.Errorf("%s: got %+v", name, data)
		}
	}
}

func BenchmarkCMCD(b *testing.B) {
	for name, request := range listCMCDRequests() {
		b.Run(name, func(b *testing.B) {
			collector, now := experience.NewCollector(func(string) bool { return true }), time.Now()
			for b.Loop() {
				if data := parseCMCD(request); data.SessionID != "" {
					collector.AddCMCD(now, experience.Viewer{Stream: "shop"}, &data)
				}
			}
		})
	}
}

func BenchmarkReport(b *testing.B) {
	collector, now := experience.NewCollector(func(string) bool { return true }), time.Now()
	target := fmt.Sprintf("/v1/streams/shop/reports?session=%032d&watched_ms=20000&stalled_ms=0&stall_count=0"+
		"&bitrate=2560000&delay_ms=1400", 1)
	for b.Loop() {
		stream, report, _ := parseReport(target)
		now = now.Add(time.Minute)
		collector.AddReport(now, experience.Viewer{Stream: stream}, report)
	}
}
