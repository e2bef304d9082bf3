package resource

import (
	"math"
	"slices"
	"time"
)

// MaxClassCount bounds the classes of a Model.
const MaxClassCount = 11

// Load is the amount of each class, in any unit: clients, or bytes per second. The caller defines the indexes.
type Load [MaxClassCount]float64

// Cost is what one unit of a class uses.
type Cost struct {
	Cores       float64 // initial estimate
	Memory      float64 // initial estimate, in bytes
	Buffers     float64 // bytes of kernel memory, which is not measured
	Descriptors float64
}

// Usable shares of each limit: a utilization of 1 means that this much is in use.
const (
	usableCPUShare        = 0.8 // the rest absorbs bursts, and serves handshakes
	usableMemoryShare     = 0.6 // the rest is garbage between collections, and connections that are not admitted
	usableDescriptorShare = 0.9 // the rest serves links and refusals
)

const (
	// Initial estimates for a process without load.
	idleCores  = 0.004
	idleMemory = 8 << 20
	// learningTime is the time constant with which estimates follow measurements.
	learningTime = 2 * time.Second
	// learningWindow is the period of the bursts in which whole segments are written.
	learningWindow = time.Second
	// maxCostFactor bounds an estimate, in both directions, relative to its initial value.
	maxCostFactor = 50
	// A process that is late keeps starvedKeptShare of its load per second, even if the estimates say that all fits.
	starvedKeptShare = 0.8
	// grantRecoveryTime is the time in which the estimate of the cores granted doubles once the process is on time.
	grantRecoveryTime = 500 * time.Millisecond
	// A process that spends maxElasticShare of its CPU time on elastic work has enough for its admitted clients.
	maxElasticShare    = 0.25
	elasticProbeFactor = 2
	// maxElasticFactor times Sample.ElasticTime is the most that elastic work costs in all.
	maxElasticFactor = 2.25
	// supplySmoothing outlasts the resolution of the kernel's counters, and a burst of another process.
	supplySmoothing = time.Second
	// A process uses at most contendedUseShare of what a busy host would give it, unless it is late. That is above
	// usableCPUShare, so it takes no new load, and below the share at which it sheds load.
	contendedUseShare = 0.85
	// A host with spareHostShare of its cores idle makes no process late.
	spareHostShare = 0.25
	// minGrantedCores keeps a nearly idle process, whose use says nothing about the supply, from refusing everything
	// after one delay.
	// It does not apply to a process that uses all of Sample.CoreLimit.
	minGrantedCores = 0.02
)

// estimator is a linear function of a Load with positive coefficients. The last coefficient is the constant term.
type estimator struct{ costs, initial [MaxClassCount + 1]float64 }

func (e *estimator) getMarginal(load *Load) (sum float64) {
	for class, amount := range load {
		sum += e.costs[class] * amount
	}
	return sum
}

func (e *estimator) predict(load *Load) float64 { return e.costs[MaxClassCount] + e.getMarginal(load) }

// learn removes weight of the prediction's error. Each coefficient changes in proportion to its share of the
// prediction, so a class without load keeps its estimate and none becomes negative.
func (e *estimator) learn(load *Load, measured, weight float64) {
	predicted, squareSum := e.predict(load), 0.0
	var shares [MaxClassCount + 1]float64
	for class := range shares {
		shares[class] = e.costs[class] / predicted
		if class < MaxClassCount {
			shares[class] *= load[class]
		}
		squareSum += shares[class] * shares[class]
	}
	step := weight * (min(measured/predicted, 4) - 1) / squareSum
	for class, share := range shares {
		cost := e.costs[class] * max(1+step*share, 0.5)
		e.costs[class] = min(max(cost, e.initial[class]/maxCostFactor), e.initial[class]*maxCostFactor)
	}
}

// Model learns what each class of load costs. Until its first Observe it knows no limit. It is not safe for concurrent
// use.
type Model struct {
	interval             time.Duration
	cpu, memory          estimator
	buffers, descriptors estimator // not learned

	sample    Sample
	condition Condition
	// grantedCores is what the process got while it was starved and late; +Inf otherwise.
	grantedCores float64
	isShort      bool     // the latest interval set grantedCores
	uses         []cpuUse // of the latest learningWindow
	meanUse      cpuUse   // of uses
	// Moving averages, in cores.
	used, waited, foreign float64
	lowPriority, stolen   float64 // parts of foreign
	peakBusyCores         float64 // used+foreign without low-priority work; rises at once
	measuredLoad          Load    // the load that those averages include
}

