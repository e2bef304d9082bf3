package cluster

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

const launcherVariable = "CLUSTER_TEST_LAUNCHER"

var requireNoError = testutil.RequireNoError

var waitUntil = testutil.WaitUntil

// startScriptCluster starts a cluster whose nodes all run a shell script.
func startScriptCluster(t *testing.T, directory, script string) *Cluster {
	t.Helper()
	executable := filepath.Join(directory, "node.sh")
	requireNoError(t, os.WriteFile(executable, []byte("#!/bin/sh\n[ x$4 = x--bootstrap ] && exit\n"+script+"\n"), 0o755))
	s := NewLocalTopology(1, 100)
	layout, err := NewLayout(s, []Host{{}})
	requireNoError(t, err)
	c, err := New(Options{
		Scenario: s, Layout: layout, Network: network.NewLoopback(), Logger: slog.New(slog.DiscardHandler),
		Executable: executable, DataParent: directory,
	})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, c.Close()) })
	requireNoError(t, c.Start(t.Context()))
	return c
}

func expectState(t *testing.T, node *Node, expected State) {
	t.Helper()
	if state := node.GetState(); state != expected {
		t.Fatalf("state = %s, expected %s", state, expected)
	}
}

func TestPausesOverlapAndOutliveTheirProcess(t *testing.T) {
	c := startScriptCluster(t, t.TempDir(), "exec sleep 300")
	node := c.FindNode("edge-1-1")
	resumeFirst, resumeSecond := node.Pause(), node.Pause()
	resumeFirst()
	expectState(t, node, StatePaused)
	node.Kill()
	expectState(t, node, StateStopped)
	requireNoError(t, node.Start())
	expectState(t, node, StatePaused)
	resumeThird := node.Pause()
	resumeSecond()
	expectState(t, node, StatePaused)
	resumeThird()
	expectState(t, node, StateRunning)
	c.RemoveNode(node)
	if err := node.Start(); !errors.Is(err, ErrRemoved) {
		t.Errorf("Start after removal = %v, expected ErrRemoved", err)
	}
	if crashes := c.ListCrashes(); len(crashes) > 0 {
		t.Errorf("kills were reported as crashes: %v", crashes)
	}
}

func TestProcessThatStartsDuringPauseIsStopped(t *testing.T) {
	node := startScriptCluster(t, t.TempDir(), "exec sleep 300").FindNode("origin-a0")
	node.Kill()
	resume := node.Pause()
	requireNoError(t, node.Start())
	isStopped := func() bool {
		state, err := exec.Command("ps", "-o", "stat=", "-p", fmt.Sprint(node.process.command.Process.Pid)).Output()
		requireNoError(t, err)
		return bytes.ContainsRune(state, 'T')
	}
	waitUntil(t, "the new process is stopped", isStopped)
	resume()
	waitUntil(t, "the new process runs", func() bool { return !isStopped() })
}

func TestWaitUntilReadyReportsACrashWithItsLog(t *testing.T) {
	c := startScriptCluster(t, t.TempDir(), "echo cannot listen; exit 3")
	if err := c.WaitUntilReady(t.Context()); err == nil || !strings.Contains(err.Error(), "exit status 3") || !strings.Contains(err.Error(), "cannot listen") {
		t.Errorf("error = %v, expected the exit status and the log", err)
	}
}

func TestOldDiskDropsLaterWrites(t *testing.T) {
	node := startScriptCluster(t, t.TempDir(), "exec sleep 300").FindNode("origin-a0")
	appendData := func(name string, data []byte) {
		file, err := os.OpenFile(filepath.Join(node.dataDirectory, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		requireNoError(t, err)
		_, err = file.Write(data)
		requireNoError(t, errors.Join(err, file.Close()))
	}
	requireNoError(t, os.Mkdir(filepath.Join(node.dataDirectory, "log"), 0o700))
	large := bytes.Repeat([]byte{7}, linkThreshold+1)
	saved := map[string][]byte{"small": {1}, "log/sealed": large, "log/active": large}
	for name, data := range saved {
		appendData(name, data)
	}
	snapshot, err := node.SaveDisk()
	requireNoError(t, err)
	// The second round shows that writes after a restore leave the snapshot intact.
	for _, grownNames := range [][]string{{"small", "log/active", "later"}, {"log/sealed"}} {
		for _, name := range grownNames {
			appendData(name, []byte{9})
		}
		node.Kill()
		requireNoError(t, node.ReplaceDisk(snapshot))
		for name, expected := range saved {
			if data, err := os.ReadFile(filepath.Join(node.dataDirectory, name)); !bytes.Equal(data, expected) {
				t.Errorf("%s has %d bytes (error %v), expected %d", name, len(data), err, len(expected))
			}
		}
		if _, err := os.Stat(filepath.Join(node.dataDirectory, "later")); err == nil {
			t.Error("a file written after the snapshot survived")
		}
	}
	requireNoError(t, node.ReplaceDisk(nil))
	if entries, err := os.ReadDir(node.dataDirectory); err != nil || len(entries) > 0 {
		t.Errorf("empty disk holds %v (error %v)", entries, err)
	}
}

// The nodes hold the write end of a FIFO, which reaches its end when all have exited.
func TestKilledLauncherLeavesNothingBehind(t *testing.T) {
	if directory := os.Getenv(launcherVariable); directory != "" {
		c := startScriptCluster(t, directory, `exec 3>"$`+launcherVariable+`/fifo"; echo opened; exec sleep 300`)
		for _, node := range c.ListNodes() {
			waitUntil(t, node.ID+" has opened the FIFO", func() bool { return readLogTail(node.logPath) != "" })
		}
		c.FindNode("origin-a0").Pause()
		fmt.Println(c.directory)
		time.Sleep(5 * time.Minute)
	}
	directory := t.TempDir()
	requireNoError(t, syscall.Mkfifo(filepath.Join(directory, "fifo"), 0o600))
	launcher := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	launcher.Env = append(os.Environ(), launcherVariable+"="+directory)
	output, err := launcher.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, launcher.Start())
	fifo, err := os.Open(filepath.Join(directory, "fifo"))
	requireNoError(t, err)
	defer fifo.Close()
	line, err := bufio.NewReader(output).ReadString('\n')
	requireNoError(t, err)
	dataDirectory := strings.TrimSpace(line)
	_, statErr := os.Stat(dataDirectory)
	requireNoError(t, errors.Join(launcher.Process.Kill(), statErr))
	launcher.Wait()

	exited := make(chan struct{})
	go func() {
		io.Copy(io.Discard, fifo)
		close(exited)
	}()
	select {
	case <-exited:
	case <-time.After(30 * time.Second):
		t.Fatal("a node outlived the launcher")
	}
	waitUntil(t, "the data directory is removed", func() bool {
		_, err := os.Stat(dataDirectory)
		return errors.Is(err, os.ErrNotExist)
	})
}
