package deterministic

import (
	"io"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
)

// probeRequest stands for the end of the stream, which is all that link.Probe sends.
type probeRequest struct{}

// closeReceiver passes the end of a connection to a function.
type closeReceiver func(err error)

func (closeReceiver) Receive(model.Message)   {}
func (r closeReceiver) HandleClose(err error) { r(err) }

// probePeer is the relay's admission.Prober.
func (r *relayProcess) probePeer(address string, report func(now time.Time, isAnswered bool)) {
	peer := r.sim.nodesByName[address]
	socket := r.process.Dial(peer.host, 1, closeReceiver(func(err error) { report(r.process.Now(), err == io.EOF) }))
	socket.Send(probeRequest{}, 0)
	r.process.After(admission.ProbeTimeout, socket.Reset)
}
