package history

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/still"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A hall answers typeReadPicture with the frames of a stream that is on air. That needs no token, since any relay may
// pull such a stream. A relay answers it for other relays, also with JPEG files and for recordings.

const (
	// MaxPictureAge is that of a live thumbnail, wherever it is cached.
	MaxPictureAge = 10 * time.Second
	// ConfirmationLifetime is for how long relays serve a live picture after a hall has confirmed it.
	ConfirmationLifetime = 2 * time.Second
	// A hall confirms a thumbnail up to maxConfirmedAge, which leaves time to decode and to deliver it.
	maxConfirmedAge = MaxPictureAge - ConfirmationLifetime - 500*time.Millisecond
	// maxConfirmedCount segments bound that age too, since the broadcaster chooses the capture times.
	maxConfirmedCount = 7
	// maxLiveKeyframeAge leaves 2.5 s of that for the segment with the picture, and for the one that is not stored yet.
	maxLiveKeyframeAge = maxConfirmedAge - 2500*time.Millisecond
	// maxLiveFrameAge is the fourth segment before the latest.
	maxLiveFrameAge = maxLiveKeyframeAge - 500*time.Millisecond
)

// PictureSubject says which picture is meant, and in which form.
type PictureSubject struct {
	Stream string `json:"stream"`
	// Side is a thumbnail's longer side in pixels, or 0 for the latest keyframe of the lowest rendition.
	Side int `json:"side,omitempty"`
	// IsJPEG asks for the thumbnail itself instead of the still.Still.File from which it is made.
	IsJPEG bool `json:"jpeg,omitempty"`
	// Target is 0 for the live picture. Otherwise it is a segment of Span, in which its keyframe is searched.
	Target    segment.Sequence `json:"target,omitempty"`
	Span      segment.Span     `json:"span,omitzero"`
	Rendition uint8            `json:"rendition,omitempty"` // with Target
}

// PictureID tells the pictures of one PictureSubject apart.
type PictureID struct {
	Sequence    segment.Sequence `json:"sequence"`
	CaptureTime int64            `json:"capture_time"` // Unix microseconds
}

// PictureRequest asks for a picture, unless Known may still be served.
type PictureRequest struct {
	PictureSubject
	Known PictureID `json:"known,omitzero"`
	Token string    `json:"token,omitempty"` // the client sets it; see WithReplayToken
}

// Picture is the answer to a PictureRequest.
type Picture struct {
	// Refusal, unless nil, is the whole answer. After wire.CodeUnavailable another node may do better.
	Refusal *wire.Refusal `json:"refusal,omitempty"`

	ID PictureID `json:"id"`
	// Age is the time since a live picture reached the hall.
	Age time.Duration `json:"age,omitempty"`
	// Lifetime is for how long the picture may be served without asking again.
	Lifetime time.Duration `json:"lifetime,omitempty"`
	File     []byte        `json:"-"` // nil if ID is PictureRequest.Known
}

// RefusePicture returns an answer with a refusal.
func RefusePicture(code, format string, arguments ...any) Picture {
	return Picture{Refusal: &wire.Refusal{Code: code, Message: fmt.Sprintf(format, arguments...)}}
}

// ReasonStarting is the wire.Refusal.Reason of a hall that is likely to have a picture within a second.
const ReasonStarting = "starting"

func refuseEmptyEpoch(epoch uint32) Picture {
	picture := RefusePicture(wire.CodeUnavailable, "broadcast %d has no segment yet", epoch)
	picture.Refusal.Reason = ReasonStarting
	return picture
}

// ReadPicture asks a hall or a relay. Release 0001eadc answers with an error.
func (c *Client) ReadPicture(ctx context.Context, request PictureRequest) (picture Picture, err error) {
	request.Token = getReplayToken(ctx)
	err = c.call(ctx, wire.AppendJSONFrame(nil, typeReadPicture, request), func(frame wire.Frame) (err error) {
		if frame.Type == typePart {
			picture.File = frame.Body
		} else {
			picture, err = wire.ParseJSONFrame[Picture](frame)
		}
		return err
	})
	isKnown := picture.ID == request.Known && picture.ID.Sequence != 0
	if err == nil && picture.Refusal == nil && picture.File == nil && !isKnown {
		err = fmt.Errorf("%s has answered without a picture", c.conn.PeerID)
	}
	return picture, err
}

// PictureReader is the other side of Client.ReadPicture. It must verify the token of a request with a Target.
type PictureReader func(context.Context, PictureRequest) (Picture, error)

func answerPicture(ctx context.Context, conn *link.Conn, frame wire.Frame, read PictureReader) error {
	request, err := wire.ParseJSONFrame[PictureRequest](frame)
	if err == nil {
		err = segment.ValidateStreamName(request.Stream)
	}
	if err != nil {
		return err
	}
	picture, err := read(ctx, request)
	if err != nil {
		return err
	}
	if len(picture.File) > segment.MaxPayloadSize {
		picture = RefusePicture(wire.CodeNotFound, "the picture has over %d bytes", segment.MaxPayloadSize)
	}
	conn.SendWithPayload(wire.AppendJSONFrame(nil, typeJSON, picture), nil)
	if picture.File != nil {
		conn.SendWithPayload(wire.AppendFrameHeader(nil, typePart, len(picture.File)), picture.File)
	}
	return nil
}

