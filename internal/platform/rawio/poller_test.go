package rawio_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/rawio"
)

// connectToPoller returns both ends of a loopback connection.
func connectToPoller(t *testing.T, poller *rawio.Poller) (polled, peer net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if peer, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	polled = poller.Adopt(accepted)
	t.Cleanup(func() {
		polled.Close()
		peer.Close()
	})
	return polled, peer
}

func TestPollerDeliversEachSocketsBytesAndEnd(t *testing.T) {
	poller := rawio.NewPoller(time.Millisecond)
	for range 2 { // the second round restarts a poller that has become empty
		var transfers sync.WaitGroup
		for seed := range byte(20) {
			polled, peer := connectToPoller(t, poller)
			expected := make([]byte, int(seed)*50_000)
			rand.NewChaCha8([32]byte{seed}).Read(expected)
			transfers.Go(func() {
				defer peer.Close()
				peer.Write(expected) // a failure shows at the reader
			})
			transfers.Go(func() {
				defer polled.Close()
				if actual, err := io.ReadAll(polled); err != nil || !bytes.Equal(actual, expected) {
					t.Errorf("socket %d: read %d bytes and error %v, expected the %d written", seed, len(actual), err, len(expected))
				}
			})
		}
		transfers.Wait()
	}
}

func TestCloseEndsAPolledRead(t *testing.T) {
	polled, _ := connectToPoller(t, rawio.NewPoller(time.Millisecond))
	time.AfterFunc(10*time.Millisecond, func() { polled.Close() })
	if _, err := polled.Read(make([]byte, 8)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Read returned %v after Close, expected %v", err, net.ErrClosed)
	}
}

func TestDeferredInputWakesNoReadButADeadlineDoes(t *testing.T) {
	polled, peer := connectToPoller(t, rawio.NewPoller(time.Millisecond))
	deferrer, canDefer := polled.(rawio.Deferrer)
	if !canDefer {
		t.Skip("this platform has no poller")
	}
	deferrer.DeferInput(time.Hour)
	peer.Write([]byte{1})
	polled.SetDeadline(time.Now().Add(50 * time.Millisecond))
	if _, err := polled.Read(make([]byte, 2)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Read returned error %v, expected the deadline's", err)
	}
	deferrer.DeferInput(0)
	polled.SetDeadline(time.Time{})
	if size, err := polled.Read(make([]byte, 2)); size != 1 {
		t.Fatalf("Read returned %d bytes and error %v, expected 1 byte", size, err)
	}
}
