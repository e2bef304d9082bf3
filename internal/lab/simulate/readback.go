package simulate

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/adminview"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// repairTimeout bounds the wait for a hall to catch up with its peer.
	repairTimeout = 3 * time.Minute
	// readTimeout bounds all reads from one origin.
	readTimeout          = 10 * time.Minute
	readRetryInterval    = 250 * time.Millisecond
	readAttemptCount     = 4
	connectionsPerOrigin = 4
	// killSampleTimeout bounds the delay that reading an origin's counter adds to its kill.
	killSampleTimeout  = 200 * time.Millisecond
	finalSampleTimeout = 10 * time.Second
)

func liftRates(link network.Shaper) error {
	if err := link.SetRates(network.Rates{}); !errors.Is(err, network.ErrUnshaped) {
		return err
	}
	return nil
}

// readBack lifts the shaping, waits for repair, and reads the acked segments of
// this host's broadcasters from each hall alone.
func (r *run) readBack(ctx context.Context) error {
	if r.cluster.Site != nil {
		if err := liftRates(r.cluster.Site); err != nil {
			return err
		}
	}
	for _, node := range r.cluster.ListNodes() {
		if node.Tier != scenario.TierOrigin {
			continue
		}
		if err := liftRates(node.Link); err != nil {
			return err
		}
		if err := r.sampleOriginReads(node, finalSampleTimeout); err != nil {
			r.addError(fmt.Errorf("read the counters of %s: %w", node.ID, err))
		}
	}
	requests, err := verify.PlanReadBack(r.OutputDirectory, r.load.config.ListWorkerIndexes())
	if err != nil {
		return err
	}
	begin := time.Now()
	table := topology.ShardTable{Count: r.Scenario.Topology.Origins.Shards}
	if r.AddedShardCount > 0 {
		shards, err := r.cluster.Admin.GetShards(ctx)
		table = adminview.ParseShards(shards)
		if err != nil {
			return fmt.Errorf("get the shard table: %w", err)
		}
	}
	shardRequests := verify.SplitByShard(requests, table)
	var group sync.WaitGroup
	for index, node := range r.cluster.Layout.Nodes {
		if node.Tier != scenario.TierOrigin || len(shardRequests[node.Shard]) == 0 {
			continue
		}
		group.Go(func() {
			results := r.readOrigin(ctx, node.Spec, r.cluster.GetEndpoint(index), shardRequests[node.Shard])
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.record.ReadBack = append(r.record.ReadBack, results...)
		})
	}
	group.Wait()
	r.logger.Info("read back both halls", "streams", len(requests), "after", time.Since(begin).Round(time.Millisecond))
	return ctx.Err()
}

func (r *run) dialOrigin(ctx context.Context, endpoint network.Endpoint) (*history.Client, error) {
	return history.Dial(ctx, cluster.GetNodeAddress(endpoint), r.cluster.GetKeys())
}

// waitForOriginStatus polls an origin until isAccepted, and returns the last error if ctx ends first.
func (r *run) waitForOriginStatus(ctx context.Context, endpoint network.Endpoint, isAccepted func(history.Status) bool) (status history.Status, err error) {
	for {
		var client *history.Client
		if client, err = r.dialOrigin(ctx, endpoint); err == nil {
			status, err = client.GetStatus(ctx)
			client.Close()
		}
		if err == nil && isAccepted(status) {
			return status, nil
		}
		if !waitFor(ctx, readRetryInterval) {
			return status, errors.Join(err, ctx.Err())
		}
	}
}

