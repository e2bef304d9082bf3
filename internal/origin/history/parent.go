package history

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A central relay answers typeReadCached on link.ServiceHistory, so that its children share one read of the halls.

// CachedRequest asks a parent for one rendition of one segment.
type CachedRequest struct {
	Stream    string           `json:"stream"`
	Token     string           `json:"token"` // the client sets it; see WithReplayToken
	Sequence  segment.Sequence `json:"sequence"`
	Rendition uint8            `json:"rendition"`
	// IsCheck asks only whether the segment's epoch is still stored.
	IsCheck bool `json:"check,omitempty"`
	// HallReadSize, unless 0, asks only for that many wire bytes of the site's link, for a read of the halls.
	HallReadSize uint32 `json:"hall_read_size,omitempty"`
}

// ErrSiteLinkFull is a parent's refusal of a read that must not be repeated at the halls.
var ErrSiteLinkFull = errors.New("the link of the central site has no capacity for recordings")

// cachedHeader precedes the payload of a segment that is stored, or stands for ErrSiteLinkFull.
type cachedHeader struct {
	IsSiteLinkFull bool `json:"site_link_full,omitempty"`

	CaptureTime int64         `json:"capture_time"` // Unix microseconds
	Duration    time.Duration `json:"duration"`
	Independent bool          `json:"independent"`
	Checksum    uint32        `json:"checksum"`
}

// DialParent connects to the link listener of a central relay. The client supports only ReadCached, ReadIndex and
// ReadPicture.
// Release 0001eadc refuses the connection.
func DialParent(ctx context.Context, address string, keys *auth.Keys) (*Client, error) {
	return dialRole(ctx, address, topology.RoleRelay, keys)
}

// ReadCached returns nil if the parent leaves the request to the halls. The result of a check has no content.
// ErrSiteLinkFull does not close the client.
func (c *Client) ReadCached(ctx context.Context, request CachedRequest) (stored *segment.Segment, err error) {
	request.Token = getReplayToken(ctx)
	isSiteLinkFull := false
	err = c.call(ctx, wire.AppendJSONFrame(nil, typeReadCached, request), func(frame wire.Frame) error {
		if frame.Type == typePart && stored != nil {
			stored.Payload = frame.Body
			return nil
		}
		header, err := wire.ParseJSONFrame[cachedHeader](frame)
		isSiteLinkFull = header.IsSiteLinkFull
		stored = &segment.Segment{
			Sequence: request.Sequence, Rendition: request.Rendition, CaptureTime: time.UnixMicro(header.CaptureTime),
			Duration: header.Duration, Independent: header.Independent, Checksum: header.Checksum,
		}
		return err
	})
	if isSiteLinkFull {
		return nil, ErrSiteLinkFull
	} else if err == nil && stored != nil && !request.IsCheck {
		err = stored.VerifyChecksum()
	}
	return stored, err
}

// CachedReader is the parent's side of Client.ReadCached. It must verify the request's token.
type CachedReader func(context.Context, CachedRequest) (*segment.Segment, error)

// ServeCached answers the requests of a child until conn fails. The link's options should set Bulk.
func ServeCached(conn *link.Conn, read CachedReader, readIndex IndexReader, readPicture PictureReader) {
	serveRequests(conn, func(ctx context.Context, frame wire.Frame) error {
		if frame.Type == typeReadPicture {
			return answerPicture(ctx, conn, frame, readPicture)
		} else if frame.Type == typeReadIndex {
			return answerIndex(ctx, conn, frame, readIndex)
		} else if frame.Type != typeReadCached {
			return fmt.Errorf("a relay does not answer a history request of type %d", frame.Type)
		}
		request, err := wire.ParseJSONFrame[CachedRequest](frame)
		if err != nil {
			return err
		} else if request.Rendition >= segment.MaxRenditions || request.Sequence.Index() > MaxSegmentIndex {
			return errors.New("sequence and rendition do not name a segment")
		}
		stored, err := read(ctx, request)
		if errors.Is(err, ErrSiteLinkFull) {
			conn.SendWithPayload(wire.AppendJSONFrame(nil, typeJSON, cachedHeader{IsSiteLinkFull: true}), nil)
			return nil
		} else if err != nil || stored == nil {
			return err
		}
		header := cachedHeader{false, stored.CaptureTime.UnixMicro(), stored.Duration, stored.Independent,
			stored.Checksum}
		conn.SendWithPayload(wire.AppendJSONFrame(nil, typeJSON, header), nil)
		conn.SendWithPayload(wire.AppendFrameHeader(nil, typePart, len(stored.Payload)), stored.Payload)
		return nil
	})
}
