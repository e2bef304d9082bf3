package delivery

import "errors"

// CheckBBR returns why this process cannot select BBR for a socket.
func CheckBBR() error { return errors.New("macOS has no BBR") }

// CheckHost describes each setting of the host that delays distant viewers.
func CheckHost() []string { return []string{CheckBBR().Error()} }