// sampleOriginReads records a running origin's read counter, which a kill resets.
func (r *run) sampleOriginReads(node *cluster.Node, timeout time.Duration) error {
	if node.Tier != scenario.TierOrigin || node.GetState() != cluster.StateRunning {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	status, err := r.waitForOriginStatus(ctx, node.Link.GetEndpoint(), func(history.Status) bool { return true })
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.OriginReads = append(r.record.OriginReads, verify.OriginReads{Hall: node.Hall, Shard: node.Shard, MaxReads: status.MaxReads})
	return nil
}

func (r *run) sampleBeforeKill(node *cluster.Node) {
	if err := r.sampleOriginReads(node, killSampleTimeout); err != nil {
		r.logger.Warn("origin's read counter is lost with the kill", "node", node.ID, "error", err)
	}
}

func (r *run) readOrigin(ctx context.Context, origin cluster.Spec, endpoint network.Endpoint, requests []verify.ReadBackRequest) []verify.ReadBackResult {
	repairContext, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	if _, err := r.waitForOriginStatus(repairContext, endpoint, func(status history.Status) bool { return status.CaughtUp }); err != nil {
		r.addError(fmt.Errorf("%s did not catch up with its peer within %s of the run's end: %w", origin.ID, repairTimeout, err))
	}
	ctx, cancel = context.WithTimeout(ctx, readTimeout)
	defer cancel()
	results := make([]verify.ReadBackResult, len(requests))
	var group sync.WaitGroup
	for first := range connectionsPerOrigin {
		group.Go(func() {
			reader := originReader{scenario: r.Scenario, dial: func() (*history.Client, error) { return r.dialOrigin(ctx, endpoint) }}
			defer reader.disconnect()
			for index := first; index < len(requests); index += connectionsPerOrigin {
				results[index] = reader.readWithRetries(ctx, requests[index])
				results[index].Hall, results[index].Shard = origin.Hall, origin.Shard
			}
		})
	}
	group.Wait()
	return results
}

// originReader reads from one origin over one connection.
type originReader struct {
	scenario *scenario.Scenario
	dial     func() (*history.Client, error)
	client   *history.Client
	// failureCount counts consecutive failed attempts. At readAttemptCount the
	// origin is taken for down, and each later request gets a single attempt.
	failureCount int
	buffer       []byte
}

func (o *originReader) disconnect() {
	if o.client != nil {
		o.client.Close()
		o.client = nil
	}
}

// readWithRetries retries failed connections. An origin's answer is final.
func (o *originReader) readWithRetries(ctx context.Context, request verify.ReadBackRequest) verify.ReadBackResult {
	for {
		result, err := o.readRequest(ctx, request)
		if err == nil {
			o.failureCount = 0
			return result
		}
		o.disconnect()
		if o.failureCount++; o.failureCount >= readAttemptCount || !waitFor(ctx, readRetryInterval) {
			result.Error = err.Error()
			return result
		}
	}
}

// readRequest transfers the payloads of the stream's last requested segment. For
// the others the origin reads and checks its bytes, and sends size and CRC-32C,
// because it paces payloads to its configured link rate.
func (o *originReader) readRequest(ctx context.Context, request verify.ReadBackRequest) (result verify.ReadBackResult, err error) {
	result.Stream = request.Stream
	if o.client == nil {
		if o.client, err = o.dial(); err != nil {
			return result, err
		}
	}
	readRange := func(first, last uint64, renditions history.Renditions) error {
		if first > last {
			return nil
		}
		return o.client.ReadSegments(ctx, request.Stream, segment.Sequence(first), segment.Sequence(last), renditions, func(answer history.Result) error {
			switch {
			case answer.Availability != history.Present:
				result.Error = cmp.Or(result.Error, fmt.Sprintf("%s to %s: %s", answer.First, answer.Last, answer.Availability))
			case o.matchesBroadcast(request, answer, renditions == history.AllRenditions):
				result.Correct = verify.AppendSequence(result.Correct, uint64(answer.First))
			default:
				result.Mismatched = verify.AppendSequence(result.Mismatched, uint64(answer.First))
			}
			return nil
		})
	}
	for index, span := range request.Ranges {
		if index < len(request.Ranges)-1 {
			err = readRange(span.First, span.Last, history.NoRenditions)
		} else if err = readRange(span.First, span.Last-1, history.NoRenditions); err == nil {
			err = readRange(span.Last, span.Last, history.AllRenditions)
		}
		if err != nil {
			break
		}
	}
	return result, err
}

// matchesBroadcast compares a stored segment with the payloads that its broadcaster generated.
func (o *originReader) matchesBroadcast(request verify.ReadBackRequest, answer history.Result, hasPayloads bool) bool {
	if len(answer.Set) != len(o.scenario.Renditions)-request.OmittedRenditions[answer.First.Epoch()] || len(answer.Sizes) != len(answer.Set) {
		return false
	}
	for rendition, stored := range answer.Set {
		size := o.scenario.GetSegmentBytes(rendition)
		o.buffer = slices.Grow(o.buffer[:0], size)[:size]
		synthetic.NewKey(topology.HashString(request.Stream), answer.First, uint8(rendition)).Fill(o.buffer, 0)
		if answer.Sizes[rendition] != size || stored.Checksum != segment.ComputeChecksum(o.buffer) || hasPayloads && !bytes.Equal(stored.Payload, o.buffer) {
			return false
		}
	}
	return true
}
