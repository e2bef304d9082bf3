package encoder

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/diagnosis"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/rtmp"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// PostPath is the net/http path pattern to which encoders POST or PUT fragmented MP4.
const PostPath = "/v1/streams/{stream}/fmp4"

// postIdleTimeout is above the fragment duration of an encoder that fragments at every 250th frame.
const postIdleTimeout = 15 * time.Second

// postFrameTimeout ends a request whose bytes give no frame. It allows a long fragment on a slow uplink.
const postFrameTimeout = 2 * time.Minute

// maxStreamConnectionCount leaves room for an encoder's lost connections, which count until they time out.
const maxStreamConnectionCount = 32

// Adapter takes stock encoders on a relay. It is an http.Handler for PostPath, and HandleRTMP is an rtmp.Handler.
type Adapter struct {
	// Publisher says how to reach the relay's own gateway. The adapter sets the stream and token.
	Publisher client.PublisherOptions
	// Admit checks a publish token and the relay's state. It returns a release
	// function for an accepted encoder, or else a *wire.Refusal. It is called once nothing of the encoder remains to be stored.
	Admit func(stream, token string) (release func(), err error)
	// StopWindow is Options.StopWindow. 0 means DefaultStopWindow.
	StopWindow time.Duration
	Logger     *slog.Logger
	Metrics    *Metrics
	Ladders    *Ladders

	open           openFunc // nil means openPublisher
	isShuttingDown atomic.Bool
	inputCount     atomic.Int64 // that are admitted and not released
	spool          *spool       // nil without StartSpool

	mutex            sync.Mutex
	connectionCounts map[string]int // of open connections, by stream
}

var errShuttingDown = &wire.Refusal{Code: wire.CodeUnavailable, Message: "this relay is stopping: reconnect to another owned relay"}

// Shutdown disconnects the encoders, and returns once all that they have sent is stored or given up, or ctx ends.
func (a *Adapter) Shutdown(ctx context.Context) {
	a.isShuttingDown.Store(true)
	for a.inputCount.Load() > 0 && ctx.Err() == nil {
		time.Sleep(pollInterval)
	}
}

// HandleRTMP publishes an encoder whose stream key is "STREAM?token=TOKEN", with the optional parameters bitrate and lower.
func (a *Adapter) HandleRTMP(ctx context.Context, streamKey string, source media.Source) error {
	err := a.publishKey(ctx, "rtmp", streamKey, source)
	if err != nil && convertToRefusal(err).Code == wire.CodeUnauthorized {
		return rtmp.KeyError{Err: err}
	}
	return err
}

// HandleSRT is an srt.Handler. It takes the stream keys of HandleRTMP.
func (a *Adapter) HandleSRT(ctx context.Context, streamKey string, source media.Source) error {
	if err := a.publishKey(ctx, "srt", streamKey, source); err != nil {
		return convertToRefusal(err)
	}
	return nil
}

func (a *Adapter) publishKey(ctx context.Context, protocol, streamKey string, source media.Source) error {
	stream, rawQuery, _ := strings.Cut(strings.TrimSpace(streamKey), "?")
	query, _ := url.ParseQuery(rawQuery) // parseParameters refuses a malformed one
	return a.publishSource(ctx, input{
		protocol: protocol, stream: stream, token: query.Get("token"), rawQuery: rawQuery, source: source,
	})
}

// ServeHTTP publishes the request's body, and answers 204 once all of it is stored.
// A client that sends "Expect: 100-continue" learns of a bad token before it sends media.
func (a *Adapter) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	// A client that closes after its last byte cancels the request while media still waits for its time.
	ctx, controller := context.WithoutCancel(request.Context()), http.NewResponseController(w)
	controller.SetWriteDeadline(time.Time{})
	source := newPostSource(request.Body, controller)
	err := a.publishSource(ctx, input{
		protocol: "http", stream: request.PathValue("stream"), token: auth.GetRequestToken(request),
		rawQuery: request.URL.RawQuery, source: source, senderDone: request.Context().Done(),
	})
	controller.SetWriteDeadline(time.Now().Add(postIdleTimeout))
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	w.Header().Set("Connection", "close") // ffmpeg ignores the response, and notices only this
	convertToRefusal(err).WriteResponse(w)
}

func convertToRefusal(err error) *wire.Refusal {
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
		return refusal
	}
	code := wire.CodeUnavailable
	switch _, badInput := errors.AsType[*media.InputError](err); {
	case badInput, errors.Is(err, io.ErrUnexpectedEOF):
		code = wire.CodeBadRequest
	case errors.Is(err, client.ErrSuperseded):
		code = wire.CodeSuperseded
	case errors.Is(err, client.ErrBroadcastEnded):
		code = wire.CodeEnded
	}
	return &wire.Refusal{Code: code, Message: err.Error()}
}

