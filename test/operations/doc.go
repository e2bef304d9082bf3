// Package operations tests what an operator relies on, against real processes: credentials, roles, logs, the command
// line, key rotation and rolling restarts. The rolling restart under load takes about 100 s, and needs the tag slow:
//
//	go test -v -tags slow -run RollingRestart ./test/operations
package operations
