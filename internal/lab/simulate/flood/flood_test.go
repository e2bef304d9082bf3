package flood

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestEachRequestHasItsOwnHandshakeAndName(t *testing.T) {
	sources, err := network.NewLoopback().AddFloodAddresses()
	if err != nil {
		testutil.SkipOutsideCI(t, "%v", err)
	}
	var mutex sync.Mutex
	paths, addresses := map[string]bool{}, map[netip.Addr]bool{}
	server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		address := netip.MustParseAddrPort(r.RemoteAddr).Addr()
		if r.TLS.DidResume || !sources.Contains(address) {
			t.Errorf("request from %s has DidResume %t, expected a full handshake from %s", address, r.TLS.DidResume, sources)
		}
		paths[r.URL.Path], addresses[address] = true, true
	}))
	result, err := Run(t.Context(), Config{
		Target: netip.MustParseAddrPort(server.Listener.Addr().String()), UseTLS: true, Sources: sources,
		Stream: scenario.UnknownStream, RequestsPerS: 100, Duration: 250 * time.Millisecond,
	})
	server.Close()
	if expected := (Result{25, 25}); err != nil || result != expected || len(paths) != 25 || len(addresses) < 15 {
		t.Errorf("result is %+v, %v with %d paths from %d addresses, expected %+v with 25 paths from about as many", result, err, len(paths), len(addresses), expected)
	}
}
