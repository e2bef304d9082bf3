package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
)

// cleanupScript waits for the end of its input, then kills process group $1 and
// removes directory $2 and the cgroups whose path starts with $3, if that is set. The second attempt covers files that
// a dying process created during the first, and a cgroup that it still occupied. `command -p` finds the utilities whatever PATH is.
const cleanupScript = `trap '' INT TERM HUP; read _; kill -s KILL -- "-$1"; 
remove() { for group in ${3:+"$3"*}; do [ ! -d "$group" ] || command -p rmdir -- "$group" || return; done; command -p rm -rf -- "$2"; }
remove "$@" || { command -p sleep 1; remove "$@"; } || { command -p rm -rf -- "$2"; exit 1; }`

// watchdog ends a cluster's processes and removes its directory when the
// launcher exits, for any reason. It relies only on a pipe and /bin/sh, so it
// works on macOS, and unlike a check inside each node it also ends paused ones.
type watchdog struct {
	// groupLeader keeps the process group's ID reserved while no node runs.
	groupLeader *exec.Cmd
	cleaner     *exec.Cmd
	// pipe is open only in the launcher; the kernel closes it at its exit.
	pipe *os.File
}

func startWatchdog(directory, cgroupPrefix string) (*watchdog, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	startShell := func(arguments ...string) (*exec.Cmd, error) {
		command := exec.Command("/bin/sh", append([]string{"-c"}, arguments...)...)
		command.Stdin = reader
		// A separate group receives no signal from the terminal.
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		return command, command.Start()
	}
	w := &watchdog{pipe: writer}
	if w.groupLeader, err = startShell("read _"); err == nil {
		w.cleaner, err = startShell(cleanupScript, "vokalo-cleanup", strconv.Itoa(w.groupLeader.Process.Pid), directory, cgroupPrefix)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start the cleanup process: %w", err), writer.Close())
	}
	return w, nil
}

// adoptCommand makes command, which has not started, a member of the process group.
func (w *watchdog) adoptCommand(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: w.groupLeader.Process.Pid}
}

// cleanUp performs the cleanup now and waits for it.
func (w *watchdog) cleanUp() error {
	w.pipe.Close()
	err := w.cleaner.Wait()
	w.groupLeader.Wait()
	if err != nil {
		return fmt.Errorf("remove the cluster's data directory and cgroups: %w", err)
	}
	return nil
}
