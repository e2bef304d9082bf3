package deterministic

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
)

const intakeConnectionCount = 8192

// intakeTask is work for a client that is not admitted. Exactly one of its functions is called.
type intakeTask struct {
	class     intake.Class
	run, drop func()
}

// intakeCost is what a relay has spent on a client.
type intakeCost struct {
	cpuTime  time.Duration
	wireSize int
}

// intakeServer stands for the dispatcher of package httpserver: it runs tasks as far as an intake.Budget allows.
type intakeServer struct {
	relay  *relayProcess
	queue  intake.Queue[intakeTask]
	budget *intake.Budget
	timer  *model.Timer

	// busyTime is the total of handshakes, refusals and drops.
	busyTime    time.Duration
	connections admission.ConnectionCounts
	// refusalSeconds and refusalWireSize are moving averages of a refusal's cost, with its handshake.
	refusalSeconds, refusalWireSize float64
}

func (s *intakeServer) start(r *relayProcess) {
	s.relay, s.timer = r, r.process.NewTimer(s.runTask)
	s.budget = intake.NewBudget(s.getClock(), 0, s.getHeadroom(1))
}

func (s *intakeServer) getClock() time.Duration { return s.relay.sim.Now() + startupTime }

func (s *intakeServer) getHeadroom(coreCount float64) intake.Headroom {
	linkRate, _ := s.relay.Admission.GetIntakeHeadroom()
	return intake.Headroom{CoreCount: coreCount, LinkRate: linkRate, ConnectionCount: intakeConnectionCount}
}

func (s *intakeServer) update(coreCount float64) {
	s.budget.SetHeadroom(s.getHeadroom(coreCount))
	s.relay.Admission.SetRefusalCost(s.refusalSeconds/coreCount, s.refusalWireSize)
}

func (s *intakeServer) submit(task intakeTask) {
	if evicted, hasEvicted := s.queue.Push(s.getClock(), task.class, task, intakeConnectionCount); hasEvicted {
		evicted.drop()
	}
	s.timer.SetEarlier(s.relay.sim.Now())
}

// runTask runs one task at most, so that other events come between two.
func (s *intakeServer) runTask() {
	now, process := s.getClock(), s.relay.process
	for expired, isExpired := s.queue.PopExpired(now); isExpired; expired, isExpired = s.queue.PopExpired(now) {
		expired.drop()
	}
	usedBefore, _ := process.GetCPUTimes()
	s.budget.Observe(now, usedBefore)
	task, isFound, delay := s.queue.PopRunnable(now, s.budget)
	if isFound {
		task.run()
		used, _ := process.GetCPUTimes()
		s.budget.RecordTask(now, task.class, used-usedBefore)
	} else {
		delay = max(delay, time.Millisecond)
	}
	if s.queue.CountTasks() > 0 {
		s.timer.Set(s.relay.sim.Now() + delay)
	}
}

// submitConnection calls serve with the cost of a new connection, its handshake included, once the budget allows that.
func (s *intakeServer) submitConnection(socket *model.Socket, class intake.Class, serve func(intakeCost)) {
	r := s.relay
	drop := func() {
		r.process.Charge(dropCost)
		r.host.AddEgress(connectionWireSize / 2)
		r.limiter.Charge(r.process.Now(), connectionWireSize)
		s.budget.ChargeConnection(connectionWireSize)
		s.busyTime += dropCost
		socket.Reset()
		if class != intake.Resume {
			s.connections.Closed++
		}
	}
	s.submit(intakeTask{class: class, drop: drop, run: func() {
		if socket.IsClosed() {
			drop()
			return
		}
		if class != intake.Resume {
			s.connections.Served++
		}
		var cost intakeCost
		cost.cpuTime, cost.wireSize = getConnectionCost(r.sim.scenario.Topology.TLS)
		r.process.Charge(cost.cpuTime)
		r.host.AddEgress(cost.wireSize - connectionWireSize/2) // the model's sockets send the other half
		r.limiter.Charge(r.process.Now(), cost.wireSize)
		s.budget.ChargeTask(cost.wireSize)
		s.busyTime += cost.cpuTime
		serve(cost)
	}})
}

// recordRefusal charges a refusal of wireSize to the budget. connection is the cost of its connection, if that is new.
func (s *intakeServer) recordRefusal(connection intakeCost, wireSize int) {
	const averageWeight = 1.0 / 64
	s.budget.ChargeTask(wireSize)
	s.busyTime += requestCost
	s.refusalSeconds += averageWeight * ((connection.cpuTime + requestCost).Seconds() - s.refusalSeconds)
	s.refusalWireSize += averageWeight * (float64(connection.wireSize+wireSize) - s.refusalWireSize)
}
