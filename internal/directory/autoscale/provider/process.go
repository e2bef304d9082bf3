package provider

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// ProcessConfig configures a Process provider.
type ProcessConfig struct {
	Behavior
	// InitialIDs name the instances that NewProcess starts with no delay.
	InitialIDs []string
	// StartRelay starts the relay with node ID id. An error makes the instance Dead.
	StartRelay func(id string) error
	// StopRelay kills a relay that StartRelay started. It is called once per
	// relay, possibly after the process has exited.
	StopRelay func(id string) error
	// Logger receives transitions; nil discards them.
	Logger *slog.Logger
}

// Process is the built-in Provider: an instance is a local relay process that
// starts after an injected boot delay.
type Process struct {
	config ProcessConfig

	mutex     sync.Mutex
	ledger    *Ledger
	startTime time.Time // zero until StartClock
	relays    map[string]*relayProcess
	closed    bool
}

// relayProcess orders the start and stop of one relay.
type relayProcess struct {
	mutex     sync.Mutex
	bootTimer *time.Timer
	started   bool
	stopped   bool
}

// NewProcess starts the initial instances and returns the provider. The
// provider's time stays 0 until StartClock.
func NewProcess(config ProcessConfig) (*Process, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	p := &Process{config: config, ledger: NewLedger(config.Behavior), relays: map[string]*relayProcess{}}
	for _, id := range config.InitialIDs {
		err := ValidateID(id)
		if err == nil {
			err = config.StartRelay(id)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("start initial instance %q: %w", id, err), p.Close())
		}
		p.ledger.AddInitial(id)
		p.relays[id] = &relayProcess{started: true}
	}
	return p, nil
}

// StartClock sets the instant from which refusal intervals and ledger times count.
func (p *Process) StartClock(startTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startTime = startTime
}

// getElapsed requires p.mutex.
func (p *Process) getElapsed() time.Duration {
	if p.startTime.IsZero() {
		return 0
	}
	return max(0, time.Since(p.startTime))
}

// Launch implements Provider.
func (p *Process) Launch(_ context.Context, id string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed {
		return fmt.Errorf("%w: provider is closed", ErrRefused)
	}
	entry, created, err := p.ledger.Launch(id, p.getElapsed())
	if !created {
		return err
	}
	relay := &relayProcess{}
	p.relays[id] = relay
	if entry.BootDelay != NeverBoots {
		relay.bootTimer = time.AfterFunc(entry.BootDelay, func() { p.bootRelay(id, relay) })
	}
	p.config.Logger.Info("instance launched", "instance", id, "boot_delay", entry.BootDelay)
	return nil
}

func (p *Process) bootRelay(id string, relay *relayProcess) {
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	if relay.stopped {
		return
	}
	if err := p.config.StartRelay(id); err != nil {
		p.config.Logger.Warn("instance failed to start", "instance", id, "error", err)
		p.MarkDead(id)
		return
	}
	relay.started = true
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ledger.SetState(id, Running)
}

// MarkDead reports that the relay of id has exited and will not be restarted.
// Without it the autoscaler never terminates a silent instance.
func (p *Process) MarkDead(id string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ledger.SetState(id, Dead)
}

// List implements Provider.
func (p *Process) List(context.Context) ([]Instance, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.ledger.ListInstances(), nil
}

// Terminate implements Provider.
func (p *Process) Terminate(_ context.Context, id string) error {
	if err := ValidateID(id); err != nil {
		return err
	}
	if err := p.stopRelay(id); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ledger.Terminate(id, p.getElapsed())
	return nil
}

func (p *Process) stopRelay(id string) error {
	p.mutex.Lock()
	relay := p.relays[id]
	if relay == nil {
		// Retired under the same lock, so that a concurrent Launch is refused.
		p.ledger.Terminate(id, p.getElapsed())
		p.mutex.Unlock()
		return nil
	}
	p.mutex.Unlock()

	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	relay.stopped = true
	if relay.bootTimer != nil {
		relay.bootTimer.Stop()
	}
	if !relay.started {
		return nil
	}
	relay.started = false
	if err := p.config.StopRelay(id); err != nil {
		return fmt.Errorf("stop instance %s: %w", id, err)
	}
	return nil
}

// Entries returns a copy of the ledger.
func (p *Process) Entries() []Entry {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.ledger.Entries()
}

// Close cancels pending boots and stops every relay. It records no
// termination, so the ledger still shows what the system left running.
func (p *Process) Close() error {
	p.mutex.Lock()
	p.closed = true
	instances := p.ledger.ListInstances()
	p.mutex.Unlock()
	var errs []error
	for _, instance := range instances {
		errs = append(errs, p.stopRelay(instance.ID))
	}
	return errors.Join(errs...)
}
