package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// MaxReplicas is the largest supported group.
const MaxReplicas = 7

const envelopeVersion = 1

// Kind is the type of an Envelope.
type Kind uint8

// The envelope types.
const (
	KindRaft   Kind = iota + 1 // carries Message
	KindProbe                  // asks for a KindAnswer with the same Nonce
	KindAnswer                 // carries Term, Position and CaughtUp
)

// Position identifies the last entry of a log.
type Position struct{ Term, Index uint64 }

// Less reports whether a log ending at p is less up to date than one ending at other, in Raft's election order.
func (p Position) Less(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// Header is the fixed-size part of an Envelope.
type Header struct {
	Kind     Kind
	From, To uint8 // replica IDs, from 1
	// Incarnations holds, at index ID-1, the highest incarnation of each replica that the sender knows.
	Incarnations [MaxReplicas]uint64
	Nonce        uint64
	Term         uint64
	Position     Position
	CaughtUp     bool
}

// Envelope is one message between replicas. The transport may lose, repeat, delay and reorder envelopes.
type Envelope struct {
	Header
	Message *raftpb.Message
}

// AppendEnvelope appends the wire form of envelope: version, header, message length, message.
func AppendEnvelope(buffer []byte, envelope Envelope) ([]byte, error) {
	buffer, err := binary.Append(append(buffer, envelopeVersion), binary.BigEndian, &envelope.Header)
	if err != nil {
		return nil, err
	}
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(proto.Size(envelope.Message)))
	return proto.MarshalOptions{}.MarshalAppend(buffer, envelope.Message)
}

// ParseEnvelopes decodes the concatenated output of AppendEnvelope.
func ParseEnvelopes(data []byte) ([]Envelope, error) {
	var envelopes []Envelope
	for len(data) > 0 {
		if data[0] != envelopeVersion {
			return nil, fmt.Errorf("envelope version %d is not the supported version %d", data[0], envelopeVersion)
		}
		var envelope Envelope
		headerSize, err := binary.Decode(data[1:], binary.BigEndian, &envelope.Header)
		if err != nil || len(data) < 1+headerSize+4 {
			return nil, errors.New("envelope header is truncated")
		}
		size := binary.BigEndian.Uint32(data[1+headerSize:])
		data = data[1+headerSize+4:]
		if uint64(size) > uint64(len(data)) {
			return nil, fmt.Errorf("envelope message length %d exceeds the remaining %d bytes", size, len(data))
		}
		if envelope.Kind == KindRaft {
			envelope.Message = new(raftpb.Message)
			if err := proto.Unmarshal(data[:size], envelope.Message); err != nil {
				return nil, fmt.Errorf("decode Raft message: %w", err)
			}
		}
		envelopes, data = append(envelopes, envelope), data[size:]
	}
	return envelopes, nil
}
