package replay

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// This file gets pictures. Each has an owner, which all relays ask, so that the cluster reads and decodes it once:
//
//	client ─► any relay ─► a relay with ffmpeg ─► a central relay ─► hall
//
// A preview skips the second step. A central relay with ffmpeg is preferred, and reads the hall itself.

const (
	maxPictureReadCount = 64
	maxHallPictureCount = 32
	// maxOwnerCount are asked in turn. The next is also asked once one has been silent for ownerHedgeDelay, which is
	// above its wait for the CPU.
	maxOwnerCount   = 3
	ownerHedgeDelay = 2 * time.Second
	pictureTimeout  = 6 * time.Second
	// refusalLifetime bounds the requests for a picture that cannot be had.
	refusalLifetime = time.Second
	// typicalPictureSize is charged until the size is known.
	typicalPictureSize = 32 << 10
)

// Thumbnailer is transcode.Thumbnailer.
type Thumbnailer interface {
	MakeJPEG(ctx context.Context, file []byte, side int) ([]byte, error)
}

// pictureOwner is another relay, or this one.
type pictureOwner interface {
	readPicture(context.Context, history.PictureRequest) (history.Picture, error)
}

type pictureKey struct {
	history.PictureSubject
	// isOwn is set for a picture that this relay makes itself. Two relays that disagree on the owner thus never wait
	// for each other.
	isOwn bool
}

// cachedPicture is immutable.
type cachedPicture struct {
	history.Picture
	receivedAt time.Time
}

func (p *cachedPicture) getAge() time.Duration { return p.Age + time.Since(p.receivedAt) }

func (p *cachedPicture) isFresh() bool { return p != nil && time.Since(p.receivedAt) < p.Lifetime }

// fetchPicture returns a picture that is within its lifetime, or a *wire.Refusal that others share.
func (s *Server) fetchPicture(ctx context.Context, key pictureKey) (cached *cachedPicture, err error) {
	if cached = s.pictures.cache.findValue(key); !cached.isFresh() {
		cached, err = s.pictures.reads.runShared(ctx, key, func(ctx context.Context) (*cachedPicture, error) {
			return s.refreshPicture(ctx, key)
		})
	}
	if err == nil && cached.Refusal != nil {
		return nil, cached.Refusal
	}
	return cached, err
}

func (s *Server) refreshPicture(ctx context.Context, key pictureKey) (*cachedPicture, error) {
	previous := s.pictures.cache.findValue(key)
	if previous.isFresh() { // the previous batch has read it
		return previous, nil
	}
	request := history.PictureRequest{PictureSubject: key.PictureSubject}
	read, slots := s.askOwners, s.pictures.clientSlots
	if key.isOwn {
		read, slots = s.makePicture, s.pictures.ownSlots
	}
	if previous != nil {
		request.Known = previous.ID
	}
	if err := takeSlot(ctx, slots); err != nil {
		return nil, err
	}
	defer func() { <-slots }()
	picture, err := read(ctx, request)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if picture = convertFailure(picture, err); picture.Refusal != nil {
		picture.Lifetime = refusalLifetime
	} else if picture.File == nil {
		picture.File = previous.File
	}
	cached := &cachedPicture{picture, time.Now()}
	s.pictures.cache.setValue(key, cached, cap(picture.File))
	return cached, nil
}

// convertFailure returns picture, or err as a refusal.
func convertFailure(picture history.Picture, err error) history.Picture {
	if refusal, isRefusal := errors.AsType[*wire.Refusal](err); isRefusal {
		return history.Picture{Refusal: refusal}
	} else if err != nil {
		picture = history.RefusePicture(wire.CodeUnavailable, "%v", err)
		picture.Refusal.RetryAfterMillis = busyRetryAfter.Milliseconds()
	}
	return picture
}

func isUnavailable(picture history.Picture) bool {
	return picture.Refusal != nil && picture.Refusal.Code == wire.CodeUnavailable
}

