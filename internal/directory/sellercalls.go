package directory

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// This file serves the calls that relays make for sellers: opens, renewals and token checks.

const (
	// maxSellerCallCount calls are in progress at a time. That is enough for 10,000 opens a second at a commit time of
	// 50 ms, and bounds the entries that any other command finds ahead of it in the log.
	maxSellerCallCount = 512
	// maxSellerWait leaves a call that starts the time to be answered within a gateway's timeout of 1.5 s.
	maxSellerWait = 500 * time.Millisecond
)

// sellerPlan is a call that has been checked.
type sellerPlan struct {
	open *state.Open // to commit before finish, or nil
	// finish returns the reply, given the result of open.
	finish func(state.Result) (any, error)
}

type sellerOutcome struct {
	reply any
	err   error
}

// sellerPlanners has the function that checks a call's body, by path.
var sellerPlanners = map[string]func(*term, auth.Identity, []byte) (sellerPlan, error){
	protocol.PathOpen:       decodeSellerCall((*term).planOpen),
	protocol.PathRenew:      decodeSellerCall((*term).planRenewal),
	protocol.PathCheckToken: decodeSellerCall((*term).planTokenCheck),
}

func decodeSellerCall[Request any](
	plan func(*term, auth.Identity, *Request) (sellerPlan, error),
) func(*term, auth.Identity, []byte) (sellerPlan, error) {
	return func(t *term, peer auth.Identity, body []byte) (sellerPlan, error) {
		var request Request
		if err := json.Unmarshal(body, &request); err != nil {
			return sellerPlan{}, fmt.Errorf("%w: %w", state.ErrInvalid, err)
		}
		return plan(t, peer, &request)
	}
}

// newSingleCallHandler serves the one call that a request to path has.
func (s *server) newSingleCallHandler(path string) http.Handler {
	return adaptNodeCall(s, func(t *term, ctx context.Context, peer auth.Identity, body *json.RawMessage) (any, error) {
		outcomes, err := t.runSellerCalls(ctx, peer, []protocol.Call{{Path: path, Body: *body}})
		if err != nil {
			return nil, err
		}
		return outcomes[0].reply, outcomes[0].err
	})
}

func (t *term) handleBatch(ctx context.Context, peer auth.Identity, batch *protocol.Batch) (any, error) {
	if count := len(batch.Calls); count > protocol.MaxBatchSize {
		return nil, fmt.Errorf("%w: the batch has %d calls, and the limit is %d",
			state.ErrInvalid, count, protocol.MaxBatchSize)
	}
	outcomes, err := t.runSellerCalls(ctx, peer, batch.Calls)
	if err != nil {
		return nil, err
	}
	results := make([]protocol.CallResult, len(outcomes))
	for index, outcome := range outcomes {
		if outcome.err != nil {
			results[index] = protocol.CallResult{Status: getStatusCode(outcome.err), Message: outcome.err.Error()}
			continue
		}
		results[index].Status = http.StatusOK
		if results[index].Body, err = json.Marshal(outcome.reply); err != nil {
			return nil, err
		}
	}
	return protocol.BatchReply{Results: results}, nil
}

// runSellerCalls returns the outcome of each of calls, or an error for all of them. It refuses them before any
// signature is checked, unless they can start within maxSellerWait.
func (t *term) runSellerCalls(ctx context.Context, peer auth.Identity, calls []protocol.Call) ([]sellerOutcome, error) {
	waitContext, cancel := context.WithTimeout(ctx, maxSellerWait)
	defer cancel()
	if t.sellerCalls.Acquire(waitContext, int64(len(calls))) != nil {
		return nil, errBusy
	}
	defer t.sellerCalls.Release(int64(len(calls)))
	slot := t.work.newSlot(classSeller)
	if err := t.acquireSlot(waitContext, slot); err != nil {
		return nil, err
	}
	defer slot.release()
	plans, outcomes := make([]sellerPlan, len(calls)), make([]sellerOutcome, len(calls))
	var commands []state.Command
	for index, call := range calls {
		if planner := sellerPlanners[call.Path]; planner == nil {
			outcomes[index].err = fmt.Errorf("%w: no call has the path %.80q", state.ErrNotFound, call.Path)
		} else if plans[index], outcomes[index].err = planner(t, peer, call.Body); plans[index].open != nil {
			commands = append(commands, state.Command{Open: plans[index].open})
		}
	}
	slot.release()
	results, err := t.commitAll(ctx, commands)
	if err != nil {
		return nil, err
	}
	for index, plan := range plans {
		var result state.Result
		if plan.open != nil {
			result, results = results[0], results[1:]
			outcomes[index].err = result.Err
		}
		if outcomes[index].err == nil {
			outcomes[index].reply, outcomes[index].err = plan.finish(result)
		}
	}
	return outcomes, nil
}

func (t *term) planOpen(peer auth.Identity, request *protocol.OpenRequest) (sellerPlan, error) {
	issuedAt, extension, err := t.authorizeOpen(peer, request)
	if err != nil {
		return sellerPlan{}, err
	}
	if err := t.checkAuthority(); err != nil {
		return sellerPlan{}, err
	}
	if err := segment.ValidateStreamName(request.Stream); err != nil { // an oversized one would fail the whole batch
		return sellerPlan{}, fmt.Errorf("%w: %w", state.ErrInvalid, err)
	}
	open := &state.Open{Stream: request.Stream, TokenIssuedAt: issuedAt, NamesShow: true}
	t.mutex.Lock()
	open.EpochCount = t.tracker.SelectEpochCount(t.state, request, t.getElapsed())
	t.mutex.Unlock()
	return sellerPlan{open: open, finish: func(result state.Result) (any, error) {
		t.metrics.opens.Inc()
		grant := auth.Grant{
			Stream: request.Stream, Epoch: result.Epoch, LaterEpochCount: result.LastEpoch - result.Epoch,
			Show: result.Show, TokenExtension: extension,
		}
		grant.TokenBitrate = auth.PeekPublishRight(request.Token).Bitrate
		return t.signGrant(grant, false)
	}}, nil
}

func (t *term) planRenewal(_ auth.Identity, request *protocol.RenewRequest) (sellerPlan, error) {
	grant, err := t.keys.VerifyGrant(request.Grant)
	if err != nil {
		return sellerPlan{}, fmt.Errorf("%w: %w", state.ErrInvalid, err)
	}
	return sellerPlan{finish: func(state.Result) (any, error) { return t.signGrant(grant, true) }}, nil
}

func (t *term) signGrant(grant auth.Grant, isRenewal bool) (protocol.OpenReply, error) {
	t.mutex.Lock()
	t.tracker.FillGrant(t.state, &grant, t.getElapsed())
	if isRenewal {
		t.tracker.ClaimHeadroom(grant, t.getElapsed())
	}
	t.mutex.Unlock()
	signed, err := t.keys.SignGrant(grant)
	return protocol.OpenReply{Grant: signed}, err
}

func (t *term) planTokenCheck(_ auth.Identity, request *protocol.OpenRequest) (sellerPlan, error) {
	right, err := t.keys.VerifyPublishToken(request.Token, request.Stream)
	return sellerPlan{finish: func(state.Result) (any, error) {
		if err != nil {
			return protocol.TokenReply{Refusal: err.Error()}, nil
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return protocol.TokenReply{
			IsValid: true, IsRevoked: t.state.Streams[request.Stream].IsRevoked(right.IssuedAt.Unix()),
			OnAirEpoch: t.tracker.GetStreamTotals().Get(request.Stream).GetEpoch(),
		}, nil
	}}, nil
}
