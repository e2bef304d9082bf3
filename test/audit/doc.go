// Package audit checks the documented promises from outside. Its tests start real vokalo processes, inject faults
// under load, record what their own clients send and receive, and check that history against each promise.
//
// It imports nothing of the product, and its clients follow docs/, so that a mistake shared by the server and
// the client package cannot hide. README.md lists the promises and their checks.
package audit