// DescribeStill returns the answer for a result of still.Search.FindStill in epoch.
func DescribeStill(epoch uint32, found still.Still, err error) (Picture, error) {
	if _, isMalformed := errors.AsType[*media.InputError](err); isMalformed || errors.Is(err, still.ErrNoKeyframe) {
		return RefusePicture(wire.CodeNotFound, "broadcast %d has no picture: %v", epoch, err), nil
	}
	return Picture{ID: PictureID{found.Sequence, found.CaptureTime.UnixMicro()}, File: found.File}, err
}

// readLivePicture implements PictureReader for a hall.
func (s *session) readLivePicture(_ context.Context, request PictureRequest) (Picture, error) {
	if request.Target != 0 || request.IsJPEG {
		return Picture{}, errors.New("a hall has only the frames of live pictures")
	}
	stream := s.LiveTable.Acquire(request.Stream)
	defer stream.Release()
	status, newest := stream.GetStatus(), stream.GetNewestEntry(0)
	epoch := status.Broadcast.Epoch
	switch {
	case !status.State.IsOnAir():
		return RefusePicture(wire.CodeUnknownStream, "stream %q is not on air", request.Stream), nil
	case status.Broadcast.Format != segment.FormatFMP4:
		return RefusePicture(wire.CodeNotFound, "stream %q carries no video", request.Stream), nil
	case newest == nil && status.State == wire.StateInterrupted:
		return RefusePicture(wire.CodeUnavailable, "stream %q has no input", request.Stream), nil
	case newest == nil || newest.Sequence.Epoch() != epoch:
		return refuseEmptyEpoch(epoch), nil
	}
	finish := func(picture Picture) Picture {
		mediaAge := newest.CaptureTime.Add(newest.Duration).Sub(time.UnixMicro(picture.ID.CaptureTime))
		picture.Age, picture.Lifetime = max(mediaAge, 0)+time.Since(newest.ArrivedAt), ConfirmationLifetime
		return picture
	}
	isThumbnail := request.Side > 0
	isRecent := newest.Sequence-request.Known.Sequence <= maxConfirmedCount
	if known := finish(Picture{ID: request.Known}); isThumbnail && isRecent && known.Age <= maxConfirmedAge {
		return known, nil
	}
	if silence := time.Since(newest.ArrivedAt); silence > maxConfirmedAge {
		const format = "stream %q has had no input for %.0f s"
		return RefusePicture(wire.CodeUnavailable, format, request.Stream, silence.Seconds()), nil
	}
	picture, err := s.findLiveStill(request, &status.Broadcast)
	if err != nil || picture.Refusal != nil {
		return picture, err
	}
	if picture = finish(picture); isThumbnail && picture.Age > maxConfirmedAge {
		const format = "the latest picture of stream %q that can be decoded is %.0f s old"
		return RefusePicture(wire.CodeUnavailable, format, request.Stream, picture.Age.Seconds()), nil
	} else if picture.ID == request.Known {
		picture.File = nil
	}
	return picture, nil
}

// findLiveStill searches back from the latest stored segment of broadcast.
func (s *session) findLiveStill(request PictureRequest, broadcast *segment.Broadcast) (Picture, error) {
	stream, epoch := store.HashStream(request.Stream), broadcast.Epoch
	floor, isFound, err := s.records.FindFloor(NewKey(stream, epoch, MaxSegmentIndex))
	if err != nil {
		return Picture{}, err
	} else if !isFound || segment.Sequence(floor).Epoch() != epoch {
		return refuseEmptyEpoch(epoch), nil
	}
	rendition := still.SelectRendition(broadcast.Renditions, request.Side)
	search := still.Search{
		First: segment.NewSequence(epoch, 0), Target: segment.Sequence(floor), MaxKeyframeAge: still.KeyframeOnly,
		ReadSegment: func(sequence segment.Sequence) (*segment.Segment, error) {
			return s.readRendition(store.Key{Stream: stream, Sequence: uint64(sequence)}, rendition)
		},
	}
	if request.Side > 0 {
		search.MaxKeyframeAge, search.MaxFrameAge = maxLiveKeyframeAge, maxLiveFrameAge
	}
	found, err := search.FindStill()
	if errors.Is(err, still.ErrNoKeyframe) { // the next one may come soon
		return RefusePicture(wire.CodeUnavailable, "broadcast %d has no recent keyframe", epoch), nil
	}
	return DescribeStill(epoch, found, err)
}

// readRendition returns nil for a segment that is absent or unreadable.
func (s *session) readRendition(key store.Key, rendition int) (*segment.Segment, error) {
	entries, err := s.records.List(key.Range(), 1)
	if err != nil || len(entries) == 0 || entries[0].State == store.Expired {
		return nil, err
	}
	if err := s.waitForPacer(operationSize); err != nil {
		return nil, err
	}
	record, readSize, err := s.readRecord(entries[0], 1<<rendition)
	s.Pacer.Charge(time.Now(), s.class, readSize)
	if errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrExpired) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	set, _, err := decodeSegment(record)
	if err != nil || rendition >= len(set) {
		return nil, err
	}
	return &set[rendition], nil
}
