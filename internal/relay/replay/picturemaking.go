package replay

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/still"
	"github.com/vokalo-live/vokalo/internal/media/transcode"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// This file makes the pictures that this relay owns.

const (
	// A hall that has no picture yet, as in the first second of an epoch, is asked again for up to hallRetryTime.
	hallRetryTime     = 1250 * time.Millisecond
	hallRetryInterval = 250 * time.Millisecond
	// maxRecordedKeyframeAge is how much earlier than the requested segment a recording's thumbnail may be.
	maxRecordedKeyframeAge = 2 * time.Second
)

// makePicture decodes a thumbnail, or reads frames from the halls.
func (s *Server) makePicture(ctx context.Context, request history.PictureRequest) (history.Picture, error) {
	if request.IsJPEG {
		return s.makeThumbnail(ctx, request)
	}
	deadline := time.Now().Add(hallRetryTime)
	picture, err := s.readStill(ctx, request)
	for isUnavailable(picture) && picture.Refusal.Reason == history.ReasonStarting && time.Now().Before(deadline) {
		time.Sleep(hallRetryInterval)
		picture, err = s.readStill(ctx, request)
	}
	if isUnavailable(picture) {
		picture.Refusal.Reason = reasonHall
	}
	return picture, err
}

func (s *Server) readStill(ctx context.Context, request history.PictureRequest) (history.Picture, error) {
	if err := takeSlot(ctx, s.pictures.hallSlots); err != nil {
		return history.Picture{}, err
	}
	defer func() { <-s.pictures.hallSlots }()
	if request.Target != 0 {
		return s.readRecordedStill(ctx, request.PictureSubject)
	}
	return s.readLiveStill(ctx, request)
}

// reasonHall marks a refusal that every owner would get from the halls.
const reasonHall = "no_recent_picture"

func (s *Server) makeThumbnail(ctx context.Context, request history.PictureRequest) (history.Picture, error) {
	if s.Thumbnailer == nil {
		return history.Picture{}, errors.New("relay " + s.NodeID + " cannot run its relay.ffmpeg")
	}
	request.IsJPEG = false
	picture, err := s.askOwners(ctx, request)
	if err != nil || picture.File == nil {
		return picture, err
	}
	receivedAt := time.Now()
	picture.File, err = s.Thumbnailer.MakeJPEG(ctx, picture.File, request.Side)
	if errors.Is(err, transcode.ErrUndecodable) {
		return history.RefusePicture(wire.CodeNotFound, "stream %q has no picture: %v", request.Stream, err), nil
	}
	elapsed := time.Since(receivedAt)
	picture.Age, picture.Lifetime = picture.Age+elapsed, picture.Lifetime-elapsed
	return picture, err
}

// readLiveStill also asks the other hall if one has no picture, since it may have lost its gateway.
func (s *Server) readLiveStill(ctx context.Context, request history.PictureRequest) (history.Picture, error) {
	source := s.newArchive(request.Stream)
	if len(source.shards) == 0 {
		return history.Picture{}, errNoHall
	}
	read := func(ctx context.Context, h hall) (history.Picture, error) { return h.readPicture(ctx, request) }
	var refused history.Picture
	failure := errNoHall
	// A broadcast that began before a shard was added continues on the earlier one.
	for index := range slices.Backward(source.shards) {
		shardContext, cancel := context.WithCancel(ctx)
		defer cancel()
		for picture, err := range askHalls(shardContext, &source.shards[index], indexHedgeDelay, read) {
			if err == nil { // a silent hall must not hold the slots of the streams that have pictures
				defer time.AfterFunc(secondListingTimeout, cancel).Stop()
			}
			switch {
			case err != nil:
				failure = err
			case picture.Refusal == nil:
				return picture, nil
			case refused.Refusal == nil || refused.Refusal.Code == wire.CodeUnknownStream:
				refused = picture
			}
		}
	}
	if refused.Refusal == nil {
		return refused, failure
	}
	return refused, nil
}

// readRecordedStill takes the first keyframe after the target if its span has none before it.
func (s *Server) readRecordedStill(ctx context.Context, subject history.PictureSubject) (history.Picture, error) {
	source := s.newArchive(subject.Stream)
	search := still.Search{
		First: subject.Span.First, Target: subject.Target, MaxKeyframeAge: still.KeyframeOnly,
		ReadSegment: func(sequence segment.Sequence) (*segment.Segment, error) {
			return source.readSegment(ctx, sequence, int(subject.Rendition))
		},
	}
	if subject.Side > 0 {
		search.MaxKeyframeAge = maxRecordedKeyframeAge
	}
	found, err := search.FindStill()
	last := min(subject.Span.Last, subject.Target+still.MaxSearchCount)
	for errors.Is(err, still.ErrNoKeyframe) && search.Target < last {
		search.Target++
		search.First = search.Target
		found, err = search.FindStill()
	}
	picture, err := history.DescribeStill(subject.Target.Epoch(), found, err)
	picture.Lifetime = cacheTimeout // fetchPosition detects a deletion
	return picture, err
}
