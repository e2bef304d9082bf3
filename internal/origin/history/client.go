// Package history reads what one hall has stored, over the origin's link listener and below the
// priority of live video. It holds the protocol, its client and server, and the layout of stored
// records. Replay, the simulator's read-back and repair between halls all use it.
package history

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Settings of both ends of a link.ServiceHistory connection.
const (
	// LinkTimeout is how long a peer may be silent, and how far a slow reader may fall behind.
	LinkTimeout           = 20 * time.Second
	LinkHeartbeatInterval = 2 * time.Second
)

// Client is one connection to one origin. It is safe for concurrent use but runs one request at a
// time; dial several for parallelism. Any error closes it.
type Client struct {
	conn   *link.Conn
	frames chan wire.Frame // closed when the connection fails
	err    error           // written before frames is closed
	mutex  sync.Mutex      // held for a whole request
}

// Dial connects to the link listener of an origin. The keys of any role are accepted; see WithReplayToken.
func Dial(ctx context.Context, address string, keys *auth.Keys) (*Client, error) {
	return dialRole(ctx, address, topology.RoleOrigin, keys)
}

func dialRole(ctx context.Context, address string, role topology.Role, keys *auth.Keys) (*Client, error) {
	options := link.Options{Keys: keys, NodeID: "history-client", HeartbeatInterval: LinkHeartbeatInterval, Timeout: LinkTimeout}
	conn, err := link.Dial(ctx, address, role, link.ServiceHistory, options)
	if err != nil {
		return nil, err
	}
	return NewClient(conn), nil
}

// NewClient takes over conn.
func NewClient(conn *link.Conn) *Client {
	c := &Client{conn: conn, frames: make(chan wire.Frame, 16)}
	go func() {
		defer close(c.frames)
		c.err = forwardFrames(conn, c.frames)
	}()
	return c
}

// forwardFrames keeps conn's heartbeats flowing between requests. It returns conn's error.
func forwardFrames(conn *link.Conn, frames chan<- wire.Frame) error {
	for {
		frame, err := conn.Receive()
		if err != nil {
			return err
		}
		select {
		case frames <- wire.Frame{Type: frame.Type, Body: bytes.Clone(frame.Body)}:
		case <-conn.Done():
			return fmt.Errorf("link to %s closed with unread frames", conn.PeerID)
		}
	}
}

// Close ends the connection and any request in progress.
func (c *Client) Close() { c.conn.Close() }

// call sends request and passes each data frame of the answer to handle, which may keep it.
func (c *Client) call(ctx context.Context, request []byte, handle func(wire.Frame) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer context.AfterFunc(ctx, c.Close)()
	c.conn.SendWithPayload(request, nil)
	for frame := range c.frames {
		var err error
		switch frame.Type {
		case typeDone:
			return nil
		case typeError:
			err = fmt.Errorf("origin %s: %s", c.conn.PeerID, frame.Body)
		default:
			err = handle(frame)
		}
		if err != nil {
			c.Close()
			for range c.frames { // so that a later request cannot read this one's answer
			}
			return err
		}
	}
	return fmt.Errorf("history request to origin %s: %w", c.conn.PeerID, cmp.Or(ctx.Err(), c.err))
}

// ReadSegments passes results that cover first to last, in ascending order, to handle, which may
// keep them. The range must lie in one epoch; index math.MaxUint32 means "to the end". An error
// from handle ends the request. A handler that blocks for LinkTimeout in total loses the
// connection, so a reader that is paced by a viewer should ask for a few segments at a time.
func (c *Client) ReadSegments(ctx context.Context, stream string, first, last segment.Sequence, renditions Renditions, handle func(Result) error) error {
	if first.Epoch() != last.Epoch() || first > last || first.Index() > MaxSegmentIndex {
		return fmt.Errorf("sequences %v to %v of stream %q are not a range of segments within one epoch", first, last, stream)
	}
	last = min(last, segment.NewSequence(last.Epoch(), MaxSegmentIndex))
	request := readRequest{renditions: renditions, ranges: []store.Range{{Stream: store.HashStream(stream), First: uint64(first), Last: uint64(last)}}}
	return c.read(ctx, request, handle, func(record *store.Record) error {
		set, sizes, err := decodeSegment(record)
		for index := range set {
			if renditions>>index&1 != 0 {
				err = cmp.Or(err, set[index].VerifyChecksum())
			}
		}
		if err != nil {
			return err
		}
		sequence := segment.Sequence(record.Sequence)
		return handle(Result{First: sequence, Last: sequence, Availability: Present, Set: set, Sizes: sizes})
	})
}

