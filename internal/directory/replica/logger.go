package replica

import (
	"fmt"
	"log/slog"
)

// raftLogger adapts slog to raft.Logger. The library's informational lines are per message, so they go to the debug
// level; Node logs the transitions.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) Debug(...any)                        {}
func (l raftLogger) Debugf(string, ...any)               {}
func (l raftLogger) Info(args ...any)                    { l.logger.Debug(fmt.Sprint(args...)) }
func (l raftLogger) Infof(format string, args ...any)    { l.logger.Debug(fmt.Sprintf(format, args...)) }
func (l raftLogger) Warning(args ...any)                 { l.logger.Warn(fmt.Sprint(args...)) }
func (l raftLogger) Warningf(format string, args ...any) { l.logger.Warn(fmt.Sprintf(format, args...)) }
func (l raftLogger) Error(args ...any)                   { l.logger.Error(fmt.Sprint(args...)) }
func (l raftLogger) Errorf(format string, args ...any)   { l.logger.Error(fmt.Sprintf(format, args...)) }
func (l raftLogger) Fatal(args ...any)                   { l.Panic(args...) }
func (l raftLogger) Fatalf(format string, args ...any)   { l.Panicf(format, args...) }
func (l raftLogger) Panic(args ...any)                   { panic(fmt.Sprint(args...)) }
func (l raftLogger) Panicf(format string, args ...any)   { panic(fmt.Sprintf(format, args...)) }
