package directory_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestSaleIsPlannedWithItsOwnBitratesAndWarnsOfTheQuota(t *testing.T) {
	t.Parallel()
	cloud, err := provider.NewProcess(provider.ProcessConfig{
		Behavior:   provider.Behavior{Quota: 1, BootDelays: []time.Duration{time.Millisecond}},
		StartRelay: func(string) error { return nil }, StopRelay: func(string) error { return nil },
	})
	requireNoError(t, err)
	defer cloud.Close()
	cloudServer := httptest.NewServer(provider.NewHandler(cloud, "secret"))
	defer cloudServer.Close()
	cluster := startCluster(t, 1, config.Directory{Cloud: config.Cloud{Quota: 50, NodeMbps: 5000, URLs: []string{cloudServer.URL}, Secret: "secret"}})
	// The present audience watches other streams at 0.8 Mbit/s.
	cluster.startRelay("edge", topology.TierEdge).report.Store(&topology.Report{Limit: 9e7, ViewerRate: 1e7, Viewers: 100})
	addSale := func(stream string, delay time.Duration, bitrates ...uint64) (admin.Sale, error) {
		opens := time.Now().Add(delay)
		return cluster.admin.AddSale(t.Context(), admin.Sale{ID: stream, Stream: stream, Opens: opens, Ends: opens.Add(time.Minute), ExpectedViewers: 100_000, Bitrates: bitrates})
	}
	_, err = addSale("stated", time.Hour, 0)
	requireStatusCode(t, err, http.StatusBadRequest)
	// 130,000 viewers of 4 Mbit/s, with packet headers.
	const expected = "demand will be 54"
	if sale, err := addSale("stated", time.Hour, 4_000_000); err != nil || !strings.Contains(sale.Warning, expected) || !strings.Contains(sale.Warning, "quota is 50") {
		t.Errorf("got %+v and error %v, expected a warning with %q", sale, err, expected)
	}
	if sale, err := addSale("live", 2*time.Hour); err != nil || !strings.Contains(sale.Warning, "states no bitrate") {
		t.Errorf("got %+v and error %v, expected a warning about the unknown bitrate", sale, err)
	}
	cluster.startOrigin("a", 0).report.Store(&topology.Report{Streams: []topology.StreamReport{
		{Stream: "live", Epoch: 1, Bitrates: topology.BitrateRange{Lowest: 4_000_000, Highest: 4_000_000}},
	}})
	waitUntil(t, "the live stream's bitrate is used", func() bool {
		sales, err := cluster.admin.ListSales(t.Context())
		return err == nil && strings.Contains(sales[1].Warning, expected) && !strings.Contains(sales[1].Warning, "states no bitrate")
	})
	_, err = addSale("live", time.Minute)
	requireNoError(t, err)
	waitUntil(t, "the whole quota is ordered", func() bool { return cluster.getStatus().Autoscaler.TargetCount == 50 })
}
