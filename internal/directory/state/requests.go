package state

import (
	"errors"
	"fmt"
)

const (
	// maxTargetChangeCount bounds State.TargetChanges.
	maxTargetChangeCount = 10_000
	// revocationWindowSeconds is the age up to which a revocation also ends the epochs that began after its RequestID.
	// A seller could otherwise prevent it by opening epochs without a pause.
	revocationWindowSeconds = 2
)

// ErrStaleRequest marks an operator's request that has had no effect, and needs a new RequestID.
var ErrStaleRequest = errors.New("the request ID is stale, and the request has had no effect")

// RequestID identifies all attempts of one operator's request, and the state in which the operator made it.
// It needs Version3.
type RequestID struct {
	Nonce       uint64 `json:"nonce"`   // not 0
	ChangeCount uint64 `json:"changes"` // State.TargetChangeCount
	OpenCount   uint64 `json:"opens"`   // State.OpenCount
	IssuedAt    int64  `json:"issued"`  // Unix seconds
	// IsExpired is set by the leader that proposes the command.
	IsExpired bool `json:"expired,omitempty"`
}

// TargetChange records a command on something that an operator can change.
type TargetChange struct {
	Target    string `json:"t"`
	Nonce     uint64 `json:"n,omitempty"` // of its RequestID, if any
	Epoch     uint32 `json:"e,omitempty"` // Result.Epoch
	HasFailed bool   `json:"f,omitempty"`
}

// getStream returns the stream whose broadcast c ends, or "".
func (c Command) getStream() string {
	if c.End != nil {
		return c.End.Stream
	} else if c.DeleteRecordings != nil {
		return *c.DeleteRecordings
	}
	return ""
}

// getTarget returns TargetChange.Target, or "" if the order of c and an operator's request does not matter.
func (c Command) getTarget() string {
	format := func(kind, name string) string { return fmt.Sprintf("%s %.*q", kind, maxTextLength, name) }
	switch {
	case c.End != nil || c.DeleteRecordings != nil:
		return format("stream", c.getStream())
	case c.OrderRecording != nil:
		return format("recording "+c.OrderRecording.Span.String()+" of stream", c.OrderRecording.Stream)
	case c.Activate != nil:
		return format("node", c.Activate.Node.ID)
	case c.StartDrain != nil:
		return format("node", c.StartDrain.NodeID)
	case c.CancelDrain != nil:
		return format("node", c.CancelDrain.NodeID)
	case c.RemoveNode != "":
		return format("node", c.RemoveNode)
	case c.AddSale != nil:
		return format("sale", c.AddSale.Sale.ID)
	case c.RemoveSale != "":
		return format("sale", c.RemoveSale)
	case c.Withdraw != nil:
		return format("credential", c.Withdraw.NodeID)
	case c.ChangePolicy != nil:
		return "the policy"
	case c.SetTargetShardCount != 0:
		return "the shard count"
	}
	return ""
}

// Apply executes command. One with a RequestID takes effect at most once, and only if its target has not changed since.
func (s *State) Apply(command Command) Result {
	change := TargetChange{Target: command.getTarget()}
	if change.Target == "" || !s.HasVersion(Version3) {
		return s.applyChange(command)
	}
	if command.Request != nil {
		if result, isDecided := s.findRequestResult(command, change.Target); isDecided {
			return result
		}
		change.Nonce = command.Request.Nonce
	}
	result := s.applyChange(command)
	if change.Epoch, change.HasFailed = result.Epoch, result.Err != nil; !change.HasFailed || command.Request != nil {
		s.TargetChangeCount++
		s.TargetChanges = append(s.TargetChanges[max(len(s.TargetChanges)+1-maxTargetChangeCount, 0):], change)
	}
	return result
}

// findRequestResult returns the result of a command with a RequestID that must not be executed.
func (s *State) findRequestResult(command Command, target string) (result Result, isDecided bool) {
	request := command.Request
	laterCount := s.TargetChangeCount - request.ChangeCount
	if laterCount > uint64(len(s.TargetChanges)) {
		return Result{Err: fmt.Errorf("%w: the request ID is of another directory, or over %d changes old; "+
			"check whether the request has taken effect", ErrConflict, maxTargetChangeCount)}, true
	}
	for _, later := range s.TargetChanges[len(s.TargetChanges)-int(laterCount):] {
		switch {
		case later.Target != target:
		case later.Nonce == request.Nonce && later.HasFailed:
			return Result{Err: fmt.Errorf("%w: an earlier attempt was refused", ErrStaleRequest)}, true
		case later.Nonce == request.Nonce:
			return Result{Epoch: later.Epoch, IsRepeat: true}, true
		case !later.HasFailed:
			return Result{Err: fmt.Errorf("%w: %s has changed since", ErrStaleRequest, target)}, true
		}
	}
	end := command.End
	isRecentRevocation := end != nil && end.RevokeAt != 0 && end.RevokeAt-request.IssuedAt <= revocationWindowSeconds
	if s.Streams[command.getStream()].OpenNumber > request.OpenCount && !isRecentRevocation {
		result.Err = fmt.Errorf("%w: %s has a later epoch", ErrStaleRequest, target)
	} else if request.IsExpired {
		result.Err = fmt.Errorf("%w: it has expired", ErrStaleRequest)
	}
	return result, result.Err != nil
}
