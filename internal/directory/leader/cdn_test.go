package leader

import (
	"reflect"
	"testing"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestCDNHintCountsSpareCapacityInWholeViewers(t *testing.T) {
	audience := &topology.CDNReport{Viewers: 12, ReturningViewers: 10, Rate: 1000}
	for _, test := range []struct {
		reports  []topology.Report
		expected topology.CDNHint
	}{
		{[]topology.Report{{CDN: audience, Spare: 99}, {CDN: &topology.CDNReport{}, Spare: 99}}, topology.CDNHint{}},
		{[]topology.Report{{CDN: audience}, {CDN: audience, Spare: 500}}, topology.CDNHint{ReturnShare: 0.25}},
		{[]topology.Report{{CDN: audience, Spare: 5000}}, topology.CDNHint{ReturnShare: 1}},
		{[]topology.Report{{CDN: &topology.CDNReport{}, Spare: 1}}, topology.CDNHint{ReturnShare: 1}},
		{[]topology.Report{{CDN: audience, Spare: 5000, QueuedViewers: 1}}, topology.CDNHint{}},
	} {
		var relays []*Session
		for _, report := range test.reports {
			relays = append(relays, &Session{Report: report})
		}
		test.expected.HasSharedTimeline = true
		if actual := computeCDNHint(relays); actual != test.expected {
			t.Errorf("%+v: got %+v, expected %+v", test.reports, actual, test.expected)
		}
	}
}

func TestCDNHintTakesTheCapacityForCopiesFromKnownSources(t *testing.T) {
	small, large := &topology.CDNCopies{FreeRate: 10}, &topology.CDNCopies{FreeRate: 90}
	first := &topology.CDNCopies{HasSource: true, FreeRate: 30, Streams: []uint32{2, 3}}
	second := &topology.CDNCopies{HasSource: true, FreeRate: 20, Streams: []uint32{1, 2}}
	for index, test := range []struct {
		reports  []*topology.CDNCopies
		expected *topology.CDNCopies
	}{
		{[]*topology.CDNCopies{small, large}, small},
		{[]*topology.CDNCopies{first, nil}, nil},
		{[]*topology.CDNCopies{small, first, second, large}, &topology.CDNCopies{HasSource: true, FreeRate: 30, Streams: []uint32{1, 2, 3}}},
	} {
		var relays []*Session
		for _, copies := range test.reports {
			relays = append(relays, &Session{Report: topology.Report{CDN: &topology.CDNReport{Copies: copies}}})
		}
		if actual := computeCDNHint(relays).Copies; !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("case %d: got %+v, expected %+v", index, actual, test.expected)
		}
	}
}