// NewModel returns a model of the classes whose initial costs are given, which expects an Observe every interval.
func NewModel(costs []Cost, interval time.Duration) *Model {
	m := &Model{interval: interval, grantedCores: math.Inf(1)}
	for class, cost := range costs {
		m.cpu.costs[class], m.memory.costs[class] = cost.Cores, cost.Memory
		m.buffers.costs[class], m.descriptors.costs[class] = cost.Buffers, cost.Descriptors
	}
	m.cpu.costs[MaxClassCount], m.memory.costs[MaxClassCount] = idleCores, idleMemory
	m.cpu.initial, m.memory.initial = m.cpu.costs, m.memory.costs
	return m
}

// Observe learns from the interval that ends with sample, and returns its condition. isLate says that work for admitted
// clients was behind schedule. What the process got then is all that it counts on.
func (m *Model) Observe(sample Sample, load Load, isLate bool) Condition {
	previous := m.sample
	m.sample = sample
	elapsed := sample.At.Sub(previous.At)
	if previous.At.IsZero() || elapsed <= 0 {
		return m.condition
	}
	if m.condition = ClassifyInterval(previous, sample, m.interval); m.condition == Paused {
		return Paused
	}
	m.observeSupply(previous, sample, &load)
	usedCores := (sample.CPUTime - previous.CPUTime).Seconds() / elapsed.Seconds()
	elasticCores := min((sample.ElasticTime-previous.ElasticTime).Seconds()/elapsed.Seconds(), usedCores)
	weight := 1 - math.Exp(-elapsed.Seconds()/learningTime.Seconds())
	if sample.Memory > 0 {
		m.memory.learn(&load, sample.Memory, weight)
	}
	predicted := m.cpu.predict(&load)
	if m.isShort = m.condition == Starved && isLate && elasticCores < maxElasticShare*usedCores; m.isShort {
		// The use shows the supply and not the demand, so the costs stay as they are.
		kept := math.Pow(starvedKeptShare, min(elapsed.Seconds(), 1))
		if m.grantedCores = min(usedCores, kept*predicted); !isQuotaSaturated(previous, sample) {
			m.grantedCores = max(m.grantedCores, minGrantedCores)
		}
		return Starved
	}
	recovered := m.grantedCores * math.Exp2(elapsed.Seconds()/grantRecoveryTime.Seconds())
	m.grantedCores = max(recovered, predicted/usableCPUShare, usedCores)
	if m.grantedCores > sample.CoreLimit {
		m.grantedCores = math.Inf(1)
	}
	m.learnCPU(cpuUse{load, usedCores, elasticCores}, weight)
	return m.condition
}

// cpuUse is the mean load and use of an interval.
type cpuUse struct {
	load                    Load
	usedCores, elasticCores float64
}

// learnCPU learns from the latest learningWindow, which ends with latest.
func (m *Model) learnCPU(latest cpuUse, weight float64) {
	m.uses = append(m.uses, latest)
	if len(m.uses) > max(int(learningWindow/m.interval), 1) {
		m.uses = slices.Delete(m.uses, 0, 1)
	}
	var mean cpuUse
	share := 1 / float64(len(m.uses))
	for _, use := range m.uses {
		for class, amount := range use.load {
			mean.load[class] += share * amount
		}
		mean.usedCores += share * use.usedCores
		mean.elasticCores += share * use.elasticCores
	}
	m.meanUse = mean
	// Elastic work has costs that ElasticTime omits, such as first segments and garbage collection, so the use gives
	// only bounds of what the load needs.
	predicted, cores := m.cpu.predict(&mean.load), m.GetCores()
	measured := max(predicted, mean.usedCores-maxElasticFactor*mean.elasticCores)
	// A saturated process batches or postpones work, and so needs more than it uses.
	if mean.usedCores < saturatedShare*cores {
		measured = min(measured, mean.usedCores-mean.elasticCores)
	}
	if measured > 0 {
		m.cpu.learn(&mean.load, measured, weight)
	}
}

// GetCores returns the cores that the process can count on, or 0 before the first Observe.
func (m *Model) GetCores() float64 { return min(m.sample.CoreLimit, m.grantedCores, m.getSupply()) }

// HasSpareCores reports whether neither the host nor the quota has lately limited the process. next is the sample for
// the coming Observe. Threads can wait for a core all the same, when many wake at once.
func (m *Model) HasSpareCores(next Sample) bool {
	isThrottled := next.ThrottledTime > m.sample.ThrottledTime || isQuotaSaturated(m.sample, next)
	return !isThrottled && next.CoreCount > 0 && m.used+m.foreign < (1-spareHostShare)*next.CoreCount
}

