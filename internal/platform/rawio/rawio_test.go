package rawio

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

func connectPair(t *testing.T) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if client, err = net.Dial("tcp", listener.Addr().String()); err == nil {
		server, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close(); server.Close() })
	return Wrap(client), Wrap(server)
}

func TestTransferLargerThanSocketBuffers(t *testing.T) {
	client, server := connectPair(t)
	sent := make([]byte, 32<<20)
	rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		if size, err := client.Write(sent); size != len(sent) || err != nil {
			t.Errorf("Write returned %d, %v, expected %d", size, err, len(sent))
		}
		client.Close()
	}()
	if received, err := io.ReadAll(server); err != nil || !bytes.Equal(received, sent) {
		t.Errorf("received %d bytes with error %v, expected the %d that were sent", len(received), err, len(sent))
	}
}

func TestDeadlineAndCloseEndRead(t *testing.T) {
	client, _ := connectPair(t)
	client.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Read returned %v, expected a timeout", err)
	}
	client.SetReadDeadline(time.Time{})
	time.AfterFunc(time.Millisecond, func() { client.Close() })
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Read returned %v, expected net.ErrClosed", err)
	}
}

func TestBatchedReadsReceiveEverything(t *testing.T) {
	client, server := connectPair(t)
	receiver := server.(*Conn)
	receiver.SetReadBatching(true)
	poller := alarm.StartPeriodic(time.Millisecond, receiver.Poll)
	defer poller.Stop()
	go io.Copy(receiver, receiver)
	for _, size := range []int{1, 100, batchThreshold + 1, 1} {
		sent, echoed := bytes.Repeat([]byte{byte(size)}, size), make([]byte, size)
		client.Write(sent)
		if _, err := io.ReadFull(client, echoed); err != nil || !bytes.Equal(echoed, sent) {
			t.Fatalf("echo of %d bytes differs or failed with %v", size, err)
		}
	}
}
