package state_test

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/vokalo-live/vokalo/internal/directory/replicatest"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

var scheduleCount = flag.Int("schedules", 300, "seeded schedules")

type operationKind int

const (
	operationOpen operationKind = iota
	operationRevoke
	operationRead
)

const streamCount = 4

type operationInput struct {
	kind   operationKind
	stream int
	time   int64 // the token's issue time, or the time of revocation
}

type operationOutput struct {
	answered, revoked bool
	epoch             uint32
}

// streamModel is the sequential specification of one stream.
type streamModel struct {
	epoch               uint32
	issuedAt, revokedAt int64
}

var model = porcupine.Model{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		partitions := make([][]porcupine.Operation, streamCount)
		for _, operation := range history {
			// A read without an answer has no effect. A write without one stays open for ever.
			if input := operation.Input.(operationInput); input.kind != operationRead || operation.Output.(operationOutput).answered {
				partitions[input.stream] = append(partitions[input.stream], operation)
			}
		}
		return partitions
	},
	Init: func() any { return streamModel{} },
	Step: func(current, rawInput, rawOutput any) (bool, any) {
		stream, input, output := current.(streamModel), rawInput.(operationInput), rawOutput.(operationOutput)
		switch {
		case input.kind == operationOpen && input.time <= stream.revokedAt:
			return !output.answered || output.revoked, stream
		case input.kind == operationOpen:
			stream.epoch, stream.issuedAt = stream.epoch+1, max(stream.issuedAt, input.time)
		case input.kind == operationRevoke:
			stream.revokedAt = max(stream.revokedAt, stream.issuedAt, input.time)
		}
		return !output.answered || !output.revoked && output.epoch == stream.epoch, stream
	},
}

// recorder holds the clients' history. Its clock counts events.
type recorder struct {
	operations []porcupine.Operation
	clock      int64
}

// process is one replica process. It answers only the requests that it received.
type process struct {
	*state.State
	recorder *recorder
	waiting  map[uint64]bool
}

func (p *process) answerRequest(id uint64, output operationOutput) {
	if p.waiting[id] {
		delete(p.waiting, id)
		p.recorder.clock++
		p.recorder.operations[id].Output, p.recorder.operations[id].Return = output, p.recorder.clock
	}
}

func (p *process) Apply(data []byte) error {
	command, err := state.DecodeCommand(data[8:])
	result := p.State.Apply(command)
	p.answerRequest(binary.BigEndian.Uint64(data), operationOutput{true, errors.Is(result.Err, topology.ErrRevoked), result.Epoch})
	return err
}

func (p *process) ConfirmRead(data []byte) {
	id := binary.BigEndian.Uint64(data)
	name := fmt.Sprint("stream-", p.recorder.operations[id].Input.(operationInput).stream)
	p.answerRequest(id, operationOutput{answered: true, epoch: p.Streams[name].Epoch})
}

func (p *process) RestoreSnapshot(data []byte) (err error) {
	p.State, err = state.DecodeSnapshot(data)
	return err
}

func sendRequest(cluster *replicatest.Cluster, member *replicatest.Member) error {
	p := member.Application.(*process)
	input := operationInput{
		kind:   [...]operationKind{operationOpen, operationOpen, operationRevoke, operationRead, operationRead}[cluster.Random.IntN(5)],
		stream: cluster.Random.IntN(streamCount), time: int64(1 + cluster.TickCount + cluster.Random.IntN(20)),
	}
	id, name := uint64(len(p.recorder.operations)), fmt.Sprint("stream-", input.stream)
	p.recorder.clock++
	p.recorder.operations = append(p.recorder.operations, porcupine.Operation{
		Input: input, Call: p.recorder.clock, Output: operationOutput{}, Return: math.MaxInt64,
	})
	p.waiting[id] = true
	command := state.Command{Open: &state.Open{Stream: name, TokenIssuedAt: input.time}}
	switch input.kind {
	case operationRead:
		return member.Core.RequestRead(binary.BigEndian.AppendUint64(nil, id))
	case operationRevoke:
		command = state.Command{End: &state.End{Stream: name, RevokeAt: input.time}}
	}
	data, err := state.EncodeCommand(command)
	return errors.Join(err, member.Core.Propose(member.Core.Status().Term, append(binary.BigEndian.AppendUint64(nil, id), data...)))
}

func TestEpochHistoriesAreLinearizableUnderFaults(t *testing.T) {
	answeredCount, operationCount := 0, 0
	for seed := range uint64(*scheduleCount) {
		history := new(recorder)
		cluster := replicatest.NewCluster(seed, 3+2*int(seed%2), func() replicatest.Application {
			return &process{recorder: history, waiting: map[uint64]bool{}}
		})
		for round := range 14 {
			if round < 11 {
				cluster.InjectFault()
			} else {
				cluster.Heal()
			}
			for range cluster.Random.IntN(25) {
				for _, leader := range cluster.FindLeaders() {
					if err := sendRequest(cluster, leader); err != nil {
						t.Fatalf("seed %d: %v", seed, err)
					}
				}
				cluster.RunTicks(1)
			}
		}
		if result := porcupine.CheckOperationsTimeout(model, history.operations, time.Minute); result != porcupine.Ok || cluster.Err() != nil {
			t.Fatalf("seed %d: checker result %s, cluster error %v", seed, result, cluster.Err())
		}
		for _, operation := range history.operations {
			if operationCount++; operation.Output.(operationOutput).answered {
				answeredCount++
			}
		}
	}
	t.Logf("%d operations, %d answered", operationCount, answeredCount)
	if answeredCount < 20**scheduleCount {
		t.Fatal("too few answers to show anything")
	}
}
