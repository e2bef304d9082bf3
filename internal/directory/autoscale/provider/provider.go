// Package provider launches, lists and terminates rented relay instances.
//
// Process starts local processes after an injected boot delay, Command calls
// an operator's executable for a real cloud, and NewHandler and Client carry
// any Provider over HTTP.
package provider

import (
	"context"
	"errors"
	"fmt"
	"regexp"
)

// State is the provider's view of an instance.
type State string

const (
	// Booting means that the instance was launched and its relay has not started.
	Booting State = "booting"
	// Running means that the instance is up. Its relay may still be unreachable.
	Running State = "running"
	// Dead means that the instance has stopped and will never run again.
	// It stays listed until it is terminated.
	Dead State = "dead"
)

// Instance is one rented machine. Its ID is also the node ID of its relay.
type Instance struct {
	ID    string `json:"id"`
	State State  `json:"state"`
}

// Provider rents instances. All methods are safe for concurrent use.
type Provider interface {
	// Launch starts the instance id and returns without waiting for its boot.
	// Repeating an id starts nothing more. An error that wraps ErrRefused or ErrThrottled
	// means that nothing was started; after any other error the outcome is unknown.
	Launch(ctx context.Context, id string) error
	// List returns every instance that has not been terminated, or an error.
	// Only with an error that wraps ErrPartialList does it return a partial list.
	List(ctx context.Context) ([]Instance, error)
	// Terminate stops the instance id permanently. An unknown id is no error.
	Terminate(ctx context.Context, id string) error
}

// TokenSigner returns the single-use token with which the instance id gets its certificate. A Provider for a real
// cloud passes it to the instance with each launch.
type TokenSigner func(id string) string

var (
	// ErrRefused reports a launch that the provider rejected, such as one over quota.
	ErrRefused = errors.New("launch refused")
	// ErrThrottled reports a launch that started nothing because calls came too fast. A repeat may succeed.
	ErrThrottled = errors.New("launch throttled")
	// ErrPartialList reports a list in which some hosts' instances are missing or out of date.
	ErrPartialList = errors.New("partial instance list")
	// ErrInvalidID reports an instance ID that ValidateID rejects.
	ErrInvalidID = errors.New("invalid instance ID")
)

var idPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ValidateID checks that id is safe as a path element and as a command argument.
func ValidateID(id string) error {
	if !idPattern.MatchString(id) {
		return fmt.Errorf("%w %.80q: must match %s", ErrInvalidID, id, idPattern)
	}
	return nil
}

// validateInstances checks a list that another process produced.
func validateInstances(instances []Instance) error {
	seen := make(map[string]bool, len(instances))
	for _, instance := range instances {
		if err := ValidateID(instance.ID); err != nil {
			return err
		}
		if instance.State != Booting && instance.State != Running && instance.State != Dead {
			return fmt.Errorf("instance %s has state %.40q, expected booting, running or dead", instance.ID, instance.State)
		}
		if seen[instance.ID] {
			return fmt.Errorf("instance %s is listed twice", instance.ID)
		}
		seen[instance.ID] = true
	}
	return nil
}