func (m *Model) observeSupply(previous, current Sample, load *Load) {
	seconds := current.At.Sub(previous.At).Seconds()
	weight := 1 - math.Exp(-seconds/supplySmoothing.Seconds())
	m.used += weight * ((current.CPUTime-previous.CPUTime).Seconds()/seconds - m.used)
	m.waited += weight * ((current.WaitTime-previous.WaitTime).Seconds()/seconds - m.waited)
	m.foreign += weight * ((current.ForeignTime-previous.ForeignTime).Seconds()/seconds - m.foreign)
	m.lowPriority += weight * ((current.LowPriorityTime-previous.LowPriorityTime).Seconds()/seconds - m.lowPriority)
	m.stolen += weight * ((current.StolenTime-previous.StolenTime).Seconds()/seconds - m.stolen)
	// Each measurement misses some low-priority work. Siblings count at any priority, since they have viewers too.
	lowPriorityCores := max(m.lowPriority, current.Siblings.LowPriorityCores)
	busyCores := m.used + max(m.foreign-lowPriorityCores, min(m.foreign, current.Siblings.Cores))
	m.peakBusyCores = busyCores + max(m.peakBusyCores-busyCores, 0)*math.Exp(-seconds/peakDecayTime.Seconds())
	for class, amount := range load {
		m.measuredLoad[class] += weight * (amount - m.measuredLoad[class])
	}
}

// getSupply returns the cores that the machine has for the process, whatever its quota. That is what the others leave
// or, if it is more, what its processors would get at the present ratio of running to waiting. Waiting alone is no
// shortage: if the use were the whole supply, the process would shed load, use less, and shed again until it is empty.
func (m *Model) getSupply() float64 {
	if m.sample.CoreCount == 0 || m.used <= 0 {
		return math.Inf(1)
	}
	contended := math.Ceil(m.sample.CoreLimit) * m.used / (m.used + m.waited)
	proven := max(m.used, m.meanUse.usedCores) / contendedUseShare
	return max(m.sample.CoreCount-m.foreign, contended, proven, minGrantedCores)
}

// GetCoresForElasticWork is GetCores for the budget of elastic work. While the process is on time it may try to use
// more than it is known to get, which shows when a shortage has ended.
func (m *Model) GetCoresForElasticWork() float64 {
	if m.isShort {
		return m.GetCores()
	}
	return min(m.sample.CoreLimit, elasticProbeFactor*m.grantedCores)
}

// IsShort reports whether load needs more than all of some resource, as after a fall in its supply.
func (m *Model) IsShort(load Load) bool {
	usage := m.GetUsage(load)
	return max(usage.CPU*usableCPUShare, usage.Memory*usableMemoryShare, usage.Descriptors*usableDescriptorShare) > 1
}

// GetNeededCores returns the cores that the process would use under load.
func (m *Model) GetNeededCores(load Load) float64 { return m.cpu.predict(&load) }

// Usage is the share of the usable amount of each resource that a load needs.
type Usage struct{ CPU, Memory, Descriptors float64 }

// GetUsage returns what the process would need under load.
func (m *Model) GetUsage(load Load) Usage {
	heap, buffers := m.memory.predict(&load), m.buffers.predict(&load)
	return m.divideByLimits(m.cpu.predict(&load), heap, buffers, m.descriptors.predict(&load))
}

func (m *Model) divideByLimits(cores, heap, buffers, descriptors float64) Usage {
	divide := func(amount, limit float64) float64 {
		if limit <= 0 {
			return 0
		}
		return amount / limit
	}
	memory := max(divide(heap+buffers, m.sample.MemoryLimit), divide(heap, m.sample.HeapLimit))
	return Usage{
		CPU:         divide(cores, usableCPUShare*m.GetCores()),
		Memory:      memory / usableMemoryShare,
		Descriptors: divide(descriptors, usableDescriptorShare*m.sample.DescriptorLimit),
	}
}

// GetHeadroom is GetHeadroomBelow with the same maxUsage for every resource.
func (m *Model) GetHeadroom(load, unit Load, maxUsage float64) float64 {
	return m.GetHeadroomBelow(load, unit, Usage{maxUsage, maxUsage, maxUsage})
}

// GetHeadroomBelow returns how many times unit can be added to load before some resource's usage reaches maxUsage.
// It is negative if load is above that already, and +Inf if unit needs nothing that is limited.
func (m *Model) GetHeadroomBelow(load, unit Load, maxUsage Usage) float64 {
	usage := m.GetUsage(load)
	heap, buffers := m.memory.getMarginal(&unit), m.buffers.getMarginal(&unit)
	step := m.divideByLimits(m.cpu.getMarginal(&unit), heap, buffers, m.descriptors.getMarginal(&unit))
	divide := func(free, step float64) float64 {
		if step <= 0 {
			return math.Inf(1)
		}
		return free / step
	}
	return min(
		divide(maxUsage.CPU-usage.CPU, step.CPU),
		divide(maxUsage.Memory-usage.Memory, step.Memory),
		divide(maxUsage.Descriptors-usage.Descriptors, step.Descriptors),
	)
}