// FetchRecords passes the present records of at most MaxRangeCount ranges to handle, metadata
// included, and the other sequences to handleUnavailable, all in the order of ranges. The origin sends at most rate
// wire bytes per second.
func (c *Client) FetchRecords(ctx context.Context, ranges []store.Range, rate float64, handleUnavailable func(Result), handle func(*store.Record) error) error {
	request := readRequest{renditions: AllRenditions, rate: uint64(rate), ranges: ranges}
	return c.read(ctx, request, func(result Result) error {
		handleUnavailable(result)
		return nil
	}, handle)
}

func (c *Client) read(ctx context.Context, request readRequest, handleUnavailable func(Result) error, handleRecord func(*store.Record) error) error {
	var record *store.Record // the one whose parts are arriving
	var partCount int
	request.token = getReplayToken(ctx)
	return c.call(ctx, request.AppendFrame(nil), func(frame wire.Frame) (err error) {
		switch {
		case frame.Type == typeUnavailable && record == nil:
			result, err := parseUnavailable(frame)
			if err != nil {
				return err
			}
			return handleUnavailable(result)
		case frame.Type == typeRecord && record == nil:
			if record, err = parseRecordFrame(frame); err != nil {
				return err
			}
			partCount = 0
		case frame.Type == typePart && record != nil:
			if len(frame.Body) > 0 {
				record.Parts[partCount] = frame.Body
			}
			partCount++
		default:
			return fmt.Errorf("unexpected frame of type %d in the answer to a read", frame.Type)
		}
		if partCount == len(record.Parts) {
			err, record = handleRecord(record), nil
		}
		return err
	})
}

// ListBroadcasts returns the newest broadcasts of stream that have stored segments and an epoch of
// at most highestEpoch; 0 means no limit.
func (c *Client) ListBroadcasts(ctx context.Context, stream string, highestEpoch uint32) (Listing, error) {
	return c.ListEpochs(ctx, stream, 0, highestEpoch)
}

// ListEpochs is ListBroadcasts for a caller that needs none below lowestEpoch. The result may still have those.
func (c *Client) ListEpochs(ctx context.Context, stream string, lowestEpoch, highestEpoch uint32) (Listing, error) {
	request := listRequest{stream, cmp.Or(highestEpoch, math.MaxUint32), lowestEpoch, getReplayToken(ctx)}
	return callJSON[Listing](ctx, c, wire.AppendJSONFrame(nil, typeListBroadcasts, request))
}

// GetStatus returns the origin's repair state and read counter.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return callJSON[Status](ctx, c, wire.AppendFrameHeader(nil, typeGetStatus, 0))
}

// GetOriginID returns the node ID of the origin.
func (c *Client) GetOriginID() string { return c.conn.PeerID }

func callJSON[T any](ctx context.Context, c *Client, request []byte) (answer T, err error) {
	err = c.call(ctx, request, func(frame wire.Frame) (err error) {
		answer, err = wire.ParseJSONFrame[T](frame)
		return err
	})
	return answer, err
}

// GetInventory returns the next page of everything that the origin holds, damaged or not, recently written records
// first. The page after the last is empty.
func (c *Client) GetInventory(ctx context.Context) ([]store.Range, error) {
	return c.callRanges(ctx, typeGetInventory)
}

// GetChanges returns the next page of what the origin has ingested since the connection opened,
// less the last ChangeDelay. It fails if the client has fallen too far behind.
func (c *Client) GetChanges(ctx context.Context) ([]store.Range, error) {
	return c.callRanges(ctx, typeGetChanges)
}

// GetExpired returns the next page of store.Store.IterateExpired. The page after the last is empty.
func (c *Client) GetExpired(ctx context.Context) ([]store.Range, error) {
	return c.callRanges(ctx, typeGetExpired)
}

// GetRecent returns the origin's result of ListRecentSegments.
func (c *Client) GetRecent(ctx context.Context, stream store.StreamID) ([]store.Range, error) {
	return c.callRanges(ctx, typeGetRecent, stream[:]...)
}

func (c *Client) callRanges(ctx context.Context, requestType wire.Type, body ...byte) (ranges []store.Range, err error) {
	err = c.call(ctx, append(wire.AppendFrameHeader(nil, requestType, len(body)), body...), func(frame wire.Frame) (err error) {
		d := wire.NewDecoder(frame)
		if ranges, err = getRanges(&d); err != nil || len(d.GetRest()) == 0 {
			return err
		}
		for index := range ranges {
			ranges[index].Digest = d.GetUint()
		}
		return d.Err()
	})
	return ranges, err
}