// askOwners returns the first answer that another owner could not improve on.
func (s *Server) askOwners(ctx context.Context, request history.PictureRequest) (history.Picture, error) {
	owners := s.pictures.listOwners(request.PictureSubject)
	if len(owners) == 0 {
		return history.Picture{}, errors.New("no relay with relay.ffmpeg is running; " + PreviewName + " needs none")
	}
	if err := s.reads.awaitTurn(ctx, typicalPictureSize); err != nil {
		return history.Picture{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan history.Picture, len(owners))
	var picture history.Picture
	for askedCount, answerCount := 0, 0; answerCount < len(owners); {
		var hedge <-chan time.Time
		if askedCount < len(owners) {
			owner := owners[askedCount]
			askedCount, hedge = askedCount+1, time.After(ownerHedgeDelay)
			go func() { answers <- convertFailure(owner.readPicture(ctx, request)) }()
		}
		select {
		case <-hedge:
			if remote, isRemote := owners[askedCount-1].(*origin); isRemote {
				recordSilence(remote)
			}
		case picture = <-answers:
			if answerCount++; !isUnavailable(picture) || picture.Refusal.Reason == reasonHall {
				answerCount = len(owners)
			}
		}
	}
	s.reads.addDebt(budget.GetWireSize(len(picture.File)) - typicalPictureSize)
	return picture, nil
}

func (o *origin) readPicture(ctx context.Context, request history.PictureRequest) (picture history.Picture, err error) {
	err = o.callWithin(ctx, pictureTimeout, func(ctx context.Context, client *history.Client) (err error) {
		picture, err = client.ReadPicture(ctx, request)
		return err
	})
	return picture, err
}

// listOwners returns the relays to ask for subject, in order. self stands for the relay selfID.
func (p *originPool) listOwners(selfID string, self pictureOwner, subject history.PictureSubject) []pictureOwner {
	view := p.getView()
	if view == nil {
		return nil
	}
	isCentral := func(node *topology.Node) bool { return node != nil && node.Tier == topology.TierCentral }
	if isInput := subject.Side > 0 && !subject.IsJPEG; isInput && isCentral(view.Nodes[selfID]) {
		return []pictureOwner{self}
	}
	type candidate struct {
		pictureOwner
		rank  int // central relays first, and those that have lately failed last
		score uint64
	}
	var candidates []candidate
	streamHash := topology.HashString(subject.Stream)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for node := range maps.Values(view.Nodes) {
		isFit := isCentral(node)
		if subject.IsJPEG {
			isFit = node.HasFFmpeg
		}
		if !isFit || !node.Alive || node.State != topology.StateActive {
			continue
		}
		next := candidate{pictureOwner: self, score: topology.MixHash(streamHash ^ topology.HashString(node.ID))}
		if !isCentral(node) {
			next.rank = 1
		}
		if node.ID != selfID {
			remote := p.getOriginLocked(node.Address, history.DialParent)
			if next.pictureOwner = remote; remote.isAvoided() {
				next.rank = 2
			}
		}
		candidates = append(candidates, next)
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.score, b.score))
	})
	var owners []pictureOwner
	for _, next := range candidates[:min(len(candidates), maxOwnerCount)] {
		owners = append(owners, next.pictureOwner)
	}
	if len(owners) == 0 && !subject.IsJPEG {
		return []pictureOwner{self}
	}
	return owners
}

// readPicture implements pictureOwner. It asks no other owner of the same subject.
func (s *Server) readPicture(ctx context.Context, request history.PictureRequest) (history.Picture, error) {
	if isInput := request.Side > 0 && !request.IsJPEG; isInput { // its thumbnail is cached instead
		return s.makePicture(ctx, request)
	}
	cached, err := s.fetchPicture(ctx, pictureKey{request.PictureSubject, true})
	if err != nil {
		return history.Picture{}, err
	}
	picture := cached.Picture
	picture.Age, picture.Lifetime = cached.getAge(), picture.Lifetime-time.Since(cached.receivedAt)
	if picture.ID == request.Known {
		picture.File = nil
	}
	return picture, nil
}

// readPictureForChild implements history.PictureReader, within the budgets of readForChild.
func (s *Server) readPictureForChild(ctx context.Context, request history.PictureRequest) (history.Picture, error) {
	if err := s.authorizePicture(request); err != nil {
		return convertFailure(history.Picture{}, err), nil
	}
	siteTurn, cancel := context.WithTimeout(ctx, childTurnTimeout)
	defer cancel()
	if s.GetSpareRate() < minRate || s.childReads.awaitTurn(siteTurn, 0) != nil {
		return convertFailure(history.Picture{}, errNoCapacity), nil
	}
	picture := convertFailure(s.readPicture(history.WithReplayToken(ctx, request.Token), request))
	wireSize := budget.GetWireSize(len(picture.File))
	if err := s.players.awaitTurn(ctx, wireSize, childTurnTimeout); err != nil {
		return convertFailure(history.Picture{}, err), nil
	}
	s.childReads.addDebt(wireSize)
	return picture, nil
}

func (s *Server) authorizePicture(request history.PictureRequest) error {
	target := segment.Span{First: request.Target, Last: request.Target}
	isInSpan := request.Span.Contains(target) && request.Span.First.Epoch() == request.Span.Last.Epoch()
	isSideValid := slices.Contains(slices.Collect(maps.Values(thumbnailSides)), request.Side)
	isPreview := request.Side == 0 && !request.IsJPEG
	if !isInSpan || request.Rendition >= segment.MaxRenditions || !isSideValid && !isPreview {
		return newRefusal(wire.CodeBadRequest, "the request does not name a picture")
	} else if request.Target == 0 {
		return nil
	}
	right, err := s.Keys.VerifyReplayRequest(request.Token, request.Stream)
	return cmp.Or(err, right.CheckSpan(request.Span))
}
