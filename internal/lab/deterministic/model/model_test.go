package model

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"
)

// testReceiver keeps what a socket delivers.
type testReceiver struct {
	world      *World
	data       []byte
	receivedAt time.Duration
	err        error
}

func (r *testReceiver) Receive(message Message) {
	r.data, r.receivedAt = append(r.data, message.Data...), r.world.Now()
}

func (r *testReceiver) HandleClose(err error) { r.err = err }

// testPair is an open connection from client to server, with a round trip of 40 ms.
type testPair struct {
	*World
	client, server *Process
	socket         *Socket
	atClient       *testReceiver
	atServer       *testReceiver
}

func newTestPair() *testPair {
	w := NewWorld(1, 0)
	p := &testPair{World: w, client: w.NewHost().Start(), server: w.NewHost().Start(), atClient: &testReceiver{world: w}, atServer: &testReceiver{world: w}}
	p.client.Host.Delay, p.server.Host.Delay = 10*time.Millisecond, 10*time.Millisecond
	p.server.Accept = func(socket *Socket) { socket.Receiver = p.atServer }
	p.socket = p.client.Dial(p.server.Host, 1, p.atClient)
	p.socket.Write([]byte("a"))
	p.RunUntil(time.Second)
	return p
}

func TestEventsRunByInstantAndThenInOrderOfScheduling(t *testing.T) {
	w, instants, order := NewWorld(1, 0), make([]time.Duration, 500), []int{}
	for index := range instants {
		instants[index] = w.DrawDuration(0, 20)
		w.Schedule(instants[index], func() { order = append(order, index) })
	}
	w.RunUntil(20)
	if len(order) != len(instants) || !slices.IsSortedFunc(order, func(a, b int) int { return int(instants[a]-instants[b])*len(instants) + a - b }) {
		t.Errorf("events ran in the order %v", order)
	}
}

func TestTransferTakesTheHandshakeAndTheLinkTime(t *testing.T) {
	p := newTestPair()
	if p.atServer.receivedAt != 60*time.Millisecond {
		t.Errorf("the first byte arrived at %v, expected one and a half round trips", p.atServer.receivedAt)
	}
	p.client.Host.Egress.Rate = 100 * (packetPayloadSize + packetHeaderSize)
	p.socket.Write(make([]byte, 100*packetPayloadSize))
	p.RunUntil(3 * time.Second)
	if elapsed := p.atServer.receivedAt - time.Second; (elapsed - 1020*time.Millisecond).Abs() > time.Millisecond {
		t.Errorf("100 packets took %v at 100 a second, expected 1.02 s", elapsed)
	}
}

func TestStreamSurvivesLossAndAPartition(t *testing.T) {
	p, expected := newTestPair(), []byte("a")
	p.client.Host.LossRate, p.client.Host.Jitter = 0.2, 30*time.Millisecond
	heal := p.server.Host.AddPartition(Partition{Inbound: true, Matches: func(*Host) bool { return true }})
	for index := range 200 {
		p.socket.Write([]byte{byte(index)})
		expected = append(expected, byte(index))
	}
	p.socket.Close()
	if p.RunUntil(3 * time.Second); len(p.atServer.data) != 1 || p.socket.GetStallTime() != 2*time.Second {
		t.Fatalf("%d bytes arrived and the stall is %v during the partition, expected 1 and 2 s", len(p.atServer.data), p.socket.GetStallTime())
	}
	heal()
	if p.RunUntil(time.Hour); !bytes.Equal(p.atServer.data, expected) || p.atServer.err != io.EOF {
		t.Errorf("the stream is %v and ends with %v, expected all bytes in order and EOF", p.atServer.data, p.atServer.err)
	}
}

func TestKillClosesConnectionsUnlessPowerIsLost(t *testing.T) {
	p := newTestPair()
	p.server.Kill(false)
	if p.RunUntil(2 * time.Second); p.atClient.err != io.EOF {
		t.Errorf("error is %v after a kill, expected EOF", p.atClient.err)
	}
	p = newTestPair()
	p.server.Kill(true)
	p.socket.Write([]byte("b"))
	if p.RunUntil(2 * time.Second); p.atClient.err != nil {
		t.Errorf("error is %v after a power loss, expected silence", p.atClient.err)
	}
	p.server.Host.Start()
	if p.RunUntil(5 * time.Second); p.atClient.err != ErrReset {
		t.Errorf("error is %v after the restart, expected a reset", p.atClient.err)
	}
}

func TestPauseAndQuotaDelayTimers(t *testing.T) {
	p, calls := newTestPair(), []time.Duration{}
	p.server.Host.CPUCores = 0.1
	for range 2 {
		p.server.After(time.Millisecond, func() {
			calls = append(calls, p.Now())
			p.server.Charge(10 * time.Millisecond)
		})
	}
	p.server.Pause()
	p.Schedule(2*time.Second, p.server.Resume)
	p.RunUntil(3 * time.Second)
	if expected := []time.Duration{2 * time.Second, 2100 * time.Millisecond}; !slices.Equal(calls, expected) {
		t.Errorf("timers ran at %v, expected %v", calls, expected)
	}
}

func TestLocalDeadlineIsNeverEarly(t *testing.T) {
	p, callCount := newTestPair(), 0
	p.server.Host.ClockOffset, p.server.Host.ClockDrift = -25*time.Second, 200e-6
	for range 100 {
		deadline := p.server.Now().Add(p.DrawDuration(0, time.Minute))
		p.server.NewTimer(func() {
			if callCount++; p.server.Now().Before(deadline) || p.server.Now().Sub(deadline) > time.Microsecond {
				t.Errorf("a timer for %v ran at %v", deadline, p.server.Now())
			}
		}).SetLocal(deadline)
	}
	if p.RunUntil(2 * time.Minute); callCount != 100 {
		t.Errorf("%d timers ran, expected 100", callCount)
	}
}