// postSource is a media.Source that fails when a request's body gives no sample for postFrameTimeout.
type postSource struct {
	body   idleBody
	reader *media.Reader
}

func newPostSource(body io.Reader, controller readDeadlineSetter) *postSource {
	s := &postSource{body: idleBody{body: body, controller: controller}}
	s.reader = media.NewReader(bufio.NewReader(&s.body))
	return s
}

func (s *postSource) ReadSample() (media.Sample, error) {
	s.body.frameDeadline = time.Now().Add(postFrameTimeout)
	return s.reader.ReadSample()
}

type readDeadlineSetter interface{ SetReadDeadline(time.Time) error }

// idleBody fails when a request's body is silent for postIdleTimeout, or after frameDeadline.
type idleBody struct {
	frameDeadline time.Time
	body          io.Reader
	controller    readDeadlineSetter
}

func (b *idleBody) Read(buffer []byte) (int, error) {
	if time.Now().After(b.frameDeadline) {
		return 0, media.NewInputError("no frame arrived in %v", postFrameTimeout)
	}
	b.controller.SetReadDeadline(time.Now().Add(postIdleTimeout))
	size, err := b.body.Read(buffer)
	if err == io.EOF {
		b.controller.SetReadDeadline(time.Time{})
	}
	return size, err
}

// addConnection counts a connection of stream until removeConnection, or returns a *wire.Refusal at the limit.
func (a *Adapter) addConnection(stream string) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.connectionCounts[stream] >= maxStreamConnectionCount {
		return &wire.Refusal{Code: wire.CodeUnavailable, Message: fmt.Sprintf("this relay has its limit of %d encoders of stream %q", maxStreamConnectionCount, stream)}
	}
	if a.connectionCounts == nil {
		a.connectionCounts = map[string]int{}
	}
	a.connectionCounts[stream]++
	return nil
}

func (a *Adapter) removeConnection(stream string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.connectionCounts[stream]--; a.connectionCounts[stream] == 0 {
		delete(a.connectionCounts, stream)
	}
}

// input is an encoder that asks to publish.
type input struct {
	protocol, stream, token, rawQuery string
	source                            media.Source
	senderDone                        <-chan struct{}             // see Options.senderDone
	onEvent                           func(client.PublisherEvent) // may be nil
}

// publishSource quotes nothing of a request until its token is verified:
// a seller may have pasted the token in place of the stream name.
func (a *Adapter) publishSource(ctx context.Context, in input) error {
	protocol, stream, token := in.protocol, in.stream, in.token
	if segment.ValidateStreamName(stream) != nil || token == "" {
		const message = "expected a stream name and a publish token, as in STREAM?token=TOKEN"
		diagnosis.LogRefusal(a.Logger, protocol, "(malformed key)", message)
		return &wire.Refusal{Code: wire.CodeUnauthorized, Message: message}
	}
	release, err := a.Admit(stream, token)
	if err == nil {
		if err = a.addConnection(stream); err != nil {
			release()
		}
	}
	if err != nil {
		diagnosis.LogRefusal(a.Logger, protocol, stream, convertToRefusal(err).Message)
		return err
	}
	defer a.removeConnection(stream)
	// The publishers outlive the connection, by the stop window and until their backlog is stored.
	stops := &stopGroup{ctx: context.Background()}
	a.inputCount.Add(1)
	defer func() {
		go func() {
			stops.Wait()
			release()
			a.inputCount.Add(-1)
		}()
	}()
	options := Options{Publisher: a.Publisher, LimitsWait: true, Metrics: a.Metrics, Ladders: a.Ladders, Logger: a.Logger.With("protocol", protocol)}
	// The answer to a POST says that its body is stored.
	options.StopWindow, options.ConfirmsStorage = cmp.Or(a.StopWindow, DefaultStopWindow), protocol == "http"
	options.senderDone, options.stops, options.isShuttingDown = in.senderDone, stops, &a.isShuttingDown
	options.spool = a.spool
	if in.onEvent != nil {
		options.Publisher.OnEvent = in.onEvent
	}
	options.Publisher.Stream, options.Publisher.Token = stream, token
	if options.Bitrates, options.Publisher.AcceptLower, err = parseParameters(in.rawQuery); err == nil {
		err = publishThrough(ctx, in.source, options, a.open)
	}
	options.Logger.Info("encoder left", "stream", stream, "error", err)
	return err
}
