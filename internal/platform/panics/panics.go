// Package panics confines a panic to the work of the one client whose input caused it.
package panics

import (
	"fmt"
	"runtime/debug"
)

// Error is a recovered panic. It is always a bug: log it with its Stack.
type Error struct {
	Cause any
	Stack string
}

func (e *Error) Error() string { return fmt.Sprintf("internal error: %v", e.Cause) }

// Recover passes a panic to handle. It must be deferred directly. With a nil handle the panic continues.
func Recover(handle func(*Error)) {
	if handle == nil {
		return
	}
	if cause := recover(); cause != nil {
		handle(&Error{Cause: cause, Stack: string(debug.Stack())})
	}
}

// Call returns the error of call, or an *Error if it panics.
func Call(call func() error) (err error) {
	defer Recover(func(recovered *Error) { err = recovered })
	return call()
}
