// Package audit checks the documented promises from outside. Its test starts real vokalo processes, injects faults
// under load, records what its own clients send and receive, and checks that history against each promise.
//
// It imports only the standard library, and its clients follow docs/, so that a mistake shared by the server and
// the client package cannot hide. README.md lists the promises and their checks.
package audit
