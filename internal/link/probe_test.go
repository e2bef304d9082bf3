package link_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestProbeSucceedsOnlyWhileAProcessServes(t *testing.T) {
	root := t.TempDir()
	testutil.RequireNoError(t, auth.CreateKeys(root))
	keys, err := auth.LoadRoleKeys(root, topology.RoleRelay)
	testutil.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	address := listener.Addr().String()

	shortContext, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := link.Probe(shortContext, address); err == nil || errors.Is(err, link.ErrProbeRefused) {
		t.Errorf("error = %v while only the kernel accepts, expected a timeout", err)
	}

	serveContext, stopServing := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { link.Serve(serveContext, listener, keys, nil, slog.New(slog.DiscardHandler)) })
	if err := link.Probe(t.Context(), address); err != nil {
		t.Errorf("error = %v while Serve runs, expected none", err)
	}
	stopServing()
	serving.Wait()

	// No process can listen on port 0, whereas another test may take the listener's port.
	if err := link.Probe(t.Context(), "127.0.0.1:0"); !errors.Is(err, link.ErrProbeRefused) {
		t.Errorf("error = %v without a listener, expected ErrProbeRefused", err)
	}
}
