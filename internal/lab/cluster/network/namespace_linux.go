package network

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"syscall"

	"github.com/vishvananda/netns"
)

// isolatedVariable marks the process that RunIsolated started.
const isolatedVariable = "VOKALO_ISOLATED_NETWORK"

// IsIsolated reports whether RunIsolated started this process.
func IsIsolated() bool { return os.Getenv(isolatedVariable) != "" }

// RunIsolated runs this program again, with the given arguments, in an empty
// network namespace, and returns its exit code. Without root it adds a user
// namespace. The child receives this process's interrupts and dies with it.
func RunIsolated(arguments []string) (exitCode int, err error) {
	// The parent-death signal is tied to the thread that forks.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	defer signal.Stop(signals)

	command, err := startIsolated(arguments, syscall.CLONE_NEWNET)
	if errors.Is(err, syscall.EPERM) {
		command, err = startIsolated(arguments, syscall.CLONE_NEWNET|syscall.CLONE_NEWUSER)
	}
	if err != nil {
		return 0, fmt.Errorf("create a network namespace for link shaping: %w; %s", err, privilegeHint)
	}
	exited := make(chan struct{})
	go func() {
		for {
			select {
			case received := <-signals:
				command.Process.Signal(received)
			case <-exited:
				return
			}
		}
	}()
	err = command.Wait()
	close(exited)
	if command.ProcessState != nil && command.ProcessState.Exited() {
		return command.ProcessState.ExitCode(), nil
	}
	return 0, fmt.Errorf("run in a network namespace: %w", err)
}

const privilegeHint = "run as root, or allow unprivileged user namespaces " +
	"(sysctl user.max_user_namespaces, kernel.apparmor_restrict_unprivileged_userns); `vokalo demo` needs neither"

func startIsolated(arguments []string, cloneFlags uintptr) (*exec.Cmd, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.Command(executable, arguments...)
	command.Env = append(os.Environ(), isolatedVariable+"=1")
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	// In its own process group the child gets each interrupt once, from the parent.
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: cloneFlags, Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if cloneFlags&syscall.CLONE_NEWUSER != 0 {
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return command, command.Start()
}

// runInNamespace calls function on a thread that is in namespace. Sockets and
// child processes that function creates stay there.
func runInNamespace(namespace netns.NsHandle, function func() error) error {
	return runOnLockedThread(func() error {
		if err := netns.Set(namespace); err != nil {
			return fmt.Errorf("enter network namespace: %w", err)
		}
		return function()
	})
}

// createNamespace returns a new network namespace, which lives while the
// handle is open or a process runs in it.
func createNamespace() (namespace netns.NsHandle, err error) {
	err = runOnLockedThread(func() (err error) {
		namespace, err = netns.New()
		return err
	})
	return namespace, err
}

// runOnLockedThread calls function and then restores the thread's namespace.
func runOnLockedThread(function func() error) error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		original, err := netns.Get()
		if err != nil {
			result <- err
			return
		}
		defer original.Close()
		err = function()
		// A thread that cannot be restored stays locked and ends with the goroutine.
		if netns.Set(original) == nil {
			runtime.UnlockOSThread()
		}
		result <- err
	}()
	return <-result
}

// sysctl is one setting below /proc/sys/net, in the calling thread's namespace.
type sysctl struct{ path, value string }

func readSysctl(path string) (string, error) {
	value, err := os.ReadFile("/proc/sys/net/" + path)
	return strings.TrimSpace(string(value)), err
}

// writeSysctls skips settings that the kernel lacks, such as those of IPv6.
func writeSysctls(settings ...sysctl) error {
	for _, setting := range settings {
		file, err := os.OpenFile("/proc/sys/net/"+setting.path, os.O_WRONLY, 0)
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err == nil {
			_, err = file.WriteString(setting.value)
			file.Close()
		}
		if err != nil {
			return fmt.Errorf("set sysctl net/%s to %q: %w", setting.path, setting.value, err)
		}
	}
	return nil
}

// congestionControl needs no pacing timers, and every kernel permits it in a
// namespace (journal/network-emulation.md).
const congestionControl = "reno"

// namespaceSysctls apply to every namespace that this package owns.
var namespaceSysctls = []sysctl{
	{"ipv6/conf/default/disable_ipv6", "1"},
	{"ipv4/conf/all/rp_filter", "0"},
	{"ipv4/conf/default/rp_filter", "0"},
	{"ipv4/tcp_congestion_control", congestionControl},
	// A viewer's connection is idle for most of each second.
	{"ipv4/tcp_slow_start_after_idle", "0"},
	// The metrics cache has one lock for all namespaces.
	{"ipv4/tcp_no_metrics_save", "1"},
	{"ipv4/tcp_tw_reuse", "1"},
	{"ipv4/tcp_max_syn_backlog", "16384"},
	{"core/somaxconn", "16384"},
}
