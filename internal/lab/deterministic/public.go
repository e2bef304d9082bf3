package deterministic

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	intakeConnectionCount = 8192
	responseHeadSize      = 160
)

// intakeServer runs the requests of clients that are not admitted as far as an intake.Budget allows.
type intakeServer struct {
	relay  *relayProcess
	queue  intake.Queue[*publicConnection]
	budget *intake.Budget
	timer  *model.Timer

	// busyTime and wireSize are the totals of handshakes, refusals and drops.
	busyTime time.Duration
	wireSize int
	// refusalSeconds and refusalWireSize are moving averages of a refusal's cost, with its handshake.
	refusalSeconds, refusalWireSize float64
}

func (s *intakeServer) start(r *relayProcess) {
	s.relay, s.timer = r, r.process.NewTimer(s.runTask)
	s.budget = intake.NewBudget(s.getClock(), 0, s.getHeadroom(1))
}

func (s *intakeServer) getClock() time.Duration { return s.relay.sim.Now() + startupTime }

func (s *intakeServer) getHeadroom(coreCount float64) intake.Headroom {
	linkRate, _ := s.relay.admission.GetIntakeHeadroom()
	return intake.Headroom{CoreCount: coreCount, LinkRate: linkRate, ConnectionCount: intakeConnectionCount}
}

func (s *intakeServer) update(coreCount float64) {
	s.budget.SetHeadroom(s.getHeadroom(coreCount))
	s.relay.admission.SetRefusalCost(s.refusalSeconds/coreCount, s.refusalWireSize)
}

func (s *intakeServer) submit(c *publicConnection) {
	if evicted, hasEvicted := s.queue.Push(s.getClock(), c.class, c, intakeConnectionCount); hasEvicted {
		s.drop(evicted)
	}
	s.timer.SetEarlier(s.relay.sim.Now())
}

// runTask runs one task at most, so that other events come between two.
func (s *intakeServer) runTask() {
	now, process := s.getClock(), s.relay.process
	for expired, isExpired := s.queue.PopExpired(now); isExpired; expired, isExpired = s.queue.PopExpired(now) {
		s.drop(expired)
	}
	usedBefore, _ := process.GetCPUTimes()
	s.budget.Observe(now, usedBefore)
	c, isFound, delay := s.queue.PopRunnable(now, s.budget)
	if isFound {
		c.runRequest()
		used, _ := process.GetCPUTimes()
		s.budget.RecordTask(now, c.class, used-usedBefore)
	} else {
		delay = max(delay, time.Millisecond)
	}
	if s.queue.CountTasks() > 0 {
		s.timer.Set(s.relay.sim.Now() + delay)
	}
}

func (s *intakeServer) charge(cpuTime time.Duration, wireSize int) {
	s.relay.limiter.Charge(s.relay.process.Now(), wireSize)
	s.busyTime, s.wireSize = s.busyTime+cpuTime, s.wireSize+wireSize
}

func (s *intakeServer) drop(c *publicConnection) {
	s.relay.process.Charge(dropCost)
	s.relay.host.AddEgress(connectionWireSize / 2)
	s.budget.ChargeConnection(connectionWireSize)
	s.charge(dropCost, connectionWireSize)
	c.socket.Reset()
}

// publicConnection is a client's connection until a duty takes it over.
type publicConnection struct {
	relay   *relayProcess
	socket  *model.Socket
	request *httpRequest
	class   intake.Class
	// cpuTime and wireSize are the cost of the present request so far.
	cpuTime    time.Duration
	wireSize   int
	wasRefused bool
}

func (c *publicConnection) HandleClose(error) {}

func (c *publicConnection) Receive(message model.Message) {
	switch c.request, c.class = message.Value.(*httpRequest), intake.Join; {
	case c.request.isResumePort:
		c.class = intake.Resume
	case c.wasRefused:
		c.class = intake.Retry
	}
	c.relay.intake.submit(c)
}

func (c *publicConnection) runRequest() {
	r := c.relay
	if c.socket.IsClosed() {
		r.intake.drop(c)
		return
	}
	c.cpuTime, c.wireSize = 0, 0
	if !c.wasRefused {
		c.cpuTime, c.wireSize = getConnectionCost(r.sim.scenario.Topology.TLS)
		r.host.AddEgress(c.wireSize - connectionWireSize/2) // the model's sockets send the other half
		r.intake.budget.ChargeTask(c.wireSize)
		r.intake.charge(c.cpuTime, c.wireSize)
	}
	r.process.Charge(c.cpuTime + requestCost)
	if c.request.ingest != nil {
		c.serveBroadcaster()
	} else {
		c.serveViewer()
	}
}

// refuse answers with refusal, or if that is nil with a redirect to location.
func (c *publicConnection) refuse(refusal *wire.Refusal, location string, isKeptAlive bool) {
	const averageWeight = 1.0 / 64
	response := &race.Response{Status: http.StatusTemporaryRedirect, Location: location, IsKeptAlive: isKeptAlive}
	if refusal != nil {
		response.Status = http.StatusServiceUnavailable // clients go by the body
		response.Body, _ = json.Marshal(refusal)        // a refusal has only strings and integers
	}
	s, size := &c.relay.intake, responseHeadSize+len(location)+len(response.Body)
	s.budget.ChargeTask(budget.GetWireSize(size))
	s.charge(requestCost, budget.GetWireSize(size))
	s.refusalSeconds += averageWeight * ((c.cpuTime + requestCost).Seconds() - s.refusalSeconds)
	s.refusalWireSize += averageWeight * (float64(c.wireSize+budget.GetWireSize(size)) - s.refusalWireSize)
	c.socket.Send(response, size)
	if !isKeptAlive {
		c.socket.Close()
	}
	c.wasRefused = true
}
